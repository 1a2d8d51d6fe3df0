package fetch

import (
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
)

// Servers that close new connections for a few seconds are full and not down. A lookup outlasts that with few tries,
// and gives up none of the connections that its transport has. One that finds the servers down still ends promptly.
func TestALookupOutlastsServersThatTurnItAway(t *testing.T) {
	const patience = 750 * time.Millisecond
	for name, c := range map[string]struct {
		refusal      *api.Error
		lasts, limit time.Duration
	}{
		"a burst":         {api.TurnedAway.Refusal("it"), 3 * time.Second, 6 * patience},
		"a lasting flood": {api.TurnedAway.Refusal("it"), time.Hour, 6 * patience},
		"an outage":       {api.Errorf(api.Unavailable, "connection refused"), time.Hour, patience},
	} {
		synctest.Test(t, func(t *testing.T) {
			for range 100 { // for every jitter
				began, tries, reconnects := time.Now(), 0, 0
				serve := func(_ string, request *api.Request) (*api.Reply, error) {
					if tries++; request.Reconnect {
						reconnects++
					}
					if time.Since(began) > c.lasts {
						return new(api.Reply), nil
					}
					return nil, c.refusal
				}
				n := New(Options{Transport: transportFunc(serve), Runtime: clock.System(), ReadPatience: patience})
				log := &Log{URLs: []string{"a", "b", "c"}, Health: new(Health), Refused: func(_ time.Duration, last error) error { return last }}
				_, err := n.Begin(t.Context(), log, Lookup, nil, 0).Send(t.Context(), &api.Request{Op: api.OpSearch})
				if took := time.Since(began); (err == nil) != (c.lasts < c.limit) || took > c.limit {
					t.Fatalf("%s: the lookup ended after %v with %v", name, took, err)
				}
				if c.refusal.Reason == api.TurnedAway && (tries > 18 || reconnects > 0) {
					t.Fatalf("%s: %d tries, of which %d gave up the open connections", name, tries, reconnects)
				}
			}
		})
	}
}
