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

// This file fills a cache with the trails of the server's own labels. A lookup that misses makes a call for
// each key, which in a wide cell costs several times its proof. Here one call brings dozens. See journal/filling-the-trails.md.

// OwnLabels is the labels that a server holds.
type OwnLabels interface {
	// Choice is 1 if edges ask the server first about a label, 2 if they ask it when that holder fails, and so on. It is 0 if it is no holder.
	Choice(*epoch.LabelHash) int
	// Trails estimates how many trails the labels of one choice have.
	Trails(ctx context.Context) int64
	// EachLadder shows visit the trails that the searches for the labels of one choice read, for a few labels at a time, until visit fails.
	EachLadder(ctx context.Context, choice int, visit func([]trail.Want) error) error
}

const (
	// fillPeriod is the time between two fills. Such a one fetches only the trails that the cache lacks, or that have gone out of date unread.
	fillPeriod = 30 * time.Minute
	// fillRest is how many times its own length a round of a fill rests, if lookups came meanwhile.
	fillRest = 3
)

var errFull = errors.New("the cache of trails is full")

// FillTrails has a cell that keeps trails fetch those of some labels unasked, while its cache has room. It must come before FetchTrails.
func (c *Cell) FillTrails(own OwnLabels) {
	c.trails.own = own
	c.trails.filling.Store(true)
}

// choices returns up to which OwnLabels.Choice labels count as being in demand. Those are the choices whose trails would all fit
// in three quarters of the cache, since what it evicts for them is then of little use. Others get only room that has never been used.
func (t *trails) choices() int {
	if t.own == nil {
		return 0
	}
	stats := t.Stats()
	room := stats.Budget / 4 * 3
	needed := t.ownTrails.Load() * (stats.Bytes / max(stats.Trails, 1))
	switch {
	case 2*needed < room || stats.Evicted == 0 && stats.Bytes < room:
		return 2
	case needed < room || stats.Evicted == 0:
		return 1
	}
	return 0
}

// keepFilled fills the cache after each build of the top, each change of the layout and each fillPeriod, until ctx ends.
func (c *Cell) keepFilled(ctx context.Context) error {
	t := c.trails
	var filledFor *Place
	for due := time.Duration(0); t.own != nil; {
		if err := host.Sleep(ctx, c.env.Host, warmingPause); err != nil {
			return err
		}
		t.ownTrails.Store(t.own.Trails(ctx))
		began, place := c.env.Host.Uptime(), c.Place()
		if t.latest.Load() == nil || t.warmth.left.Load() > 0 || !t.rebuilt.Load() && place == filledFor && began < due { // the trails in demand come first
			continue
		}
		if t.choices() == 0 { // the fill stays due
			t.filling.Store(false)
			continue
		}
		afresh := t.rebuilt.Swap(false)
		err := c.fill(ctx, 1, afresh)
		if err == nil {
			err = c.fill(ctx, 2, afresh)
		}
		if err != nil && !errors.Is(err, errFull) {
			t.rebuilt.CompareAndSwap(false, afresh)
			continue
		}
		if filledFor, due = place, c.env.Host.Uptime()+fillPeriod; t.filling.Swap(false) {
			c.env.Logger.Info("filled the cache of trails", "trails", t.Stats().Trails, "full", err != nil, "took", c.env.Host.Uptime()-began)
		}
	}
	return nil
}

// fill fetches the trails of the labels of one OwnLabels.Choice: all of them afresh, or else those that the cache lacks.
// It repeats a round that fails. Every round needs every keeper, so the next would do no better.
func (c *Cell) fill(ctx context.Context, choice int, afresh bool) error {
	t, r := c.trails, &Reader{}
	r.Reset(ctx, c, nil, nil, Background, nil)
	var round []trail.Want
	fetch := func() error {
		for pause := warmingPause; len(round) > 0; pause = min(2*pause, mostRest) {
			if t.choices() < choice {
				return errFull
			}
			before, began := t.Stats(), c.env.Host.Uptime()
			err := r.fetchWanted(round)
			after, rest := t.Stats(), time.Duration(0)
			switch {
			case errors.Is(err, errNoTop):
				return err
			case err != nil:
				rest = pause
			case after.Hits+after.Misses > before.Hits+before.Misses:
				rest = fillRest * (c.env.Host.Uptime() - began)
			}
			if err == nil {
				round = round[:0]
			}
			if err := host.Sleep(ctx, c.env.Host, rest); err != nil {
				return err
			}
		}
		return nil
	}
	err := t.own.EachLadder(ctx, choice, func(wants []trail.Want) error {
		if !afresh {
			wants = slices.DeleteFunc(wants, t.IsCurrent)
		}
		for _, want := range wants {
			want.Spare = choice == 2
			round = append(round, want)
		}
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
