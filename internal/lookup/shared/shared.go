// Package shared supervises a lookup server that serves every log in the chain.
//
// The server runs one instance of the lookup role for each log, and keeps those in step with the layout. An instance
// starts, fails, stops and is deleted by itself, and nothing here ever waits for one instance on behalf of another.
package shared

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/rpc"
)

const (
	// pollInterval is the time between looks at the layout.
	pollInterval = 100 * time.Millisecond
	// An instance that has failed starts again after a rest, which doubles while it keeps failing.
	leastRest, mostRest = time.Second, 30 * time.Second
	// closingLimit is how long an instance that was told to end still counts as running. The operator's command waits twice as long.
	closingLimit = 15 * time.Second
)

// Instance is the lookup role of one log.
type Instance struct {
	// Run serves until ctx ends or the instance fails. It is called once, and releases all that the instance holds.
	Run func(ctx context.Context) error
	// Ready is the role's readiness, and Sealed reports whether it holds its log's final head.
	Ready, Sealed func() bool
	// Withdraw keeps all further requests from an instance whose Run is slow to return, as on a hung disk.
	Withdraw func()
}

// Options are what the server needs of its process.
type Options struct {
	// Open prepares an instance. Its source gives the latest layout that lists it.
	Open func(self *layout.Node, source layout.Source) (*Instance, error)
	// Stopped reports whether the operator has stopped a log's instance.
	Stopped func(log string) bool
	// Delete removes the files of an instance that is not running, if it has any.
	Delete func(self *layout.Node) error
}

// Server is a shared lookup server. Its methods are safe for concurrent use.
type Server struct {
	env     *role.Env
	options Options
	slots   sync.Map               // *slot by log
	survey  atomic.Pointer[survey] // nil until the first has been made
}

// slot is the state of one log's instance.
type slot struct {
	running atomic.Pointer[Instance]
	failure atomic.Pointer[error] // the last
	closing atomic.Bool           // it has been withdrawn, and has yet to end
}

// New returns a server and registers its calls.
func New(env *role.Env, o Options) *Server {
	s := &Server{env: env, options: o}
	readyLogs.Handle(env.Mux, func(context.Context, *rpc.None) (*[]string, error) { return new(s.readiness().ready), nil })
	return s
}

// Run gives each log a supervisor, as the layout comes to have it. It returns once ctx has ended and every instance has stopped.
func (s *Server) Run(ctx context.Context) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	var ended []chan struct{}
	start := func(task func()) {
		done := make(chan struct{})
		ended = append(ended, done)
		s.env.Host.Go(func() {
			defer close(done)
			task()
		})
	}
	start(func() { s.watchPeers(ctx) })
	for err := error(nil); err == nil; err = host.Sleep(ctx, s.env.Host, pollInterval) {
		for _, log := range s.env.Layout().Logs {
			if own, known := s.slots.LoadOrStore(log.Name, new(slot)); !known {
				start(func() { end(s.supervise(ctx, log.Name, own.(*slot))) })
			}
		}
	}
	for _, done := range ended {
		_ = s.env.Host.Wait(context.WithoutCancel(ctx), done, host.Forever) // nothing else can end this wait
	}
	if cause := context.Cause(ctx); errors.Is(cause, incarnation.ErrSuperseded) {
		return cause
	}
	return nil
}

// duty is what a server should do about one log.
type duty int

const (
	rest duty = iota // run nothing, and keep any files
	serve
	discard // delete the files
)

// dutyFor returns a server's duty, and its instance in the log unless that duty is to rest.
// Only a layout that lists the log as retired lets its files go. Those of a log that is missing, was lost, or was left by
// a recovery may be the last copy.
func dutyFor(cluster *layout.Cluster, server, log string, stopped bool) (duty, *layout.Node) {
	l := cluster.Log(log)
	if l == nil {
		return rest, nil
	}
	if i := slices.Index(layout.Names(cluster.Lookups), server); i >= 0 && l.Retired {
		return discard, cluster.Lookups[i].Instance(l)
	}
	if i := slices.IndexFunc(l.Lookups, func(n *layout.Node) bool { return n.Server == server }); i >= 0 && !stopped {
		return serve, l.Lookups[i]
	}
	return rest, nil
}

