package overload

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/site"
)

const poll = 250 * time.Millisecond

// strike is one under way.
type strike struct {
	*trial
	planned
	target *layout.Log
	// strangers are the phones of another edge. It has another token, except in a strike of sameToken.
	strangers *load.Readers
	aside     *measure.Recorder // of the surges
	surges    sync.WaitGroup
	outage    outage
	gauged    float64 // the part of a free run's share with which the lookup servers carried their capacity
	capacity  float64 // in lookups a second, if a strike at the limit has found that

	mu      sync.Mutex
	victims []string

	// The shares are held from calm on, and the calm lasts until disturbed. The triggers last from began until ended.
	calm, disturbed, began, ended time.Time
}

// strike makes one, and records it. It leaves the cluster carrying the base load, so that the next starts afresh.
func (t *trial) strike(ctx context.Context, p planned) error {
	strangers, closeEdge, err := t.openEdge(1, !slices.Contains(p.triggers(), sameToken))
	if err != nil {
		return err
	}
	defer closeEdge()
	s := &strike{trial: t, planned: p, target: t.Site.Layout().Logs[p.log], strangers: strangers, aside: t.Record.Aside()}
	row, err := s.run(ctx)
	if err != nil {
		return err
	}
	t.enterRow(row)
	if row.Recovered && row.Drained < t.Patience.Seconds() && len(t.nodes.dead()) == 0 {
		return nil
	}
	if err := errors.Join(t.nodes.lift(), t.nodes.start(ctx, t.nodes.dead())); err != nil {
		return err
	}
	return t.awaitCalm(ctx)
}

func (t *trial) enterRow(row *measure.Strike) {
	t.Say("%4.0f s: %v", t.Elapsed().Seconds(), row)
	t.Record.Note(func(run *measure.Run) { run.Strikes = append(run.Strikes, *row) })
}

// openEdge starts a further edge, and returns its phones.
func (t *trial) openEdge(index int, ownToken bool) (_ *load.Readers, closeEdge func(), _ error) {
	edge, err := site.Reach(t.Dir, site.Access{Compact: t.Access.Compact, Index: index, OwnToken: ownToken})
	if err != nil {
		return nil, nil, err
	}
	options := edge.LookupOptions()
	options.Memo, options.Moved = t.Site.Options().Memo, t.Site.Options().Moved
	readers, err := t.Traffic.Readers.With(options)
	if err != nil {
		edge.Close()
	}
	return readers, edge.Close, err
}

func (s *strike) run(ctx context.Context) (*measure.Strike, error) {
	defer s.DeferCollection()()
	surging, giveUp := context.WithCancel(ctx)
	defer s.surges.Wait()
	defer giveUp()
	gauging := time.Now()
	if err := s.gauge(ctx); err != nil {
		return nil, err
	}
	before, census := s.nodes.evidence(ctx), s.Watch.State().Census
	started, waited := time.Now(), diskWait()
	if err := s.disturb(surging); err != nil {
		return nil, err
	}
	row := &measure.Strike{Phase: s.phase, Trigger: s.name, Log: s.target.Name, Victims: s.victims, Gauged: s.gauged}
	if err := s.awaitRecovery(ctx, row); err != nil {
		return nil, err
	}
	watched := time.Now()
	giveUp()
	s.surges.Wait()
	s.describe(row, watched)
	s.nodes.evidence(ctx).since(before, row)
	s.noteSetting(row, census, started, waited)
	row.Failures = slices.Concat(failures(row), s.nodes.casualties(gauging))
	if s.phase == inMove && census.Live == 0 {
		row.Failures = append(row.Failures, "the move had already ended")
	}
	return row, nil
}

// noteSetting enters how far the move has come and how long disks were waited for, given their readings at some time.
func (s *strike) noteSetting(row *measure.Strike, census epoch.Census, started time.Time, waited time.Duration) {
	row.DiskWait = (diskWait() - waited).Seconds() / time.Since(started).Seconds()
	now := s.Watch.State().Census
	row.Moved = (now.Labels - now.Live) - (census.Labels - census.Live)
}

// disturb holds the nodes to their shares, lets the load run calmly under them, and pulls the triggers. It returns once they have all ended.
func (s *strike) disturb(ctx context.Context) error {
	s.calm = time.Now()
	if err := errors.Join(s.nodes.hold(), s.Sleep(ctx, s.Calm)); err != nil {
		return err
	}
	s.disturbed = time.Now()
	s.Say("%4.0f s: %s, %s log: %s", s.Elapsed().Seconds(), s.phase, s.target.Name, s.name)
	if s.pauses() {
		resume := s.Traffic.Pause()
		err := s.Sleep(ctx, pauseLength)
		if resume(); err != nil {
			return err
		}
	}
	var pulls []func(context.Context) error
	for _, t := range triggers {
		if slices.Contains(s.triggers(), t.name) {
			pulls = append(pulls, func(context.Context) error { return t.pull(s, ctx) }) // a surge outlives its trigger
		}
	}
	s.began = time.Now()
	err := host.All(ctx, host.OS{}, pulls...)
	s.ended = time.Now()
	return err
}

// awaitRecovery watches until the surges have drained and the base load meets its targets, or patience runs out.
func (s *strike) awaitRecovery(ctx context.Context, row *measure.Strike) error {
	drained := make(chan time.Time, 1)
	go func() { s.surges.Wait(); drained <- time.Now() }()
	var v verdict
	for quiet := math.MaxInt; time.Since(s.ended) < s.Patience; { // quiet is the first second with no surge
		if err := s.Sleep(ctx, poll); err != nil {
			return err
		}
		if len(drained) > 0 {
			quiet = s.second(<-drained) + 1
		} else if quiet == math.MaxInt {
			row.Drained = tenths(time.Since(s.ended))
		}
		settled := s.second(s.Traffic.Settled())
		if v = judge(s.second(s.ended)+1, settled, s.Record.Between, targets); v.recovered && settled-window >= quiet {
			break
		}
	}
	row.Recovered, row.LastUnmet, row.Recovery = v.recovered, v.unmet, tenths(time.Since(s.ended))
	if v.recovered {
		row.Recovery = tenths(s.Record.Start.Add(time.Duration(v.since) * time.Second).Sub(s.ended))
	}
	return nil
}

// describe fills in what the load met, and how busy the nodes were.
func (s *strike) describe(row *measure.Strike, watched time.Time) {
	between := func(r *measure.Recorder, from, to time.Time) *measure.Summary {
		return r.Between(s.second(from), s.second(to))
	}
	after := s.ended.Add(time.Second)
	row.At, row.Length = tenths(s.began.Sub(s.Record.Start)), tenths(s.ended.Sub(s.began))
	row.Before, row.During, row.After = between(s.Record, s.calm, s.disturbed), between(s.Record, s.began, after), between(s.Record, after, watched)
	row.Surge, row.Causes, row.BystanderCauses = between(s.aside, s.began, after), map[string]uint64{}, map[string]uint64{}
	row.SurgeCauses = s.aside.Between(0, math.MaxInt32).MissCauses
	for _, miss := range s.takeMisses() {
		if s.outage.isBystander(&miss) {
			row.BystandersMissed++
			row.BystanderCauses["bystander: "+miss.Missed]++
		} else {
			row.Causes[miss.Kind.String()+": "+miss.Missed]++
		}
	}
	row.Shares = s.nodes.busy([2]time.Time{s.calm, s.disturbed}, [2]time.Time{s.began, s.ended}, [2]time.Time{s.ended, watched})
}

func tenths(d time.Duration) float64 { return math.Ceil(10*d.Seconds()) / 10 }
