package kt

import (
	"bytes"
	"sort"
)

// Audit is all that an auditor keeps of a log: at most 64 hashes, however large the log grows.
// The zero value is the empty log, and copies keep their value.
type Audit struct {
	Log  LogFrontier
	Last LogEntry
}

// Next checks an AuditorUpdate (section 15.2), and returns the audit of the log with that entry.
//
// It is stricter than the draft in one way. The draft lets a leaf be removed or replaced once a
// distinguished entry has held it. A log whose entries never expire has no cause to, so Next refuses every removal.
func (a Audit) Next(update []byte) (Audit, error) {
	u, err := parseAuditorUpdate(update)
	switch {
	case err != nil:
		return a, err
	case u.timestamp < a.Last.Timestamp:
		return a, badProof("timestamps go backwards")
	case len(u.removed)+len(u.moved) > 0:
		return a, badProof("the entry removes or replaces a leaf")
	case u.proof.count != u.added.len():
		return a, badProof("prefix proof has the wrong number of results")
	}
	for i := 1; i < u.added.len(); i++ {
		if bytes.Compare(u.added.key(i - 1)[:], u.added.key(i)[:]) >= 0 {
			return a, badProof("the added leaves are repeated or out of order")
		}
	}
	g := growth{elementReader{elements: u.proof.elements}, u.added, u.proof.results}
	before, after := g.visit(0, u.added.len(), 0)
	switch {
	case g.err != nil:
		return a, g.err
	case len(g.elements) > 0:
		return a, badProof("prefix proof has surplus elements")
	case before != a.Last.PrefixRoot:
		return a, badProof("the entry does not build on the prefix tree that was audited")
	}
	a.Last = LogEntry{u.timestamp, after}
	a.Log.Append(a.Last)
	return a, nil
}

// growth computes a prefix tree's root with and without some leaves, in one pass over the proof of their absence.
type growth struct {
	elementReader
	added   leafList
	results PrefixResults // of the leaves not yet passed
}

// visit returns both values of the node, at the given depth, that the searches for added[from:to] reach.
func (g *growth) visit(from, to, depth int) (before, after Hash) {
	switch {
	case g.err != nil:
		return before, after
	case from == to:
		before = *g.element()
		return before, before
	}
	// A search that claims to end above its neighbours' fork is met here too, and fails in end.
	if next := g.results.rest; int(next[resultSize(next[0])-1]) <= depth {
		return g.end(from, to, depth)
	}
	middle := from + sort.Search(to-from, func(i int) bool { return g.added.key(from+i).Bit(depth) == 1 })
	leftBefore, leftAfter := g.visit(from, middle, depth+1)
	rightBefore, rightAfter := g.visit(middle, to, depth+1)
	return PrefixParent(&leftBefore, &rightBefore), PrefixParent(&leftAfter, &rightAfter)
}

// end returns both values of a node where the searches must all end, at another leaf or at a missing child.
func (g *growth) end(from, to, depth int) (before, after Hash) {
	first := g.results.rest[:resultSize(g.results.rest[0])]
	leaves := make([]Leaf, 0, 4)
	for i := from; i < to; i++ {
		leaf, result := g.added.leaf(i), g.results.take()
		end, err := newSearchEnd(&PrefixLookup{Leaf: leaf}, result)
		if err != nil || end.depth != depth || !bytes.Equal(result, first) {
			g.err = badProof("the proof does not show that an added leaf was absent")
			return before, after
		}
		before, leaves = end.value, append(leaves, leaf)
	}
	if first[0] == resultOtherLeaf {
		leaves = append(leaves, leafList(first[1:]).leaf(0))
	}
	return before, subtreeOf(leaves, depth)
}

// subtreeOf returns the value of the node, at the given depth, that holds just these leaves. It
// reorders them. Their keys must differ.
func subtreeOf(leaves []Leaf, depth int) Hash {
	switch len(leaves) {
	case 0:
		return Hash{}
	case 1:
		return leaves[0].Value()
	}
	onLeft := 0
	for i := range leaves {
		if leaves[i].Key.Bit(depth) == 0 {
			leaves[onLeft], leaves[i] = leaves[i], leaves[onLeft]
			onLeft++
		}
	}
	left, right := subtreeOf(leaves[:onLeft], depth+1), subtreeOf(leaves[onLeft:], depth+1)
	return PrefixParent(&left, &right)
}
