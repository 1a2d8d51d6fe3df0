package prefix

import (
	"sync"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// Root returns the tree's root at an entry.
func (t *Tree) Root(entry kt.Position) (root epoch.Root) {
	t.Roots([]kt.Position{entry}, func(_ int, r epoch.Root) { root = r })
	return root
}

// Roots shows visit the root at the first of some entries, which must ascend, and at each
// of the others by which it has changed.
func (t *Tree) Roots(entries []kt.Position, visit func(i int, root epoch.Root)) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var s span
	for i, entry := range entries {
		if stamp(entry) >= s.until {
			t.spanAt(&s, &t.root, stamp(entry), nil)
			visit(i, t.rootOf(&s, stamp(entry)))
		}
	}
}

func (v *view) rootOf(s *span, entry stamp) epoch.Root {
	switch {
	case entry < v.root.first:
		return epoch.Root{}
	case entry < v.root.second:
		return epoch.Root{Population: 1, Hash: s.hash, Lone: v.firstLeaf(v.root)}
	}
	return epoch.Root{Population: 2, Hash: s.hash}
}

// Paths appends to paths[i] the search for key in entries[i], which must ascend.
// It goes down once for all of them.
func (t *Tree) Paths(key *kt.SearchKey, entries []kt.Position, paths []kt.Path) {
	m := memos.Get().(*memo)
	defer memos.Put(m)
	m.search++
	t.mu.RLock()
	defer t.mu.RUnlock()
	var children [2]node
	for n := t.root; ; {
		// Trees only grow, so the searches end in order of entry.
		ended := t.endPaths(&n, entries, paths)
		entries, paths = entries[ended:], paths[ended:]
		if len(entries) == 0 {
			return
		}
		t.split(&n, &children)
		side := key.Bit(n.depth)
		var sibling span
		for i, entry := range entries {
			if stamp(entry) >= sibling.until {
				t.spanAt(&sibling, &children[1-side], stamp(entry), m)
			}
			paths[i].Siblings = append(paths[i].Siblings, sibling.hash)
		}
		n = children[side]
	}
}

// endPaths ends the searches in whose entries n has fewer than two leaves, and counts them.
func (v *view) endPaths(n *node, entries []kt.Position, paths []kt.Path) (ended int) {
	var lone kt.Leaf
	found := false
	for ; ended < len(entries) && stamp(entries[ended]) < n.second; ended++ {
		if !found && stamp(entries[ended]) >= n.first {
			lone, found = v.firstLeaf(*n), true
		}
		paths[ended].Leaf, paths[ended].HasLeaf = lone, found
	}
	return ended
}

// spanAt sets s to the span of n that covers an entry.
func (v *view) spanAt(s *span, n *node, entry stamp, m *memo) {
	switch {
	case entry < n.first:
		*s = span{until: n.first}
	case s.findRecent(n.spans, entry):
	case m == nil || n.id == 0:
		v.derive(s, n, entry, m)
	default:
		slot := &m.slots[n.id*scatter>>(64-memoBits)]
		if slot.search == m.search && slot.id == n.id && slot.covers(entry) {
			*s = slot.span
			return
		}
		v.derive(s, n, entry, m)
		*slot = memoSlot{*s, n.id, m.search}
	}
}

// derive finds a span in a history, or else computes it.
func (v *view) derive(s *span, n *node, entry stamp, m *memo) {
	switch {
	case !n.isFork():
		v.leavesOf(n).spanAt(s, n.depth, entry)
	case entry < n.second:
		lone := v.firstLeaf(*n)
		*s = span{n.first, n.second, lone.Value()}
	case n.keepsCheckpoints() && coversCheckpoint(entry, entry+1, v.size) && v.findPast(s, n, checkpoints, entry):
	case n.keepsAll() && v.findPast(s, n, complete, entry):
	default:
		var children [2]node
		var left, right span
		v.split(n, &children)
		v.spanAt(&left, &children[0], entry, m)
		v.spanAt(&right, &children[1], entry, m)
		s.join(&left, &right)
	}
}

// memo holds the last span that one call of Paths derived for each node. Its entries ascend, so
// for each it rehashes only what changed since the one before.
type memo struct {
	search uint64 // counts the calls, so that the slots need no clearing
	slots  [1 << memoBits]memoSlot
}

type memoSlot struct {
	span
	id     nodeID
	search uint64
}

const (
	memoBits = 10
	scatter  = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
)

var memos = sync.Pool{New: func() any { return new(memo) }}
