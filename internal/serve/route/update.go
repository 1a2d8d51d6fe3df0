package route

import (
	"context"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A replica answers an update only once it has applied the epoch itself. A head needs only most cells, so one cell's
// replica may be seconds late while the log is well. See journal/updates-beside-a-slow-voter.md.

// headRoom is the usual time from the end of an epoch until every healthy replica has its head, with room to spare.
const headRoom = 400 * time.Millisecond

// forwardUpdate has a replica take an update. One that has a nonce also goes to a second replica if its answer is overdue.
// Both know the values by their openings, so only one version is saved, and either reports it.
func (x *request) forwardUpdate(ctx context.Context, it *item, job rpc.Job) {
	job.Hedge = it.Update.Nonce != kt.Hash{} || it.Nonce != ""
	job.LeastHedge = x.Follower.Place().Log.Period + headRoom + 2*x.Follower.Leases.RoundTrip()
	job.Call = x.notingOvertakes(job.Call)
	_ = x.writers.Scatter(ctx, job) // x.fail has given the item its error
}

// notingOvertakes wraps an rpc.Job.Call, so that a replica loses its updates for a while once another has answered one in its place.
func (r *Router) notingOvertakes(call func(context.Context, *rpc.Share, time.Duration) error) func(context.Context, *rpc.Share, time.Duration) error {
	var first atomic.Pointer[string]
	return func(ctx context.Context, s *rpc.Share, limit time.Duration) error {
		isFirst := first.CompareAndSwap(nil, new(s.Node))
		err := call(ctx, s, limit)
		if err == nil && !isFirst {
			r.writers.Late(*first.Load())
		}
		return err
	}
}
