package drill

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func TestARollLendsEachStepInTurn(t *testing.T) {
	r, began := newRoll([][]byte{{0}, {1}}), time.Now()
	lend := func(shard int, latest sleeperStep, after time.Duration, want ...int) []errand {
		t.Helper()
		var got []int
		errands := r.lend(request{shard, latest, 1}, began.Add(after)).Errands
		for _, e := range errands {
			got = append(got, e.Sleeper, int(e.Step))
		}
		if !slices.Equal(got, want) {
			t.Fatalf("after %v shard %d was lent the sleeper and step %v, not %v", after, shard, got, want)
		}
		return errands
	}
	settle := func(o outcome, want bool) {
		t.Helper()
		if r.settle(&o, began) != want {
			t.Fatalf("%+v should end its step: %t", o, want)
		}
	}
	settle(outcome{Sleeper: 0}, false) // it was not lent
	lend(0, closing, 0, 0, int(proving))
	settle(outcome{Sleeper: 0, State: []byte{7}, Bytes: 100}, true)
	settle(outcome{Sleeper: 0}, false)
	lend(0, closing, 0, 1, int(proving)) // before the other's closing
	lend(1, proving, loanLength)
	lend(0, proving, 2*loanLength) // never twice to one shard
	lend(1, proving, 2*loanLength, 1, int(proving))
	settle(outcome{Sleeper: 1, Failure: "a lie"}, true)
	if e := lend(1, closing, 0, 0, int(closing))[0]; e.State[0] != 7 || e.Bytes != 100 {
		t.Fatalf("the closing does not go on from the proof: %+v", e)
	}
	settle(outcome{Sleeper: 0, Step: closing, Refusal: "come back later"}, false)
	lend(0, closing, loanLength)
	lend(0, closing, 2*loanLength, 0, int(closing))
	settle(outcome{Sleeper: 0, Step: closing}, true)
	settle(outcome{Sleeper: 0, Step: closing}, false)
	if <-r.finished; !r.lend(request{0, closing, 1}, began).Last {
		t.Fatal("a finished roll does not say so")
	}
}

func TestOtherShardsCloseTheSleepersOfAStarvedOne(t *testing.T) {
	const sleepers, starved = 300, 1
	gone := httptest.NewServer(http.NotFoundHandler())
	defer gone.Close()
	var rolls []*roll
	var addresses []string
	began := time.Now()
	hasty := func() time.Time { return began.Add(15 * time.Since(began)) } // so that a loan lapses in 3 s
	for range 2 {
		r, calls := newRoll(make([][]byte, sleepers)), http.NewServeMux()
		calls.Handle(lendPath, serveGob(func(q *request) (loan, error) { return r.lend(*q, hasty()), nil }))
		calls.Handle(settlePath, serveGob(func(told *outcomes) (bool, error) {
			for i := range told.All {
				r.settle(&told.All[i], hasty())
			}
			return true, nil
		}))
		server := httptest.NewServer(calls)
		defer server.Close()
		rolls, addresses = append(rolls, r), append(addresses, server.Listener.Addr().String())
	}
	process := func(shard int, run func(context.Context, errand, func(outcome))) func(context.Context) {
		m := &morning{bedroom: bedroom{Rolls: append(addresses, gone.Listener.Addr().String()), Own: shard, InFlight: 16}}
		return func(ctx context.Context) { m.work(ctx, run) }
	}
	stuck := make(chan struct{}, sleepers)
	defer Background(t.Context(), process(starved, func(ctx context.Context, _ errand, _ func(outcome)) {
		stuck <- struct{}{}
		<-ctx.Done()
	}))()
	<-stuck
	defer Background(t.Context(), process(0, func(_ context.Context, e errand, tell func(outcome)) {
		tell(outcome{Sleeper: e.Sleeper, Step: e.Step})
	}))()
	for shard, r := range rolls {
		select {
		case <-r.finished:
		case <-time.After(2 * time.Minute):
			t.Fatalf("the sleepers of shard %d did not all close", shard)
		}
	}
}

// The step would be lent again, and might then succeed. So a failure that was lost on its way would never be judged.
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
