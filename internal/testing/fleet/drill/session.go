package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/testing/fleet/check"
	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/testing/fleet/site"
)

// Setting is where and how a run takes place.
type Setting struct {
	// Dir is a cluster's folder. If it holds none, the run starts its own there, and stops it
	// afterwards. If it is empty, that happens in a temporary folder.
	Dir   string
	Shape local.Shape
	// Model, if set, is that cluster, in place of Shape's numbers.
	Model *site.Model
	// Mirrors gives the shared lookup servers of a Shape a mirror_data, which LoseMirrors empties.
	Mirrors bool
	// HurryTo is the percentage of labels that a wave's model moves before the load begins.
	HurryTo float64
	Access  site.Access
	Shard   load.Shard
	Pace    operator.Pace
	// SharedBudget has a generator's phones spend one budget of retries. Otherwise each has its own, as real ones do.
	SharedBudget bool
	// Start, if set, is asked when the load begins, once all is ready. Time zero is WarmUp later.
	Start  func(context.Context) (time.Time, error)
	WarmUp time.Duration
	// StallLimit is how long a step may make no progress, beyond a lease that it must wait out. Zero means two minutes.
	StallLimit time.Duration
	// History is the file for the history, if it is to be kept, and HistoryShare the share of
	// labels that it covers. Every shard picks the same labels.
	History      string
	HistoryShare float64
	// Profile, if set, is the file for a CPU profile of the generator while the load runs.
	Profile string
	// Profiles, if set, is the folder for profiles of the servers: see site.Profiler.
	Profiles string
	Progress io.Writer
	// HandIn, if set, passes each window of progress on, to be summed with the other shards'.
	HandIn func(context.Context, *measure.Window) error
}

// Session is one run on one cluster: what drills and replays have in common.
type Session struct {
	Setting
	Site   *site.Site
	Watch  site.Watch
	Record *measure.Recorder
	Phones *phone.Observer
	// Shares can limit the nodes of a cluster that the run has started.
	Shares site.Shares

	faults    site.Injector
	own       bool         // the run started the cluster
	backlog   func() int64 // of monitoring, if the run has any
	moveBegan time.Time
	moved     bool
	scratch   string // a temporary folder
	cleanups  []func() error
}

// Conduct opens a session, calls run, and reports. A cluster of the session's own starts with
// the given past. There is a report, beside the error, once the cluster has been reached.
func Conduct(ctx context.Context, setting Setting, setup measure.Setup, plan *past.Plan, run func(*Session) error) (report *measure.Report, err error) {
	setting.Shard.Count, setting.StallLimit = max(setting.Shard.Count, 1), cmp.Or(setting.StallLimit, 2*time.Minute)
	setup.Shards, setup.Routed, setup.Compact = setting.Shard.Count, !setting.Access.Scatter, setting.Access.Compact
	s := &Session{Setting: setting, Record: measure.NewRecorder(setup, setting.Shard.Index)}
	defer func() { err = errors.Join(err, s.close()) }()
	if err := s.open(ctx, plan); err != nil {
		return nil, err
	}
	s.faults.Cluster, s.faults.Random = s.Site.Cluster, rand.New(rand.NewPCG(setup.Seed, 0))
	err = errors.Join(run(s), s.Phones.History.Flush(), s.verify(ctx, setup))
	return s.Record.Report(), err
}

func (s *Session) later(cleanup func() error) { s.cleanups = append(s.cleanups, cleanup) }

func (s *Session) close() (err error) {
	for i := len(s.cleanups) - 1; i >= 0; i-- {
		err = errors.Join(err, s.cleanups[i]())
	}
	return err
}

const clusterFolder = "cluster"

