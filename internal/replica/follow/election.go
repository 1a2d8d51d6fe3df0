package follow

import (
	"context"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// An election often outlasts a phone's patience with a lookup. So a server that has just lost its leader says so
// while the phone still listens, and the phone then keeps asking.

// leastNotice is how long a lookup waits for the leader before that, unless the leader is known to be far away.
const leastNotice = 300 * time.Millisecond

// contact is how the calls for a lease have been going.
type contact struct {
	took, won atomic.Int64 // the length of the last that succeeded, and the uptime at its end
	lost      atomic.Int64 // the uptime of the first failure since then, or zero
}

func (c *contact) note(began, now time.Duration, err error) {
	if err != nil {
		if int64(began) >= c.won.Load() { // they overlap
			c.lost.CompareAndSwap(0, int64(now))
		}
		return
	}
	c.took.Store(int64(now - began))
	c.won.Store(int64(now))
	c.lost.Store(0)
}

// readIndexForPhone is ReadIndex for a lookup, which it may refuse with api.ErrLeaderless. It gives no promise
// if instead succeeds. That runs while the leader still has time, so a refusal comes no later for it.
func (f *Follower) readIndexForPhone(ctx context.Context, instead func(limit time.Duration) bool) (*protocol.Promise, error) {
	contact := &f.leases.contact
	limit := min(max(2*time.Duration(contact.took.Load()), leastNotice), readIndexLimit)
	headStart := limit * 2 / 3
	if f.Leaderless() {
		headStart = 0
	}
	renewal, err := f.leases.renewals.send(ctx)
	if err != nil {
		return nil, errCannotTell(err)
	}
	deadline := f.env.Host.Uptime() + limit
	left := func() time.Duration { return max(deadline-f.env.Host.Uptime(), 0) }
	promise, err := renewal.await(ctx, headStart)
	if err != nil {
		if instead != nil && instead(left()) {
			return nil, nil
		}
		promise, err = renewal.await(ctx, left())
	}
	if err == nil {
		return &promise, nil
	}
	if lost := time.Duration(contact.lost.Load()); !api.Is(err, api.Halted) && (lost == 0 || f.env.Host.Uptime()-lost < api.ElectionLimit) {
		return nil, api.ErrLeaderless
	}
	return nil, errCannotTell(err)
}
