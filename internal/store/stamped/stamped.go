// Package stamped hashes parts of a prefix tree from its leaves, each of which has the entry that added it.
// That gives a node's value at any entry, and at many for little more than the cost of one.
package stamped

import (
	"math"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// Stamp is a position, in half the space.
type Stamp = uint32

// Leaf never changes.
type Leaf struct {
	kt.Leaf
	Added Stamp
}

// Leaves is those under one node, in order of key.
type Leaves []*Leaf

// Split returns the leaves under each child of their node, which is at a depth.
// It counts where it might search, since no branch on a key's bit can be guessed.
func (b Leaves) Split(depth int) [2]Leaves {
	middle := len(b)
	for _, l := range b {
		middle -= l.Key.Bit(depth)
	}
	return [2]Leaves{b[:middle], b[middle:]}
}

// Root hashes the node, at a depth, that has these leaves.
func (b Leaves) Root(depth int) epoch.Root {
	switch len(b) {
	case 0:
		return epoch.Root{}
	case 1:
		return epoch.Root{Population: 1, Hash: b[0].Value(), Lone: b[0].Leaf}
	}
	halves := b.Split(depth)
	return epoch.Join(halves[0].Root(depth+1), halves[1].Root(depth+1))
}

// Earliest returns the leaf that was added first, or nil, and the entry from which there are two.
func (b Leaves) Earliest() (first *Leaf, second Stamp) {
	least := Stamp(math.MaxUint32)
	second = least
	for _, l := range b {
		second = min(second, max(least, l.Added))
		if l.Added < least {
			first, least = l, l.Added
		}
	}
	return first, second
}

// Change is the value that a node has from an entry on, until its next change.
type Change struct {
	Hash  kt.Hash
	Entry Stamp
	Many  bool // the node has at least two leaves
}
