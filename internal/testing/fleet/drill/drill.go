// Package drill runs a scenario on a cluster, under generated load, and checks the promises.
// [Wave] and [Replay] are such drills too.
package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/fleet/dormant"
	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
)

// Scenario is what happens to a cluster while the load runs.
type Scenario struct {
	Name string
	// Prepare, if set, runs once the cluster is up, before time zero.
	Prepare func(context.Context, *Drill) error
	// Play runs from time zero. The load stops when it returns.
	Play func(context.Context, *Drill) error
	// Finish, if set, runs once every shard has played, while the load still goes on.
	Finish func(context.Context) error
	// Retires says that the old log is retired under the load.
	Retires bool
	// Abandons says that it is recovered from instead. The load cannot follow that, so Play checks the labels.
	Abandons bool
	// ChecksUnwritten has labels that nobody wrote checked too, as they are after a move.
	ChecksUnwritten bool
}

// Config describes a drill.
type Config struct {
	Scale  float64
	Seed   uint64 // of the traffic and the faults
	People population.Population
	// Heads is how many the old log has signed, if the drill starts its own cluster.
	Heads kt.Size
	// PastEnd is the time of the last of them. If it is not set, that is now.
	PastEnd time.Time
	Mix     load.Mix
	Devices
	// CheckShare is the share of the labels that nobody wrote which is checked after a move.
	CheckShare float64
	// Rolls has the address at which each shard shares out its sleepers. With none, a shard keeps to its own.
	Rolls []string
	// Calm is how long the load runs before anything happens, which for some scenarios is the end.
	Calm time.Duration
}

// Drill is a scenario under way.
type Drill struct {
	*Session
	Config
	// Past is the old log's entries from before it served.
	Past past.Timeline
	// Traffic is the base load.
	Traffic *load.Load

	source *dormant.Source
	daily  load.Daily
}

// Run runs a scenario, and then checks the labels. It may return both a report and an error.
// If interrupt ends before the load has begun, so does the run. Later it ends only the scenario, and the checks are still made.
func Run(interrupt context.Context, scenario *Scenario, setting Setting, c Config) (*measure.Report, error) {
	if err := c.Mix.Check(); err != nil {
		return nil, err
	}
	plan := past.Generated(c.People, c.Heads, cmp.Or(c.PastEnd, time.Now()))
	setup := measure.Setup{Drill: scenario.Name, Scale: c.Scale, Seed: c.Seed}
	ctx, abort := context.WithCancel(context.WithoutCancel(interrupt))
	defer abort()
	outlast := context.AfterFunc(interrupt, abort)
	defer outlast()
	return Conduct(ctx, setting, setup, &plan, func(s *Session) error {
		return (&Drill{Session: s, Config: c, Past: plan.Timeline}).run(ctx, interrupt, outlast, scenario)
	})
}

// run calls outlast as the load begins, after which the end of interrupt no longer ends ctx.
func (d *Drill) run(ctx, interrupt context.Context, outlast func() bool, scenario *Scenario) error {
	traffic, err := d.prepareLoad(ctx)
	if err != nil {
		return err
	}
	d.daily.Judge = &dormant.Judge{People: d.People, Ledger: d.Phones.Ledger, Retires: scenario.Retires}
	d.Traffic, d.backlog = traffic, d.daily.Waiting
	stop := func() {}
	defer func() { stop() }()
	// What these two start lasts for the whole run, so they keep its context.
	devices := func(context.Context) error { return d.prepareDevices(ctx, scenario) }
	heads := func(context.Context) error {
		adding, err := d.holdHeads(ctx, traffic.Readers)
		if err == nil {
			stop = adding
		}
		return err
	}
	if d.Mirror == "" {
		err = inTurn(ctx, devices, heads)
	} else { // one is the mirror's work, and the other the voters'
		err = host.All(ctx, host.OS{}, devices, heads)
	}
	if err != nil {
		return err
	}
	if err := d.awaitTrails(ctx); err != nil {
		return err
	}
	if err := d.Begin(ctx); err != nil {
		return err
	}
	outlast()
	return d.playAndCheck(ctx, interrupt, scenario)
}

