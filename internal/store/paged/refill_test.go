package paged

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// ticking is a host on which each reading of the scheduler's clock takes time, as the work between two readings would.
type ticking struct {
	host.Host
	extra *time.Duration
}

func (h ticking) Monotonic() time.Duration {
	*h.extra += 100 * time.Microsecond
	return h.Host.Monotonic() + *h.extra
}

// A lookup server that lacks its files passes its lookups on to the replica from which it loads.
func TestLookupsDoNotStarveTheRefillThatWouldEndThem(t *testing.T) {
	m, w := newModel(t, 1, 1).grow(20, 40), sim.New(t, 1)
	h := ticking{w.Operator.Host, new(time.Duration)}
	scheduler, mux := admission.New(h, 1, admission.Unlimited), new(rpc.Mux)
	ServeCopies(mux, scheduler, func() *store.Store { return m.replica })
	request := wire.Append(nil, &shardsRequest{size: m.frontier.Size, share: m.config().Share})

	const partitions, phones = 50, 8
	copied, lookups := 0, 0
	ctx := context.Background()
	_ = host.Each(h, phones+4, phones+4, func(i int) error {
		for copied < partitions {
			if i >= phones {
				if _, err := mux.Serve(ctx, layout.Identity{Role: layout.Lookup}, shardsCall.Name, request); err == nil {
					copied++
				}
				continue
			}
			turn := scheduler.Turn(ctx, admission.Lookup)
			if turn.Begin() == nil {
				_ = host.Sleep(ctx, h, time.Millisecond)
				lookups++
			}
			turn.End()
		}
		return nil
	})
	if lookups == 0 || lookups > 4*partitions {
		t.Errorf("the replica answered %d lookups while it gave %d partitions", lookups, partitions)
	}
}
