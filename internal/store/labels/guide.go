package labels

import (
	"sync/atomic"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/search"
)

// Guide spares searches most of their reads of one file's index, at 11 bits of memory for each label.
// Until Make has been called, they do without it.
type Guide struct{ made atomic.Pointer[guide] }

type guide struct {
	// filter is a Bloom filter with all of a label's bits in one word. Most labels are in only one of a
	// partition's files, and a copy is in none.
	filter []uint64
	// ranks are far from even in a delta of tombstones, which a move writes in order of rank.
	ranks *search.Quantiles
}

const labelsPerWord = 6

// Make reads the whole index of a layer. It must run under checked.Catch.
func (g *Guide) Make(bits epoch.Bits, file []byte, l *Layout) {
	b := l.layer(bits, file)
	if b.len() == 0 || g.made.Load() != nil {
		return
	}
	made := &guide{filter: make([]uint64, b.len()/labelsPerWord+1), ranks: search.Sample(b.len(), b.rank)}
	for i := range b.len() {
		hash, _ := b.entry(i)
		word, mask := made.place(hash)
		*word |= mask
	}
	g.made.Store(made)
}

// place takes its bits from the end of the hash, since the start is the partition and the rank.
func (g *guide) place(hash *epoch.LabelHash) (word *uint64, mask uint64) {
	tail := le.Uint64(hash[hashSize-8:])
	return &g.filter[tail>>32*uint64(len(g.filter))>>32], 1<<(tail%64) | 1<<(tail>>6%64) | 1<<(tail>>12%64) | 1<<(tail>>18%64)
}

func (g *guide) mayHave(hash *epoch.LabelHash) bool {
	word, mask := g.place(hash)
	return *word&mask == mask
}
