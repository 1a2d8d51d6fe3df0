package stamped

import (
	"slices"

	"keyferry.example/keyferry/kt"
)

// Trail is the searches for one key below some node, as what changes from one entry to the next.
type Trail struct {
	Ends     []End     // in order of entry
	Siblings []Sibling // in order of depth, and then of entry; one that is not here has no leaves
}

// End is where the search ends from an entry on.
type End struct {
	Leaf    Leaf
	From    Stamp
	Depth   uint16
	HasLeaf bool
}

// Sibling is the value that a sibling on the path has from an entry on.
type Sibling struct {
	Hash  kt.Hash
	From  Stamp
	Depth uint16 // as an index of kt.Path.Siblings
}

// Reset empties the trail.
func (t *Trail) Reset() { t.Ends, t.Siblings = t.Ends[:0], t.Siblings[:0] }

// Trace finishes a key's trail, from the node at a depth that has these leaves. Run fills in its hashes.
func (p *Plan) Trace(t *Trail, b Leaves, key *kt.SearchKey, depth int) {
	for going := p.Entries; ; depth++ {
		// Trees only grow, so the searches end in order of entry.
		if first, second := b.Earliest(); going[0] < second {
			if first == nil || going[0] < first.Added {
				t.Ends = append(t.Ends, End{From: going[0], Depth: uint16(depth)})
			}
			if first != nil && p.firstWith(first) < second {
				t.Ends = append(t.Ends, End{*first, max(going[0], p.firstWith(first)), uint16(depth), true})
			}
			ended, _ := slices.BinarySearch(going, second)
			if going = going[ended:]; len(going) == 0 {
				return
			}
		}
		halves, side := b.Split(depth), key.Bit(depth)
		p.Push(halves[1-side], depth+1)
		p.PopSibling(t, depth)
		b = halves[side]
	}
}

// PopSibling takes the only series as a trail's next sibling.
func (p *Plan) PopSibling(t *Trail, depth int) {
	for _, value := range p.stack {
		p.traced = append(p.traced, tracedSibling{value.hash, t, len(t.Siblings)})
		t.Siblings = append(t.Siblings, Sibling{From: value.entry, Depth: uint16(depth)})
	}
	p.stack = p.stack[:0]
}

// SetEnds ends the paths in some entries, which ascend. They have come down to the trail's node at a depth.
// At each entry that node must have had the same leaves as at one of those traced.
func (t *Trail) SetEnds(entries []Stamp, paths []kt.Path, depth int) {
	ends := t.Ends
	for i := range paths {
		for len(ends) > 1 && ends[1].From <= entries[i] {
			ends = ends[1:]
		}
		path, end := &paths[i], &ends[0]
		path.Siblings = slices.Grow(path.Siblings[:depth], int(end.Depth)-depth)[:end.Depth]
		clear(path.Siblings[depth:])
		path.Leaf, path.HasLeaf = end.Leaf.Leaf, end.HasLeaf
	}
}

// SetSiblings completes the paths that SetEnds has ended.
func (t *Trail) SetSiblings(entries []Stamp, paths []kt.Path) {
	for k := range t.Siblings {
		s := &t.Siblings[k]
		for i := len(paths) - 1; i >= 0 && entries[i] >= s.From && len(paths[i].Siblings) > int(s.Depth); i-- {
			paths[i].Siblings[s.Depth] = s.Hash
		}
	}
}
