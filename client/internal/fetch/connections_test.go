package fetch

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
)

// All durations here are simulated.

type transportFunc func(url string, request *api.Request) (*api.Reply, error)

func (f transportFunc) RoundTrip(_ context.Context, url string, request *api.Request) (*api.Reply, error) {
	return f(url, request)
}

// newPhone returns a function that makes one request of a new device.
func newPhone(transport transportFunc, urls ...string) func(Effort) error {
	n, order := New(Options{Transport: transport, Runtime: clock.System(), ReadPatience: 750 * time.Millisecond}), NewOrder()
	log := &Log{URLs: urls, Health: new(Health), Refused: func(_ time.Duration, last error) error { return last }}
	return func(e Effort) error {
		_, err := n.Begin(context.Background(), log, e, nil, order).Send(context.Background(), &api.Request{Op: api.OpSearch})
		return err
	}
}

// The address is a balancer's. The connections that are open lead nowhere useful, and a new one works.
func TestTheNextTryIsOnANewConnection(t *testing.T) {
	refuse := func(code api.Code) func() error { return func() error { return api.Errorf(code, "no") } }
	for name, test := range map[string]struct {
		stale    func() error
		failures int
	}{
		"cut off":   {refuse(api.Unavailable), 0},
		"behind":    {refuse(api.Behind), 0},
		"halted":    {refuse(api.Halted), 0},
		"forgotten": {func() error { time.Sleep(20 * time.Second); return errors.New("timed out") }, 1},
		"only busy": {refuse(api.Overloaded), 3}, // which a handshake would not help
	} {
		for _, effort := range []Effort{Lookup, Batch} {
			synctest.Test(t, func(t *testing.T) {
				var renewed sync.Map
				ask := newPhone(func(url string, request *api.Request) (*api.Reply, error) {
					if request.Reconnect {
						renewed.Store(url, true)
					}
					if _, works := renewed.Load(url); !works {
						return nil, test.stale()
					}
					return new(api.Reply), nil
				}, "balancer")
				failures := 0
				for failures < 3 && ask(effort) != nil {
					failures++
				}
				if failures != test.failures {
					t.Errorf("%s, effort %d: %d calls failed, want %d", name, effort, failures, test.failures)
				}
				time.Sleep(time.Minute)
			})
		}
	}
}

func TestOneSilenceCostsOneLookupAmongSeveralLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var forgotten sync.Map
		var handshakes atomic.Int64
		n := New(Options{Runtime: clock.System(), ReadPatience: 750 * time.Millisecond, Transport: transportFunc(func(url string, request *api.Request) (*api.Reply, error) {
			if time.Sleep(10 * time.Millisecond); request.Reconnect {
				forgotten.Delete(url)
				handshakes.Add(1)
			}
			if _, dead := forgotten.Load(url); dead {
				time.Sleep(20 * time.Second)
				return nil, errors.New("timed out")
			}
			return new(api.Reply), nil
		})})
		refused := func(_ time.Duration, last error) error { return last }
		logs := []*Log{{URLs: []string{"old"}, Health: new(Health), Refused: refused}, {URLs: []string{"new"}, Health: new(Health), Refused: refused}}
		failures := 0
		for round := range 4 {
			for _, log := range logs {
				if round == 1 {
					forgotten.Store(log.URLs[0], true)
				}
			}
			time.Sleep(time.Second)
			for _, log := range logs {
				if _, err := n.Begin(t.Context(), log, Lookup, nil, 0).Send(t.Context(), &api.Request{Op: api.OpSearch}); err != nil {
					failures++
				}
			}
		}
		if failures != 1 || handshakes.Load() != 2 {
			t.Errorf("%d lookups failed, and %d connections were replaced", failures, handshakes.Load())
		}
		time.Sleep(time.Minute)
	})
}

// handshakes is a server's queue of new connections. It closes those that would wait too long.
type handshakes struct {
	mu   sync.Mutex
	free time.Time
}

const handshakeCost, handshakePatience = 5 * time.Millisecond, 300 * time.Millisecond

func (h *handshakes) connect() error {
	h.mu.Lock()
	wait := max(time.Until(h.free), 0) + handshakeCost
	if wait > handshakePatience {
		h.mu.Unlock()
		return errors.New("connection closed")
	}
	h.free = time.Now().Add(wait)
	h.mu.Unlock()
	time.Sleep(wait)
	return nil
}

// Each phone is new, and they keep three servers 75% busy with handshakes. For 3 s there are four times as many.
func TestWaitsRecoverFromABurstOfNewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := map[string]*handshakes{"a": {}, "b": {}, "c": {}}
		transport := func(url string, request *api.Request) (*api.Reply, error) {
			request.Connecting()
			return new(api.Reply), servers[url].connect()
		}
		medianWait := func(span time.Duration, busy float64) func() time.Duration {
			gap := time.Duration(float64(handshakeCost) / 3 / busy)
			waits := make([]time.Duration, span/gap)
			for i := range waits {
				go func() {
					began := time.Now()
					if waits[i] = time.Second; newPhone(transport, "a", "b", "c")(Lookup) == nil {
						waits[i] = time.Since(began)
					}
				}()
				time.Sleep(gap)
			}
			return func() time.Duration { return slices.Sorted(slices.Values(waits))[len(waits)/2] }
		}
		before, during := medianWait(time.Second, 0.75), medianWait(3*time.Second, 3)
		medianWait(2*time.Second, 0.75)
		after := medianWait(time.Second, 0.75)
		time.Sleep(time.Minute)
		synctest.Wait()
		t.Logf("the median wait: %v before, %v during the burst, and %v from 2 s after it", before(), during(), after())
		if after() > 3*before() || during() < 10*before() {
			t.Error("the waits did not rise and come back")
		}
	})
}
