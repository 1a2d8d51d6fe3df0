package labels

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/arena"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// Table has one writer and any number of readers.
// Its methods, and those of its records, must run under checked.Catch.
type Table struct {
	bits   epoch.Bits
	layers []layer // from the base up

	mu      sync.RWMutex // never held while a layer is read
	ids     map[epoch.LabelHash]changeID
	changes []change
	bands   [bandCount][]member // only appended to
	pieces  map[pieceKey]extent // those that their change has no slot for
	arena   arena.Arena         // never freed, so a piece stays valid after the lock is released

	scratch piece
}

type changeID uint32

// change is a label that was written since the top layer.
type change struct {
	hash epoch.LabelHash
	summary
	label extent     // unless a layer has it
	first kt.Version // the lowest that gained a piece
	slots [usualPieces]slot
}

// usualPieces is what one write brings as a rule: a version, and two steps.
const usualPieces = 3

// slot is unused while its extent is empty.
type slot struct {
	key pieceKey
	extent
}

// The changes are listed by band of ranks, so that a mover's scan of a few need not look at all.
const (
	bandCount = 256
	bandWidth = epoch.EndRank / bandCount
)

type member struct {
	rank uint32
	id   changeID
}

// pieceKey names a piece in memory. A version has one for its step and one for its other parts,
// since they may come in different writes.
type pieceKey uint64

func (id changeID) key(v kt.Version, of parts) pieceKey {
	if of&stepParts != 0 {
		return pieceKey(id)<<33 | 1<<32 | pieceKey(v)
	}
	return pieceKey(id)<<33 | pieceKey(v)
}

func (k pieceKey) change() changeID { return changeID(k >> 33) }

type extent struct {
	ref  arena.Ref
	size uint32
}

// New returns an empty table for one partition.
func New(bits epoch.Bits) *Table {
	return &Table{bits: bits, ids: map[epoch.LabelHash]changeID{}, pieces: map[pieceKey]extent{}}
}

// Layout locates a table in its file.
type Layout struct {
	// Outdated is for a file in the format of 0.1.0, which has no pasts. Set it before decoding.
	Outdated bool
	// Published is for a file whose records may have publications. Like Outdated, it is told by the file's format.
	Published                 bool
	pasts, fronts, index, end int64
}

// Code implements wire.Message.
func (l *Layout) Code(c *wire.Codec) {
	wire.Uint(c, &l.pasts)
	if l.Outdated {
		l.fronts = l.pasts
	} else {
		wire.Uint(c, &l.fronts)
	}
	wire.Uint(c, &l.index)
	wire.Uint(c, &l.end)
}

// Offsets returns where each section starts, and where the last ends.
func (l *Layout) Offsets() (pasts, fronts, index, end int64) {
	return l.pasts, l.fronts, l.index, l.end
}

func (l *Layout) layer(bits epoch.Bits, file []byte) layer {
	section := func(from, to int64) []byte { return checked.Cut(file, int(from), int(to)) }
	return layer{
		bits: bits, outdated: l.Outdated, published: l.Published,
		pasts: section(l.pasts, l.fronts), fronts: section(l.fronts, l.index), index: section(l.index, l.end),
	}
}

// Stack adds the layer that Write put in a file. The first is the base. The table must not be in use yet.
func (t *Table) Stack(file []byte, l *Layout, guide *Guide) {
	checked.Require(len(t.layers) <= MostDeltas, "it has too many deltas")
	b := l.layer(t.bits, file)
	b.delta, b.guide = len(t.layers) > 0, guide
	t.layers = append(t.layers, b)
}

// Memory returns about the bytes held for changes since the top layer. Only the writer may call it.
func (t *Table) Memory() int64 {
	const perLabel, perPiece = 164, 28 // in maps of average fullness
	return t.arena.Bytes() + int64(len(t.changes)*perLabel+len(t.pieces)*perPiece)
}

// Snapshot returns a table that later writes do not change, for Write. Only the writer may call it.
func (t *Table) Snapshot() *Table {
	return &Table{
		bits: t.bits, layers: t.layers, changes: slices.Clone(t.changes), bands: t.bands, pieces: maps.Clone(t.pieces),
		arena: arena.Arena{Blocks: t.arena.Blocks},
	}
}

// HasPublications reports whether some record may have a publication. The table must be a snapshot.
func (t *Table) HasPublications() bool {
	for i := range t.changes {
		if !t.changes[i].published.IsZero() {
			return true
		}
	}
	return slices.ContainsFunc(t.layers, func(b layer) bool { return b.published })
}

// errMisfit reports a write that does not continue its label's record.
var errMisfit = errors.New("a write does not continue its label's record")

