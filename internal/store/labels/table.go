package labels

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/store/arena"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/wire"
	"keyferry.example/keyferry/kt"
)

// Table has one writer and any number of readers.
// Its methods, and those of its records, must run under checked.Catch.
type Table struct {
	base base

	mu      sync.RWMutex // never held while the base is read
	ids     map[epoch.LabelHash]changeID
	changes []change
	pieces  map[pieceKey]extent
	arena   arena.Arena // never freed, so a piece stays valid after the lock is released

	scratch []byte
}

type changeID uint32

// change is a label that was written since the base.
type change struct {
	hash epoch.LabelHash
	summary
	label extent
}

// pieceKey orders pieces by label, kind and version.
type pieceKey uint64

func (id changeID) key(kind pieceKind, v kt.Version) pieceKey {
	return pieceKey(id)<<33 | pieceKey(kind)<<32 | pieceKey(v)
}

type extent struct {
	ref  arena.Ref
	size uint32
}

// New returns an empty table for one partition.
func New(bits epoch.Bits) *Table {
	return &Table{base: base{bits: bits}, ids: map[epoch.LabelHash]changeID{}, pieces: map[pieceKey]extent{}}
}

// Layout locates a table in its file.
type Layout struct{ records, index, end int64 }

// Code implements wire.Message.
func (l *Layout) Code(c *wire.Codec) {
	wire.Uint(c, &l.records)
	wire.Uint(c, &l.index)
	wire.Uint(c, &l.end)
}

// Offsets returns where the index, which follows the records, starts and ends.
func (l *Layout) Offsets() (index, end int64) { return l.index, l.end }

// Open returns the table that Write put in a file.
func Open(bits epoch.Bits, file []byte, l *Layout) *Table {
	t := New(bits)
	t.base.records = checked.Cut(file, int(l.records), int(l.index))
	t.base.index = checked.Cut(file, int(l.index), int(l.end))
	return t
}

// Memory returns about the bytes held for changes since the base. Only the writer may call it.
func (t *Table) Memory() int64 {
	const perLabel, perPiece = 80, 28 // in maps of average fullness
	return t.arena.Bytes() + int64(len(t.changes)*perLabel+len(t.pieces)*perPiece)
}

// Snapshot returns a table that later writes do not change, for Write. Only the writer may call it.
func (t *Table) Snapshot() *Table {
	return &Table{
		base: t.base, changes: slices.Clone(t.changes), pieces: maps.Clone(t.pieces),
		arena: arena.Arena{Blocks: t.arena.Blocks},
	}
}

// errMisfit reports a write that does not continue its label's record.
var errMisfit = errors.New("a write does not continue its label's record")

// Apply makes one write of an entry, and notes it in the tally.
func (t *Table) Apply(entry kt.Position, w *epoch.Write, tally *Tally) error {
	var r Record
	t.load(&r, &w.Hash)
	after, ok := r.after(w)
	if !ok {
		return errMisfit
	}
	if after == r.summary {
		return nil
	}
	id := r.id
	if !r.changed {
		id = changeID(len(t.changes))
	}
	for i := range w.Values {
		number := w.First + kt.Version(i)
		v := version{entry, true, w.Leaves[i].Commitment, w.Values[i].Opening, w.Values[i].Value}
		t.scratch = v.appendTo(t.scratch[:0])
		t.addPiece(id.key(versionPiece, number))
		tally.addVersion(&w.Hash, number, entry, v.commitment)
	}
	for i := range w.Steps {
		key := id.key(stepPiece, w.Steps[i].Version)
		if _, held := t.pieces[key]; !held && r.stored.step(w.Steps[i].Version) == nil {
			t.scratch = appendStep(t.scratch[:0], &w.Steps[i])
			t.addPiece(key)
			tally.addStep(&w.Hash, t.scratch)
		}
	}
	t.publish(id, w, after)
	tally.replace(&w.Hash, w.Label, r.summary, after)
	return nil
}

// after returns the summary that a write would leave, and whether it fits the record.
func (r *Record) after(w *epoch.Write) (s summary, ok bool) {
	s, ok = r.summary, w.Kind == epoch.Erase && w.First <= r.count
	if len(w.Values) > 0 {
		s.count, s.buried = w.First+kt.Version(len(w.Values)), w.Kind == epoch.Tombstone
		ok = w.First == r.count && s.count > r.count
	}
	if w.Kind == epoch.Erase {
		s.erased = max(s.erased, w.First)
	}
	sameLabel := r.count == 0 || bytes.Equal(w.Label, r.label)
	return s, ok && sameLabel && len(w.Label) <= math.MaxUint8 && len(w.Leaves) == len(w.Values)
}

// addPiece stores t.scratch.
func (t *Table) addPiece(key pieceKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pieces[key] = t.put(t.scratch)
}

func (t *Table) publish(id changeID, w *epoch.Write, s summary) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if int(id) == len(t.changes) {
		t.ids[w.Hash], t.changes = id, append(t.changes, change{hash: w.Hash, label: t.put(w.Label)})
	}
	t.changes[id].summary = s
}

func (t *Table) put(b []byte) extent {
	if len(b) == 0 {
		return extent{}
	}
	return extent{t.arena.Put(b), uint32(len(b))}
}

func (t *Table) get(e extent) []byte {
	if e.size == 0 {
		return nil
	}
	return t.arena.From(e.ref)[:e.size:e.size]
}

// piece returns a piece that is in memory, or nil.
func (t *Table) piece(key pieceKey) []byte {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.get(t.pieces[key])
}
