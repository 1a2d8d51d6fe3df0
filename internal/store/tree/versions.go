package tree

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// ErrNoRecord refuses to read a version that is its label's last, or that Backfill has yet to bring.
var ErrNoRecord = errors.New("the tree has no record of that version")

// supersession is what one write did to its label's earlier versions. It is stored beside the write's fresh front, as
// varints for erased and first, and then a varint with the length of each record and that record.
type supersession struct {
	erased  kt.Version // the write erased the versions below this one
	first   kt.Version // that of the first record
	records []byte
}

func parseSupersession(encoded []byte) supersession {
	erased, encoded := cutNumber(encoded)
	first, records := cutNumber(encoded)
	return supersession{kt.Version(erased), kt.Version(first), records}
}

// appendSupersession encodes what a write does to the earlier versions of a label with some front.
func (c *Config) appendSupersession(out, before []byte, w *epoch.Write) ([]byte, error) {
	var erased, next kt.Version
	if w.Kind == epoch.Erase {
		erased = w.First
	}
	out = binary.AppendUvarint(out, uint64(erased))
	start, fits := len(out), true
	err := c.Supersede(before, w, func(v kt.Version, record []byte) {
		if len(out) == start {
			out, next = binary.AppendUvarint(out, uint64(v)), v
		}
		fits = fits && v == next && len(record) <= MostRecordBytes
		out, next = appendCounted(out, record), v+1
	})
	if len(out) == start {
		out = append(out, 0)
	}
	if !fits {
		return out, ErrBadFront
	}
	return out, err
}

func appendCounted(out, b []byte) []byte {
	return append(binary.AppendUvarint(out, uint64(len(b))), b...)
}

// cutCounted takes what appendCounted has added from the start of some bytes. It must run under checked.Catch.
func cutCounted(b []byte) (counted, rest []byte) {
	length, rest := cutNumber(b)
	return checked.Cut(rest, 0, length), rest[length:]
}

// labelVersions is the earlier versions of one label at one size. Its methods must run under checked.Catch.
type labelVersions struct {
	shard  *frontShard
	redact func(front []byte, v kt.Version, record []byte) []byte
	hash   epoch.LabelHash
	front  []byte // the label's earliest that the shard has
	stored versionIndex
	fresh  []supersession // those that have records, in order of version
	erased kt.Version     // the records below it are given only as redacted
}

// allVersions is greater than the number of any version.
const allVersions = ^kt.Version(0)

// load finds a label's versions at a size. An erasure counts whatever its entry is.
func (l *labelVersions) load(t *Tree, s *frontShard, hash epoch.LabelHash, size kt.Size) {
	l.loadSettled(t, s, hash, size, MaxSize)
}

// loadSettled is load with only the erasures that a log of a second size has. Nothing later may reach the disk.
func (l *labelVersions) loadSettled(t *Tree, s *frontShard, hash epoch.LabelHash, size, settled kt.Size) {
	l.shard, l.redact, l.hash, l.fresh, l.erased = s, t.config.Redact, hash, l.fresh[:0], 0
	for f := range s.freshOf(hash) {
		did := parseSupersession(f.versions)
		if l.front = f.front; kt.Size(f.entry) < settled {
			l.erased = max(l.erased, did.erased)
		}
		if kt.Size(f.entry) < size && len(did.records) > 0 {
			l.fresh = append(l.fresh, did)
		}
	}
	slices.Reverse(l.fresh)
	if t.withheld.Has(hash) {
		l.erased = allVersions
	}
	stored := s.stored(hash)
	if l.stored = parseIndex(stored.versions); stored.front != nil {
		l.front = stored.front
	}
}

// end returns the number after that of the last version which may have a record.
func (l *labelVersions) end() kt.Version {
	if len(l.fresh) == 0 {
		return l.stored.count
	}
	last := l.fresh[len(l.fresh)-1]
	for len(last.records) > 0 {
		_, last.records = cutCounted(last.records)
		last.first++
	}
	return max(l.stored.count, last.first)
}

// record returns a version's record, redacted if it was erased.
func (l *labelVersions) record(v kt.Version) (_ []byte, held bool) {
	record, held := l.unredacted(v)
	if held && v < l.erased {
		return l.redact(l.front, v, record), true
	}
	return record, held
}

func (l *labelVersions) unredacted(v kt.Version) (record []byte, held bool) {
	// The file comes first. If it has a fresh version too, a donor gave that, and may have known of its erasure.
	if record, held = l.shard.versions.record(&l.hash, l.stored, v); held {
		return record, true
	}
	i := sort.Search(len(l.fresh), func(i int) bool { return l.fresh[i].first > v })
	if i == 0 {
		return nil, false
	}
	for did := l.fresh[i-1]; len(did.records) > 0; did.first++ {
		if record, did.records = cutCounted(did.records); did.first == v {
			return record, true
		}
	}
	return nil, false
}

// Versions reads the earlier versions of one label at a time, and keeps its buffers for the next.
type Versions struct {
	tree      *Tree
	partition *partition
	hold      *hold
	label     labelVersions
}

