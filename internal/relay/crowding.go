package relay

import (
	"sync/atomic"
	"time"
)

const (
	// A server counts as short of time for fullFor after its window was last seen full.
	fullFor = 2 * time.Second
	// noteGap is the least time between two notes on one server, since each looks at all the others.
	noteGap = 100 * time.Millisecond
)

// crowding tells whether most of a log's servers are short of time. Its lookups are then neither hedged nor spilled, since a
// stand-in would spend its own time passing them to the same holders, where no window bounds them. See journal/a-tenth-too-little.md.
type crowding struct {
	servers map[string]*atomic.Int64 // the uptime until which each counts as short of time, or zero
	until   atomic.Int64             // the same for most of them
}

func newCrowding(urls []string) *crowding {
	c := &crowding{servers: map[string]*atomic.Int64{}}
	for _, url := range urls {
		c.servers[url] = new(atomic.Int64)
	}
	return c
}

func lasts(until *atomic.Int64, now time.Duration) bool {
	end := until.Load()
	return end != 0 && int64(now) < end // the clock is negative under synctest
}

// noteFull is told of a server whose window is full.
func (c *crowding) noteFull(url string, now time.Duration) {
	if lasts(c.servers[url], now+fullFor-noteGap) {
		return
	}
	c.servers[url].Store(int64(now + fullFor))
	short := 0
	for _, until := range c.servers {
		if lasts(until, now) {
			short++
		}
	}
	if 2*short > len(c.servers) {
		c.until.Store(int64(now + fullFor))
	}
}

func (c *crowding) crowded(now time.Duration) bool { return lasts(&c.until, now) }
