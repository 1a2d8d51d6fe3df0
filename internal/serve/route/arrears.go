package route

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/kt"
)

// horizonLife is how long the log's size as of two windows ago is remembered.
const horizonLife = 10 * time.Second

// arrears tells which phones are in arrears: those that last checked their labels over two windows ago.
type arrears struct {
	horizon atomic.Uint64 // a kt.Size, see Router.horizon
	staleAt atomic.Int64  // the uptime at which to find that again
}

// isInArrears reports whether some items are the monitoring of a phone in arrears.
func (x *request) isInArrears(ctx context.Context, open []int) bool {
	var checked kt.Optional[kt.Position] // the latest entry at which the phone has checked any of its labels
	for _, i := range open {
		if start := cmp.Or(x.items[i].OwnerMonitor.Start, x.items[i].OwnerClose.Start); start.Set {
			checked = kt.Some(max(checked.Value, start.Value))
		}
	}
	return checked.Set && checked.Value.Size() <= x.horizon(ctx)
}

// horizon returns how many of the log's entries are over two windows older than its head.
func (r *Router) horizon(ctx context.Context) kt.Size {
	a, now := &r.arrears, r.env.Host.Uptime()
	if staleAt := a.staleAt.Load(); int64(now) >= staleAt {
		if view, err := r.Follower.Await(ctx, 0, 0); err == nil && a.staleAt.CompareAndSwap(staleAt, int64(now+horizonLife)) {
			if size, err := r.Read.SizeBefore(ctx, view, 2*r.Configuration.Window); err == nil { // otherwise an earlier one will do
				a.horizon.Store(uint64(size))
			}
		}
	}
	return kt.Size(a.horizon.Load())
}
