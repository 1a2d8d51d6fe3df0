package rpc

import (
	"context"
	"sync/atomic"
)

// longestRun is about a millisecond of searches.
const longestRun = 12

// run is calls that arrived together, which one worker does in turn. Waking a worker for each would cost
// a tenth as much as a search. When one of them is about to wait, another worker takes over the rest.
type run struct {
	*conversation
	jobs  []job
	taken atomic.Int64
}

// job is one call of a run, and its context.
type job struct {
	context.Context
	run      *run
	call     Call
	work     Work
	relieved atomic.Bool
}

func newRun(c *conversation, room int) *run { return &run{conversation: c, jobs: make([]job, 0, room)} }

func (r *run) add(call Call, work Work) *run {
	r.jobs = append(r.jobs, job{Context: r.ctx, run: r, call: call, work: work})
	return r
}

func (r *run) do() {
	for next := r.taken.Add(1); next <= int64(len(r.jobs)); next = r.taken.Add(1) {
		j := &r.jobs[next-1]
		j.work.Do(j, j.call)
	}
}

// Done implements context.Context. Whatever waits asks for it first.
func (j *job) Done() <-chan struct{} {
	if r := j.run; r.taken.Load() < int64(len(r.jobs)) && j.relieved.CompareAndSwap(false, true) {
		r.dispatcher.assign(r)
	}
	return j.Context.Done()
}
