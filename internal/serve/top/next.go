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
func Empty(depth int) *View { return &View{grid: newGrid(depth)} }

// Next returns the view that has one more entry, which is the last of entries, and lacks those of v that are not among them.
// The deltas are for ranges of keys, in order. Next calls pause between small pieces of work.
func (v *View) Next(entries []kt.Position, deltas []Delta, pause func()) *View {
	had := append(slices.Clone(v.entries), entries[len(entries)-1])
	layers := append(slices.Clone(v.layers), v.hashLayer(deltas, pause))
	next := &View{grid: v.grid, full: v.full}
	for i, from := 0, 0; i < len(had); i++ {
		if slices.Contains(entries, had[i]) {
			next.entries, next.layers = append(next.entries, had[i]), append(next.layers, v.merge(layers[from:i+1], pause))
			from = i + 1
		}
	}
	if len(v.layers) == 0 || v.layers[0] != next.layers[0] {
		n := node(1)
		for n < 2<<v.depth && next.layers[0].has(v.slot(n)) {
			n++
		}
		next.full = max(depthOf(n)-1, 0)
	}
	return next
}

// hashLayer returns the layer of some subtrees that have changed since v's last entry, and of the nodes above them.
func (v *View) hashLayer(deltas []Delta, pause func()) *layer {
	l, lowest := v.newLayer(), node(1)<<v.depth
	var nodes []node // those of one level
	for _, d := range deltas {
		l.lones = append(l.lones, d.Lones...)
		for i := range d.Subtrees {
			nodes = append(nodes, lowest+node(d.Subtrees[i].Index))
		}
	}
	for _, n := range nodes {
		for ; n > 0; n /= 2 {
			s := v.slot(n)
			if l.has(s) {
				break
			}
			l.words[s/32].has |= 1 << (s % 32)
		}
	}
	l.allocate()
	for _, d := range deltas {
		for i := range d.Subtrees {
			subtree := &d.Subtrees[i]
			s := v.slot(lowest + node(subtree.Index))
			if *l.hash(s) = subtree.Hash; subtree.Many {
				l.setMany(s)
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
				l.join(&batch, v.slot(n), v.slot(2*n), layers)
			}
			batch.Run()
			pause()
		}
	}
	return l
}

func (l *layer) setMany(s slot) { l.words[s/32].many |= 1 << (s % 32) }

// join has a batch give one of the layer's nodes its value. A lone leaf rises to take its parent's place.
func (l *layer) join(batch *kt.PrefixBatch, parent, leftChild slot, layers []*layer) {
	left, leftMany := value(layers, leftChild)
	right, rightMany := value(layers, leftChild+1)
	switch {
	case leftMany || rightMany || left != &empty && right != &empty:
		l.setMany(parent)
		batch.Parent(1, l.hash(parent), left, right)
	case left != &empty:
		*l.hash(parent) = *left
	default:
		*l.hash(parent) = *right
	}
}
