package cell

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/serve/trail"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// This file warms the cache of a server that has just started. It fetches the trails that were most in demand before it
// stopped, or if it has no list of those, the ones in demand at the servers that have been answering for its labels.
// A list has the first 8 bytes of each search key, and no label.

var (
	hotFile = durable.File{Name: "hot-trails", Magic: "keyferry hot trails 1\n"}
	// hotTrailsCall returns a server's list. A node of 0.6.1 knows neither call.
	hotTrailsCall = rpc.Method[rpc.None, hotList]{Name: "hot-trails-1", Callers: []layout.Role{layout.Replica, layout.Lookup}}
	// warmCall is refused unless a server can answer, and has fetched its whole list.
	warmCall = rpc.Method[rpc.None, rpc.None]{Name: "warm-1", Callers: hotTrailsCall.Callers}
)

const (
	// mostHot trails take a few megabytes to list, and about mostWarming to fetch from memory.
	mostHot = 1 << 18
	// mostWarming bounds how long a server that could answer leaves its share to others. It goes on warming afterwards.
	mostWarming = 20 * time.Second
	// listPeriod is how often the list is saved.
	listPeriod = 5 * time.Minute
	// warmingPause is the wait after a failure, and between two questions to the other holders.
	warmingPause = time.Second
	// mostFailures in a row end the warming.
	mostFailures = 10
)

var errNoTop = errors.New("the server has no top")

// hotList has the hottest trails first.
type hotList []trail.Want

func (l *hotList) Code(c *wire.Codec) {
	wire.Slice(c, (*[]trail.Want)(l), func(w *trail.Want, c *wire.Codec) {
		var start [8]byte
		binary.BigEndian.PutUint64(start[:], w.Start)
		c.Fixed(start[:])
		w.Start = binary.BigEndian.Uint64(start[:])
		wire.Uint(c, &w.From)
		wire.Uint(c, &w.Added)
	})
}

// warmth is how far a server has warmed.
type warmth struct {
	left atomic.Int64 // trails of the list
	warm atomic.Bool  // the server may take its share
}

// Warming reports whether phones are better sent to the other holders of the server's labels, since its cache is still cold.
func (c *Cell) Warming() bool { return c.trails != nil && !c.trails.warmth.warm.Load() }

func (c *Cell) listHot() hotList {
	return c.trails.Hottest(mostHot, c.env.Scheduler.Steps(func() bool { return false }))
}

func (c *Cell) serveHotTrails(context.Context, *rpc.None) (*hotList, error) {
	return new(c.listHot()), nil
}

func (c *Cell) serveWarm(context.Context, *rpc.None) (*rpc.None, error) {
	if c.Warming() || c.trails.warmth.left.Load() > 0 || !c.trails.ready() {
		return nil, api.Errorf(api.Unavailable, "this server is not warm")
	}
	return &rpc.None{}, nil
}

// keepWarm warms the cache, and then keeps the list for the next start until ctx ends.
func (c *Cell) keepWarm(ctx context.Context) error {
	list := c.findList(ctx)
	c.trails.warmth.left.Store(int64(len(list)))
	if len(list) > 0 {
		if err := host.All(ctx, c.env.Host, c.holdBack, func(ctx context.Context) error { return c.warm(ctx, list) }); err != nil {
			return err
		}
	}
	c.trails.warmth.warm.Store(true)
	// The first lists come sooner, so that a server which is stopped again soon has one.
	for period := listPeriod / 16; host.Sleep(ctx, c.env.Host, period) == nil; period = min(2*period, listPeriod) {
		if list = c.listHot(); len(list) == 0 {
			continue
		}
		if err := hotFile.Save(c.env.Disk, &list); err != nil { // the next start then has an older list, or its peers'
			_ = c.env.Disk.Remove(hotFile.Name + ".new") // which would only take room
		}
	}
	return ctx.Err()
}

// otherHolders names the servers that answer for this one's first partition while it does not.
func (c *Cell) otherHolders() []string {
	place := c.Place()
	others := slices.DeleteFunc(place.HolderNames(place.Self.Partitions.First), func(name string) bool { return name == place.Self.Name })
	return others[:min(len(others), counterpartCells)]
}

// findList returns the server's own list, or else the longest of the other holders'. It may be empty.
func (c *Cell) findList(ctx context.Context) (list hotList) {
	if hotFile.Load(c.env.Disk, &list) == nil {
		return list
	}
	others := c.otherHolders()
	lists := make([]hotList, len(others)+1)
	_ = host.Each(c.env.Host, len(others), len(others), func(i int) error { // one that fails has an empty list
		if theirs, err := hotTrailsCall.Call(ctx, c.env.Net, others[i], &rpc.None{}, warmingPause); err == nil {
			lists[i] = *theirs
		}
		return nil
	})
	return slices.MaxFunc(lists, func(a, b hotList) int { return len(a) - len(b) })
}

// warm fetches the trails of a list once there is a top, until the cache is full.
func (c *Cell) warm(ctx context.Context, list hotList) error {
	t, r := c.trails, &Reader{}
	r.Reset(ctx, c, nil, nil, Background, nil)
	defer t.warmth.left.Store(0)
	if err := t.ahead.changed.Until(ctx, c.env.Host, host.Forever, func() bool { return t.latest.Load() != nil }); err != nil {
		return err
	}
	began := c.env.Host.Uptime()
	for failures := 0; len(list) > 0 && failures < mostFailures && t.Stats().Evicted == 0; t.warmth.left.Store(int64(len(list))) {
		round := list[:min(len(list), trailsPerRound)]
		if r.fetchWanted(round) == nil {
			list, failures = list[len(round):], 0
		} else if failures++; host.Sleep(ctx, c.env.Host, warmingPause) != nil {
			return ctx.Err()
		}
	}
	c.env.Logger.Info("warmed the cache of trails", "trails", t.Stats().Trails, "left", len(list), "took", c.env.Host.Uptime()-began)
	return nil
}

// holdBack lets the server take its share once it is warm, has been able to answer for mostWarming, or has no other holder that is warm.
// So after a power cut of a whole tier, no server waits.
func (c *Cell) holdBack(ctx context.Context) error {
	const step = warmingPause / 10
	for waited := time.Duration(0); c.trails.warmth.left.Load() > 0 && waited < mostWarming; {
		if c.trails.ready() {
			if waited%warmingPause == 0 && !c.isCovered(ctx) {
				break
			}
			waited += step
		}
		if err := host.Sleep(ctx, c.env.Host, step); err != nil {
			return err
		}
	}
	c.trails.warmth.warm.Store(true)
	return nil
}

// isCovered reports whether another holder of the server's labels is warm.
func (c *Cell) isCovered(ctx context.Context) bool {
	return slices.ContainsFunc(c.otherHolders(), func(name string) bool {
		_, err := warmCall.Call(ctx, c.env.Net, name, &rpc.None{}, warmingPause/4)
		return err == nil
	})
}
