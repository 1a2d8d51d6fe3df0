package relay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

// startApart returns an edge in the east, and the URLs of the lookup servers there and in the west, where a call takes as long as crossing.
func startApart(t *testing.T, east, west int, crossing time.Duration) (w *world, near, distant []string) {
	w = startIn(t, "east")
	old := w.Layout.Log("old")
	for len(old.Lookups) < east+west {
		w.addServer("old")
	}
	for i, server := range old.Lookups {
		if server.Region = "east"; i >= east {
			server.Region, w.delays[server.URL()] = "west", crossing
		}
	}
	w.Sleep(10 * time.Second)
	return w, layout.URLs(old.Lookups[:east]), layout.URLs(old.Lookups[east:])
}

// slowLookups makes 1,000 lookups, which must all be answered, and returns how many waited for the other region.
func (w *world) slowLookups(crossing time.Duration) int {
	w.t.Helper()
	waits := w.load(1000)
	if len(waits) != 1000 {
		w.t.Fatalf("only %d of 1,000 lookups were answered", len(waits))
	}
	quick, _ := slices.BinarySearch(waits, crossing)
	return len(waits) - quick
}

func TestANearStandInIsAskedBeforeADistantHolder(t *testing.T) {
	const crossing = 300 * time.Millisecond
	w, near, _ := startApart(t, 3, 3, crossing)
	for lost, url := range near[:2] {
		w.delays[url] = time.Hour
		w.load(1000) // in which the edge learns of the loss
		if slow := w.slowLookups(crossing); slow > 0 {
			t.Errorf("with %d lost, %d of 1,000 lookups waited for the other region", lost+1, slow)
		}
	}
}

func TestADistantHolderAnswersWhatANearStandInCannot(t *testing.T) {
	for name, hinder := range map[string]func(w *world, last string){
		"its window is full": func(w *world, last string) { w.full = []string{last} },
		"it is lost too":     func(w *world, last string) { w.delays[last] = time.Hour },
		"nobody lends": func(w *world, last string) {
			w.refuse = func(url string, q *api.Request) error {
				if q.Op == api.OpSearch && url == last && !slices.Contains(w.holders(labelOf(w.t, sent{url, *q})), url) {
					return api.NotHeld.Refusal("")
				}
				return nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			const crossing = 70 * time.Millisecond
			w, near, _ := startApart(t, 3, 3, crossing)
			w.delays[near[0]], w.delays[near[1]] = time.Hour, time.Hour
			hinder(w, near[2])
			w.load(1000)
			unheld := 0
			for i := range 1000 {
				if w.delays[near[2]] > 0 || !slices.Contains(w.holders(fmt.Sprint(i)), near[2]) {
					unheld++
				}
			}
			if slow := w.slowLookups(crossing); slow != unheld || unheld == 0 {
				t.Errorf("%d lookups went to the other region, and %d had no holder in this one", slow, unheld)
			}
		})
	}
}

func TestAFloodOfOneLabelIsSpreadWithinItsRegion(t *testing.T) {
	w, near, distant := startApart(t, 4, 12, 70*time.Millisecond)
	for range 4000 {
		if _, err := w.search("alice", phone); err != nil {
			t.Fatal(err)
		}
	}
	for _, url := range near {
		if calls := w.callsTo(url); calls < 800 {
			t.Errorf("%s, which is near, got %d of 4,000 lookups", url, calls)
		}
	}
	for _, url := range distant {
		if calls := w.callsTo(url); calls > 0 {
			t.Errorf("%s, which is distant, got %d lookups", url, calls)
		}
	}
}

// The last near server answers for its own labels at once, so it is never silent.
func TestALookupDoesNotWaitForANearStandInsSlowLoan(t *testing.T) {
	for _, loan := range []time.Duration{270 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(loan.String(), func(t *testing.T) {
			const crossing = 70 * time.Millisecond
			w, near, _ := startApart(t, 3, 3, crossing)
			w.delays[near[0]], w.delays[near[1]] = time.Hour, time.Hour
			w.load(1000)
			w.loans = map[string]time.Duration{near[2]: loan}
			waits := w.load(3000)
			if len(waits) != 3000 || waits[2999] > 2*crossing || waits[2850] > crossing {
				t.Fatalf("%d of 3,000 lookups were answered, 95%% within %v and all within %v", len(waits), waits[len(waits)*95/100], waits[len(waits)-1])
			}
			for _, call := range w.calls {
				if label := labelOf(t, call); call.url != near[2] && slices.Contains(w.holders(label), near[2]) {
					t.Fatalf("%s was asked about %s, which the near server holds", call.url, label)
				}
			}
			w.loans = nil
			if slow := w.slowLookups(crossing); slow > 0 {
				t.Errorf("once loans were quick again, %d of 1,000 lookups waited for the other region", slow)
			}
		})
	}
}

func TestAFloodedLabelDoesNotWaitForItsStretchsSlowLoans(t *testing.T) {
	knownbug.Expect(t, "lookups of the flooded label came too late")
	w, near, _ := startApart(t, 5, 5, 70*time.Millisecond)
	for _, url := range near {
		if slices.Contains(w.holders("alice"), url) {
			w.delays[url] = time.Hour
		}
	}
	w.load(1000)
	late := 0
	flood := func() {
		for i := range 1000 {
			w.Operator.Host.Go(func() { w.search(fmt.Sprint(i), phone) }) // so that no server is silent
			w.Operator.Host.Go(func() {
				began := w.Elapsed()
				if _, err := w.search("alice", phone); err != nil || w.Elapsed()-began > 750*time.Millisecond {
					late++
				}
			})
			w.Sleep(time.Millisecond)
		}
		w.Sleep(7 * time.Second)
	}
	if flood(); late > 0 {
		t.Fatalf("%d were missed while loans were quick", late)
	}
	w.loans = map[string]time.Duration{}
	for _, url := range near {
		w.loans[url] = 1500 * time.Millisecond
	}
	if flood(); late > 0 {
		t.Errorf("%d of 1,000 lookups of the flooded label came too late", late)
	}
}
