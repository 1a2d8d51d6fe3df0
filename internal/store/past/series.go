package past

import (
	"encoding/binary"
	"unsafe"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// nodeOf returns the node at a depth that a key lies under.
func nodeOf(key *kt.SearchKey, depth int) int {
	return 1<<depth | int(binary.BigEndian.Uint64(key[:])>>(64-depth))
}

func sliceBytes[T any](s []T) int64 { return int64(cap(s)) * int64(unsafe.Sizeof(*new(T))) }

// series is all of a node's changes.
type series struct {
	changes []stamped.Change
	first   stamped.Leaf // the earliest under the node, if there are any changes
}

func (s *series) set(changes []stamped.Change, leaves stamped.Leaves) {
	s.changes = append(s.changes[:0], changes...)
	if first, _ := leaves.Earliest(); first != nil {
		s.first = *first
	}
}

func (s *series) root(c *stamped.Change) epoch.Root {
	switch {
	case c.Many:
		return epoch.Root{Population: 2, Hash: c.Hash}
	case c.Hash != kt.Hash{}:
		return epoch.Root{Population: 1, Hash: c.Hash, Lone: s.first.Leaf}
	}
	return epoch.Root{}
}

// sample shows visit a node's value at each of some entries, which ascend. It is zero before the first change.
func sample(changes []stamped.Change, entries []uint32, visit func(index int, value *stamped.Change)) {
	value := new(stamped.Change)
	for i, entry := range entries {
		for len(changes) > 0 && changes[0].Entry <= entry {
			value, changes = &changes[0], changes[1:]
		}
		visit(i, value)
	}
}
