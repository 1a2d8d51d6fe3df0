package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/testing/fleet/site"
)

const (
	// progressPeriod is the time between lines of progress, in seconds.
	progressPeriod = 10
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
	before := host.ProcessorTime()
	usage.own = before
	stop := Background(ctx, func(ctx context.Context) { s.eachSecond(ctx, usage) })
	err := play()
	length, used := time.Since(s.Record.Start), host.ProcessorTime()-before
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
	var sharing sync.WaitGroup
	defer sharing.Wait()
	profiler := &site.Profiler{Dir: s.Profiles, Layout: s.Site.Layout(), Progress: s.Progress}
	for t := 0; s.At(ctx, time.Duration(t)*time.Second) == nil; t++ {
		census := s.Watch.State().Census
		s.Record.Moved(measure.Progress{Moved: census.Labels - census.Live, Labels: census.Labels})
		if t%samplePeriod == 0 {
			usage.sample(context.WithoutCancel(ctx)) // or the end of the run would make every node look down
		}
		if t == 0 || t%progressPeriod != 0 {
			continue
		}
		window := s.window(t, usage)
		fmt.Fprint(s.Progress, window)
		if s.HandIn != nil {
			sharing.Go(func() { s.handIn(ctx, window) })
		}
		if s.Profiles != "" {
			sharing.Go(func() { profiler.Consider(ctx, measure.Windows{window}) })
		}
	}
}

// window returns what this generator has seen in the period that ends at second t.
func (s *Session) window(t int, usage *meter) *measure.Window {
	w, own := s.Record.Window(t, time.Now()), host.ProcessorTime()
	w.Nodes, w.Troubles = map[string]measure.Node{}, append(w.Troubles, usage.Troubles()...)
	for name, node := range usage.Nodes {
		node.CPU, node.Read = node.CPU-usage.told[name].CPU, node.Read-usage.told[name].Read
		w.Nodes[name] = node
	}
	w.GeneratorCPU, usage.told, usage.own = own-usage.own, maps.Clone(usage.Nodes), own
	if s.backlog != nil {
		w.Monitoring = s.backlog()
	}
	return w
}

// handIn gives up when the next window is due. The run does not depend on it, and the sum names a shard that is missing.
func (s *Session) handIn(ctx context.Context, w *measure.Window) {
	ctx, cancel := context.WithTimeout(ctx, progressPeriod*time.Second)
	defer cancel()
	if err := s.HandIn(ctx, w); err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		s.Say("handing in the progress: %v", err)
	}
}

// meter follows the processor time of a generator, and of the machines that it watches.
type meter struct {
	site.Usage
	record  *measure.Recorder
	sampled time.Time
	machine measure.Spent // the generator's own, as of then
	// told and own are what the nodes and the generator had used at the end of the last window.
	told map[string]measure.Node
	own  time.Duration
}

// sample records what the servers have used since the last call.
func (m *meter) sample(ctx context.Context) {
	now := time.Now()
	m.record.Used(now.Add(-now.Sub(cmp.Or(m.sampled, now))/2), m.read(ctx))
	m.sampled = now
}

// read returns what has been used since its last call.
func (m *meter) read(ctx context.Context) measure.Use {
	before, machine := m.Total(), site.OwnMachine()
	m.Sample(ctx)
	used := m.Total().Since(before)
	used.Generators, m.machine = machine.Plus(cmp.Or(m.machine, machine), -1), machine
	return used
}

// Audit makes the final check of the labels, and says how far it has come.
func (s *Session) Audit(ctx context.Context, o *phone.Observer, labels iter.Seq[[]byte]) error {
	s.Say("checking the labels")
	usage := &meter{Usage: site.Usage{Site: s.Site}}
	usage.read(ctx)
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
	took, used := time.Since(began), usage.read(ctx)
	s.Record.Note(func(run *measure.Run) { run.CheckTook, run.CheckUse = took, used.Per(took.Seconds()) })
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
