package present

import (
	"math/bits"
	"slices"

	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// FinishPaths implements past.Present.
func (r *Reader) FinishPaths(queries []kt.PathQuery, paths []kt.Path, frontier []kt.Position) error {
	key, depth := &queries[0].Key, len(paths[0].Siblings)
	r.plan.Entries = r.plan.Entries[:0]
	for i := range queries {
		r.plan.Entries = append(r.plan.Entries, stamp(queries[i].Entry))
	}
	s := r.store.shardOf(key)
	s.mu.RLock()
	defer s.mu.RUnlock()
	w := rewinder{subtree: &s.subtree, plan: &r.plan, lines: &r.lines, leaves: r.bucket}
	w.bracket(frontier, queries[0].Entry, queries[len(queries)-1].Entry)
	t := &r.trails[0]
	t.Reset()
	w.trace(t, key, depth)
	r.plan.Run()
	t.SetEnds(r.plan.Entries, paths, depth)
	t.SetSiblings(r.plan.Entries, paths)
	r.bucket = w.leaves
	return r.store.keeps(r.size)
}

// rewinder works out a shard's nodes at some entries that are not kept. A node that gained no leaf
// between them and a kept entry has the value that is stored for that one. Only the rest are hashed again.
type rewinder struct {
	*subtree
	plan   *stamped.Plan
	leaves bucket
	lines  *lines
	// before and after are the nearest kept entries, or the plan's own. There is none before unless bracketed.
	before, after stamp
	bracketed     bool
}

func (w *rewinder) bracket(kept []kt.Position, first, last kt.Position) {
	i, _ := slices.BinarySearch(kept, last)
	w.after = stamp(kept[i])
	if i, _ = slices.BinarySearch(kept, first+1); i > 0 {
		w.before, w.bracketed = stamp(kept[i-1]), true
	}
}

// trace plans a key's trail from its node at a depth.
func (w *rewinder) trace(t *stamped.Trail, key *kt.SearchKey, depth int) {
	// No search ends at or above the lowest stored node that has two leaves in the first entry.
	entries, floor := w.plan.Entries, w.depth+w.levels
	bottom, lowest := w.nodeOf(key), floor
	touched := w.touchLow(bottom >> max(floor-depth, 0))
	for w.leaves = w.gather(w.leaves, w.bucketOf(bottom), entries[len(entries)-1]); lowest > depth; lowest-- {
		if _, second := w.leaves.Earliest(); second <= entries[0] {
			break
		}
		w.leaves = w.appendLeaves(w.leaves[:0], bottom>>(floor-lowest+1), entries[len(entries)-1])
	}
	own := len(w.leaves)
	for ; depth < lowest; depth++ {
		w.push(bottom>>(floor-depth-1)^1, touched)
		w.plan.PopSibling(t, depth)
	}
	b := w.leaves[:own]
	for ; lowest < depth; lowest++ {
		b = b.Split(lowest)[key.Bit(lowest)]
	}
	w.plan.Trace(t, b, key, depth)
}

// push plans a stored node's values. Its memory may have been touched.
func (w *rewinder) push(index int, touched bool) {
	if w.bracketed {
		if value := w.hashAt(index, w.after); *value == *w.hashAt(index, w.before) {
			w.plan.PushKnown(value, *value != kt.Hash{} && w.loneLeaf(index, w.before) == nil)
			return
		}
	}
	touched = touched || w.touchLow(index)
	if w.isBucket(index) {
		w.pushBucket(index)
		return
	}
	left := w.plan.Mark()
	w.push(2*index, touched)
	right := w.plan.Mark()
	w.push(2*index+1, touched)
	w.plan.Join(left, right)
}

func (w *rewinder) pushBucket(index int) {
	entries, latest := w.plan.Entries, stamp(0)
	b := w.gather(make(bucket, 0, usualBucket), w.bucketOf(index), entries[len(entries)-1])
	for _, l := range b {
		latest = max(latest, l.Added)
	}
	switch {
	case len(b) == 0:
	case w.bracketed && latest <= w.before:
		w.plan.PushKnown(w.hashAt(index, w.before), len(b) > 1)
	case latest <= entries[0] && len(w.gather(b[len(b):], w.bucketOf(index), w.after)) == len(b):
		w.plan.PushKnown(w.hashAt(index, w.after), len(b) > 1)
	default:
		w.plan.Push(b, w.depth+w.levels)
	}
}

// touchedHeight is that of the subtrees whose waits for memory overlap.
const touchedHeight = 4

// touchLow readies what a node's descendants have at the last entry, if it is low enough, and reports whether it was.
func (w *rewinder) touchLow(index int) bool {
	if !w.isBucket(index << touchedHeight) {
		return false
	}
	l, height := w.lines, w.levels+1-bits.Len(uint(index))
	places := w.buckets[w.bucketOf(index<<height):][:1<<height+1]
	for level := range height + 1 {
		want(l, w.nodes[index<<level:][:1<<level])
	}
	want(l, places)
	l.touch()
	for level := 0; level <= height && w.bracketed; level++ {
		for _, node := range w.nodes[index<<level:][:1<<level] {
			want(l, w.older.list(node.link))
		}
	}
	want(l, w.sorted[places[0].start:places[1<<height].start])
	chains := make([]uint32, 0, 1<<touchedHeight)
	for i := range 1 << height {
		chains = append(chains, w.lateBy(&places[i], w.plan.Entries[len(w.plan.Entries)-1]))
	}
	for len(chains) > 0 {
		chains = slices.DeleteFunc(chains, func(next uint32) bool { return next == 0 })
		for _, next := range chains {
			want(l, w.late[next-1:next])
		}
		l.touch()
		for i, next := range chains {
			chains[i] = w.late[next-1].next
		}
	}
	return true
}
