package route

import (
	"context"
	"errors"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/serve/lease"
	"keyferry.example/keyferry/kt"
)

// These end the two waits of [request.confirmLate].
var (
	errHeadArrived = errors.New("this server has reached the head")
	errHeadExists  = errors.New("the log has the head")
	errHeadUnknown = errors.New("the leader has not vouched for the head")
)

// confirmLate asks the leader whether the head that a late item needs exists, since other servers must not be judged
// slow for lacking one that a client made up. It returns the item's refusal unless the item can be answered somewhere.
//
// Far from the leader, the head itself usually arrives long before that word. The item is then no longer late.
func (x *request) confirmLate(ctx context.Context, it *item, size kt.Size) error {
	view := x.view
	first := host.All(ctx, x.env.Host, func(ctx context.Context) error {
		if latest, err := x.Follower.ReadIndex(ctx); err != nil || latest.Size < size {
			return errHeadUnknown
		}
		return errHeadExists
	}, func(ctx context.Context) error {
		v, err := x.Follower.Await(ctx, size, lease.AskLimit)
		if err != nil {
			return nil // the leader may yet answer
		}
		view = v
		return errHeadArrived
	})
	switch {
	case errors.Is(first, errHeadArrived):
		x.view, it.obstacle, it.err = view, none, nil
	case !errors.Is(first, errHeadExists):
		return it.err
	}
	return nil
}
