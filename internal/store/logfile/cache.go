package logfile

import (
	"encoding/binary"
	"sync/atomic"

	"keyferry.example/keyferry/kt"
)

// cache holds each item in one slot, which any other may take. A head is held as an entry with no timestamp.
type cache [1 << cacheBits]slot

const cacheBits = 15

// item names the head of a subtree, or an entry.
type item struct {
	level int
	index uint64
}

const entryLevel = -1

// name is never zero, which marks an empty slot.
func (i item) name() uint64 { return i.index<<7 | uint64(i.level+2) }

// slot puts the items that prove one entry in neighbouring slots, so that the processor fetches them ahead. Such an
// entry ends a subtree, and its proof has the left child at each level on the way down to it. The subtree's end is mixed
// whole, since the ends that proofs share differ only in their high bits. Right children go by their subtree's start.
func (i item) slot() uint64 {
	const scatter = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	edge := i.index + 1
	switch {
	case i.level == entryLevel:
	case i.index%2 == 0:
		edge = (i.index + 2) << i.level
	default:
		edge = ^((i.index - 1) << i.level)
	}
	mixed := edge * scatter
	return ((mixed^mixed>>32)*scatter>>(64-cacheBits) - uint64(i.level)) % (1 << cacheBits)
}

// slot is a sequence lock. Its version is odd while a writer has it, and a reader discards what it read if that has changed.
type slot struct {
	version, name, timestamp atomic.Uint64
	hash                     [len(kt.Hash{}) / 8]atomic.Uint64
}

func (c *cache) get(wanted item, failed func(error), load func() (kt.LogEntry, error)) kt.LogEntry {
	s := &c[wanted.slot()]
	if value, ok := s.read(wanted.name()); ok {
		return value
	}
	value, err := load()
	if err != nil {
		failed(err)
	} else {
		s.write(wanted.name(), value)
	}
	return value
}

func (s *slot) read(name uint64) (value kt.LogEntry, ok bool) {
	version := s.version.Load()
	if version%2 == 1 || s.name.Load() != name {
		return value, false
	}
	value.Timestamp = kt.Timestamp(s.timestamp.Load())
	for i := range s.hash {
		binary.LittleEndian.PutUint64(value.PrefixRoot[8*i:], s.hash[i].Load())
	}
	return value, s.version.Load() == version
}

// write does nothing if another writer has the slot.
func (s *slot) write(name uint64, value kt.LogEntry) {
	version := s.version.Load()
	if version%2 == 1 || !s.version.CompareAndSwap(version, version+1) {
		return
	}
	s.name.Store(name)
	s.timestamp.Store(uint64(value.Timestamp))
	for i := range s.hash {
		s.hash[i].Store(binary.LittleEndian.Uint64(value.PrefixRoot[8*i:]))
	}
	s.version.Store(version + 2)
}
