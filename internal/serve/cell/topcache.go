package cell

import (
	"math/bits"
	"sync/atomic"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// topCache holds the tops of the entries that proofs touch most. With 256 partitions, a top is 17 kB.
type topCache struct {
	// levels has one row for each level of the implicit binary search tree. No two frontier
	// entries share a level, and the distinguished entries of a level are consecutive in it,
	// so neither kind evicts its own.
	levels [][]levelSlot
	// recent has those of the last hour's entries that were asked for after they left their row.
	// Every phone that wakes after a move needs the ones around its tombstone.
	recent []topSlot
	// high has a year's entries from highLevel up. A quarter of any past entry's ancestors are there.
	high   []topSlot
	latest atomic.Uint64 // the last entry remembered
}

const (
	highLevel = 14
	// levelCount is that of the largest log.
	levelCount = 32
	// With mostTops the cache has the spans that its fields state, and with less memory shorter ones.
	// fewestTops gives each level room for two.
	fewestTops, mostTops = 8 * levelCount, 8192
	topBytesPerPartition = 68
)

// newTopCache returns a cache of as many tops as fit in a budget.
func newTopCache(budget int64, partitions int) *topCache {
	tops := min(max(budget/int64(partitions*topBytesPerPartition), fewestTops), mostTops)
	t := &topCache{levels: make([][]levelSlot, levelCount), recent: make([]topSlot, tops/2), high: make([]topSlot, tops/4)}
	for level := range t.levels {
		t.levels[level] = make([]levelSlot, tops/4/levelCount)
	}
	return t
}

type topSlot = atomic.Pointer[entryTop]

type levelSlot struct {
	topSlot
	missed atomic.Uint64 // the size at the last entry that was wanted here, and not admitted
}

type entryTop struct {
	entry kt.Position
	top   *epoch.Top
}

func levelOf(entry kt.Position) int { return bits.TrailingZeros64(^uint64(entry)) }

func (t *topCache) levelSlot(entry kt.Position) *levelSlot {
	level := levelOf(entry)
	row := t.levels[level%len(t.levels)]
	return &row[uint64(entry)>>(level+1)%uint64(len(row))]
}

func (t *topCache) recentSlot(entry kt.Position) *topSlot {
	return &t.recent[uint64(entry)%uint64(len(t.recent))]
}

func (t *topCache) highSlot(entry kt.Position) *topSlot {
	return &t.high[uint64(entry)>>highLevel%uint64(len(t.high))]
}

func (t *topCache) isRecent(entry kt.Position) bool {
	return t.latest.Load()-uint64(entry) < uint64(len(t.recent))
}

// get returns an entry's top, or nil.
func (t *topCache) get(entry kt.Position) *epoch.Top {
	for _, slot := range [...]*topSlot{&t.levelSlot(entry).topSlot, t.recentSlot(entry), t.highSlot(entry)} {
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

// admit reports whether a top that is missing is worth keeping. Most are not until they are wanted twice.
func (t *topCache) admit(entry kt.Position) bool {
	size := uint64(entry.Size())
	return t.isRecent(entry) || levelOf(entry) >= highLevel || t.levelSlot(entry).missed.Swap(size) == size
}

// add keeps a top that had to be gathered.
func (t *topCache) add(entry kt.Position, top *epoch.Top) {
	held := &entryTop{entry, top}
	if levelOf(entry) >= highLevel {
		t.highSlot(entry).Store(held)
	}
	if t.isRecent(entry) {
		t.recentSlot(entry).Store(held)
	} else {
		t.levelSlot(entry).Store(held)
	}
}
