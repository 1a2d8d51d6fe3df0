package lease

import (
	"testing"
	"time"
)

func TestCallsToTheLeaderFollowItsDistance(t *testing.T) {
	const ms, now = time.Millisecond, time.Minute
	for name, c := range map[string]struct {
		state
		want time.Duration
	}{
		"never heard":             {state{}, searchLimit},
		"near":                    {state{renewedAt: now, roundTrip: ms}, 2 * ms},
		"far":                     {state{renewedAt: now, roundTrip: 500 * ms}, time.Second},
		"timed across an outage":  {state{renewedAt: now, roundTrip: 3 * time.Second}, 2 * farthestTrip},
		"just lost":               {state{renewedAt: 1, roundTrip: ms, lostAt: now - ms}, 2 * ms},
		"perhaps replaced afar":   {state{renewedAt: 1, roundTrip: ms, lostAt: now - 2*searchAfter}, searchLimit},
		"far, and lost for a bit": {state{renewedAt: 1, roundTrip: 500 * ms, lostAt: now - 2*searchAfter}, time.Second},
	} {
		if got := c.leaderLimit(now); got != c.want {
			t.Errorf("%s: the limit is %v, want %v", name, got, c.want)
		}
	}
}
