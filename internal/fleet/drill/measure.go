package drill

import (
	"context"
	"fmt"
	"os"
	"runtime/pprof"
	"time"

	"keyferry.example/keyferry/internal/fleet/load"
	"keyferry.example/keyferry/internal/fleet/measure"
	"keyferry.example/keyferry/internal/fleet/site"
)

const (
	// progressPeriod is the time between lines of progress, and progressDelay how long the
	// second that a line describes has had for its updates to end.
	progressPeriod = 5
	progressDelay  = 3
	// nodesPerSecond limits how fast the nodes are asked what they have used.
	nodesPerSecond = 100
)

// Measure waits for time zero, calls play, and records what the servers and the generator used.
func (s *Session) Measure(ctx context.Context, play func() error) error {
	usage := &site.Usage{Site: s.Site}
	if err := s.awaitStart(ctx, usage); err != nil {
		return err
	}
	if err := s.startProfile(); err != nil {
		return err
	}
	before := site.OwnCPU()
	stop := background(ctx, func(ctx context.Context) { s.eachSecond(ctx, usage) })
	err := play()
	length, used := time.Since(s.Record.Start), site.OwnCPU()-before
	stop()
	pprof.StopCPUProfile()
	var disk int64
	if s.Leads() {
		usage.Sample(ctx)
		disk = s.Site.DiskBytes(ctx)
	}
	s.Record.Note(func(run *measure.Run) {
		run.Length, run.GeneratorCPU, run.Nodes, run.DiskBytes = length, used, usage.Nodes, disk
	})
	return err
}

func (s *Session) startProfile() error {
	if s.Profile == "" {
		return nil
	}
	file, err := os.Create(s.Profile)
	if err != nil {
		return err
	}
	s.later(file.Close)
	return pprof.StartCPUProfile(file)
}

func (s *Session) awaitStart(ctx context.Context, usage *site.Usage) error {
	if !s.Start.IsZero() && time.Now().After(s.Start) {
		return fmt.Errorf("this shard was ready %.1f s after the start time: choose a later one", time.Since(s.Start).Seconds())
	}
	if s.Leads() {
		if err := load.SleepUntil(ctx, s.Start.Add(-time.Second)); err != nil {
			return err
		}
		usage.Sample(ctx)
	}
	if s.Record.Start = time.Now(); !s.Start.IsZero() {
		// The sum keeps a monotonic reading, so setting the clock later cannot bend a wait.
		s.Record.Start = s.Record.Start.Add(s.Start.Sub(s.Record.Start))
	}
	return load.SleepUntil(ctx, s.Record.Start)
}

func (s *Session) eachSecond(ctx context.Context, usage *site.Usage) {
	samplePeriod := 1 + len(s.Site.Layout().Nodes())/nodesPerSecond
	for t := 1; s.At(ctx, time.Duration(t)*time.Second) == nil; t++ {
		census := s.Watch.State().Census
		s.Record.Moved(census.Labels - census.Live)
		if t%progressPeriod == progressDelay {
			s.Say("%v", s.Record.Point(t-progressDelay))
		}
		if s.Leads() && t%samplePeriod == 0 {
			usage.Sample(ctx)
		}
	}
}

// At waits until the given time into the run.
func (s *Session) At(ctx context.Context, t time.Duration) error {
	return load.SleepUntil(ctx, s.Record.Start.Add(t))
}

// Elapsed returns the time into the run.
func (s *Session) Elapsed() time.Duration { return time.Since(s.Record.Start) }

// Sleep lets the run go on for a while.
func (s *Session) Sleep(ctx context.Context, d time.Duration) error { return s.At(ctx, s.Elapsed()+d) }
