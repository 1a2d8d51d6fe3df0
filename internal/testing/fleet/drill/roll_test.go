package drill

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestARollLendsEachStepOnce(t *testing.T) {
	r := newRoll([][]byte{{0}, {1}})
	lend := func(name message, latest sleeperStep, want ...int) []errand {
		t.Helper()
		var got []int
		errands := r.lend(request{Name: name, Latest: latest, Most: 1}).Errands
		for _, e := range errands {
			got = append(got, e.Sleeper, int(e.Step))
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%+v was lent the sleeper and step %v, not %v", name, got, want)
		}
		return errands
	}
	settle := func(o outcome, want bool) {
		t.Helper()
		if r.settle(&o) != want {
			t.Fatalf("%+v should end its step: %t", o, want)
		}
	}
	settle(outcome{Sleeper: 0}, false) // it was not lent
	lend(message{0, 1}, closing, 0, int(proving))
	lend(message{0, 1}, closing, 0, int(proving)) // the answer was lost
	lend(message{1, 1}, closing, 1, int(proving))
	lend(message{0, 2}, closing)
	settle(outcome{Sleeper: 0, State: []byte{7}, Bytes: 100}, true)
	settle(outcome{Sleeper: 0}, false)
	lend(message{0, 2}, closing) // a late copy, whose answer nobody reads
	lend(message{1, 2}, proving)
	settle(outcome{Sleeper: 1, Failure: "a lie"}, true)
	if e := lend(message{1, 3}, closing, 0, int(closing))[0]; e.State[0] != 7 || e.Bytes != 100 {
		t.Fatalf("the closing does not go on from the proof: %+v", e)
	}
	settle(outcome{Sleeper: 0, Step: closing, Refusal: "come back later"}, false)
	lend(message{0, 3}, closing)
	if held := r.holders(); len(held) != 1 || held[1] != 1 {
		t.Fatalf("the steps are with %v", held)
	}
	settle(outcome{Sleeper: 0, Step: closing}, true)
	settle(outcome{Sleeper: 0, Step: closing}, false)
	if <-r.finished; !r.lend(request{Name: message{0, 4}}).Last {
		t.Fatal("a finished roll does not say so")
	}
}

// One process stalls on all the steps that it has taken, and the first answers to the other's calls are lost after they took effect.
func TestOtherShardsDoAllThatAStalledOneHasNotTakenAndNothingTwice(t *testing.T) {
	const sleepers, stalled, inFlight = 300, 1, 16
	gone := httptest.NewServer(http.NotFoundHandler())
	defer gone.Close()
	var (
		rolls         []*roll
		addresses     []string
		begun, repeat atomic.Int64
	)
	for shard := range 2 {
		r, calls := newRoll(make([][]byte, sleepers)), http.NewServeMux()
		var loans, tellings atomic.Int64
		lose := func(name message, calls *atomic.Int64) error {
			if name.Shard != shard && calls.Add(1) <= 2 {
				return errors.New("lost")
			}
			return nil
		}
		calls.Handle(lendPath, serveGob(func(q *request) (loan, error) { return r.lend(*q), lose(q.Name, &loans) }))
		calls.Handle(settlePath, serveGob(func(told *outcomes) (bool, error) {
			for i, fresh := 0, r.hear(told.Name); fresh && i < len(told.All); i++ {
				if !r.settle(&told.All[i]) {
					repeat.Add(1)
				}
			}
			return true, lose(told.Name, &tellings)
		}))
		server := httptest.NewServer(calls)
		defer server.Close()
		rolls, addresses = append(rolls, r), append(addresses, server.Listener.Addr().String())
	}
	process := func(shard int, wait func(context.Context)) func(context.Context) {
		m := &morning{bedroom: bedroom{Rolls: append(addresses, gone.Listener.Addr().String()), Own: shard, InFlight: inFlight}}
		return func(ctx context.Context) {
			m.work(ctx, func(ctx context.Context, e errand, tell func(outcome)) {
				begun.Add(1)
				if wait(ctx); ctx.Err() == nil {
					tell(outcome{Sleeper: e.Sleeper, Step: e.Step})
				}
			})
		}
	}
	stall, wake := context.WithCancel(t.Context())
	defer Background(t.Context(), process(stalled, func(context.Context) { <-stall.Done() }))()
	defer wake()
	await := func(what string, done func() bool) {
		t.Helper()
		for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
			if time.Since(began) > 2*time.Minute {
				t.Fatalf("%s did not happen: %d steps were begun", what, begun.Load())
			}
		}
	}
	left := func() (n int) {
		for _, r := range rolls {
			r.mu.Lock()
			n += r.left
			r.mu.Unlock()
		}
		return n
	}
	await("the stall", func() bool { return begun.Load() == inFlight })
	defer Background(t.Context(), process(0, func(context.Context) {}))()
	await("the other's help", func() bool { return left() <= inFlight+(feeders+scouts*loansPerScout)*(1+inFlight/loansInFlight) })
	wake()
	await("the end", func() bool { return left() == 0 })
	if begun.Load() != 2*2*sleepers || repeat.Load() != 0 {
		t.Errorf("%d sleepers began %d steps, and ended %d twice", 2*sleepers, begun.Load(), repeat.Load())
	}
}

func TestAnOutcomeOutlastsAFailedCallToItsShard(t *testing.T) {
	var calls atomic.Int64
	heard := make(chan outcome, 1)
	server := httptest.NewServer(serveGob(func(told *outcomes) (bool, error) {
		if calls.Add(1) == 1 {
			return false, errors.New("lost")
		}
		heard <- told.All[0]
		return true, nil
	}))
	defer server.Close()
	other := &lender{address: server.Listener.Addr().String(), untold: make(chan outcome, 1)}
	other.untold <- outcome{Sleeper: 7, Failure: "a lie"}
	defer Background(t.Context(), func(ctx context.Context) { new(morning).tell(ctx, other) })()
	select {
	case o := <-heard:
		if o.Sleeper != 7 || o.Failure != "a lie" {
			t.Errorf("its shard heard %+v", o)
		}
	case <-time.After(30 * time.Second):
		t.Error("its shard never heard of the failure")
	}
}

func TestAScoutIsLentOnlyByARollThatIsWellBehindItsOwn(t *testing.T) {
	const sleepers = 10 * lagPart
	r := newRoll(make([][]byte, sleepers))
	for serial, want := range []int{0, 4, 4, 0} {
		q := request{Name: message{1, uint64(serial)}, Most: 4, Unlent: 2*sleepers - 10 - 5*min(serial, 1)}
		if got := r.lend(q); len(got.Errands) != want {
			t.Errorf("%+v got %d steps, and left %d", q, len(got.Errands), got.Unlent)
		}
	}
}

func TestAProcessHoldsFewStepsOnAMachineWithNoTimeToSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for spare, want := range map[float64]int{-0.2: leastSteps, 0.25: stepsPerCore / 4, 3: 3 * stepsPerCore} {
			var h hands
			h.allow(spare)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			for ctx.Err() == nil {
				h.held.Add(int64(h.awaitRoom(ctx, 33)))
			}
			if cancel(); int(h.held.Load()) > want || int(h.held.Load()) < want*4/5 {
				t.Errorf("with %g cores to spare it took %d steps", spare, h.held.Load())
			}
		}
	})
}
