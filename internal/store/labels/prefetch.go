package labels

import (
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
)

// scanWindow is how much of the fronts a scan has the disk read ahead of it.
const scanWindow = 64 << 10

// Prefetch has the disk read, all at once, the fronts that some writes would fault in one at a time.
func (t *Table) Prefetch(writes []epoch.Write) {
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

// readAhead follows a scan from the front at one offset to the next. Entering a window, it asks
// for that and the one after, so short scans in turn read ahead as one long one does.
func (b *layer) readAhead(from, to int) {
	if from/scanWindow != to/scanWindow {
		host.Prefetch(b.fronts[min(to, len(b.fronts)):min(to+2*scanWindow, len(b.fronts))])
	}
}
