package replica

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
)

// calmPeriods is for how long after a refusal bulk batches go one at a time. It is over one, so that they go on so while every epoch fills.
const calmPeriods = 2

var errHeldBack = &api.Error{Code: api.Overloaded, Message: "the sequencers have no room for bulk writes", RetryAfter: resubmit}

// backoff keeps a replica's bulk batches from flooding a leader that has no room for them.
// After a refusal they queue here, and the first of them probes when the leader has said to.
type backoff struct {
	host host.Host
	calm time.Duration
	turn *host.Slots

	retryAt atomic.Int64 // the uptime that the latest refusal named, or zero
}

func newBackoff(h host.Host, period time.Duration) *backoff {
	return &backoff{host: h, calm: calmPeriods * period, turn: host.NewSlots(h, 1, math.MaxInt)}
}

// do calls send, unless its turn has not come by the deadline, which is an uptime.
func (b *backoff) do(ctx context.Context, deadline time.Duration, send func() error) error {
	if b.active() {
		if b.turn.Take(ctx, max(deadline-b.host.Uptime(), 0)) != nil {
			return errHeldBack
		}
		if b.active() {
			defer b.turn.Release()
		} else {
			b.turn.Release()
		}
		if wait := time.Duration(b.retryAt.Load()) - b.host.Uptime(); wait > 0 && host.Sleep(ctx, b.host, wait) != nil {
			return errHeldBack
		}
	}
	err := send()
	if api.Is(err, api.Overloaded) {
		b.retryAt.Store(int64(b.host.Uptime() + api.AsError(err).RetryAfter))
	}
	return err
}

func (b *backoff) active() bool {
	retryAt := time.Duration(b.retryAt.Load())
	return retryAt != 0 && b.host.Uptime() < retryAt+b.calm
}
