package fetch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/internal/transport/peer"
)

// The fleet's phones are clones, and one must not go without a retry because the others have made many.
func TestACallWithItsOwnBudgetRetriesAtOnceWhenTheSharedOneIsSpent(t *testing.T) {
	wait := func(own bool) (took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			asked := 0
			n := New(Options{Runtime: clock.System(), ReadPatience: 750 * time.Millisecond, Transport: transportFunc(func(string, *api.Request) (*api.Reply, error) {
				if asked++; asked == 1 {
					return nil, api.Errorf(api.Unavailable, "no")
				}
				return new(api.Reply), nil
			})})
			log := &Log{URLs: []string{"a", "b"}, Health: new(Health), Refused: func(_ time.Duration, last error) error { return last }}
			for spent := true; spent; {
				spent = log.Health.extras.Spend(n.options.Runtime.Uptime())
			}
			ctx, began := context.Background(), time.Now()
			if own {
				ctx = peer.WithOwnBudget(ctx)
			}
			_, _ = n.Begin(ctx, log, Lookup, nil, 0).Send(ctx, &api.Request{Op: api.OpSearch})
			if took = time.Since(began); asked < 2 {
				took = time.Hour
			}
		})
		return took
	}
	if own, shared := wait(true), wait(false); own != 0 || shared == 0 {
		t.Errorf("the second try came after %v with its own budget, and after %v with a spent one", own, shared)
	}
}
