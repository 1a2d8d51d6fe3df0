package fetch

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
)

// A full server can refuse a handshake only by closing its connection, and each try of an anonymous request is one more.
// So that refusal should bring about as few tries as a refusal for load does.
func TestAnAnonymousRequestRestsAfterAClosedConnection(t *testing.T) {
	triesUntilRoom := func(refusal api.Code) int64 {
		var tries atomic.Int64
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			full := func(_ string, request *api.Request) (*api.Reply, error) {
				request.Connecting()
				if time.Sleep(10 * time.Millisecond); time.Since(began) > 200*time.Millisecond {
					return new(api.Reply), nil
				}
				tries.Add(1)
				return nil, api.Errorf(refusal, "full")
			}
			n := New(Options{Transport: transportFunc(full), Runtime: clock.System(), ReadPatience: 750 * time.Millisecond})
			log := Log{URLs: []string{"a", "b", "c"}, Refused: func(_ time.Duration, last error) error { return last }}
			for range 100 { // which evens out the jitter
				began = time.Now()
				if _, err := n.Stranger(t.Context(), log).Send(t.Context(), &api.Request{Op: api.OpDistinguished, Anonymous: true}); err != nil {
					t.Fatal(err)
				}
			}
		})
		return tries.Load()
	}
	if closed, told := triesUntilRoom(api.Unavailable), triesUntilRoom(api.Overloaded); closed > 2*told {
		t.Errorf("closed connections brought %d tries, and refusals for load %d", closed, told)
	}
}

// The rests must not cost the comparison: it is made while any one of three addresses answers, and after a short outage of all.
func TestAnAnonymousRequestOutlastsDeadAddressesAndAShortOutage(t *testing.T) {
	for name, c := range map[string]struct {
		answers func(url string, since time.Duration) bool
		made    bool
	}{
		"two dead addresses":     {func(url string, _ time.Duration) bool { return url == "b" }, true},
		"an outage of 1.4 s":     {func(_ string, since time.Duration) bool { return since > 1400*time.Millisecond }, true},
		"an outage that goes on": {func(string, time.Duration) bool { return false }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			for range 100 { // for every order and jitter
				began, tries := time.Now(), 0
				serve := func(url string, _ *api.Request) (*api.Reply, error) {
					if tries++; c.answers(url, time.Since(began)) {
						return new(api.Reply), nil
					}
					return nil, api.Errorf(api.Unavailable, "closed")
				}
				n := New(Options{Transport: transportFunc(serve), Runtime: clock.System(), ReadPatience: 750 * time.Millisecond})
				log := Log{URLs: []string{"a", "b", "c"}, Refused: func(_ time.Duration, last error) error { return last }}
				_, err := n.Stranger(t.Context(), log).Send(t.Context(), &api.Request{Op: api.OpDistinguished, Anonymous: true})
				if took := time.Since(began); (err == nil) != c.made || tries > 4 || took > BatchPatience {
					t.Fatalf("%s: %d tries in %v ended with %v", name, tries, took, err)
				}
			}
		})
	}
}
