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
	// searchLimit bounds a call to a leader whose distance is unknown. Three such calls fit in a sequencer's memory of its callers.
	searchLimit = 800 * time.Millisecond
	// searchAfter is how long a server goes without leases before it allows for a new leader that is further away than the last.
	searchAfter = time.Second
	// sequencersGap is the mean time between all servers' renewals once those go unanswered, until one server's are mostBackOff apart.
	sequencersGap, mostBackOff = 500 * time.Microsecond, 500 * time.Millisecond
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

// backOff returns the rest before the next renewal, which is the time by which an answer is overdue, up to a limit.
// Each lookup near the fence would otherwise send one, and together they can keep the sequencers too busy to elect a leader.
func (s *state) backOff(uptime time.Duration, servers int) time.Duration {
	if s.askedAt == 0 {
		return 0
	}
	overdue := uptime - s.askedAt - 2*s.roundTrip - 2*renewalGap
	return min(max(overdue, 0), sequencersGap*time.Duration(servers), mostBackOff)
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
