package store

import (
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Record is one label as of one size. Its zero value has no versions. The slices that it returns
// must not be changed, and are valid until Release. Check the store's Err after using it.
type Record struct {
	store   *Store
	content *content
	record  record.Record
}

// Label sets r to the record that a label had at a size, releasing whatever r held.
// An erasure shows at every size. Unless Label fails, the caller must release r.
func (s *Store) Label(hash epoch.LabelHash, size kt.Size, r *Record) error {
	r.Release()
	err := s.read(s.config.Bits.OfLabel(hash), size, func(c *content) error { return r.load(s, c, hash, size) })
	if err != nil {
		r.Release()
	}
	return err
}

// AwaitLabel lets others have a turn while the disk reads what Label will need. It fails only if the turn cannot begin again.
func (s *Store) AwaitLabel(hash epoch.LabelHash, turn tree.Turn) error {
	if c, err := s.partition(s.config.Bits.OfLabel(hash), 0); err == nil && host.Missing() {
		return c.tree.AwaitFront(hash, turn)
	}
	return nil
}

func (r *Record) load(s *Store, c *content, hash epoch.LabelHash, size kt.Size) error {
	r.store, r.content = s, c
	if err := c.tree.Label(hash, &r.record.Stored); err != nil {
		return err
	}
	return r.guard(func() { r.record.Load(size) })
}

// Release empties r. It may be called again.
func (r *Record) Release() {
	if r.content != nil {
		r.record.Close()
		r.store, r.content = nil, nil
	}
}

// Count returns how many versions exist.
func (r *Record) Count() int { return int(r.record.Count) }

// Tombstoned reports whether the last version is a tombstone.
func (r *Record) Tombstoned() bool { return r.record.Tombstoned }

func (r *Record) read(reader func()) {
	if r.store != nil {
		_ = r.store.fail(r.guard(reader)) // for Err to report
	}
}

// guard runs something that reads mapped files, and returns any damage as an error.
func (r *Record) guard(reader func()) (err error) {
	defer r.content.blame(&err)
	defer checked.Catch(checked.Watch(), &err)
	reader()
	return nil
}

// Position returns the entry that added an existing version.
func (r *Record) Position(v kt.Version) (entry kt.Position) {
	r.read(func() { entry = r.record.Position(v) })
	return entry
}

// Commitment returns the commitment to an existing version.
func (r *Record) Commitment(v kt.Version) (commitment kt.Hash) {
	r.read(func() { commitment = r.record.Commitment(v) })
	return commitment
}

// Value opens an existing version. It reports false if the value was erased.
func (r *Record) Value(v kt.Version) (opening kt.Opening, value []byte, ok bool) {
	r.read(func() { opening, value, ok = r.record.Value(v) })
	return opening, value, ok
}

// StoredStep returns the VRF's evaluation for a version, existing or not, if a write brought it.
// That write may be later than the record's size.
func (r *Record) StoredStep(v kt.Version) (step kt.Step, ok bool) {
	r.read(func() { step, ok = r.record.Step(v) })
	return step, ok
}

// Published returns the label's latest publication, and the first size that shows it. That may be beyond the record's own size.
func (r *Record) Published() (epoch.Publication, kt.Size) {
	return r.record.Published, r.record.PublishedAt
}

// ErasedSince reports whether the label has been erased since a publication. It may report false for a label that
// has had no row and has no value, whose last version shows the erasure anyway.
func (r *Record) ErasedSince(published epoch.Publication) bool {
	// Release 0.6.1 set no mark when a phone wrote over an erasure that was the label's first version.
	_, known := published.Version()
	return r.frontShowsErasure(published) || !known && r.Count() > 1 && r.lacksValue(0) && !r.lacksValue(kt.Version(r.Count()-1))
}

// frontShowsErasure is ErasedSince without a read of any earlier version, each of which may cost a read from the disk.
// An erasure wipes every earlier version, so it is enough to ask about the published one, or about the first if this log has none that is.
func (r *Record) frontShowsErasure(published epoch.Publication) bool {
	version, _ := published.Version()
	last := r.Count() - 1
	if int(version) > last { // the row is later than the record's size
		version = 0
	}
	wiped := int(version) < last && version < r.record.Erased
	return published.Versions == epoch.ErasedSince || wiped && (published.Next > 0 || !r.lacksValue(kt.Version(last)))
}

// lacksValue reports whether an existing version was erased, or is a mark of erasure.
func (r *Record) lacksValue(v kt.Version) bool {
	_, stored, opens := r.Value(v)
	value, _ := chain.ParseValue(stored)
	return !opens || value.Kind == chain.KindErased
}
