package top

import (
	"slices"

	"keyferry.example/keyferry/kt"
)

// Subtree is the value of one node of the top's lowest level, which has a leaf.
type Subtree struct {
	Index uint32 // within the level
	Many  bool   // it has several leaves
	Hash  kt.Hash
}

// Delta is how the lowest level differs between two entries.
type Delta struct {
	Subtrees []Subtree // in order
	Lones    []kt.Leaf // the leaf of each that has only one
}

// Empty returns the top of a log with no entries.
func Empty(depth int) *View { return &View{depth: depth} }

// Next returns the view that has one more entry, which is the last of entries, and lacks those of v that are not among them.
// The deltas are for ranges of keys, in order. Next calls pause between small pieces of work.
func (v *View) Next(entries []kt.Position, deltas []Delta, pause func()) *View {
	had := append(slices.Clone(v.entries), entries[len(entries)-1])
	layers := append(slices.Clone(v.layers), v.hashLayer(deltas, pause))
	next := &View{depth: v.depth}
	for i, from := 0, 0; i < len(had); i++ {
		if slices.Contains(entries, had[i]) {
			next.entries, next.layers = append(next.entries, had[i]), append(next.layers, merge(layers[from:i+1], v.depth, pause))
			from = i + 1
		}
	}
	return next
}

// hashLayer returns the layer of some subtrees that have changed since v's last entry, and of the nodes above them.
func (v *View) hashLayer(deltas []Delta, pause func()) *layer {
	l, lowest := newLayer(v.depth), node(1)<<v.depth
	var nodes []node // those of one level
	for _, d := range deltas {
		l.lones = append(l.lones, d.Lones...)
		for i := range d.Subtrees {
			nodes = append(nodes, lowest+d.Subtrees[i].Index)
		}
	}
	for _, n := range nodes {
		for ; n > 0 && !l.has(n); n /= 2 {
			l.words[n/32].has |= 1 << (n % 32)
		}
	}
	l.allocate()
	for _, d := range deltas {
		for i := range d.Subtrees {
			s := &d.Subtrees[i]
			if *l.hash(lowest + s.Index) = s.Hash; s.Many {
				l.setMany(lowest + s.Index)
			}
		}
	}
	layers := append(slices.Clone(v.layers), l)
	var batch kt.PrefixBatch
	for range v.depth {
		for i := range nodes {
			nodes[i] /= 2
		}
		nodes = slices.Compact(nodes)
		for some := range slices.Chunk(nodes, nodesPerPause) {
			for _, n := range some {
				l.join(&batch, n, layers)
			}
			batch.Run()
			pause()
		}
	}
	return l
}

func (l *layer) setMany(n node) { l.words[n/32].many |= 1 << (n % 32) }

// join has a batch give one of the layer's nodes its value. A lone leaf rises to take its parent's place.
func (l *layer) join(batch *kt.PrefixBatch, n node, layers []*layer) {
	left, leftMany := value(layers, 2*n)
	right, rightMany := value(layers, 2*n+1)
	switch {
	case leftMany || rightMany || left != &empty && right != &empty:
		l.setMany(n)
		batch.Parent(1, l.hash(n), left, right)
	case left != &empty:
		*l.hash(n) = *left
	default:
		*l.hash(n) = *right
	}
}
