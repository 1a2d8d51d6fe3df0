package cell

import (
	"math/bits"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// topCache holds the tops of the entries that proofs touch most. With 256 partitions, a top is 17 kB.
type topCache struct {
	// levels has one row for each level of the implicit binary search tree. No two frontier
	// entries share a level, and the distinguished entries of a level are consecutive in it,
	// so neither kind evicts its own.
	levels [][]topSlot
	// used has the gathered tops that are in demand, of any age. Every phone that wakes after a move needs
	// the ones around its copy, however long ago the move was.
	used *lru.TwoQueueCache[kt.Position, *epoch.Top]
	room int // in used
	// missed has the sizes at some entries that were wanted, and not admitted. Its length is odd, since the entries
	// of one level are a power of two apart.
	missed []atomic.Uint64
	latest atomic.Uint64 // the last entry remembered
}

const (
	// levelCount is the number of levels in the tree of the largest possible log.
	levelCount = 32
	// mostTops hold a move of an hour and a half. fewestTops gives each level room for two.
	fewestTops, mostTops = 8 * levelCount, 8192
	topBytesPerPartition = 68
)

// newTopCache returns a cache of as many tops as fit in a budget.
func newTopCache(budget int64, partitions int) *topCache {
	tops := int(min(max(budget/int64(partitions*topBytesPerPartition), fewestTops), mostTops))
	t := &topCache{levels: make([][]topSlot, levelCount), room: tops * 3 / 4}
	t.missed = make([]atomic.Uint64, t.room|1)
	t.used, _ = lru.New2Q[kt.Position, *epoch.Top](t.room) // which fails only for a size below 1
	for level := range t.levels {
		t.levels[level] = make([]topSlot, tops/4/levelCount)
	}
	return t
}

type topSlot = atomic.Pointer[entryTop]

type entryTop struct {
	entry kt.Position
	top   *epoch.Top
}

func levelOf(entry kt.Position) int { return bits.TrailingZeros64(^uint64(entry)) }

func (t *topCache) levelSlot(entry kt.Position) *topSlot {
	level := levelOf(entry)
	row := t.levels[level%len(t.levels)]
	return &row[uint64(entry)>>(level+1)%uint64(len(row))]
}

// isRecent reports whether an entry is from about the last hour, or less in a small cache.
func (t *topCache) isRecent(entry kt.Position) bool {
	return t.latest.Load()-uint64(entry) < uint64(t.room*2/3)
}

// isHigh reports whether the cache has room for all the entries at an entry's level and above, in the later half of the log.
func (t *topCache) isHigh(entry kt.Position) bool {
	return t.latest.Load()/2>>levelOf(entry) < uint64(t.room)
}

// get returns an entry's top, or nil.
func (t *topCache) get(entry kt.Position) *epoch.Top {
	if held := t.levelSlot(entry).Load(); held != nil && held.entry == entry {
		return held.top
	}
	top, _ := t.used.Get(entry)
	return top
}

// remember keeps the top of the log's new last entry.
func (t *topCache) remember(entry kt.Position, top *epoch.Top) {
	t.latest.Store(uint64(entry))
	t.levelSlot(entry).Store(&entryTop{entry, top})
}

// admit reports whether a top that is missing is worth keeping. Most are not until they are wanted twice.
func (t *topCache) admit(entry kt.Position) bool {
	size := uint64(entry.Size())
	return t.isRecent(entry) || t.isHigh(entry) || t.missed[size%uint64(len(t.missed))].Swap(size) == size
}

// add keeps a top that had to be gathered.
func (t *topCache) add(entry kt.Position, top *epoch.Top) {
	t.used.Add(entry, top)
	if !t.isRecent(entry) {
		t.levelSlot(entry).Store(&entryTop{entry, top})
	}
}
