package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/site"
)

// Steady is the load and nothing else.
var Steady = &Scenario{Name: "steady", Play: func(ctx context.Context, d *Drill) error {
	return d.At(ctx, d.Calm)
}}

// Move moves every label under the load.
var Move = &Scenario{Name: "move", Play: func(ctx context.Context, d *Drill) error {
	return inTurn(ctx, d.calm, d.Move, d.rest)
}}

// Failover breaks one node after another, before the move and during it.
var Failover = &Scenario{Name: "failover", Play: func(ctx context.Context, d *Drill) error {
	return inTurn(ctx,
		d.calm,
		d.survive(site.Kill, "old-leader"),
		d.survive(site.Pause, "old-leader"),
		d.survive(site.Cut, "old-leader"),
		d.survive(site.Kill, "old-replica"),
		d.survive(site.Pause, "old-replica"),
		d.survive(site.Wipe, "old-replica"),
		d.surviveLookup(site.Kill, "old-lookup"),
		d.StartMove, d.rest,
		d.surviveLookup(site.Cut, "old-lookup"),
		d.surviveLookup(site.Pause, "new-lookup"),
		d.survive(site.Cut, "old-replica"),
		d.survive(site.Kill, "new-leader"),
		d.survive(site.Wipe, "old-leader"),
		d.survive(site.Kill, "old-mover"),
		d.AwaitMove, d.rest,
	)
}}

// Starved takes nearly all processor time from one node after another, in a move. It then leaves each log with no sequencers for a while.
var Starved = &Scenario{Name: "starved", Play: func(ctx context.Context, d *Drill) error {
	steps := []step{d.StartMove, d.calm}
	for _, target := range []site.Target{"old-leader", "new-leader", "old-follower", "new-follower", "old-replica", "new-replica"} {
		steps = append(steps, d.surviveFor(site.Starve, target, starvedLength))
	}
	return inTurn(ctx, append(steps, d.rest, d.surviveFor(site.Pause, "old-sequencers", starvedLength), d.surviveFor(site.Pause, "new-sequencers", starvedLength))...)
}}

// starvedLength is long enough for a starved node to fall several heads behind.
const starvedLength = 12 * time.Second

type step func(context.Context) error

func inTurn(ctx context.Context, steps ...step) error {
	for _, take := range steps {
		if err := take(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (d *Drill) calm(ctx context.Context) error { return d.At(ctx, d.Calm) }

func (d *Drill) rest(ctx context.Context) error { return d.Sleep(ctx, aftermath) }

// faultLength is longer than writes may take to resume, so they must do so without the node.
const faultLength = 5 * time.Second

// surviveLookup is survive for a lookup server, which a cluster need not have.
func (d *Drill) surviveLookup(kind site.FaultKind, target site.Target) step {
	if slices.ContainsFunc(d.Site.Layout().Logs, func(l *layout.Log) bool { return len(l.ReadTier()) == 0 }) {
		return func(context.Context) error { return nil }
	}
	return d.survive(kind, target)
}

// survive injects a fault, and waits until its nodes have recovered.
func (d *Drill) survive(kind site.FaultKind, target site.Target) step {
	return d.surviveFor(kind, target, faultLength)
}

func (d *Drill) surviveFor(kind site.FaultKind, target site.Target, length time.Duration) step {
	return func(ctx context.Context) error {
		if !d.Leads() {
			return nil
		}
		names, err := d.Inject(ctx, site.Fault{Kind: kind, Target: target}, length)
		if err != nil {
			return err
		}
		limited, cancel := context.WithTimeout(ctx, d.StallLimit)
		defer cancel()
		if err := d.Site.WaitReady(limited, names...); err != nil {
			return fmt.Errorf("%v did not recover: %w", names, err)
		}
		return d.Sleep(ctx, aftermath+time.Second)
	}
}
