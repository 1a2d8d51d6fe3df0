package relay_test

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
)

func TestNoLookupIsHedgedOrSpilledWhileMostServersAreFull(t *testing.T) {
	const lookups = 500
	w := start(t)
	servers, holders := layout.URLs(w.Layout.Log("old").Lookups), w.holders("alice")
	// cures has both holders of a label turn slow, and counts the calls for it that other servers then get.
	cures := func(full []string) int {
		w.full = full
		clear(w.delays)
		for range 1000 {
			w.search(time.Duration(w.Elapsed()).String(), phone)
		}
		w.delays[holders[0]], w.delays[holders[1]], w.calls = 200*time.Millisecond, 200*time.Millisecond, nil
		for range lookups {
			w.Operator.Host.Go(func() {
				if _, err := w.search("alice", phone); err != nil {
					t.Errorf("with %d servers full, a lookup gave %v", len(full), err)
				}
			})
			w.Sleep(time.Millisecond)
		}
		w.Sleep(10 * time.Second)
		if len(full) == len(servers) && len(w.calls) != lookups {
			t.Errorf("%d lookups took %d calls", lookups, len(w.calls))
		}
		return len(w.calls) - w.callsTo(holders[0]) - w.callsTo(holders[1])
	}
	if n := cures(servers); n != 0 {
		t.Errorf("with all servers full, stand-ins got %d calls", n)
	}
	if n := cures(holders); n < lookups/2 {
		t.Errorf("with only the holders full, stand-ins got %d calls for %d lookups", n, lookups)
	}
}
