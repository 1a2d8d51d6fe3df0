package fetch

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
	"keyferry.example/keyferry/internal/transport/peer"
)

// regional returns a new device in the region of the addresses that begin with h, and a log at some URLs.
func regional(serve transportFunc, urls string) (*Network, *Log) {
	n := New(Options{
		Transport: serve, Runtime: clock.System(), ReadPatience: 750 * time.Millisecond,
		Region: "home", Regions: addresses.Regions{"home": {"h1", "h2", "h3", "h4", "a"}, "abroad": {"a1", "a2"}},
	})
	return n, &Log{URLs: strings.Fields(urls), Health: new(Health), Refused: func(_ time.Duration, last error) error { return last }}
}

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
	n, log := regional(serve, "a1/old h1/old h2/old h3/old h4/old a2/old")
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

func TestAHedgeGoesAbroadOnlyAfterALongSilence(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		urls  string
		stall time.Duration // of every address at home
		want  string
	}{
		{"h1 a1 a2", 60 * ms, "h@0s"},
		{"h1 a1 a2", time.Second, "h@0s a@100ms"},
		{"h1 h2 h3 a1", 60 * ms, "h@0s h@10ms"},
		{"h1 h2 h3 a1", time.Second, "h@0s h@10ms a@110ms"},
		{"h1 h4 a1", 60 * ms, "h@0s"}, // h4 has failed
		{"a1 a2", 0, "a@0s a@10ms"},   // the log has no address at home
	} {
		synctest.Test(t, func(t *testing.T) {
			var (
				mu    sync.Mutex
				asked []string
			)
			began := time.Now()
			serve := func(url string, _ *api.Request) (*api.Reply, error) {
				mu.Lock()
				asked = append(asked, fmt.Sprintf("%c@%v", url[0], time.Since(began)))
				mu.Unlock()
				time.Sleep(map[byte]time.Duration{'h': c.stall, 'a': 70 * ms}[url[0]])
				return new(api.Reply), nil
			}
			n, log := regional(serve, c.urls)
			log.Health.trips[Lookup].Measure(ms)
			n.peers.Report("h4", n.options.Runtime.Uptime(), peer.Failed)
			_, err := n.Begin(t.Context(), log, Lookup, nil, 0).Send(t.Context(), &api.Request{Op: api.OpSearch})
			time.Sleep(2 * time.Second)
			mu.Lock()
			defer mu.Unlock()
			if got := strings.Join(asked, " "); err != nil || got != c.want {
				t.Errorf("of %s, with a stall of %v: asked %s, want %s (%v)", c.urls, c.stall, got, c.want, err)
			}
		})
	}
}