// awaitTrails waits, for StallLimit at most, until this shard's part of the lookup cells have filled their caches.
func (d *Drill) awaitTrails(ctx context.Context) error {
	began := time.Now()
	for waited := false; ; waited = true {
		filling := d.Site.Filling(ctx)
		if len(filling) == 0 || time.Since(began) > d.StallLimit {
			if waited {
				d.Say("waited %.0f s for caches of trails, and %d are still filling %v", time.Since(began).Seconds(), len(filling), filling)
			}
			return nil
		}
		if err := host.Sleep(ctx, host.OS{}, 2*time.Second); err != nil {
			return err
		}
	}
}

// playAndCheck checks the labels however the scenario has ended, since a run that went wrong is the likeliest to have lost one.
func (d *Drill) playAndCheck(ctx, interrupt context.Context, scenario *Scenario) error {
	defer Background(ctx, func(ctx context.Context) { collectEarly(ctx, d.WarmUp) })()
	drain := Background(ctx, func(stop context.Context) { d.Traffic.Run(ctx, stop, d.WarmUp) })
	err := d.Measure(ctx, func() error {
		err := d.together(ctx, interrupt, func() error { return scenario.Play(interrupt, d) })
		if err != nil || scenario.Finish == nil {
			return err
		}
		return scenario.Finish(interrupt)
	})
	if err != nil {
		err = fmt.Errorf("the drill stopped at %.0f s: %w", d.Elapsed().Seconds(), err)
		d.Say("%v; the checks follow once the operations in flight have ended", err)
	}
	drain()
	if scenario.Abandons {
		return err
	}
	var unwritten float64
	if !d.moveBegan.IsZero() || scenario.ChecksUnwritten {
		unwritten = d.CheckShare
	}
	d.Record.Note(func(run *measure.Run) { run.Sampled = unwritten < 1 })
	return errors.Join(err, d.Audit(ctx, d.Phones, d.Traffic.Labels(unwritten)))
}

func (d *Drill) prepareDevices(ctx context.Context, scenario *Scenario) error {
	err := inTurn(ctx, d.openPast, d.prepareDaily)
	if err == nil && scenario.Prepare != nil {
		err = scenario.Prepare(ctx, d)
	}
	if err == nil && d.Mirror != "" {
		err = d.checkPopulation(ctx, d.Traffic.Readers.Template.Clone())
	}
	if err != nil {
		return err
	}
	return d.awaitLoading(ctx)
}

func (d *Drill) prepareLoad(ctx context.Context) (*load.Load, error) {
	reader, err := client.New(d.Site.LookupOptions())
	if err != nil {
		return nil, err
	}
	if d.Mirror == "" { // otherwise the lookup servers may go on loading while the devices are made
		if err := d.checkPopulation(ctx, reader.Clone()); err != nil {
			return nil, err
		}
	}
	return load.New(load.Config{
		Mix: d.Mix, Shard: d.Shard, People: d.People, Seed: d.Seed, Observer: d.Phones,
		Readers: &load.Readers{Template: reader, Tombstones: phone.NewTombstones(d.Site.LookupOptions())}, Daily: &d.daily,
		Rank: d.Site.Rank, Marks: d.Watch.Marks,
	}), nil
}

// checkPopulation imports the accounts into a cluster that was not built with them.
func (d *Drill) checkPopulation(ctx context.Context, probe *client.Client) error {
	var last client.Answer
	err := phone.Persist(ctx, time.Now().Add(d.StallLimit), func() (err error) {
		last, err = probe.Lookup(ctx, d.People.Label(d.People.Accounts-1))
		return err
	})
	switch {
	case err != nil:
		return fmt.Errorf("the cluster in %s does not answer: %w", d.Dir, err)
	case last.Found:
		return nil
	case d.own || d.Shard.Count > 1:
		return errors.New("the cluster does not hold this population: give the seed and scale that it was built with")
	}
	return d.importPopulation(ctx)
}
