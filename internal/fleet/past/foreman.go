package past

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/kt"
)

const (
	// stallLimit is how long the build may finish nothing before a machine is taken to be lost.
	stallLimit     = 5 * time.Minute
	progressPeriod = 5 * time.Second
)

// foreman deals out a build's jobs and keeps its stages apart. It runs beside the first replica.
// Machines differ in speed, so each takes the next job when it is free. Every call to the foreman
// may be repeated.
type foreman struct {
	fingerprint kt.Hash
	fail        context.CancelCauseFunc
	changed     host.Signal

	mu       sync.Mutex
	stages   [stageCount]tally
	held     map[workerID]int // the job that each worker has yet to finish
	states   []epoch.State    // by partition
	reported map[string]bool  // the partitions that are built, and the nodes that are finished
	genesis  *genesis
	failure  error
}

// tally counts the jobs of one stage.
type tally struct{ total, dealt, done int }

func newForeman(ctx context.Context, b *build, fail context.CancelCauseFunc, mux *rpc.Mux) *foreman {
	partitions := b.log.PartitionBits.All().Len()
	f := &foreman{
		fingerprint: b.fingerprint(), fail: fail, held: map[workerID]int{}, reported: map[string]bool{},
		states: make([]epoch.State, partitions),
	}
	f.stages[provingLabels].total = b.labelJobs()
	f.stages[buildingTrees].total = partitions
	f.stages[hashingEntries].total = b.entryJobs()
	f.stages[finishing].total = len(b.log.Replicas()) + len(b.log.Sequencers)
	context.AfterFunc(ctx, func() { f.update(func() { f.failure = context.Cause(ctx) }) })
	claimCall.Handle(mux, f.claim)
	builtCall.Handle(mux, f.built)
	genesisCall.Handle(mux, f.awaitGenesis)
	finishedCall.Handle(mux, f.finished)
	abortCall.Handle(mux, f.abort)
	return f
}

func (f *foreman) update(change func()) {
	f.mu.Lock()
	defer f.changed.Fire()
	defer f.mu.Unlock()
	change()
}

// await returns once ready, which runs under the lock, reports true. If the build fails first,
// every machine that is waiting learns why.
func (f *foreman) await(ctx context.Context, ready func() bool) (failure error) {
	err := f.changed.Until(ctx, host.OS{}, host.Forever, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.failure != nil {
			failure = api.Errorf(api.Invalid, "%v", f.failure)
		}
		return failure != nil || ready()
	})
	return cmp.Or(err, failure)
}

// current returns the first stage that is not over.
func (f *foreman) current() (s stage) {
	for s < stageCount && f.stages[s].done == f.stages[s].total {
		s++
	}
	return s
}

func (f *foreman) claim(ctx context.Context, q *claim) (*assignment, error) {
	if q.Fingerprint != f.fingerprint {
		return nil, api.Errorf(api.Invalid, "the machines were given different pasts or layouts: give each the same options")
	}
	if q.Stage != provingLabels && q.Stage != hashingEntries {
		return nil, api.Errorf(api.Invalid, "stage %d has no jobs to deal", q.Stage)
	}
	t, a := &f.stages[q.Stage], new(assignment)
	f.update(func() {
		if job, busy := f.held[q.Worker]; busy && q.Finished == (assignment{true, job}) {
			delete(f.held, q.Worker)
			t.done++
		}
	})
	return a, f.await(ctx, func() bool {
		if f.current() != q.Stage {
			return f.current() > q.Stage
		}
		if a.Job, a.Given = f.held[q.Worker]; !a.Given && t.dealt < t.total {
			*a, f.held[q.Worker] = assignment{true, t.dealt}, t.dealt
			t.dealt++
		}
		return a.Given
	})
}

// count adds something to a stage's tally, unless it has been reported before.
func (f *foreman) count(s stage, what string) {
	if !f.reported[what] {
		f.reported[what] = true
		f.stages[s].done++
	}
}

func (f *foreman) built(_ context.Context, q *built) (*rpc.None, error) {
	if int(q.Partition) >= len(f.states) {
		return nil, api.Errorf(api.Invalid, "there is no partition %d", q.Partition)
	}
	f.update(func() {
		f.states[q.Partition] = q.State
		f.count(buildingTrees, fmt.Sprint("partition ", q.Partition))
	})
	return &rpc.None{}, nil
}

// publish makes the last head from the partitions' states, once every entry is in place.
func (f *foreman) publish(ctx context.Context, sign func([]epoch.State) *genesis) error {
	if err := f.await(ctx, func() bool { return f.current() >= finishing }); err != nil {
		return err
	}
	f.update(func() { f.genesis = sign(slices.Clone(f.states)) })
	return nil
}

func (f *foreman) awaitGenesis(ctx context.Context, _ *rpc.None) (g *genesis, err error) {
	err = f.await(ctx, func() bool { g = f.genesis; return g != nil })
	return g, err
}

func (f *foreman) finished(_ context.Context, node *string) (*rpc.None, error) {
	f.update(func() { f.count(finishing, "node "+*node) })
	return &rpc.None{}, nil
}

func (f *foreman) abort(_ context.Context, reason *string) (*rpc.None, error) {
	f.fail(fmt.Errorf("another machine failed: %q", *reason))
	return &rpc.None{}, nil
}

// oversee reports progress until the build is over. It fails if the build stalls.
func (f *foreman) oversee(ctx context.Context, progress io.Writer) error {
	began := time.Now()
	for s := range stageCount {
		start := time.Now()
		if err := f.watch(ctx, s, progress); err != nil {
			return err
		}
		fmt.Fprintf(progress, "past: %s took %.1f s (%.1f s in all)\n", s, time.Since(start).Seconds(), time.Since(began).Seconds())
	}
	return nil
}

func (f *foreman) watch(ctx context.Context, s stage, progress io.Writer) error {
	var now, before tally
	over := func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		now = f.stages[s]
		return f.current() > s
	}
	for moved := time.Now(); time.Since(moved) < stallLimit; before = now {
		if err := f.changed.Until(ctx, host.OS{}, progressPeriod, over); !errors.Is(err, host.ErrTimeout) {
			return err
		}
		fmt.Fprintf(progress, "past: %s, %d%%\n", s, 100*now.done/now.total)
		if now.done > before.done {
			moved = time.Now()
		}
	}
	return fmt.Errorf("%s stopped at %d of %d jobs: is the build running for every replica and sequencer?", s, now.done, now.total)
}
