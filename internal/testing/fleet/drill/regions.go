package drill

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// RegionsOptions describe the drill that takes the move, the seal and the wave across regions.
type RegionsOptions struct {
	WaveOptions
	// Outage is how long each lost region stays away.
	Outage time.Duration
}

// Regions returns the drill's steps, which can be run once. Each region has the lookups, syncs and updates of the drill's mix.
// The base load, with its monitoring, and the sleepers are in the one region that is never lost.
func Regions(o *RegionsOptions) *Scenario {
	r := &regions{wave: &wave{WaveOptions: &o.WaveOptions}, options: o}
	return &Scenario{Name: "regions", Prepare: r.prepare, Play: r.play}
}

type regions struct {
	*wave
	options *RegionsOptions
	record  measure.RegionalRun
}

func (r *regions) prepare(ctx context.Context, d *Drill) error {
	if !d.OwnsCluster() || d.Site.Regions == nil {
		return errors.New("this drill needs a cluster of its own, whose regions it can set apart: give no --spec, no --model, and no running cluster's --dir")
	}
	d.Access.Region = d.Site.Regions.Home // for the sleepers
	r.record = measure.RegionalRun{Trip: d.Access.RegionTrip, Home: d.Access.Region, Others: map[string]*measure.Run{}, Labels: uint64(d.People.Accounts)}
	return r.wave.prepare(ctx, d)
}

func (r *regions) play(ctx context.Context, _ *Drill) error {
	var loads []func(context.Context)
	for _, region := range r.losable() {
		readers, err := r.Traffic.Readers.With(r.Site.Regions.Options(region))
		if err != nil {
			return err
		}
		record := r.Record.Aside()
		record.Note(func(run *measure.Run) { r.record.Others[region] = run })
		loads = append(loads, func(going context.Context) { r.send(ctx, going, readers, record) })
	}
	defer r.Record.Note(func(run *measure.Run) { run.Regional = &r.record })
	defer Background(ctx, loads...)()
	r.record.AtStart = r.Site.Regions.Crossings()
	return inTurn(ctx, r.calm, r.moveWithoutLeadersRegion, r.Seal, r.awaitAuditor, r.wakeWithoutAnother, func(ctx context.Context) error { return r.Sleep(ctx, r.Calm) })
}

// send makes one more region's load until going ends.
func (r *regions) send(ctx, going context.Context, readers *load.Readers, record *measure.Recorder) {
	const length = 2 * time.Second
	var running sync.WaitGroup
	defer running.Wait()
	for turn := 0.0; going.Err() == nil; turn++ {
		if err := readers.CatchUp(r.Traffic.Readers); err != nil {
			r.Record.Violate("a phone's state could not be restored: %v", err)
		}
		// A surge rounds its counts up, which would multiply a rate that is below one in each turn.
		due := func(rate float64) float64 {
			return (math.Floor((turn+1)*rate*length.Seconds()) - math.Floor(turn*rate*length.Seconds())) / length.Seconds()
		}
		mix := load.Mix{Lookups: due(r.Mix.Lookups), Updates: due(r.Mix.Updates), Syncs: due(r.Mix.Syncs)}
		running.Go(r.Traffic.Send(ctx, load.Surge{Mix: mix, Length: length, Record: record, Readers: readers}))
	}
}

// losable returns the regions that have yet to be lost, but for the base load's.
func (r *regions) losable() []string {
	return slices.DeleteFunc(slices.Clone(r.Site.Regions.Names), func(name string) bool { return name == r.record.Home || slices.Contains(r.record.Lost, name) })
}

func (r *regions) moveWithoutLeadersRegion(ctx context.Context) error {
	r.record.AtMove = r.Site.Regions.Crossings()
	move := func(ctx context.Context) error {
		defer func() { r.record.Moved = r.Site.Regions.Crossings() }()
		return r.Move(ctx)
	}
	return host.All(ctx, host.OS{}, move, func(ctx context.Context) error {
		if err := r.Watch.Until(ctx, host.Forever, func(now *protocol.ReplicaState) bool { return now.Marks.Swept >= epoch.EndRank/4 }); err != nil {
			return err
		}
		return r.lose(ctx, 0)
	})
}

func (r *regions) wakeWithoutAnother(ctx context.Context) error {
	return host.All(ctx, host.OS{}, r.wake, func(ctx context.Context) error { return r.lose(ctx, 1) })
}

// lose cuts off the region of a log's leader, or another if that one may not be lost. The fault lasts until all its nodes are ready again.
func (r *regions) lose(ctx context.Context, log int) error {
	region, what := r.Site.Regions.OfLeader(ctx, log), "with"
	if !slices.Contains(r.losable(), region) {
		region, what = r.losable()[0], "without"
	}
	fault := measure.Fault{Span: measure.Span{From: r.Elapsed()}, Leader: r.Site.Logs()[log]}
	fault.What = fmt.Sprintf("cut off %s, %s the %s log's leader,", region, what, fault.Leader)
	r.Say("%4.0f s: %s for %v", fault.From.Seconds(), fault.What, r.options.Outage)
	err := errors.Join(r.Site.Regions.CutOff(region), r.Sleep(ctx, r.options.Outage), r.Site.Regions.CutOff(""))
	if err == nil {
		limited, cancel := context.WithTimeout(ctx, r.StallLimit)
		defer cancel()
		err = errors.Join(r.Site.WaitReady(limited, layout.Names(layout.In(region, r.Site.Layout().Nodes()))...), r.rest(ctx))
	}
	fault.To, r.record.Lost = r.Elapsed(), append(r.record.Lost, region)
	r.Record.Note(func(run *measure.Run) { run.Faults = append(run.Faults, fault) })
	return err
}
