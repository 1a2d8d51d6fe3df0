package past

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"unsafe"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// nodeOf returns the node at a depth that a key lies under.
func nodeOf(key *kt.SearchKey, depth int) int {
	return 1<<depth | int(binary.BigEndian.Uint64(key[:])>>(64-depth))
}

func sliceBytes[T any](s []T) int64 { return int64(cap(s)) * int64(unsafe.Sizeof(*new(T))) }

// split returns the leaves under each child of the node, at a depth, that has these.
func split(leaves []Leaf, depth int) [2][]Leaf {
	middle := sort.Search(len(leaves), func(i int) bool { return leaves[i].Key.Bit(depth) == 1 })
	return [2][]Leaf{leaves[:middle], leaves[middle:]}
}

// earliest returns the first leaf to be added, and the entry that added the second. Either may be missing.
func earliest(leaves []Leaf) (first Leaf, second uint32) {
	first.Added, second = math.MaxUint32, math.MaxUint32
	for i := range leaves {
		if added := leaves[i].Added; added < first.Added {
			first, second = leaves[i], first.Added
		} else {
			second = min(second, added)
		}
	}
	return first, second
}

// change is the value that a node has from an entry on, until its next change.
type change struct {
	hash  kt.Hash
	entry uint32
	many  bool // the node has at least two leaves
}

// series is all of a node's changes.
type series struct {
	changes []change
	first   Leaf // the earliest under the node
}

func (s *series) root(c *change) epoch.Root {
	switch {
	case c.many:
		return epoch.Root{Population: 2, Hash: c.hash}
	case c.hash != kt.Hash{}:
		return epoch.Root{Population: 1, Hash: c.hash, Lone: s.first.Leaf}
	}
	return epoch.Root{}
}

// sample shows visit a node's value at each of some entries, which ascend. It is zero before the first change.
func sample(changes []change, entries []uint32, visit func(index int, value *change)) {
	value := &unborn
	for i, entry := range entries {
		for len(changes) > 0 && changes[0].entry <= entry {
			value, changes = &changes[0], changes[1:]
		}
		visit(i, value)
	}
}

// unborn is the value of a node that has no leaf yet.
var unborn change

// hasher works out nodes' values at many entries together, so that it hashes a node once for each
// entry in which it changed. A node's changes are returned on top of a stack.
type hasher struct {
	stack  []change
	leaves []Leaf
}

// push adds the changes of the node, at a depth, that has these leaves.
func (h *hasher) push(leaves []Leaf, depth int) {
	switch len(leaves) {
	case 0:
	case 1:
		h.stack = append(h.stack, change{hash: leaves[0].Value(), entry: leaves[0].Added})
	default:
		halves, left := split(leaves, depth), len(h.stack)
		h.push(halves[0], depth+1)
		right := len(h.stack)
		h.push(halves[1], depth+1)
		h.join(left, right)
	}
}

// join replaces the changes of two nodes, which start at left and right, by their parent's.
func (h *hasher) join(left, right int) {
	end, l, r := len(h.stack), &unborn, &unborn
	h.stack = slices.Grow(h.stack, end-left) // so that l and r stay valid
	for i, j := left, right; i < right || j < end; {
		entry := uint32(math.MaxUint32)
		if i < right {
			entry = h.stack[i].entry
		}
		if j < end && h.stack[j].entry <= entry {
			entry, r, j = h.stack[j].entry, &h.stack[j], j+1
		}
		if i < right && h.stack[i].entry == entry {
			l, i = &h.stack[i], i+1
		}
		switch { // a lone leaf rises to take its parent's place
		case r == &unborn && !l.many:
			h.stack = append(h.stack, *l)
		case l == &unborn && !r.many:
			h.stack = append(h.stack, *r)
		default:
			h.stack = append(h.stack, change{kt.PrefixParent(&l.hash, &r.hash), entry, true})
		}
	}
	h.stack = append(h.stack[:left], h.stack[end:]...)
}

// finish ends the searches for a key in some entries, which ascend, from its node at a depth in a shard.
func (h *hasher) finish(tree Tree, key *kt.SearchKey, depth int, entries []uint32, paths []*kt.Path) {
	if len(entries) == 0 {
		return
	}
	h.leaves = tree.AppendLeaves(h.leaves[:0], nodeOf(key, depth), kt.Position(entries[len(entries)-1]))
	for i := range h.leaves {
		next, _ := slices.BinarySearch(entries, h.leaves[i].Added)
		h.leaves[i].Added = entries[next]
	}
	for leaves := h.leaves; ; depth++ {
		// Trees only grow, so the searches end in order of entry.
		for first, second := earliest(leaves); len(entries) > 0 && entries[0] < second; entries, paths = entries[1:], paths[1:] {
			if first.Added <= entries[0] {
				paths[0].Leaf, paths[0].HasLeaf = first.Leaf, true
			}
		}
		if len(entries) == 0 {
			return
		}
		halves, side := split(leaves, depth), key.Bit(depth)
		h.stack = h.stack[:0]
		h.push(halves[1-side], depth+1)
		sample(h.stack, entries, func(i int, sibling *change) { paths[i].Siblings = append(paths[i].Siblings, sibling.hash) })
		leaves = halves[side]
	}
}