// Apply makes one write of an entry, and notes it in the tally.
func (t *Table) Apply(entry kt.Position, w *epoch.Write, tally *Tally) error {
	var r Record
	t.load(&r, &w.Hash)
	after, ok := r.after(entry, w)
	if !ok {
		return errMisfit
	}
	if after == r.summary {
		return nil
	}
	if !r.changed {
		r.id = t.addChange(&r, w)
	}
	t.addVersions(r.id, entry, w, tally)
	first := t.addSteps(&r, after, w, tally)
	t.publish(r.id, after, first)
	tally.replace(&w.Hash, w.Label, r.summary, after)
	return nil
}

func (t *Table) addVersions(id changeID, entry kt.Position, w *epoch.Write, tally *Tally) {
	position := le.AppendUint32(make([]byte, 0, positionSize), uint32(entry))
	for i := range w.Values {
		v, opened, commitment := w.First+kt.Version(i), &w.Values[i], &w.Leaves[i].Commitment
		t.scratch = startPiece(t.scratch).with(positionPart, position).with(commitmentPart, commitment[:])
		if len(opened.Value) > 0 { // a journal is blanked where values were erased
			t.scratch = append(t.scratch.with(valuePart, opened.Opening[:]), opened.Value...)
		}
		t.addPiece(id.key(v, positionPart))
		tally.addVersion(&w.Hash, v, entry, *commitment)
	}
}

// addSteps keeps the new steps that the record has a place for: those of its versions and of its
// ladder. It has a place for them ever after, since a rung stays until the versions reach it.
// It returns the lowest version that the write gives a piece.
func (t *Table) addSteps(r *Record, after summary, w *epoch.Write, tally *Tally) (first kt.Version) {
	first = r.count
	ladder := after.ladder(new([mostRungs]kt.Version))
	for i := range w.Steps {
		s := &w.Steps[i]
		key := r.id.key(s.Version, stepParts)
		if t.piece(key) != nil || r.find(s.Version, proofPart) != nil {
			continue
		}
		if len(s.Proof) <= math.MaxUint8 && (s.Version < after.count || slices.Contains(ladder, s.Version)) {
			t.scratch = startPiece(t.scratch).withStep(s)
			t.addPiece(key)
			tally.addStep(&w.Hash, s)
			first = min(first, s.Version)
		}
	}
	return first
}

// after returns the summary that a write would leave, and whether it fits the record.
func (r *Record) after(entry kt.Position, w *epoch.Write) (s summary, ok bool) {
	s, ok = r.summary, w.Kind == epoch.Erase && w.First <= r.count || w.OnlyRevises() && w.First == r.count && r.count > 0
	if !w.Published.IsZero() {
		s.published, s.publishedAt = w.Published, entry.Size()
	}
	if len(w.Values) > 0 {
		s.count, s.tombstoned = w.First+kt.Version(len(w.Values)), w.Kind == epoch.Tombstone
		ok = w.First == r.count && s.count > r.count
	}
	if w.Kind == epoch.Erase {
		s.erased = max(s.erased, w.First)
	}
	sameLabel := r.count == 0 || bytes.Equal(w.Label, r.label)
	return s, ok && sameLabel && len(w.Label) <= math.MaxUint8 && len(w.Leaves) == len(w.Values)
}

// addChange starts a label's change, which adds nothing to its record until publish.
func (t *Table) addChange(r *Record, w *epoch.Write) changeID {
	t.mu.Lock()
	defer t.mu.Unlock()
	id, rank, c := changeID(len(t.changes)), t.bits.Rank(w.Hash), change{hash: w.Hash, summary: r.summary, first: r.count}
	if r.count == 0 {
		c.label = t.put(w.Label)
	}
	t.ids[w.Hash], t.changes = id, append(t.changes, c)
	t.bands[rank/bandWidth] = append(t.bands[rank/bandWidth], member{uint32(rank), id})
	return id
}

// addPiece stores t.scratch.
func (t *Table) addPiece(key pieceKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	slots := t.changes[key.change()].slots[:]
	if free := slices.Index(slots, slot{}); free >= 0 {
		slots[free] = slot{key, t.put(t.scratch)}
	} else {
		t.pieces[key] = t.put(t.scratch)
	}
}

func (t *Table) publish(id changeID, s summary, first kt.Version) {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := &t.changes[id]
	c.summary, c.first = s, min(c.first, first)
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
func (t *Table) piece(key pieceKey) piece {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, s := range &t.changes[key.change()].slots {
		if s.key == key || s.size == 0 {
			return t.get(s.extent)
		}
	}
	return t.get(t.pieces[key])
}
