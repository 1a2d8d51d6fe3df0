package present

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/arena"
	"keyferry.example/keyferry/kt"
)

// table is the records of one shard of labels.
//
// A record is never changed in place, so a reader may go on using one after it has let go of the
// lock. A write adds a new one that points to the one before, for readers that are a head behind.
type table struct {
	mu sync.RWMutex // the one writer reads without it
	records
	// loaded is the size of the copy that it began as, which may be later than the store's.
	loaded kt.Size
}

type records struct {
	slots   []slot // open addressing, at most four fifths full
	labels  int
	arena   arena.Arena
	garbage int64 // bytes of records that later ones replace
}

// slot leads to a label's latest item.
type slot struct {
	tag   uint32    // part of the label's hash, which also chooses the slot
	after arena.Ref // one more than the item's place, or zero if the slot is empty
}

// item is a record in the arena.
type item struct {
	hash     epoch.LabelHash
	since    kt.Size   // the least size that has it
	previous arena.Ref // one more than the place of the record before, or one of the values below
	record   []byte
}

const (
	noPrevious   arena.Ref = 0
	gonePrevious arena.Ref = 1<<32 - 1
	itemHeader             = 28
	// usualItem is the bytes of most items.
	usualItem = 768
)

var le, be = binary.LittleEndian, binary.BigEndian

func (t *records) get(ref arena.Ref) item {
	b := t.arena.From(ref)
	return item{epoch.LabelHash(b), kt.Size(le.Uint32(b[16:])), arena.Ref(le.Uint32(b[20:])), b[itemHeader:][:le.Uint32(b[24:])]}
}

func (t *records) put(it item, space *workspace) arena.Ref {
	b := le.AppendUint32(le.AppendUint32(append(space.item[:0], it.hash[:]...), uint32(it.since)), uint32(it.previous))
	space.item = append(le.AppendUint32(b, uint32(len(it.record))), it.record...)
	return t.arena.Put(space.item)
}

func (t *records) bytes() int64 { return t.arena.Bytes() + sliceBytes(t.slots) }

func tagOf(hash epoch.LabelHash) uint32 { return be.Uint32(hash[8:]) }

// probe returns the first slot from a tag's own that is empty, or has the tag and fits. There must be slots.
func (t *records) probe(tag uint32, fits func(arena.Ref) bool) *slot {
	for i := int(uint64(tag) * uint64(len(t.slots)) >> 32); ; i++ {
		if i == len(t.slots) {
			i = 0
		}
		if s := &t.slots[i]; s.after == 0 || s.tag == tag && fits(s.after-1) {
			return s
		}
	}
}

// latest returns the place of a label's latest item, which it has touched.
func (t *records) latest(hash epoch.LabelHash, l *lines) (ref arena.Ref, held bool) {
	if t.labels == 0 {
		return 0, false
	}
	after := t.probe(tagOf(hash), func(ref arena.Ref) bool {
		b := t.arena.From(ref)
		want(l, b[:min(len(b), usualItem)])
		l.touch()
		return epoch.LabelHash(b) == hash
	}).after
	return after - 1, after != 0
}

// find sets r to the record that a label had at a size.
func (t *table) find(r *Record, hash epoch.LabelHash, size kt.Size, l *lines) error {
	t.mu.RLock()
	defer t.mu.RUnlock()
	r.clear()
	record, err := t.at(hash, size, l)
	if record == nil {
		return err
	}
	return wire.Parse(record, r)
}

// at returns the encoded record that a label had at a size, or nil.
func (t *table) at(hash epoch.LabelHash, size kt.Size, l *lines) ([]byte, error) {
	if size < t.loaded {
		return nil, ErrPassed
	}
	ref, held := t.latest(hash, l)
	for held {
		it := t.get(ref)
		if it.since <= size {
			return it.record, nil
		}
		if it.previous == gonePrevious {
			return nil, ErrPassed
		}
		ref, held = it.previous-1, it.previous != noPrevious
	}
	return nil, nil
}

var errMisfit = errors.New("a write does not continue its label's record")

// workspace is the memory in which one task makes records.
type workspace struct {
	before, after Record
	record, item  []byte
	lines         lines
}

// apply makes one write of an entry. An erasure shows at every size, as it does in a replica's store.
func (t *table) apply(entry kt.Position, w *epoch.Write, space *workspace) error {
	if entry.Size() <= t.loaded {
		return nil
	}
	if err := t.find(&space.before, w.Hash, entry.Size(), &space.lines); err != nil {
		return err
	}
	ref, held := t.latest(w.Hash, &space.lines)
	next := item{hash: w.Hash, since: entry.Size()}
	switch {
	case len(w.Values) > 0 && w.First == space.before.count:
		space.after.follow(&space.before, w)
		space.record = wire.Append(space.record[:0], &space.after)
		next.record = space.record
	case len(w.Values) > 0 || w.Kind != epoch.Erase || w.First >= space.before.count:
		return errMisfit
	default:
		next = t.get(ref)
	}
	if held {
		next.previous = ref + 1
		t.garbage += int64(itemHeader + len(t.get(ref).record))
	}
	if w.Kind == epoch.Erase {
		next.previous, t.garbage = gonePrevious, math.MaxInt64/2 // so that the erased values go at once
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.set(next, space)
	return nil
}

// set makes an item its label's latest.
func (t *records) set(it item, space *workspace) {
	if 5*(t.labels+1) > 4*len(t.slots) {
		before := t.slots
		t.slots = make([]slot, len(before)*3/2+4)
		for _, s := range before {
			if s.after != 0 {
				*t.probe(s.tag, func(arena.Ref) bool { return false }) = s
			}
		}
	}
	s := t.probe(tagOf(it.hash), func(ref arena.Ref) bool { return t.get(ref).hash == it.hash })
	if s.after == 0 {
		t.labels++
	}
	*s = slot{tagOf(it.hash), t.put(it, space) + 1}
}

// littered reports whether the table is worth compacting, in its turn or out of it.
func (t *records) littered(tolerance float64, inTurn bool) bool {
	held := float64(t.arena.Bytes())
	return float64(t.garbage) > held/2 || inTurn && float64(t.garbage) > held*tolerance/16
}

// leastBytes is a little less than the labels' latest items take.
func (t *records) leastBytes() int { return int(max(t.arena.Bytes()-t.garbage, 0)) / 16 * 15 }

// compact copies the records that readers from a size on can meet, and drops the others.
func (t *table) compact(floor kt.Size, space *workspace) {
	for _, block := range t.arena.Blocks { // in order, which is several times quicker than as they are needed
		want(&space.lines, block)
		space.lines.touch()
	}
	fresh := records{slots: slices.Clone(t.slots), labels: t.labels}
	fresh.arena.Expect(t.leastBytes())
	for i, s := range t.slots {
		if s.after != 0 {
			fresh.slots[i].after = t.copyTo(&fresh, s.after-1, floor, space) + 1
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.records = fresh
}

func (t *records) copyTo(fresh *records, ref arena.Ref, floor kt.Size, space *workspace) arena.Ref {
	it := t.get(ref)
	switch {
	case it.since <= floor:
		it.previous = gonePrevious
	case it.previous != noPrevious && it.previous != gonePrevious:
		it.previous = t.copyTo(fresh, it.previous-1, floor, space) + 1
		fresh.garbage += int64(itemHeader + len(fresh.get(it.previous-1).record))
	}
	return fresh.put(it, space)
}
