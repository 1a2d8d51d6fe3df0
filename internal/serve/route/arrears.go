package route

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

// A phone is in arrears if it last checked its labels over two windows ago. Such phones cost the most, and come
// in crowds. Their requests join the queue for turns only a few at a time, so that it stays short for
// the phones that monitor daily, and for the later requests of those that have begun to catch up.
const (
	// arrearsPerCore is enough that no turn goes unused.
	arrearsPerCore = 4
	// arrearsPatience leaves time for the answer before the phone asks another server as well.
	arrearsPatience = time.Second
	// horizonLife is how long the log's size as of two windows ago is remembered.
	horizonLife = 10 * time.Second
)

var errArrears = &api.Error{Code: api.Overloaded, Message: "too many phones are catching up at this server", RetryAfter: 2 * time.Second}

// arrears admits the requests of phones in arrears.
type arrears struct {
	places  *host.Slots
	horizon atomic.Uint64 // a kt.Size, see Router.horizon
	staleAt atomic.Int64  // the uptime at which to find that again
}

func newArrears(env *role.Env) *arrears {
	// Monitoring has a quarter of the memory for requests. Those that wait here take about a third of that.
	waiting := env.Scheduler.Memory() / 12 / (2 * admission.RequestCost)
	return &arrears{places: host.NewSlots(env.Host, arrearsPerCore*env.Scheduler.Cores(), int(waiting))}
}

// enterInArrears is Gate.Pass, and also waits for the request's first turn. Its later turns keep that place in the queue.
func (r *Router) enterInArrears(ctx context.Context) (leave func(), err error) {
	if r.arrears.places.Take(ctx, arrearsPatience) != nil {
		return nil, errArrears
	}
	defer r.arrears.places.Release()
	if leave, err = r.gate.Pass(ctx, admission.FirstRound); err != nil {
		return nil, err
	}
	if err := r.env.Scheduler.Enter(ctx, admission.Monitor); err != nil {
		leave()
		return nil, err
	}
	return leave, nil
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
	a, now := r.arrears, r.env.Host.Uptime()
	if staleAt := a.staleAt.Load(); int64(now) >= staleAt {
		if view, err := r.Follower.Await(ctx, 0, 0); err == nil && a.staleAt.CompareAndSwap(staleAt, int64(now+horizonLife)) {
			if size, err := r.Read.SizeBefore(ctx, view, 2*r.Configuration.Window); err == nil { // otherwise an earlier one will do
				a.horizon.Store(uint64(size))
			}
		}
	}
	return kt.Size(a.horizon.Load())
}
