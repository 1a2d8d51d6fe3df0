package purge

import (
	"testing"

	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/kt"
)

func TestARequestWaitsForAHoldAndThenForAnotherPurge(t *testing.T) {
	var tracker Tracker
	var request Request
	h := sim.New(t, 1).Operator.Host
	expect := func(when string, done bool) {
		t.Helper()
		state, err := tracker.Answer(t.Context(), h, &request)
		if err != nil || state.Done != done {
			t.Fatalf("%s, the answer is %+v, %v", when, state, err)
		}
		request.Ticket = state.Ticket
	}
	purge := func() { _ = tracker.Run(func(kt.Size) error { return nil }) }

	release := tracker.Hold()
	expect("before any purge", false)
	purge()
	expect("during the hold", false)
	release()
	if expect("just after the hold", false); !tracker.IsWanted() {
		t.Error("no further purge is wanted")
	}
	purge()
	tracker.Hold()
	expect("after another purge, whatever is held since", true)
}
