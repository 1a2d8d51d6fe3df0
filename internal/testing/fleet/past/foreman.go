package past

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// runsAhead bounds the runs of entries in flight, each of which every replica may have to hold in memory until its turn.
// One machine sends a run to all replicas, so they have work only while there are about as many senders as replicas.
func (b *build) runsAhead() int { return min(max(32, len(b.log.Replicas())), 512) }

// foreman deals out a build's jobs and keeps its stages apart. It runs beside one replica.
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
	reported map[report]bool
	genesis  *genesis
	failure  error
}

// tally counts the jobs of one stage.
type tally struct {
	total, dealt, done int
	most               int // under way at once
}

func (t *tally) mayDeal() bool { return t.dealt < t.total && t.dealt-t.done < t.most }

// report is a partition or a node that has come through a stage.
type report struct {
	stage stage
	what  any
}

func newForeman(ctx context.Context, b *build, fail context.CancelCauseFunc, mux *rpc.Mux) *foreman {
	partitions := b.log.PartitionBits.All().Len()
	f := &foreman{
		fingerprint: b.fingerprint(), fail: fail, held: map[workerID]int{}, reported: map[report]bool{},
		states: make([]epoch.State, partitions),
	}
	f.stages = [...]tally{
		provingLabels:  {total: b.labelJobs(), most: b.labelJobs()},
		buildingTrees:  {total: partitions},
		hashingEntries: {total: b.entryJobs(), most: b.runsAhead()},
		copyingFiles:   {total: partitions},
		finishing:      {total: len(b.log.Replicas()) + len(b.log.Sequencers)},
		fillingLookups: {total: len(b.log.Lookups)},
	}
	context.AfterFunc(ctx, func() { f.update(func() { f.failure = context.Cause(ctx) }) })
	claimCall.Handle(mux, f.claim)
	builtCall.Handle(mux, f.built)
	copiedCall.Handle(mux, f.copied)
	genesisCall.Handle(mux, f.awaitGenesis)
	finishedCall.Handle(mux, f.finished)
	lendableCall.Handle(mux, f.awaitLendable)
	filledCall.Handle(mux, f.filled)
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
		a.Job, a.Given = f.held[q.Worker]
		if !a.Given && t.mayDeal() {
			*a, f.held[q.Worker] = assignment{true, t.dealt}, t.dealt
			t.dealt++
		}
		return a.Given
	})
}

// count adds a report to its stage's tally, unless it is a repeat.
func (f *foreman) count(r report) {
	if !f.reported[r] {
		f.reported[r] = true
		f.stages[r.stage].done++
	}
}

func (f *foreman) built(_ context.Context, q *built) (*rpc.None, error) {
	if int(q.Partition) >= len(f.states) {
		return nil, api.Errorf(api.Invalid, "there is no partition %d", q.Partition)
	}
	f.update(func() {
		f.states[q.Partition] = q.State
		f.count(report{buildingTrees, q.Partition})
	})
	return &rpc.None{}, nil
}

func (f *foreman) copied(_ context.Context, p *epoch.Partition) (*rpc.None, error) {
	f.update(func() { f.count(report{copyingFiles, *p}) })
	return &rpc.None{}, nil
}

// publish makes the last head from the partitions' states, once every file is in place.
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

// finished answers when the build is over, since a replica's machine must stay until no lookup server needs it.
func (f *foreman) finished(ctx context.Context, node *string) (*rpc.None, error) {
	f.update(func() { f.count(report{finishing, *node}) })
	over := false
	if err := f.await(ctx, func() bool { return f.current() == stageCount }); err != nil {
		f.update(func() { over = f.current() == stageCount }) // the foreman's own end is no failure
		if !over {
			return nil, err
		}
	}
	return &rpc.None{}, nil
}

func (f *foreman) awaitLendable(ctx context.Context, _ *rpc.None) (*rpc.None, error) {
	return &rpc.None{}, f.await(ctx, func() bool { return f.current() > finishing })
}

func (f *foreman) filled(_ context.Context, node *string) (*rpc.None, error) {
	f.update(func() { f.count(report{fillingLookups, *node}) })
	return &rpc.None{}, nil
}

func (f *foreman) abort(_ context.Context, reason *string) (*rpc.None, error) {
	f.fail(fmt.Errorf("another machine failed: %q", *reason))
	return &rpc.None{}, nil
}
