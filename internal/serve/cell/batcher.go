package cell

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Between machines a message costs far more than the search that it carries. So a replica has
// one call at a time under way to each peer, and whatever comes up meanwhile shares the next.

// Lane keeps lookups from waiting behind bulk work.
type Lane int

// The lanes.
const (
	Urgent Lane = iota
	Bulk
	Owner      // an owner's catching up, or the proof of a frozen label's copy: a user waits for both
	Background // monitoring
	lanes
)

// RequestsIn returns how many small requests fit in a server's memory for requests, counting at most 1 GiB of it.
func RequestsIn(s *admission.Scheduler) int {
	return int(min(s.Memory(), 1<<30) / admission.RequestCost)
}

// mostWaiting is how many of a lane's proofs may wait for one peer. Nearly every proof waits, so the share is large.
func (l Lane) mostWaiting(s *admission.Scheduler) int {
	if l == Urgent {
		return max(RequestsIn(s)/4, 512)
	}
	return max(RequestsIn(s)/8, 256)
}

// RetryAfter is how long a request should stay away once it has found too many of its lane waiting.
func (l Lane) RetryAfter() time.Duration {
	if l == Background {
		return 2 * time.Second
	}
	return 100 * time.Millisecond
}

// ReadsPast reports whether a lane's work often waits for the disk. It is then costly to do again in
// another cell, and a peer does it in turns, or a backlog of it would keep the peer from applying epochs.
func (l Lane) ReadsPast() bool { return l >= Owner }

// patience gives up on a peer soon enough that a lookup outlasts its death by under 100 ms.
var patience = [lanes]rpc.Patience{
	Urgent:     {75 * time.Millisecond, 250 * time.Millisecond, 600 * time.Millisecond},
	Bulk:       {300 * time.Millisecond, time.Second, 2 * time.Second},
	Owner:      {3 * time.Second, 3 * time.Second, 4 * time.Second},
	Background: {3 * time.Second, 3 * time.Second, 4 * time.Second},
}

type route struct {
	peer  string
	lane  Lane
	cargo cargo
}

// cargo is what a route's calls ask for. Each kind has its own, so that the longer ones do not hold up paths.
type cargo int

const (
	forPaths cargo = iota
	forTops
	forLevels
	cargoes
)

// batcher answers each of several lists of searches with as many bottoms.
type batcher struct {
	*host.Rounds[blobs, []blobs]
	intake intake
	ended  atomic.Int64 // the uptime at which its last call did
	// nearest is the least time that a call has taken, or zero. It tells of the peer's distance, and not of its load.
	nearest atomic.Int64
}

func (c *Cell) batcher(to route) *batcher {
	s, ok := c.batchers.Load(to)
	if !ok {
		fresh := &batcher{intake: intake{patience: patience[to.lane][1]}}
		fresh.Rounds = host.NewRounds(c.env.Host, func(lists []blobs) ([]blobs, error) {
			began := c.env.Host.Uptime()
			answers, err := c.carry(to, lists)
			ended := c.env.Host.Uptime()
			if nearest := time.Duration(fresh.nearest.Load()); err == nil && (nearest == 0 || ended-began < nearest) {
				fresh.nearest.Store(int64(ended - began))
			}
			fresh.ended.Store(int64(ended))
			return answers, err
		})
		fresh.Rest = func(took time.Duration) time.Duration { return c.rest(to.lane, took) }
		s, _ = c.batchers.LoadOrStore(to, fresh)
	}
	return s.(*batcher)
}

// A batch interval lasts intervalPerPeer for each peer, so a replica makes about as many calls in any cell.
const (
	intervalPerPeer = time.Millisecond
	longestInterval = 8 * time.Millisecond
	// Only misses go to other cells' stripes, and a longer wait spares the hits the cost of their calls.
	longestStripedInterval = 16 * time.Millisecond
	// Work that reads the past takes long anyway, so its calls wait this many intervals for company.
	pastIntervals = 4
)

// rest allows a batcher one call in each batch interval. An idle one leaves at once. Busy ones all leave
// together, so a lookup waits once however many peers it needs, and its reply has company.
func (c *Cell) rest(lane Lane, took time.Duration) time.Duration {
	peers := max(c.width()-1, 1)
	interval := min(time.Duration(peers)*intervalPerPeer, longestInterval)
	if cells := c.stripe().Count; cells > 1 {
		interval = min(time.Duration(cells*c.width()-1)*intervalPerPeer, longestStripedInterval)
	}
	if lane.ReadsPast() {
		interval *= pastIntervals
	}
	left := c.env.Host.Uptime() - took
	return interval - left%interval - took
}

// method returns the call for a route, and what answers it. Its name tells a peer which work may wait.
func (c *Cell) method(to route) (rpc.Method[blobs, blobs], func(context.Context, *blobs) (*blobs, error)) {
	call, serve := pathsCall, c.servePaths
	switch to.cargo {
	case forTops:
		call, serve = rootsCall, c.serveRoots
	case forLevels:
		call, serve = levelsCall, c.serveLevels
	}
	if to.lane.ReadsPast() {
		call.Name += "-background"
	}
	return call, func(ctx context.Context, asked *blobs) (*blobs, error) { return serve(ctx, to.lane, asked) }
}

// carry outlives any one request's context, since they share it. Its limit ends it.
func (c *Cell) carry(to route, lists []blobs) ([]blobs, error) {
	all := slices.Concat(lists...)
	answers, err := c.call(to, &all)
	if err != nil {
		return nil, err
	}
	if len(*answers) != len(all) {
		return nil, api.Errorf(api.Unavailable, "%s gave %d paths, not %d", to.peer, len(*answers), len(all))
	}
	for i, list := range lists {
		lists[i], *answers = (*answers)[:len(list)], (*answers)[len(list):]
	}
	return lists, nil
}

// call notes how the peer answered, since nobody may be waiting. It times the calls that lookups wait for.
func (c *Cell) call(to route, asked *blobs) (answers *blobs, err error) {
	if to.peer == nobody {
		return nil, ErrNoKeeper
	}
	ctx, limit := context.Background(), slices.Max(patience[to.lane])
	method, serve := c.method(to)
	if to.lane != Urgent || to.cargo != forPaths || to.peer == c.env.Self.Name {
		answers, err = Ask(ctx, c, method, serve, to.peer, asked, limit)
		return answers, c.peers.Judge(ctx, to.peer, err)
	}
	err = c.peers.Time(ctx, to.peer, func() (err error) {
		answers, err = method.Call(ctx, c.env.Net, to.peer, asked, limit)
		return err
	})
	return answers, err
}