// Open readies r for the versions that later ones had superseded at a size. It may have some more.
// The caller must call Close, even after an error.
func (r *Versions) Open(t *Tree, hash epoch.LabelHash, size kt.Size) (err error) {
	r.tree = t
	if r.partition, _, r.hold, err = t.acquire(t.config.Bits.OfLabel(hash)); err != nil {
		return err
	}
	s := r.partition.frontsOf(hash)
	if s == nil {
		return ErrNoFronts
	}
	return r.read(func() { r.label.load(t, s, hash, size) })
}

func (r *Versions) read(reader func()) error {
	return r.tree.fail(r.partition.blame(guard(func() error { reader(); return nil })))
}

// Append appends a version's record. It is redacted if, before Open, the tree applied its erasure or withheld its label.
func (r *Versions) Append(to []byte, v kt.Version) ([]byte, error) {
	refusal := ErrNoRecord
	err := r.read(func() {
		if record, held := r.label.record(v); held {
			to, refusal = append(to, record...), nil
		}
	})
	return to, cmp.Or(err, refusal)
}

// Close drops what r holds of the tree.
func (r *Versions) Close() {
	r.hold.release()
	clear(r.label.fresh)
	*r = Versions{label: labelVersions{fresh: r.label.fresh[:0]}}
}

// Place is a version of a label. Places are ordered by hash, and then by version.
type Place struct {
	Hash    epoch.LabelHash
	Version kt.Version
}

// scannedPages is the logarithm of how many pages of fronts EachVersion reads at a time.
const scannedPages = 8

// EachVersion shows visit, in order, the records of a partition's earlier versions at a size, from a place in that
// partition on, until visit returns false. It may show some more. Each record holds only during its visit.
// It fails with ErrNoRecord if the partition lacks any.
func (t *Tree) EachVersion(from Place, size kt.Size, visit func(at Place, record []byte) bool) error {
	index := t.config.Bits.OfLabel(from.Hash)
	if size > t.Size() {
		return ErrNotKept
	}
	var refusal error
	err := t.read(index, func(*branch) {
		shards := *t.partitions[index-t.config.Range.First].fronts.Load()
		if len(shards) == 0 || slices.ContainsFunc(shards, func(s *frontShard) bool { return !s.complete }) {
			refusal = ErrNoRecord
			return
		}
		for _, s := range shards[frontsIndex(shards, from.Hash):] {
			var more bool
			if more, refusal = t.eachVersionIn(s, from, size, visit); !more {
				return
			}
		}
	})
	return cmp.Or(err, refusal)
}

func (t *Tree) eachVersionIn(s *frontShard, from Place, size kt.Size, visit func(Place, []byte) bool) (more bool, _ error) {
	label, levels := labelVersions{}, max(s.levels-scannedPages, 0)
	first := max(s.node<<levels, labelNode(from.Hash, depthOf(s.node)+levels))
	if first == s.node<<levels { // a label's records may be anywhere in the file
		host.Prefetch(s.versions.mapped)
	}
	for node := first; node < (s.node+1)<<levels; node++ {
		for _, f := range s.under(node, size) {
			at := Place{Hash: f.hash}
			if order := f.hash.Compare(from.Hash); order < 0 {
				continue
			} else if order == 0 {
				at = from
			}
			label.load(t, s, f.hash, size)
			for end := label.end(); at.Version < end; at.Version++ {
				if record, held := label.record(at.Version); !held {
					return false, ErrNoRecord
				} else if !visit(at, record) {
					return false, nil
				}
			}
		}
	}
	return true, nil
}

// Withhold erases all the earlier versions of a label, in a log that takes no more entries.
// That holds for the label's partition even if it gains its fronts only later.
//
// The records are given only as redacted once it returns, and a sweep takes the rest off the disk once the last entry is settled.
// A crash before that brings them back, so the caller must withhold every such label again after each Open.
func (t *Tree) Withhold(hash epoch.LabelHash) error {
	index := t.config.Bits.OfLabel(hash)
	return t.read(index, func(*branch) {
		p := &t.partitions[index-t.config.Range.First]
		t.withheld.Add(hash) // first, so that any sweep which counts the mark below also redacts the label
		if s := p.frontsOf(hash); s == nil || !t.mayHoldValues(s, hash) {
			return
		}
		defer t.changed.Fire()
		p.mu.Lock()
		defer p.mu.Unlock()
		if s := p.frontsOf(hash); s != nil {
			s.withholdings.Add(1)
		}
	})
}

// mayHoldValues reports whether a shard's files have more of a label's earlier versions than Redact leaves, or may gain it.
func (t *Tree) mayHoldValues(s *frontShard, hash epoch.LabelHash) bool {
	for range s.freshOf(hash) { // the fronts that it has replaced are still on the disk
		return true
	}
	var label labelVersions
	label.load(t, s, hash, MaxSize)
	for v := range label.end() {
		if record, held := label.unredacted(v); held && !bytes.Equal(label.redact(label.front, v, record), record) {
			return true
		}
	}
	return !s.complete // a backfill may be under way, and past the label
}
