package rpc

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
)

// Rotation remembers which node answered last, or was named leader. A call that is made only once
// may use a new one, to try some nodes in order.
// Its zero value is ready for use.
type Rotation struct{ current atomic.Int64 }

// Place returns the index of that node, in a list of n.
func (r *Rotation) Place(n int) int { return int(r.current.Load()) % n }

// CallAny makes the call on one node after another, starting with the one that r remembers,
// until one answers or refuses for good. It makes as many attempts as there are nodes, and one more.
func (m Method[Q, A]) CallAny(ctx context.Context, net Network, r *Rotation, nodes []string, q *Q, limit time.Duration) (*A, error) {
	if len(nodes) == 0 {
		return nil, api.Errorf(api.Unavailable, "no node answers %s", m.Name)
	}
	silent := -1 // the last node that did not answer
	for attempt := 0; ; attempt++ {
		seen := r.current.Load()
		at := int(seen) % len(nodes)
		a, err := m.Call(ctx, net, nodes[at], q, limit)
		if err == nil || ctx.Err() != nil {
			return a, err
		}
		refusal := api.AsError(err)
		if !refusal.Code.Temporary() || refusal.Code == api.Halted || refusal.Code == api.Overloaded {
			return nil, err
		}
		if !Answered(err) {
			silent = at
		}
		next := slices.Index(nodes, refusal.Leader)
		if next < 0 || next == at {
			if next = (at + 1) % len(nodes); next == silent {
				next++
			}
		}
		r.current.CompareAndSwap(seen, int64(next))
		if attempt == len(nodes) {
			return nil, err
		}
	}
}

// Answered reports whether the node itself gave a call's result.
func Answered(err error) bool { return err == nil || errors.As(err, new(*api.Error)) }
