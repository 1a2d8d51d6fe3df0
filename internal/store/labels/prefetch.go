package labels

import (
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
)

// scanWindow is how much of the fronts a scan has the disk read ahead of it.
const scanWindow = 64 << 10

// estimateError is how many entries of an index an estimate is off by, with few exceptions.
const estimateError = 64

// Prefetch has the disk read, all at once, the pages that some writes would fault in one at a time:
// first those of each index, and then the fronts.
func (t *Table) Prefetch(writes []epoch.Write) {
	for depth := range t.layers {
		t.layers[depth].prefetchIndex(writes)
	}
	for depth := range t.layers {
		b := &t.layers[depth]
		for i := 0; i < len(writes) && !b.outdated; i++ {
			if at, found := b.find(&writes[i].Hash); found {
				_, front := b.sealedFront(at)
				host.Prefetch(front)
			}
		}
	}
}

func (b *layer) prefetchIndex(writes []epoch.Write) {
	g, last := b.guide.made.Load(), -estimateError
	for i := 0; i < len(writes) && g != nil; i++ {
		if !g.mayHave(&writes[i].Hash) {
			continue
		}
		// A move's tombstones are neighbours.
		if at, _ := g.ranks.Estimate(b.len(), uint32(b.bits.Rank(writes[i].Hash))); at < last || at >= last+estimateError/2 {
			host.Prefetch(b.index[max(at-estimateError, 0)*b.stride() : min(at+estimateError, b.len())*b.stride()])
			last = at
		}
	}
}

// readAhead follows a scan from the front at one offset to the next. Entering a window, it asks
// for that and the one after, so short scans in turn read ahead as one long one does.
func (b *layer) readAhead(from, to int) {
	if from/scanWindow != to/scanWindow {
		host.Prefetch(b.fronts[min(to, len(b.fronts)):min(to+2*scanWindow, len(b.fronts))])
	}
}
