package follow

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// probeAfter is how long a server stays away from its first choice before it probes that.
const probeAfter = 2 * time.Second

// chooser says where the feed comes from. It stays with a source that brings progress, until its first choice can be had again.
type chooser struct {
	follower  *Follower
	round     []source // in the order in which they are tried
	from      source
	chosen    time.Duration          // the uptime of that choice, or of the last probe
	fruitless int                    // sources given up since the last progress
	inStep    atomic.Pointer[source] // which has just passed a probe, or nil
}

// choose brings the sources up to date between rounds, and returns to the first of them when it is time.
// Without that, a sequencer that had once restarted would never again have its share of the sending.
func (c *chooser) choose(ctx context.Context, sources func() []source, pulled epoch.Range, heads kt.Size) {
	if c.fruitless > 0 && c.fruitless%len(c.round) != 0 {
		return
	}
	if c.round = sources(); len(c.round) == 0 {
		c.fruitless = 0
		return
	}
	h := c.follower.env.Host
	first, now := c.round[0], h.Uptime()
	at := slices.IndexFunc(c.round, c.from.is)
	c.from = c.round[max(at, 0)]
	probes := first.cell == nil || c.from == patchwork // or it would wait for every cell in turn again
	switch {
	case at <= 0 || c.fruitless > 0:
	case !probes && now-c.chosen > c.detour(), probes && c.hasPassed(first):
		c.from = first
	case probes && now-c.chosen > probeAfter:
		c.chosen = now
		h.Go(func() { c.probe(ctx, first, pulled, heads) })
	}
}

// next gives a source up, and reports whether all have now been tried in vain.
func (c *chooser) next() (roundEnded bool) {
	c.from = c.round[(slices.Index(c.round, c.from)+1)%len(c.round)]
	c.chosen, c.fruitless = c.follower.env.Host.Uptime(), c.fruitless+1
	return c.fruitless%len(c.round) == 0
}

func (c *chooser) hasPassed(first source) bool {
	passed := c.inStep.Swap(nil)
	return passed != nil && passed.is(first)
}

// detour is how long a server stays away from its first choice of cell.
func (c *chooser) detour() time.Duration {
	if c.follower.Place().Self.Role == layout.Lookup {
		return 5 * time.Second
	}
	return standInFor
}

// probe finds out whether a source has a head. It runs beside the pulls, so a silent one delays none.
func (c *chooser) probe(ctx context.Context, from source, pulled epoch.Range, size kt.Size) {
	nodes := []*layout.Node{from.node()}
	if from.cell != nil {
		nodes = from.cell.Holders(pulled)
	}
	for _, node := range nodes {
		first := max(pulled.First, node.Partitions.First)
		request := protocol.PullRequest{After: epoch.Cursor{Epochs: size, Heads: max(size, 1) - 1}, Range: first.Range()}
		if feed, err := c.follower.pullFrom(ctx, node, &request); err != nil || len(feed.Heads) == 0 {
			return
		}
	}
	c.inStep.Store(&from)
}
