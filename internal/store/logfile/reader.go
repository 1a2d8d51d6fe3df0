package logfile

import (
	"math/bits"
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

// cache has a row for each level. Those items of a level that many proofs need are consecutive,
// so they do not evict each other.
type cache[T any] [33][128]atomic.Pointer[cached[T]]

type cached[T any] struct {
	index uint64
	value T
}

func (c *cache[T]) get(level int, index uint64, failed func(error), load func() (T, error)) T {
	row := &c[level]
	slot := &row[index%uint64(len(row))]
	if held := slot.Load(); held != nil && held.index == index {
		return held.value
	}
	value, err := load()
	if err != nil {
		failed(err)
	} else {
		slot.Store(&cached[T]{index, value})
	}
	return value
}

// Entry implements kt.LogReader.
func (r *Reader) Entry(p kt.Position) kt.LogEntry {
	level := bits.TrailingZeros64(^uint64(p)) // in the implicit search tree
	return r.entries.get(level, uint64(p)>>(level+1), r.Failed, func() (kt.LogEntry, error) {
		entries, err := r.Log.Entries(p, p.Size())
		if err != nil {
			return kt.LogEntry{}, err
		}
		return entries[0], nil
	})
}

// Subtree implements kt.LogReader.
func (r *Reader) Subtree(level int, index uint64) kt.Hash {
	return r.heads.get(level, index, r.Failed, func() (kt.Hash, error) { return r.Log.Subtree(level, index) })
}
