package fetch

import (
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
)

func TestAnUpdateOutlastsABacklogWithFewTries(t *testing.T) {
	const backlog = 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		for range 100 { // for every jitter
			began, tries := time.Now(), 0
			serve := func(string, *api.Request) (*api.Reply, error) {
				if tries++; time.Since(began) > backlog {
					return new(api.Reply), nil
				}
				return nil, &api.Error{Code: api.Overloaded, RetryAfter: 100 * time.Millisecond}
			}
			n := New(Options{Transport: transportFunc(serve), Runtime: clock.System(), WritePatience: 15 * time.Second})
			log := &Log{URLs: []string{"a", "b", "c"}, Health: new(Health), Refused: func(_ time.Duration, last error) error { return last }}
			if _, err := n.Begin(t.Context(), log, Update, nil, 0).Send(t.Context(), &api.Request{Op: api.OpUpdate}); err != nil || tries > 26 {
				t.Fatalf("after %d tries the update ended with %v", tries, err)
			}
		}
	})
}
