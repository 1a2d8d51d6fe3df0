package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/testing/fleet/site"
)

const (
	// progressPeriod is the time between lines of progress, and progressDelay how long the
	// seconds that a line describes have had for their updates to end.
	progressPeriod = 10
	progressDelay  = 3
	// nodesPerSecond limits how fast the nodes are asked what they have used.
	nodesPerSecond = 100
)

// Begin fixes time zero.
func (s *Session) Begin(ctx context.Context) (err error) {
	var start time.Time
	if s.Start != nil {
		start, err = s.Start(ctx)
		if err != nil {
			return err
		}
	}
	if s.Model != nil {
		if err := s.Model.Limit(ctx, &s.Shares, s.Site.Cluster, s.scratch); err != nil {
			return err
		}
	}
	start, err = load.Anchor(start)
	if err != nil {
		return err
	}
	s.Record.Start = start.Add(s.WarmUp)
	s.Say("ready, %.0f s before time zero", -s.Elapsed().Seconds())
	return nil
}

// Measure waits for time zero, calls play, and records what the servers and the generator used.
func (s *Session) Measure(ctx context.Context, play func() error) error {
	usage := &meter{Usage: site.Usage{Site: s.Site}, record: s.Record}
	if err := s.At(ctx, 0); err != nil {
		return err
	}
	endProfile := s.startProfile()
	before := site.OwnCPU()
	stop := Background(ctx, func(ctx context.Context) { s.eachSecond(ctx, usage) })
	err := play()
	length, used := time.Since(s.Record.Start), site.OwnCPU()-before
	stop()
	edgeShare, errProfile := endProfile()
	edge := s.Site.Edge.Kept()
	edge.CPU = time.Duration(edgeShare * float64(used))
	usage.sample(ctx)
	disk := s.Site.DiskBytes(ctx)
	s.Record.Note(func(run *measure.Run) {
		run.Length, run.GeneratorCPU, run.Edge = length, used, edge
		run.Nodes, run.DiskBytes = usage.Nodes, disk
	})
	return errors.Join(err, errProfile)
}

func (s *Session) eachSecond(ctx context.Context, usage *meter) {
	samplePeriod := 1 + len(s.Site.Watched())/nodesPerSecond
	usage.describe()
	for t := 0; s.At(ctx, time.Duration(t)*time.Second) == nil; t++ {
		census := s.Watch.State().Census
		s.Record.Moved(measure.Progress{Moved: census.Labels - census.Live, Labels: census.Labels})
		if t%samplePeriod == 0 {
			usage.sample(context.WithoutCancel(ctx)) // or the end of the run would make every node look down
		}
		if end := t - progressDelay; end > 0 && end%progressPeriod == 0 {
			s.Say("%s%s; cores:%s", s.Record.Describe(end-progressPeriod, end), s.describeBacklog(), usage.describe())
			for _, trouble := range slices.Concat(s.Record.Troubles(), usage.Troubles()) {
				s.Say("    ! %s", trouble)
			}
		}
	}
}

func (s *Session) describeBacklog() string {
	if s.backlog == nil {
		return ""
	}
	return fmt.Sprintf("; %d devices monitoring", s.backlog())
}

// meter follows the processor time of a generator, and of the machines that it watches.
type meter struct {
	site.Usage
	record *measure.Recorder

	sampled, described time.Time
	atDescribed        map[string]float64
}

// sample records what the servers have used since the last call.
func (m *meter) sample(ctx context.Context) {
	before, now := m.Total(), time.Now()
	m.Sample(ctx)
	m.record.Used(now.Add(-now.Sub(cmp.Or(m.sampled, now))/2), m.Total().Since(before))
	m.sampled = now
}

// describe returns the cores that each has used since the last call.
func (m *meter) describe() (text string) {
	used, elapsed := m.Total().Machines, time.Since(m.described).Seconds()
	used["generator"] = site.OwnCPU().Seconds()
	for _, name := range slices.Sorted(maps.Keys(used)) {
		text += fmt.Sprintf(" %s %.1f", name, (used[name]-m.atDescribed[name])/elapsed)
	}
	m.described, m.atDescribed = time.Now(), used
	return text
}

// Audit makes the final check of the labels, and says how far it has come.
func (s *Session) Audit(ctx context.Context, o *phone.Observer, labels iter.Seq[[]byte]) error {
	s.Say("checking the labels")
	began := time.Now()
	defer s.every(ctx, progressPeriod*time.Second, func() {
		var checked, violations uint64
		s.Record.Note(func(run *measure.Run) { checked, violations = run.Checked, run.Violations })
		s.Say("%d labels checked, %d violations", checked, violations)
	})()
	home := 0 // the log in which the labels live
	if s.moved {
		home = 1
	}
	err := o.Audit(ctx, s.Site.LookupOptions(), labels, func(label []byte) epoch.Partition { return s.Site.Partition(home, label) }, s.moved)
	s.Record.Note(func(run *measure.Run) { run.CheckTook = time.Since(began) })
	return err
}

// At waits until the given time into the run.
func (s *Session) At(ctx context.Context, t time.Duration) error {
	return load.SleepUntil(ctx, s.Record.Start.Add(t))
}

// Elapsed returns the time into the run.
func (s *Session) Elapsed() time.Duration { return time.Since(s.Record.Start) }

// Sleep lets the run go on for a while.
func (s *Session) Sleep(ctx context.Context, d time.Duration) error { return s.At(ctx, s.Elapsed()+d) }
