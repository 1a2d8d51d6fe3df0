// Package overload is the drill that looks for collapses. It holds each node to a share of the processors that the base
// load mostly fills, strikes the cluster with one trigger after another, and measures who suffers and for how long.
package overload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/testing/fleet/dormant"
	"keyferry.example/keyferry/internal/testing/fleet/drill"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// Scenario returns the drill's steps, which can be run once. It reads the options when they run.
func Scenario(o *Options) *drill.Scenario {
	t := &trial{Options: o}
	return &drill.Scenario{Name: "overload", Prepare: t.prepare, Play: func(ctx context.Context, _ *drill.Drill) error {
		defer drill.Background(ctx, t.nodes.watch)()
		if t.AtLimit {
			return t.playAtLimit(ctx)
		}
		return t.play(ctx)
	}}
}

// trial is the drill under way.
type trial struct {
	*Options
	*drill.Drill
	nodes            *nodes
	machines         *machines // at the limit
	owners, veterans []dormant.Device
	// misses has those of the base load that no strike has accounted for. It changes only while the recorder is held.
	misses []measure.Sample
}

func (t *trial) prepare(ctx context.Context, d *drill.Drill) (err error) {
	const week = 7 * 24 * time.Hour
	if !d.OwnsCluster() || d.Model != nil || len(d.Site.Layout().Logs[0].Lookups) == 0 {
		return errors.New("this drill starts its own cluster, which has lookup servers and is no --model")
	}
	t.Drill, t.nodes = d, &nodes{site: d.Site, shares: &d.Shares}
	if err := d.Shares.JoinSelf(); err != nil {
		return err
	}
	d.Record.OnMiss(func(s measure.Sample) { t.misses = append(t.misses, s) })
	if t.AtLimit {
		return t.prepareMachines()
	}
	if err := t.nodes.join(d.Site.Layout().Nodes()); err != nil {
		return err
	}
	if t.pulls(d.Seed, "owners") || t.pulls(d.Seed, "one-label") {
		t.owners, err = d.MakeDevices(ctx, "owners", dormant.Group{Count: 600, Shortest: 2 * week, Longest: 8 * week, Missed: [2]int{3, 8}})
	}
	if err != nil || !t.pulls(d.Seed, "veterans") {
		return err
	}
	t.veterans, err = d.MakeDevices(ctx, "veterans", dormant.Group{
		Count: 2 * Veterans, Shortest: 56 * week, Longest: 70 * week, Missed: [2]int{2000, population.VeteranVersions},
	})
	return err
}

func (t *trial) play(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, t.nodes.lift()) }() // for the final check
	for _, phase := range Phases() {
		for i, p := range t.plan(t.Seed, phase) {
			if i == 0 {
				err = t.enter(ctx, phase)
			}
			if err == nil {
				err = t.strike(ctx, p)
			}
			if err != nil {
				return fmt.Errorf("%s, %s: %w", phase, p.name, err)
			}
		}
	}
	return nil
}

// enter takes the directory to a phase, with the load on and the shares lifted.
func (t *trial) enter(ctx context.Context, phase string) error {
	err := t.nodes.lift()
	switch {
	case err == nil && phase == inMove:
		err = t.startMove(ctx)
	case err == nil && phase == afterSeal:
		err = t.seal(ctx)
	}
	if err != nil {
		return err
	}
	return t.awaitCalm(ctx)
}

// startMove hurries through the first part of the move. In that part the new log's load
// doubles within a strike, so no share would stay at 70% of its capacity.
func (t *trial) startMove(ctx context.Context) error {
	if err := t.MoveAt(ctx, operator.Pace{Rate: hurriedRate(), Percent: 100*hurriedPart + 1}); err != nil {
		return err
	}
	if err := t.awaitSwept(ctx, hurriedPart); err != nil {
		return err
	}
	return t.StartMove(ctx)
}

// awaitSwept waits until a part of the labels has moved.
func (t *trial) awaitSwept(ctx context.Context, part float64) error {
	err := t.Watch.Until(ctx, t.StallLimit, func(now *protocol.ReplicaState) bool { return float64(now.Marks.Swept) >= part*float64(epoch.EndRank) })
	if err != nil {
		return fmt.Errorf("waiting for the first labels to move: %w", err)
	}
	return nil
}

// seal hurries through what is left of the move.
func (t *trial) seal(ctx context.Context) error {
	t.Pace.Rate = hurriedRate()
	if err := t.Move(ctx); err != nil {
		return err
	}
	return t.Seal(ctx)
}

// awaitCalm waits until the base load has met its targets for a window, and forgets the misses until then.
// The shares are lifted meanwhile, so those misses belong to no strike.
func (t *trial) awaitCalm(ctx context.Context) error {
	for first, began := t.second(time.Now())+1, time.Now(); ; {
		if err := t.Sleep(ctx, poll); err != nil {
			return err
		}
		settled := t.second(t.Traffic.Settled())
		v := judge(max(first, settled-window), settled, t.Record.Between, targets)
		if v.recovered {
			t.takeMisses()
			return nil
		}
		if time.Since(began) > t.StallLimit {
			return fmt.Errorf("with no trigger and no limit on the processors, the cluster has not carried the base load for %v: %s", t.StallLimit, v.unmet)
		}
	}
}

func (t *trial) takeMisses() (misses []measure.Sample) {
	t.Record.Note(func(*measure.Run) { misses, t.misses = t.misses, nil })
	return misses
}

// second returns the second of the run in which a time falls.
func (t *trial) second(at time.Time) int { return int(at.Sub(t.Record.Start) / time.Second) }
