package present

import (
	"slices"

	"keyferry.example/keyferry/kt"
)

// plan works out the nodes above some leaves, at several entries together. A node is hashed once for each
// entry in which it changed, and all the hashing is put off until run, which does it in a batch.
type plan struct {
	kt.PrefixBatch
	entries []stamp // ascending
	// stack has a series for each node under way: its values, in order of entry.
	stack    []planned
	sums     []kt.Hash
	siblings []plannedSibling
}

// planned is the value that a node has from one of the entries on, until its next.
type planned struct {
	hash   *kt.Hash
	entry  int32 // an index
	height int32 // zero if the node has one leaf
}

type plannedSibling struct {
	hash        *kt.Hash
	path, depth int32
}

var noLeaves = planned{hash: new(kt.Hash)}

// sum returns room for a hash. The earlier ones stay where they are.
func (p *plan) sum() *kt.Hash {
	if len(p.sums) == cap(p.sums) {
		p.sums = make([]kt.Hash, 0, max(2*cap(p.sums), 256))
	}
	p.sums = p.sums[:len(p.sums)+1]
	return &p.sums[len(p.sums)-1]
}

// run computes all that has been planned. The hashes hold until more is.
func (p *plan) run() {
	p.Run()
	p.sums, p.stack = p.sums[:0], p.stack[:0]
}

// push adds the series of the node, at a depth, that has these leaves.
func (p *plan) push(b bucket, depth int) {
	switch len(b) {
	case 0:
	case 1:
		value := planned{hash: p.sum()}
		for p.entries[value.entry] < b[0].added {
			value.entry++
		}
		p.Leaf(value.hash, &b[0].Leaf)
		p.stack = append(p.stack, value)
	default:
		halves, left := b.split(depth), len(p.stack)
		p.push(halves[0], depth+1)
		right := len(p.stack)
		p.push(halves[1], depth+1)
		p.join(left, right)
	}
}

// join replaces the two series that start at left and right by their parent's.
func (p *plan) join(left, right int) {
	end, l, r := len(p.stack), noLeaves, noLeaves
	for i, j := left, right; i < right || j < end; {
		entry := int32(len(p.entries))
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
			parent := planned{p.sum(), entry, max(l.height, r.height) + 1}
			p.Parent(int(parent.height), parent.hash, l.hash, r.hash)
			p.stack = append(p.stack, parent)
		}
	}
	for i, value := range p.stack[end:] {
		p.stack[left+i] = value
	}
	p.stack = p.stack[:left+len(p.stack)-end]
}

// descend finishes the searches for a key in each of the entries, from the node at a depth that has these leaves.
func (p *plan) descend(b bucket, key *kt.SearchKey, depth int, paths []kt.Path) {
	p.siblings = p.siblings[:0]
	for ended := 0; ; depth++ {
		// Trees only grow, so the searches end in order of entry.
		first, second := b.earliest()
		for ; ended < len(paths) && p.entries[ended] < second; ended++ {
			if first != nil && first.added <= p.entries[ended] {
				paths[ended].Leaf, paths[ended].HasLeaf = first.Leaf, true
			}
		}
		if ended == len(paths) {
			break
		}
		halves, side := b.split(depth), key.Bit(depth)
		p.stack = p.stack[:0]
		p.push(halves[1-side], depth+1)
		series, sibling := p.stack, noLeaves
		for i := ended; i < len(paths); i++ {
			for len(series) > 0 && int(series[0].entry) <= i {
				sibling, series = series[0], series[1:]
			}
			paths[i].Siblings = slices.Grow(paths[i].Siblings, 1)[:depth+1]
			p.siblings = append(p.siblings, plannedSibling{sibling.hash, int32(i), int32(depth)})
		}
		b = halves[side]
	}
	p.run()
	for _, s := range p.siblings {
		paths[s.path].Siblings[s.depth] = *s.hash
	}
}
