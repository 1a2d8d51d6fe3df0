package fetch

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
)

// regionsAsked returns the first letter of each address that one request of a new device asks: h at home, and a abroad.
func regionsAsked(t *testing.T, home error, begin func(*Network, *Log) *Delivery) (asked string) {
	var mu sync.Mutex
	serve := func(url string, _ *api.Request) (*api.Reply, error) {
		mu.Lock()
		defer mu.Unlock()
		if asked += url[:1]; url[0] == 'h' && home != nil {
			return nil, home
		}
		return new(api.Reply), nil
	}
	n := New(Options{
		Transport: transportFunc(serve), Runtime: clock.System(), ReadPatience: 750 * time.Millisecond,
		Region: "home", Regions: addresses.Regions{"home": {"h1", "h2", "h3", "h4", "a"}, "abroad": {"a1", "a2"}},
	})
	log := &Log{URLs: strings.Fields("a1/old h1/old h2/old h3/old h4/old a2/old"), Health: new(Health), Refused: func(_ time.Duration, last error) error { return last }}
	if _, err := begin(n, log).Send(t.Context(), &api.Request{Op: api.OpHead}); err != nil {
		t.Fatal(err)
	}
	return asked
}

func TestARequestStartsAtHomeAndLeavesAfterTwoRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for order := range Order(6) {
			for refusal, want := range map[error]string{nil: "h", api.Errorf(api.Unavailable, "down"): "hha", api.Leaderless.Refusal(""): "hha"} {
				got := regionsAsked(t, refusal, func(n *Network, log *Log) *Delivery { return n.Begin(t.Context(), log, Lookup, nil, order) })
				if got != want {
					t.Errorf("order %d, with %v at home: asked %s, want %s", order, refusal, got, want)
				}
			}
		}
	})
}

func TestAnAnonymousRequestGoesToAnyRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 200 {
			if regionsAsked(t, nil, func(n *Network, log *Log) *Delivery { return n.Stranger(t.Context(), *log) }) == "a" {
				return
			}
		}
		t.Error("every comparison stayed at home, where a fork of the whole region would never show")
	})
}
