package measure

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// gatherLimit is how long a sum waits for a late shard.
const gatherLimit = 5 * time.Second

// Gathering matches up the shards' windows. Its zero value has seen none.
type Gathering struct {
	seen    map[int]int // the end of each shard's latest window
	pending map[int]*gathered
}

type gathered struct {
	windows Windows
	since   time.Time
}

// Due takes the latest window of any shards, which it may have been given before. It returns the sums that
// have every shard or have waited long enough, the earliest first. A window that comes later still makes a sum of its own.
func (g *Gathering) Due(latest []*Window, now time.Time) (due []Windows) {
	if g.seen == nil {
		g.seen, g.pending = map[int]int{}, map[int]*gathered{}
	}
	for _, w := range latest {
		if w.End > g.seen[w.Shard] {
			sum := cmp.Or(g.pending[w.End], &gathered{since: now})
			g.seen[w.Shard], g.pending[w.End], sum.windows = w.End, sum, append(sum.windows, w)
		}
	}
	for _, end := range slices.Sorted(maps.Keys(g.pending)) {
		if sum := g.pending[end]; len(sum.windows) == sum.windows[0].Shards || now.Sub(sum.since) >= gatherLimit {
			due = append(due, sum.windows)
			delete(g.pending, end)
		}
	}
	return due
}
