package present

import (
	"slices"

	"keyferry.example/keyferry/kt"
)

// change is the value that a node has from one of some entries on, until its next change.
type change struct {
	hash  kt.Hash
	entry uint8 // an index
	many  bool  // the node has at least two leaves
}

// hasher works out nodes' values at several entries together, so that it hashes a node once for each
// entry in which it changed. A node's series of changes is returned on top of a stack.
type hasher struct {
	entries []stamp // ascending, and at most 256
	stack   []change
	leaves  bucket
	room    bucket
}

// gatherUnder sets h.leaves to those under one of a shard's nodes, by the last entry.
func (h *hasher) gatherUnder(s *subtree, index int) {
	first, end := index, index+1
	for !s.isBucket(first) {
		first, end = 2*first, 2*end
	}
	h.leaves = h.leaves[:0]
	for ; first < end; first++ {
		h.room = s.gather(h.room, s.bucketOf(first), h.entries[len(h.entries)-1])
		h.leaves = append(h.leaves, h.room...)
	}
}

// push adds the series of the node, at a depth, that has these leaves.
func (h *hasher) push(b bucket, depth int) {
	switch len(b) {
	case 0:
	case 1:
		entry, _ := slices.BinarySearch(h.entries, b[0].added)
		h.stack = append(h.stack, change{hash: b[0].Value(), entry: uint8(entry)})
	default:
		halves, left := b.split(depth), len(h.stack)
		h.push(halves[0], depth+1)
		right := len(h.stack)
		h.push(halves[1], depth+1)
		h.join(left, right)
	}
}

// join replaces the two series that start at left and right by their parent's.
func (h *hasher) join(left, right int) {
	var none change
	end, l, r := len(h.stack), &none, &none
	h.stack = slices.Grow(h.stack, end-left) // so that l and r stay valid
	for i, j := left, right; i < right || j < end; {
		entry := uint8(0xff)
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
		case r == &none && !l.many:
			h.stack = append(h.stack, *l)
		case l == &none && !r.many:
			h.stack = append(h.stack, *r)
		default:
			h.stack = append(h.stack, change{kt.PrefixParent(&l.hash, &r.hash), entry, true})
		}
	}
	h.stack = append(h.stack[:left], h.stack[end:]...)
}

// spread shows visit a series' value at each entry from one on. It is zero before the first change.
func (h *hasher) spread(series []change, from int, visit func(entry int, value *change)) {
	value := new(change)
	for entry := from; entry < len(h.entries); entry++ {
		for len(series) > 0 && int(series[0].entry) <= entry {
			value, series = &series[0], series[1:]
		}
		visit(entry, value)
	}
}

// descend finishes the searches for a key in each of the entries, from the node at a depth that has h.leaves.
func (h *hasher) descend(key *kt.SearchKey, depth int, paths []kt.Path) {
	for b, ended := h.leaves, 0; ; depth++ {
		// Trees only grow, so the searches end in order of entry.
		for ended < len(paths) && b.ends(h.entries[ended], &paths[ended]) {
			ended++
		}
		if ended == len(paths) {
			return
		}
		halves, side := b.split(depth), key.Bit(depth)
		h.stack = h.stack[:0]
		h.push(halves[1-side], depth+1)
		h.spread(h.stack, ended, func(entry int, sibling *change) {
			paths[entry].Siblings = append(paths[entry].Siblings, sibling.hash)
		})
		b = halves[side]
	}
}
