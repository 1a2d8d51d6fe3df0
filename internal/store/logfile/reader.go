package logfile

import (
	"sync/atomic"

	"keyferry.example/keyferry/kt"
)

// Reader is a kt.LogReader that takes no lock and allocates nothing for the entries and heads
// that most proofs share.
type Reader struct {
	Log *Log
	// Failed is told why a read returned zeros.
	Failed func(error)

	entries cache[kt.LogEntry]
	heads   cache[kt.Hash]
}

// cache holds items by their level and index. An entry's level is zero.
type cache[T any] [1 << cacheBits]atomic.Pointer[cached[T]]

const cacheBits = 14

type item struct {
	level int
	index uint64
}

// slot mixes in every bit of the index. The entries that proofs share end in a long run of ones,
// so the heads beside them differ only in their high bits.
func (i item) slot() uint64 {
	const scatter = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	mixed := (i.index<<6 | uint64(i.level)) * scatter
	return (mixed ^ mixed>>32) * scatter >> (64 - cacheBits)
}

type cached[T any] struct {
	item
	value T
}

func (c *cache[T]) get(wanted item, failed func(error), load func() (T, error)) T {
	slot := &c[wanted.slot()]
	if held := slot.Load(); held != nil && held.item == wanted {
		return held.value
	}
	value, err := load()
	if err != nil {
		failed(err)
	} else {
		slot.Store(&cached[T]{wanted, value})
	}
	return value
}

// Entry implements kt.LogReader.
func (r *Reader) Entry(p kt.Position) kt.LogEntry {
	return r.entries.get(item{index: uint64(p)}, r.Failed, func() (kt.LogEntry, error) {
		entries, err := r.Log.Entries(p, p.Size())
		if err != nil {
			return kt.LogEntry{}, err
		}
		return entries[0], nil
	})
}

// Subtree implements kt.LogReader.
func (r *Reader) Subtree(level int, index uint64) kt.Hash {
	return r.heads.get(item{level, index}, r.Failed, func() (kt.Hash, error) { return r.Log.Subtree(level, index) })
}