// supervise does the server's duty for one log until ctx ends, or its instance finds that the server has been replaced.
func (s *Server) supervise(ctx context.Context, log string, own *slot) error {
	deleted, backoff := false, leastRest
	for pause := time.Duration(0); host.Sleep(ctx, s.env.Host, pause) == nil; {
		var err error
		cluster, began := s.env.Layout(), s.env.Host.Uptime()
		switch duty, self := dutyFor(cluster, s.env.Self.Name, log, s.options.Stopped(log)); {
		case duty == serve:
			deleted, err = false, s.serve(ctx, cluster, self, own)
		case duty == discard && !deleted:
			err = s.options.Delete(self)
			deleted = err == nil
		}
		if errors.Is(err, incarnation.ErrSuperseded) {
			return err
		}
		if pause = pollInterval; err != nil && ctx.Err() == nil {
			if s.env.Host.Uptime()-began > mostRest {
				backoff = leastRest
			}
			pause, backoff = backoff, min(2*backoff, mostRest)
			own.failure.Store(&err)
			s.env.Logger.Error("one log's instance has failed, and will be tried again", "log", log, "error", err, "after", pause)
		}
	}
	return nil
}

// serve runs an instance until it fails, or is no longer wanted.
func (s *Server) serve(ctx context.Context, cluster *layout.Cluster, self *layout.Node, own *slot) error {
	instance, err := s.options.Open(self, s.layoutWith(cluster, self))
	if err != nil {
		return err
	}
	own.running.Store(instance)
	own.failure.Store(nil)
	defer own.running.Store(nil)
	wanted, stop := context.WithCancel(ctx)
	defer stop()
	s.env.Logger.Info("serving a log", "log", self.Log)
	ended := make(chan struct{})
	s.env.Host.Go(func() {
		defer close(ended)
		err = instance.Run(wanted)
	})
	for errors.Is(s.env.Host.Wait(wanted, ended, pollInterval), host.ErrTimeout) {
		if duty, _ := dutyFor(s.env.Layout(), self.Server, self.Log, s.options.Stopped(self.Log)); duty != serve {
			stop()
		}
	}
	if wanted.Err() == nil {
		return cmp.Or(err, errors.New("it ended by itself"))
	}
	if lasting := context.WithoutCancel(ctx); s.env.Host.Wait(lasting, ended, closingLimit) != nil {
		instance.Withdraw()
		own.closing.Store(true)
		defer own.closing.Store(false)
		own.running.Store(nil)
		_ = s.env.Host.Wait(lasting, ended, host.Forever) // until then its folder is neither opened again nor deleted
	}
	s.env.Logger.Info("no longer serving a log", "log", self.Log)
	return nil
}

// layoutWith returns a source that stays at the last layout to list an instance. So the role never
// meets its log with no cells, or no log at all, in the moment before it is stopped.
func (s *Server) layoutWith(first *layout.Cluster, self *layout.Node) layout.Source {
	var last atomic.Pointer[layout.Cluster]
	last.Store(first)
	return func() *layout.Cluster {
		known, now := last.Load(), s.env.Layout()
		if now == known {
			return known
		}
		if duty, _ := dutyFor(now, self.Server, self.Log, false); duty != serve {
			return known
		}
		last.CompareAndSwap(known, now)
		return now
	}
}

// Idle says why a log's instance is not running, or is empty if it is.
func (s *Server) Idle(log string) string {
	own := s.slot(log)
	switch failure := own.failure.Load(); {
	case own.running.Load() != nil:
		return ""
	case own.closing.Load():
		return "stopped, but its files are still open: check its disk"
	case s.options.Stopped(log):
		return "stopped by the operator"
	case failure != nil:
		return "starting again after a failure: " + (*failure).Error()
	}
	return "starting"
}

// slot returns an empty one for a log that has no supervisor yet.
func (s *Server) slot(log string) *slot {
	if own, known := s.slots.Load(log); known {
		return own.(*slot)
	}
	return new(slot)
}
