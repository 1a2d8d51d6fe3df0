package relay_test

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

// kill has some servers refuse every connection at once, and lets the edge learn of that.
func (w *world) kill(dead []string) {
	w.refuse = func(url string, _ *api.Request) error {
		if slices.Contains(dead, url) {
			return errSilent
		}
		return nil
	}
	w.load(3000)
}

// Six of eight servers are dead, and one of the other two cannot borrow.
func TestARefusedLookupIsRepeatedAtAStandInAndNotAtDeadHolders(t *testing.T) {
	w, near, distant := startApart(t, 4, 4, 70*time.Millisecond)
	w.kill(slices.Concat(near[:2], distant))
	if answered := len(w.load(1000)); answered != 1000 {
		t.Fatalf("only %d of 1,000 lookups were answered while both could borrow", answered)
	}
	refuseDead := w.refuse
	for _, cut := range near[2:] {
		refusals := 0
		w.refuse = func(url string, q *api.Request) error {
			if url == cut && q.Op == api.OpSearch && !slices.Contains(w.holders(labelOf(t, sent{url, *q})), url) {
				refusals++
				return api.NotHeld.Refusal("")
			}
			return refuseDead(url, q)
		}
		if answered := len(w.load(1000)); answered != 1000 || refusals == 0 {
			t.Errorf("%d of 1,000 lookups were answered, and %s refused %d", answered, cut, refusals)
		}
	}
}

// Three of one region's five servers are dead, and one of the other two waits for its loans.
func TestALookupDoesNotWaitForASlowLoanWhileMostServersAreDead(t *testing.T) {
	knownbug.Expect(t, "lookups came too late beside a slow stand-in")
	w, near, _ := startApart(t, 5, 0, 0)
	w.LeastHedge = 50 * time.Millisecond // as in an edge
	w.kill(near[:3])
	missed := func() int {
		timely, _ := slices.BinarySearch(w.load(1000), 750*time.Millisecond)
		return 1000 - timely
	}
	if late := missed(); late > 0 {
		t.Fatalf("%d were missed while loans were quick", late)
	}
	w.loans = map[string]time.Duration{near[3]: 1500 * time.Millisecond}
	if late := missed(); late > 0 {
		t.Errorf("%d of 1,000 lookups came too late beside a slow stand-in", late)
	}
}
