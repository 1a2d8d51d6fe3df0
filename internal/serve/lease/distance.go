package lease

import (
	"cmp"
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// A lease takes a round trip to the leader, and one from the leader to most sequencers. So do most other calls
// to the leader. Their limits therefore follow the time that the last lease took. No promise depends on a limit.

const (
	// farthestTrip is what a lease takes at the longest distances that are supported: 350 ms to the leader, and 250 ms between sequencers.
	farthestTrip = 600 * time.Millisecond
	// searchLimit is for a leader whose distance is unknown. Three of them fit in a sequencer's memory of its callers.
	searchLimit = 800 * time.Millisecond
	// searchAfter is how long a server goes without leases before it allows for a new leader that is further away than the last.
	searchAfter = time.Second
)

// LeaderLimit returns the least time that a call to the leader should be given.
func (k *Keeper) LeaderLimit() time.Duration { return k.state.Load().leaderLimit(k.env.Host.Uptime()) }

func (s *state) leaderLimit(uptime time.Duration) time.Duration {
	limit := 2 * min(s.roundTrip, farthestTrip)
	if s.renewedAt == 0 || s.lostAt > 0 && uptime-s.lostAt > searchAfter {
		return max(limit, searchLimit)
	}
	return limit
}

// Notice returns how long a lookup waits for the leader before the phone is told that there is none.
func (k *Keeper) Notice() time.Duration { return min(max(2*k.RoundTrip(), leastNotice), AskLimit) }

// WithinNotice runs a lookup's waits, and reports false if it had to end their context because Notice had passed.
func (k *Keeper) WithinNotice(ctx context.Context, waits func(context.Context)) bool {
	err := host.All(ctx, k.env.Host, func(ctx context.Context) error {
		waits(ctx)
		return errAnswered
	}, func(ctx context.Context) error {
		return cmp.Or(host.Sleep(ctx, k.env.Host, k.Notice()), host.ErrTimeout)
	})
	return !errors.Is(err, host.ErrTimeout)
}