func (s *Session) open(ctx context.Context, plan *past.Plan) error {
	scratch, err := os.MkdirTemp("", "keyferry-fleet-")
	if err != nil {
		return err
	}
	s.scratch = scratch
	s.later(func() error { return s.tidy(scratch) })
	s.Dir, s.History = cmp.Or(s.Dir, filepath.Join(scratch, clusterFolder)), cmp.Or(s.History, filepath.Join(scratch, "history.jsonl"))
	file, err := os.Create(s.History)
	if err != nil {
		return err
	}
	s.later(file.Close)
	if err := s.reach(ctx, plan); err != nil {
		return err
	}
	s.Site.Moves.Unswept = func(label []byte) bool { return s.Site.Rank(label) >= s.Watch.Marks().Swept }
	s.Phones = &phone.Observer{
		Record: s.Record, Ledger: new(phone.Ledger), History: check.NewRecorder(file), Logs: s.Site.Logs(), Moves: s.Site.Moves, SharedBudget: s.SharedBudget,
		Keep: func(label []byte) bool { return float64(crc32.ChecksumIEEE(label)) < s.HistoryShare*(1<<32) },
	}
	stop := Background(ctx, func(ctx context.Context) { s.Watch.Run(ctx, s.Site) })
	s.later(func() error { stop(); return nil })
	return s.awaitLiveHead(ctx)
}

// tidy removes the temporary folder, but for the history of a run that broke a promise.
func (s *Session) tidy(scratch string) error {
	var violated bool
	s.Record.Note(func(run *measure.Run) { violated = run.Violations > 0 })
	if violated && filepath.Dir(s.History) == scratch {
		s.Say("the history is kept in %s", s.History)
		return os.RemoveAll(filepath.Join(scratch, clusterFolder))
	}
	return os.RemoveAll(scratch)
}

// awaitLiveHead keeps the last head of the past, however old, out of the measurements.
func (s *Session) awaitLiveHead(ctx context.Context) error {
	if err := s.Watch.Until(ctx, s.StallLimit, site.Live); err != nil {
		return fmt.Errorf("the cluster in %s shows no recent head: %w", s.Dir, err)
	}
	return nil
}

// reach connects to the cluster, once it has started one if it must.
func (s *Session) reach(ctx context.Context, plan *past.Plan) (err error) {
	var cluster *local.Cluster
	s.own = !deploy.Exists(s.Dir)
	if s.own {
		s.Say("starting a cluster in %s", s.Dir)
		if s.Model != nil {
			s.Shape.Cluster = s.Model.Cluster()
			s.later(s.Model.Close)
		}
		if s.Mirrors {
			s.Shape.Cluster = s.Shape.Spec()
			for _, server := range s.Shape.Cluster.Lookups {
				if server.MirrorData, err = filepath.Abs(s.mirrors()); err != nil {
					return err
				}
			}
		}
		s.later(s.Shares.Close)
		cluster, err = site.Launch(ctx, s.Dir, s.Shape, plan, s.Progress)
	} else {
		cluster, err = site.Open(s.Dir)
	}
	if err != nil {
		return err
	}
	if s.own {
		s.later(func() error { return cluster.Down(context.WithoutCancel(ctx)) })
	}
	s.Access.Index, s.Access.Count = s.Shard.Index, s.Shard.Count
	s.Site, err = site.New(cluster, s.Access)
	if err == nil {
		s.Site.Edge.CountTops(s.Record.AddTops)
		s.later(func() error { s.Site.Close(); return nil })
	}
	return err
}

func (s *Session) mirrors() string { return filepath.Join(s.Dir, "mirrors") }

// LoseMirrors empties the stopped lookup servers' mirror_data, as a power cut does if that is in memory.
func (s *Session) LoseMirrors() error {
	return errors.Join(os.RemoveAll(s.mirrors()), os.Mkdir(s.mirrors(), 0o700))
}

// Say reports progress.
func (s *Session) Say(format string, args ...any) { fmt.Fprintf(s.Progress, format+"\n", args...) }

// Leads reports whether this is the shard that acts as the operator.
func (s *Session) Leads() bool { return s.Shard.Index == 0 }

// OwnsCluster reports whether the run has started its cluster, and will stop it.
func (s *Session) OwnsCluster() bool { return s.own }

// every calls a task once in each period, until it is stopped.
func (s *Session) every(ctx context.Context, period time.Duration, task func()) (stop func()) {
	return Background(ctx, func(ctx context.Context) {
		for s.Sleep(ctx, period) == nil {
			task()
		}
	})
}

// Background starts some tasks, and returns a function that ends them and waits for them.
func Background(ctx context.Context, tasks ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	for _, task := range tasks {
		running.Go(func() { task(ctx) })
	}
	return func() {
		cancel()
		running.Wait()
	}
}
