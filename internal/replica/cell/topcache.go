package cell

import (
	"math/bits"
	"sync/atomic"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/kt"
)

// topCache holds the tops of the entries that proofs touch most. With 256 partitions, a top is 17 kB.
type topCache struct {
	// levels has one row for each level of the implicit binary search tree. No two frontier
	// entries share a level, and the distinguished entries of a level are consecutive in it,
	// so neither kind evicts its own.
	levels [48][64]topSlot
	// recent has those of the last hour's entries that were asked for after they left their row.
	// Every phone that wakes after a move needs the ones around its tombstone.
	recent [4096]topSlot
	latest atomic.Uint64 // the last entry remembered
}

type topSlot = atomic.Pointer[entryTop]

type entryTop struct {
	entry kt.Position
	top   *epoch.Top
}

func (t *topCache) levelSlot(entry kt.Position) *topSlot {
	level := bits.TrailingZeros64(^uint64(entry))
	row := &t.levels[level%len(t.levels)]
	return &row[uint64(entry)>>(level+1)%uint64(len(row))]
}

func (t *topCache) recentSlot(entry kt.Position) *topSlot {
	return &t.recent[uint64(entry)%uint64(len(t.recent))]
}

// get returns an entry's top, or nil.
func (t *topCache) get(entry kt.Position) *epoch.Top {
	for _, slot := range [...]*topSlot{t.levelSlot(entry), t.recentSlot(entry)} {
		if held := slot.Load(); held != nil && held.entry == entry {
			return held.top
		}
	}
	return nil
}

// remember keeps the top of the log's new last entry.
func (t *topCache) remember(entry kt.Position, top *epoch.Top) {
	t.latest.Store(uint64(entry))
	t.levelSlot(entry).Store(&entryTop{entry, top})
}

// add keeps a top that had to be gathered.
func (t *topCache) add(entry kt.Position, top *epoch.Top) {
	slot := t.levelSlot(entry)
	if t.latest.Load()-uint64(entry) < uint64(len(t.recent)) {
		slot = t.recentSlot(entry)
	}
	slot.Store(&entryTop{entry, top})
}
