package top

import (
	"math/bits"
	"slices"
	"sort"
	"unsafe"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/kt"
)

// layer has the nodes that differ between two entries, with their values at the later. It never changes.
type layer struct {
	words  []word    // by block
	hashes []kt.Hash // in order of slot
	lones  []kt.Leaf // of its subtrees that have one leaf, in order of key
}

// word describes one block, with a bit for each node.
type word struct {
	has   uint32
	many  uint32 // those with several leaves
	first uint32 // the index of the first hash
}

// index returns the place of the hash of one of the block's nodes.
func (w *word) index(bit uint32) uint32 {
	return w.first + uint32(bits.OnesCount32(w.has&(1<<(bit%32)-1)))
}

func (l *layer) has(s slot) bool { return l.words[s/32].has>>(s%32)&1 == 1 }

func (l *layer) many(s slot) bool { return l.words[s/32].many>>(s%32)&1 == 1 }

func (l *layer) hash(s slot) *kt.Hash { return &l.hashes[l.words[s/32].index(uint32(s))] }

// loneUnder returns the only leaf under one of the layer's nodes. The node changed when it gained that leaf, so the layer has it.
func (l *layer) loneUnder(n node) *kt.Leaf {
	return &l.lones[sort.Search(len(l.lones), func(i int) bool { return nodeOf(Start(&l.lones[i].Key), depthOf(n)) >= n })]
}

func (g *grid) newLayer() *layer { return &layer{words: makeHuge[word](g.blocks)} }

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
	l.hashes = makeHuge[kt.Hash](int(total))
}

func (l *layer) bytes() int64 {
	return int64(len(l.words)*int(unsafe.Sizeof(word{})) + len(l.hashes)*len(kt.Hash{}) + len(l.lones)*int(unsafe.Sizeof(kt.Leaf{})))
}

// merge returns one layer that does the work of some consecutive ones. It calls pause between small pieces of work.
func (g *grid) merge(layers []*layer, pause func()) *layer {
	last := layers[len(layers)-1]
	switch layers = slices.DeleteFunc(slices.Clone(layers), func(l *layer) bool { return len(l.hashes) == 0 }); len(layers) {
	case 0:
		return last
	case 1:
		return layers[0]
	}
	merged := g.newLayer()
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
				bit := uint32(bits.TrailingZeros32(taken))
				merged.hashes[to.index(bit)] = layers[k].hashes[from.index(bit)]
			}
			left &^= from.has
		}
		if i%wordsPerPause == wordsPerPause-1 {
			pause()
		}
	}
	merged.lones = slices.DeleteFunc(merged.lones, func(l kt.Leaf) bool { return merged.many(g.slot(nodeOf(Start(&l.Key), g.depth))) })
	slices.SortFunc(merged.lones, func(a, b kt.Leaf) int { return slices.Compare(a.Key[:], b.Key[:]) })
	merged.lones = slices.Clone(merged.lones)
	return merged
}

// wordsPerPause and nodesPerPause are each about 100 µs of work.
const wordsPerPause, nodesPerPause = 256, 512
