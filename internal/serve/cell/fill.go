package cell

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/trail"
)

// This file fills the free room of a cache with the trails of the server's own labels. A lookup that misses makes a call for
// each key, which in a wide cell costs several times its proof. Here one call brings dozens. See journal/filling-the-trails.md.

// OwnLabels is the labels whose lookups come to a server first.
type OwnLabels interface {
	Has(*epoch.LabelHash) bool
	// EachLadder shows visit the trails that their searches read, for a few labels at a time, until visit fails.
	EachLadder(ctx context.Context, visit func([]trail.Want) error) error
}

const (
	// fillPeriod is the time between two fills. Such a one fetches only the trails that have gone out of date unread.
	fillPeriod = 30 * time.Minute
	// fillRest is how many times its own length a round of a fill rests, if lookups came meanwhile.
	fillRest = 3
)

var errFull = errors.New("the cache of trails is full")

// FillTrails has a cell that keeps trails fetch those of some labels unasked, until its cache is first full. It must come before FetchTrails.
func (c *Cell) FillTrails(own OwnLabels) {
	c.trails.own = own
	c.trails.filling.Store(true)
}

// fills reports whether the server's own labels count as being in demand.
func (t *trails) fills() bool { return t.own != nil && t.Stats().Evicted == 0 }

// keepFilled fills the cache after each build of the top, and after each fillPeriod, until it is full or ctx ends.
func (c *Cell) keepFilled(ctx context.Context) error {
	t := c.trails
	defer t.filling.Store(false)
	for due := time.Duration(0); t.fills(); {
		if err := host.Sleep(ctx, c.env.Host, warmingPause); err != nil {
			return err
		}
		began := c.env.Host.Uptime()
		if t.latest.Load() == nil || t.warmth.left.Load() > 0 || !t.rebuilt.Load() && began < due { // the trails in demand come first
			continue
		}
		afresh := t.rebuilt.Swap(false)
		err := c.fill(ctx, afresh)
		if err != nil && !errors.Is(err, errFull) {
			t.rebuilt.CompareAndSwap(false, afresh)
			continue
		}
		if due = c.env.Host.Uptime() + fillPeriod; t.filling.Swap(false) {
			c.env.Logger.Info("filled the cache of trails", "trails", t.Stats().Trails, "full", err != nil, "took", c.env.Host.Uptime()-began)
		}
	}
	return nil
}

// fill fetches the trails of the server's own labels: all of them afresh, or else those that it lacks.
// It passes over a round that fails, since some keepers may stay away for long.
func (c *Cell) fill(ctx context.Context, afresh bool) error {
	t, r := c.trails, &Reader{}
	r.Reset(ctx, c, nil, nil, Background, nil)
	var round []trail.Want
	fetch := func() error {
		before, began := t.Stats(), c.env.Host.Uptime()
		err := r.fetchWanted(round)
		after, rest := t.Stats(), time.Duration(0)
		switch round = round[:0]; {
		case errors.Is(err, errNoTop):
			return err
		case after.Evicted > 0:
			return errFull
		case err != nil:
			rest = warmingPause
		case after.Hits+after.Misses > before.Hits+before.Misses:
			rest = fillRest * (c.env.Host.Uptime() - began)
		}
		return host.Sleep(ctx, c.env.Host, rest)
	}
	err := t.own.EachLadder(ctx, func(wants []trail.Want) error {
		if !afresh {
			wants = slices.DeleteFunc(wants, t.IsCurrent)
		}
		round = append(round, wants...)
		if c.pause(); len(round) < trailsPerRound {
			return nil
		}
		return fetch()
	})
	if err != nil {
		return err
	}
	return fetch()
}
