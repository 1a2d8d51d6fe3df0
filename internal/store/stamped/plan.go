package stamped

import (
	"math"
	"slices"

	"keyferry.example/keyferry/kt"
)

// Plan works out the nodes above some leaves, at several entries together. A node is hashed once for each
// entry in which it changed, and all the hashing is put off until Run, which does it in a batch.
type Plan struct {
	kt.PrefixBatch
	Entries []Stamp // ascending, and the last has every leaf
	// stack has a series for each node under way: its values, in order of entry.
	stack    []planned
	sums     []kt.Hash
	siblings []plannedSibling
}

// planned is the value that a node has from one of the entries on, until its next.
type planned struct {
	hash   *kt.Hash
	entry  Stamp
	height int32 // zero if the node has one leaf
}

type plannedSibling struct {
	hash  *kt.Hash
	path  *kt.Path
	depth int
}

var noLeaves = planned{hash: new(kt.Hash)}

// Sum returns room for a hash. The earlier ones stay where they are.
func (p *Plan) Sum() *kt.Hash {
	if len(p.sums) == cap(p.sums) {
		p.sums = make([]kt.Hash, 0, max(2*cap(p.sums), 256))
	}
	p.sums = p.sums[:len(p.sums)+1]
	return &p.sums[len(p.sums)-1]
}

// Run computes all that has been planned. The hashes hold until more is.
func (p *Plan) Run() {
	p.PrefixBatch.Run()
	p.sums, p.stack = p.sums[:0], p.stack[:0]
}

// firstWith returns the first of the entries that has a leaf. It has no branch to guess.
func (p *Plan) firstWith(l *Leaf) Stamp {
	first := 0
	for left := len(p.Entries); left > 1; left -= left / 2 {
		first += left / 2 & int((int64(p.Entries[first+left/2-1])-int64(l.Added))>>63)
	}
	return p.Entries[first]
}

// Last plans the value, at the last entry, of the node at a depth that has some leaves.
func (p *Plan) Last(b Leaves, depth int) *kt.Hash {
	p.Push(b, depth)
	return p.stack[len(p.stack)-1].hash
}

// AppendChanges appends those of the node, at a depth, that has some leaves. Nothing else may be planned.
func (p *Plan) AppendChanges(to []Change, b Leaves, depth int) []Change {
	p.Push(b, depth)
	return p.collect(to)
}

// AppendJoined appends a node's changes, given its children's. It may write over those. Nothing else may be planned.
func (p *Plan) AppendJoined(to, left, right []Change) []Change {
	for _, child := range [...][]Change{left, right} {
		for i := range child {
			value := planned{hash: p.Sum(), entry: child[i].Entry}
			if *value.hash = child[i].Hash; child[i].Many {
				value.height = 1
			}
			p.stack = append(p.stack, value)
		}
	}
	p.Join(0, len(left))
	return p.collect(to)
}

func (p *Plan) collect(to []Change) []Change {
	series := p.stack
	p.Run()
	for _, value := range series {
		to = append(to, Change{*value.hash, value.entry, value.height > 0})
	}
	return to
}

// Push adds the series of the node, at a depth, that has these leaves.
func (p *Plan) Push(b Leaves, depth int) {
	switch len(b) {
	case 0:
	case 1:
		value := planned{hash: p.Sum(), entry: p.firstWith(b[0])}
		p.Leaf(value.hash, &b[0].Leaf)
		p.stack = append(p.stack, value)
	default:
		halves, left := b.Split(depth), len(p.stack)
		p.Push(halves[0], depth+1)
		right := len(p.stack)
		p.Push(halves[1], depth+1)
		p.Join(left, right)
	}
}

// PushKnown adds the series of a node that has one value in all the entries, which must hold until Run.
func (p *Plan) PushKnown(value *kt.Hash, manyLeaves bool) {
	known := planned{hash: value, entry: p.Entries[0]}
	if manyLeaves {
		known.height = 1
	}
	if *value != (kt.Hash{}) {
		p.stack = append(p.stack, known)
	}
}

// Mark returns where the next series will start.
func (p *Plan) Mark() int { return len(p.stack) }

// Join replaces the two series that start at left and right by their parent's.
func (p *Plan) Join(left, right int) {
	end, l, r := len(p.stack), noLeaves, noLeaves
	for i, j := left, right; i < right || j < end; {
		entry := Stamp(math.MaxUint32)
		if i < right {
			entry = p.stack[i].entry
		}
		if j < end && p.stack[j].entry <= entry {
			entry, r, j = p.stack[j].entry, p.stack[j], j+1
		}
		if i < right && p.stack[i].entry == entry {
			l, i = p.stack[i], i+1
		}
		switch { // a lone leaf rises to take its parent's place
		case j == right && l.height == 0:
			p.stack = append(p.stack, l)
		case i == left && r.height == 0:
			p.stack = append(p.stack, r)
		default:
			parent := planned{p.Sum(), entry, max(l.height, r.height) + 1}
			p.Parent(int(parent.height), parent.hash, l.hash, r.hash)
			p.stack = append(p.stack, parent)
		}
	}
	for i, value := range p.stack[end:] {
		p.stack[left+i] = value
	}
	p.stack = p.stack[:left+len(p.stack)-end]
}

// Descend finishes the searches for a key in each of the entries, from the node at a depth that has these leaves.
func (p *Plan) Descend(b Leaves, key *kt.SearchKey, depth int, paths []kt.Path) {
	for ended := 0; ; depth++ {
		// Trees only grow, so the searches end in order of entry.
		first, second := b.Earliest()
		for ; ended < len(paths) && p.Entries[ended] < second; ended++ {
			if first != nil && first.Added <= p.Entries[ended] {
				paths[ended].Leaf, paths[ended].HasLeaf = first.Leaf, true
			}
		}
		if ended == len(paths) {
			break
		}
		halves, side := b.Split(depth), key.Bit(depth)
		p.Push(halves[1-side], depth+1)
		p.PopSiblings(paths[ended:], depth)
		b = halves[side]
	}
	p.Run()
	for _, s := range p.siblings {
		s.path.Siblings[s.depth] = *s.hash
	}
	clear(p.siblings)
	p.siblings = p.siblings[:0]
}

// PopSiblings takes the only series as the siblings, at a depth, of the paths in the last entries.
// Descend must follow, and fills them in.
func (p *Plan) PopSiblings(paths []kt.Path, depth int) {
	series, sibling := p.stack, noLeaves
	for i, entry := range p.Entries[len(p.Entries)-len(paths):] {
		for len(series) > 0 && series[0].entry <= entry {
			sibling, series = series[0], series[1:]
		}
		paths[i].Siblings = slices.Grow(paths[i].Siblings, 1)[:depth+1]
		p.siblings = append(p.siblings, plannedSibling{sibling.hash, &paths[i], depth})
	}
	p.stack = p.stack[:0]
}
