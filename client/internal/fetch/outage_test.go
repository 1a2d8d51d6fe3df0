package fetch

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
)

// No phone has a connection. A server that is dark never answers, and the others need a slow handshake.
func TestAWakingPhoneGetsRoundServersThatAreDark(t *testing.T) {
	cells := []string{"a1", "a2", "a3", "a4", "b1", "b2", "b3", "b4", "c1", "c2", "c3", "c4"}
	for name, test := range map[string]struct {
		urls, dark []string
		answered   bool
	}{
		"a cell":      {cells, cells[:4], true},
		"any two":     {cells[:4], []string{"a1", "a3"}, true},
		"all of them": {cells, cells, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			for range 100 {
				began := time.Now()
				err := newPhone(func(url string, request *api.Request) (*api.Reply, error) {
					if request.Connecting(); slices.Contains(test.dark, url) {
						time.Sleep(20 * time.Second)
						return nil, errors.New("timed out")
					}
					time.Sleep(400 * time.Millisecond)
					return new(api.Reply), nil
				}, test.urls...)(Lookup)
				if took := time.Since(began); (err == nil) != test.answered || took > 2*time.Second {
					t.Errorf("with %s dark, a lookup ended after %v with %v", name, took, err)
					break
				}
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestALookupWaitsOutAnElectionAndNoMore(t *testing.T) {
	for election, answered := range map[time.Duration]bool{3 * time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			began, asked := time.Now(), new(atomic.Int64)
			err := newPhone(func(string, *api.Request) (*api.Reply, error) {
				asked.Add(1)
				if time.Sleep(300 * time.Millisecond); time.Since(began) < election {
					return nil, api.ErrLeaderless
				}
				return new(api.Reply), nil
			}, "a", "b", "c")(Lookup)
			if took := time.Since(began); (err == nil) != answered || took > api.ElectionLimit+time.Second || asked.Load() > 30 {
				t.Errorf("an election of %v ended a lookup after %v and %d requests, with %v", election, took, asked.Load(), err)
			}
			time.Sleep(time.Minute)
		})
	}
}

// An edge server makes 2,000 lookups a second, and the log has room for half of them.
func TestAnEdgeServerAddsLittleToAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookups, gap = 40_000, 500 * time.Microsecond
		var asked, answered atomic.Int64
		began := time.Now()
		ask := newPhone(func(string, *api.Request) (*api.Reply, error) {
			asked.Add(1)
			if time.Sleep(time.Millisecond); answered.Load() > int64(time.Since(began)/gap/2) {
				return nil, &api.Error{Code: api.Overloaded, RetryAfter: 100 * time.Millisecond}
			}
			answered.Add(1)
			return new(api.Reply), nil
		}, "a", "b", "c")
		for range lookups {
			go ask(Lookup)
			time.Sleep(gap)
		}
		time.Sleep(time.Minute)
		if each := float64(asked.Load()) / lookups; each > 1.15 || answered.Load() < lookups*45/100 {
			t.Errorf("%.2f requests were sent for each lookup, and %d answered", each, answered.Load())
		}
	})
}
