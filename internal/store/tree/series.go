package tree

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

type stamp = stamped.Stamp

// MaxSize is the most entries that a tree can tell apart.
const MaxSize = kt.Size(math.MaxUint32)

// longestFrontier is the most entries that a search reads in a log of up to MaxSize.
const longestFrontier = 32

// horizon says which entries are kept: those in it, which ascend, and all after its last.
type horizon []stamp

func horizonOf(entries []kt.Position) (h horizon, err error) {
	for i, entry := range entries {
		if kt.Size(entry) >= MaxSize || i == longestFrontier || i > 0 && entry <= entries[i-1] {
			return nil, fmt.Errorf("entries %d are not part of a frontier", entries)
		}
		h = append(h, stamp(entry))
	}
	return h, nil
}

func (h *horizon) code(c *wire.Codec) {
	wire.Slice(c, (*[]stamp)(h), func(entry *stamp, c *wire.Codec) { wire.Uint(c, entry) })
	c.Require(len(*h) <= longestFrontier && slices.IsSorted(*h))
}

// size returns the size of the log that ends with the horizon's last entry.
func (h horizon) size() kt.Size {
	if len(h) == 0 {
		return 0
	}
	return kt.Size(h.last()) + 1
}

func (h horizon) last() stamp { return h[len(h)-1] }

// next returns the first kept entry from an entry on.
func (h horizon) next(entry stamp) stamp {
	for _, kept := range h {
		if kept >= entry {
			return kept
		}
	}
	return entry
}

// from returns a shorter horizon that keeps the same entries from a size on.
func (h horizon) from(size kt.Size) horizon {
	for len(h) > 0 && kt.Size(h[0]) < size {
		h = h[1:]
	}
	return h
}

func (h horizon) keeps(entry stamp) bool { return h.next(entry) == entry }

func (h horizon) keepsAll(entries []stamp) bool {
	return !slices.ContainsFunc(entries, func(entry stamp) bool { return !h.keeps(entry) })
}

// series is a node's values at the kept entries, in order of entry. The node is empty before the first.
type series []stamped.Change

// upTo returns the values that begin by an entry.
func (s series) upTo(entry stamp) series {
	for len(s) > 0 && s[len(s)-1].Entry > entry {
		s = s[:len(s)-1]
	}
	return s
}

// firstEntry returns that of the first value, or one that no log reaches if there is none.
func (s series) firstEntry() stamp {
	if len(s) == 0 {
		return stamp(MaxSize)
	}
	return s[0].Entry
}

var noValue stamped.Change

// latest returns the last value, which is all zeros for a node with no leaf.
func (s series) latest() *stamped.Change {
	if len(s) == 0 {
		return &noValue
	}
	return &s[len(s)-1]
}

// cappedLeafCount returns the number of leaves under a node as epoch.Root counts them: 0, 1, or 2 for more.
func cappedLeafCount(value *stamped.Change) uint8 {
	if value.Many {
		return 2
	}
	return byteOf(value.Hash != kt.Hash{})
}

// with appends later values. It dates each by the first kept entry that has it, and drops those that no kept
// entry has. So a series depends only on the leaves and the horizon, and not on the order of past sweeps.
func (s series) with(h horizon, values ...stamped.Change) series {
	for i := range values {
		entry := values[i].Entry
		for len(h) > 0 && h[0] < entry {
			h = h[1:]
		}
		if entry = h.next(entry); len(s) > 0 && s[len(s)-1].Entry == entry {
			s = s[:len(s)-1]
		}
		s = append(s, values[i]) // and only then dated, since a copy of what has just been written stalls the processor
		s[len(s)-1].Entry = entry
	}
	return s
}

// keptUntil drops, in place, the values that no kept entry has, if the last of them ends at some entry. It dates none anew.
func (s series) keptUntil(h horizon, end stamp) series {
	kept := 0
	for i := range s {
		until := end
		if i+1 < len(s) {
			until = s[i+1].Entry
		}
		if h.next(s[i].Entry) < until {
			if kept < i {
				s[kept] = s[i]
			}
			kept++
		}
	}
	return s[:kept]
}

// The root is node 1, and the children of node i are 2i and 2i+1. A shard numbers its nodes from its own root.

func depthOf(node int) int { return bits.Len(uint(node)) - 1 }

// nodeOf returns the node at a depth that a key is under.
func nodeOf(key *kt.SearchKey, depth int) int { return 1<<depth | int(keyStart(key)>>(64-depth)) }

// within returns a node's number in the subtree whose root is so many levels above it.
func within(node, levels int) int { return 1<<levels | node&(1<<levels-1) }

func keyStart(key *kt.SearchKey) uint64 { return binary.BigEndian.Uint64(key[:]) }

func compareKeys(a, b *kt.SearchKey) int {
	if order := cmp.Compare(keyStart(a), keyStart(b)); order != 0 {
		return order
	}
	return bytes.Compare(a[:], b[:])
}

// ascend reports whether some leaves are in order, with no key twice.
func ascend(leaves stamped.Leaves) bool {
	for i := 1; i < len(leaves); i++ {
		if compareKeys(&leaves[i-1].Key, &leaves[i].Key) >= 0 {
			return false
		}
	}
	return true
}
