package paged

import (
	"bytes"
	"errors"
	"sort"
	"sync/atomic"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// Label is a kt.LabelReader for all of a label's versions, at any size. Each version that it reads costs the same
// however many the label has. It serves one request at a time, and keeps its buffers for the next.
type Label struct {
	front *Reader
	query LabelQuery
	count int

	versions tree.Versions
	opened   bool
	found    map[kt.Version]*foundVersion
	err      error
}

// foundVersion is what has been read of a version. Each part is read when it is first wanted.
type foundVersion struct {
	rung                     [1]foundRung
	record                   version
	hasStep, hasLeaf, isRead bool
	isHeld                   bool
}

// LabelQuery is what a request needs of a label.
type LabelQuery struct {
	Label []byte
	Hash  epoch.LabelHash
	Size  kt.Size
	// ShowsEarlier allows the values before the last to be read. They count as not held otherwise.
	ShowsEarlier bool
	// Evaluate is the VRF, for any step that the store lacks. Yield is called between versions.
	Evaluate func(kt.Version) kt.Step
	Yield    func()
}

// Open readies l for the label of a Reader that is complete, at a size up to the Reader's. The caller must call Close.
func (l *Label) Open(r *Reader, q LabelQuery) {
	l.front, l.query, l.count = r, q, r.Count()
	later := func(v int) bool { return l.Position(kt.Version(v)).Size() > q.Size }
	if l.count > 0 && later(l.count-1) {
		l.count = sort.Search(l.count-1, later)
	}
}

// Close drops what l holds of the store.
func (l *Label) Close() {
	l.versions.Close()
	clear(l.found)
	*l = Label{versions: l.versions, found: l.found}
}

// Err returns why all that l gave is void, if it is. That is ErrNotHeld if a value has yet to be backfilled.
func (l *Label) Err() error { return l.err }

func (l *Label) fail(err error) {
	if l.err == nil {
		l.err = err
	}
}

// misfit ends the store's use. No root covers a version's record, and a proof from a wrong one would accuse an honest log.
func (l *Label) misfit() {
	l.fail(refusal(l.front.store.failRecord(l.query.Hash, "an earlier version's record does not fit the tree")))
}

func (l *Label) find(v kt.Version) *foundVersion {
	if found := l.found[v]; found != nil {
		return found
	}
	if l.found == nil {
		l.found = map[kt.Version]*foundVersion{}
	}
	found := new(foundVersion)
	l.found[v] = found
	return found
}

// read returns a version with its record, if it is before the last and the store has that.
func (l *Label) read(v kt.Version) *foundVersion {
	found := l.find(v)
	if found.isRead || int(v)+1 >= l.front.Count() || l.err != nil {
		return found
	}
	l.query.Yield()
	if found.isRead = true; !l.opened {
		l.opened = true
		if l.fail(refusal(l.versions.Open(l.front.store.tree, l.query.Hash, l.front.size))); l.err != nil {
			return found
		}
	}
	switch record, err := l.versions.Append(nil, v); {
	case errors.Is(err, tree.ErrNoRecord):
	case err != nil:
		l.fail(refusal(err))
	default:
		if found.isHeld = found.record.parse(v, record); !found.isHeld {
			l.misfit()
		}
	}
	return found
}

// Count implements kt.LabelReader.
func (l *Label) Count() int { return l.count }

// Step implements kt.LabelReader.
func (l *Label) Step(v kt.Version) kt.Step {
	if rung := l.known(v); rung != nil {
		return rung.step
	}
	return l.withStep(v).rung[0].step
}

// withStep returns a version with its step. It leaves the cache alone, which other readers change at any moment.
func (l *Label) withStep(v kt.Version) *foundVersion {
	found := l.find(v)
	if step := &found.rung[0].step; !found.hasStep {
		if *step, found.hasStep = l.read(v).record.step(); !found.hasStep {
			*step, found.hasStep = l.query.Evaluate(v), true
		}
	}
	return found
}

// rungCache has the steps and leaves of earlier versions that were lately read. Neither ever changes, or is erased.
// An owner who has missed many versions asks about each in turn, and every answer reads mostly the same few dozen.
type rungCache [4096]atomic.Pointer[cachedRung]

type cachedRung struct {
	hash epoch.LabelHash
	foundRung
}

func (l *Label) slot(v kt.Version) *atomic.Pointer[cachedRung] {
	const scatter = 0x9e3779b1 // 2^32 divided by the golden ratio, since a ladder's versions end alike
	return &l.front.store.rungs[(le.Uint32(l.query.Hash[8:])+uint32(v))*scatter>>20]
}

// known returns a version that needs no reading, or nil.
func (l *Label) known(v kt.Version) *foundRung {
	for i := range l.front.found {
		if l.front.found[i].step.Version == v {
			return &l.front.found[i]
		}
	}
	if c := l.slot(v).Load(); c != nil && c.hash == l.query.Hash && c.step.Version == v {
		return &c.foundRung
	}
	return nil
}

func (l *Label) leafOf(v kt.Version) *foundRung {
	if rung := l.known(v); rung != nil {
		return rung
	}
	found := l.withStep(v)
	if !found.hasLeaf {
		found.hasLeaf = true
		if err := l.front.findLeaves(found.rung[:]); err != nil {
			l.fail(err)
		} else if !found.rung[0].exists && int(v) < l.front.Count() {
			l.misfit()
		} else if found.rung[0].exists && len(found.rung[0].step.Proof) > 0 {
			c := &cachedRung{l.query.Hash, found.rung[0]}
			c.step.Proof = bytes.Clone(c.step.Proof) // without the value that follows it
			l.slot(v).Store(c)
		}
	}
	return &found.rung[0]
}

// Position implements kt.LabelReader.
func (l *Label) Position(v kt.Version) kt.Position { return kt.Position(l.leafOf(v).leaf.Added) }

// Commitment implements kt.LabelReader.
func (l *Label) Commitment(v kt.Version) kt.Hash { return l.leafOf(v).leaf.Commitment }

// Value implements kt.LabelReader.
func (l *Label) Value(v kt.Version) (opening kt.Opening, value []byte, ok bool) {
	if int(v)+1 >= l.front.Count() {
		return l.front.Value(v)
	}
	found := l.read(v)
	switch opening, value = found.record.opening, found.record.value; {
	case !found.isHeld || !l.query.ShowsEarlier:
		l.fail(ErrNotHeld)
	case len(value) > 0 && kt.Commit(opening, l.query.Label, v, value) != l.Commitment(v) && l.err == nil:
		l.misfit()
	}
	return opening, value, len(value) > 0
}
