package present

import (
	"encoding/binary"
	"errors"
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
	refs    map[epoch.LabelHash]arena.Ref
	arena   arena.Arena
	garbage int64 // bytes of records that later ones replace
}

// item is a record in the arena.
type item struct {
	since    kt.Size   // the least size that has it
	previous arena.Ref // one more than the place of the record before, or one of the values below
	record   []byte
}

const (
	noPrevious   arena.Ref = 0
	gonePrevious arena.Ref = 1<<32 - 1
	itemHeader             = 12
	// mapEntryBytes is a label's part of a map of average fullness.
	mapEntryBytes = 32
)

var le, be = binary.LittleEndian, binary.BigEndian

func (t *records) get(ref arena.Ref) item {
	b := t.arena.From(ref)
	return item{kt.Size(le.Uint32(b)), arena.Ref(le.Uint32(b[4:])), b[itemHeader:][:le.Uint32(b[8:])]}
}

func (t *records) put(it item, room []byte) arena.Ref {
	header := le.AppendUint32(le.AppendUint32(room[:0], uint32(it.since)), uint32(it.previous))
	return t.arena.Put(append(le.AppendUint32(header, uint32(len(it.record))), it.record...))
}

func (t *records) bytes() int64 { return t.arena.Bytes() + int64(len(t.refs))*mapEntryBytes }

// find sets r to the record that a label had at a size.
func (t *table) find(r *Record, hash epoch.LabelHash, size kt.Size) error {
	t.mu.RLock()
	defer t.mu.RUnlock()
	r.clear()
	record, err := t.at(hash, size)
	if record == nil {
		return err
	}
	return wire.Parse(record, r)
}

// at returns the encoded record that a label had at a size, or nil.
func (t *table) at(hash epoch.LabelHash, size kt.Size) ([]byte, error) {
	if size < t.loaded {
		return nil, errPassed
	}
	ref, held := t.refs[hash]
	for held {
		it := t.get(ref)
		if it.since <= size {
			return it.record, nil
		}
		if it.previous == gonePrevious {
			return nil, errPassed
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
}

// apply makes one write of an entry. An erasure shows at every size, as it does in a replica's store.
func (t *table) apply(entry kt.Position, w *epoch.Write, space *workspace) error {
	if entry.Size() <= t.loaded {
		return nil
	}
	if err := t.find(&space.before, w.Hash, entry.Size()); err != nil {
		return err
	}
	ref, held := t.refs[w.Hash]
	next := item{since: entry.Size()}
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
		next.previous, t.garbage = gonePrevious, t.arena.Bytes() // so that the erased values go at once
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.set(w.Hash, next, space)
	return nil
}

func (t *records) set(hash epoch.LabelHash, it item, space *workspace) {
	if t.refs == nil {
		t.refs = map[epoch.LabelHash]arena.Ref{}
	}
	t.refs[hash] = t.put(it, space.room(len(it.record)))
}

func (w *workspace) room(record int) []byte {
	if cap(w.item) < itemHeader+record {
		w.item = make([]byte, 2*(itemHeader+record))
	}
	return w.item
}

// littered reports whether the table is worth compacting. The slack is as for a crowded shard.
func (t *records) littered(slack float64) bool {
	return float64(t.garbage) > float64(t.arena.Bytes())*(1+slack)/16
}

// compact copies the records that readers from a size on can meet, and drops the others.
func (t *table) compact(floor kt.Size, space *workspace) {
	fresh := records{refs: make(map[epoch.LabelHash]arena.Ref, len(t.refs))}
	for hash, ref := range t.refs {
		fresh.refs[hash] = t.copyTo(&fresh, ref, floor, space)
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
	}
	return fresh.put(it, space.room(len(it.record)))
}
