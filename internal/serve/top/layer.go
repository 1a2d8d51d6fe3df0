package top

import (
	"math/bits"
	"slices"
	"sort"
	"unsafe"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/kt"
)

// node numbers a node of the prefix tree. The root is 1, and the children of n are 2n and 2n+1.
type node = uint32

// layer has the nodes that differ between two entries, with their values at the later. It never changes.
type layer struct {
	words  []word
	hashes []kt.Hash // in order of node, and then a spare one for View.touch
	lones  []kt.Leaf // of its subtrees that have one leaf, in order of key
}

// word describes 32 nodes, a bit for each.
type word struct {
	has   uint32
	many  uint32 // those with several leaves
	first uint32 // the index of the first hash
}

// index returns the place of a node's hash, or of the next if the layer lacks the node.
func (w *word) index(n node) uint32 { return w.first + uint32(bits.OnesCount32(w.has&(1<<(n%32)-1))) }

func (l *layer) has(n node) bool { return l.words[n/32].has>>(n%32)&1 == 1 }

func (l *layer) many(n node) bool { return l.words[n/32].many>>(n%32)&1 == 1 }

func (l *layer) hash(n node) *kt.Hash { return &l.hashes[l.words[n/32].index(n)] }

// loneUnder returns the only leaf under one of the layer's nodes. The node changed when it gained that leaf, so the layer has it.
func (l *layer) loneUnder(n node) *kt.Leaf {
	depth := bits.Len32(n) - 1
	return &l.lones[sort.Search(len(l.lones), func(i int) bool { return nodeOf(Start(&l.lones[i].Key), depth) >= n })]
}

func newLayer(depth int) *layer { return &layer{words: makeHuge[word]((2<<depth+31)/32)} }

// makeHuge makes an array that is read at random. With small pages, finding each page would take longer than the read.
func makeHuge[T word | kt.Hash](count int) []T {
	array := make([]T, count)
	if bytes := int64(count) * int64(unsafe.Sizeof(array[0])); bytes >= 2<<20 {
		host.PreferHugePages(unsafe.Pointer(&array[0]), bytes)
	}
	return array
}

// allocate makes room for the hashes, once the words say which nodes the layer has.
func (l *layer) allocate() {
	total := uint32(0)
	for i := range l.words {
		l.words[i].first = total
		total += uint32(bits.OnesCount32(l.words[i].has))
	}
	l.hashes = makeHuge[kt.Hash](int(total)+1)
}

func (l *layer) bytes() int64 {
	return int64(len(l.words)*int(unsafe.Sizeof(word{})) + len(l.hashes)*len(kt.Hash{}) + len(l.lones)*int(unsafe.Sizeof(kt.Leaf{})))
}

// merge returns one layer that does the work of some consecutive ones. It calls pause between small pieces of work.
func merge(layers []*layer, depth int, pause func()) *layer {
	last := layers[len(layers)-1]
	switch layers = slices.DeleteFunc(slices.Clone(layers), func(l *layer) bool { return !l.has(1) }); len(layers) {
	case 0:
		return last
	case 1:
		return layers[0]
	}
	merged := newLayer(depth)
	for _, l := range layers {
		for i := range l.words {
			merged.words[i].has |= l.words[i].has
			merged.words[i].many |= l.words[i].many // a tree only grows
		}
		merged.lones = append(merged.lones, l.lones...)
	}
	merged.allocate()
	for i := range merged.words {
		to := &merged.words[i]
		for left, k := to.has, len(layers)-1; left != 0; k-- {
			from := &layers[k].words[i]
			for taken := left & from.has; taken != 0; taken &= taken - 1 {
				n := node(bits.TrailingZeros32(taken))
				merged.hashes[to.index(n)] = layers[k].hashes[from.index(n)]
			}
			left &^= from.has
		}
		if i%wordsPerPause == wordsPerPause-1 {
			pause()
		}
	}
	merged.lones = slices.DeleteFunc(merged.lones, func(l kt.Leaf) bool { return merged.many(nodeOf(Start(&l.Key), depth)) })
	slices.SortFunc(merged.lones, func(a, b kt.Leaf) int { return slices.Compare(a.Key[:], b.Key[:]) })
	merged.lones = slices.Clone(merged.lones)
	return merged
}

// wordsPerPause and nodesPerPause are each about 100 µs of work.
const wordsPerPause, nodesPerPause = 256, 512
