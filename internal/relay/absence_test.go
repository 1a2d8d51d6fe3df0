package relay_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
)

// takes has each server take some time over a search, beyond the network's millisecond.
func (w *world) takes(delay func(url string) time.Duration) {
	w.refuse = func(url string, q *api.Request) error {
		if q.Op == api.OpSearch {
			w.Sleep(delay(url))
		}
		return nil
	}
}

// callsBySecond keeps up 1,000 lookups a second, and counts those that each second sends to a server.
func (w *world) callsBySecond(url string, seconds int) (counts []int) {
	for second := range seconds {
		w.calls = nil
		for i := range 1000 {
			w.Operator.Host.Go(func() {
				if _, err := w.search(fmt.Sprint(second, "-", i), phone); err != nil {
					w.t.Errorf("a lookup gave %v", err)
				}
			})
			w.Sleep(time.Millisecond)
		}
		counts = append(counts, w.callsTo(url))
	}
	return counts
}

func TestABusyServerIsNotTakenForDead(t *testing.T) {
	const lookups = 10_000
	w, random := start(t), rand.New(rand.NewPCG(1, 2))
	w.takes(func(string) time.Duration {
		if random.IntN(8) == 0 { // as on machines that are all nearly full
			return time.Duration(random.IntN(300)) * time.Millisecond
		}
		return 0
	})
	answered := len(w.load(lookups))
	strays := 0
	for _, call := range w.calls {
		if !slices.Contains(w.holders(labelOf(t, call)), call.url) {
			strays++
		}
	}
	if answered != lookups || len(w.calls) > lookups*103/100 || strays > 0 {
		t.Errorf("%d answers took %d calls, of which %d went to no holder", answered, len(w.calls), strays)
	}
}

// The others are busy, so the silent server's calls are overtaken after about as long as any call takes.
func TestASilentServerAmongBusyOnesSoonGetsNoLookup(t *testing.T) {
	const url = "https://old-1"
	w := start(t)
	w.takes(func(string) time.Duration { return 30 * time.Millisecond })
	usual := w.callsBySecond(url, 2)[1]
	w.delays[url] = time.Hour
	if counts := w.callsBySecond(url, 5); counts[0] > usual/3 || slices.Max(counts[1:]) > 0 {
		t.Errorf("it got %v lookups in each second, and %d before", counts, usual)
	}
}

func TestAServerThatIsBehindGetsNoLookupAndThenItsShareGradually(t *testing.T) {
	const url = "https://old-1"
	w := start(t)
	usual := w.callsBySecond(url, 2)[1]
	w.delays[url], w.behind = time.Hour, map[string]int{url: 10}
	w.callsBySecond(url, 6)
	w.delays[url] = 0
	if counts := w.callsBySecond(url, 6); slices.Max(counts) > 0 {
		t.Errorf("while it was behind, it got %v lookups in each second", counts)
	}
	w.behind = nil
	counts := w.callsBySecond(url, 8)
	if counts[0] > usual/4 || counts[2] < usual/5 || counts[2] > usual*3/4 || counts[7] < usual*3/4 {
		t.Errorf("once it had caught up, it got %v lookups in each second, and %d before", counts, usual)
	}
}

func TestALookupIsRepeatedOnceAndSaysSo(t *testing.T) {
	for refusal, code := range map[error]api.Code{
		api.Errorf(api.Behind, "late"): api.Behind, api.Errorf(api.Unavailable, "loading"): api.Unavailable, api.NotHeld.Refusal(""): api.Overloaded,
	} {
		t.Run(refusal.Error(), func(t *testing.T) {
			w := start(t)
			w.refuse = func(_ string, q *api.Request) error {
				if q.Op != api.OpSearch {
					return nil
				}
				w.Sleep(200 * time.Millisecond)
				return refusal
			}
			w.LeastHedge = time.Second
			calls, _, err := w.ask(searchFor("alice"), phone)
			if len(calls) != 2 || !api.Is(err, code) {
				t.Fatalf("%d calls gave %v", len(calls), err)
			}
			for i, call := range calls {
				if left := 750*time.Millisecond - time.Duration(i)*201*time.Millisecond; int(call.Attempt) != i+1 || !call.Direct || call.Within != left {
					t.Errorf("call %d has the attempt %d and %v left, and Direct is %v", i, call.Attempt, call.Within, call.Direct)
				}
			}
		})
	}
}

func TestServersMayPassLookupsOnWhileNoneIsReady(t *testing.T) {
	w := start(t)
	w.unready = true
	w.Sleep(5 * time.Second)
	if w.load(400); slices.ContainsFunc(w.calls, func(call sent) bool { return call.Direct }) || len(w.calls) != 400 || w.callsTo("https://old-0") > 200 {
		t.Errorf("400 lookups made %d calls, %d of them to one server, or some were direct", len(w.calls), w.callsTo("https://old-0"))
	}
}

func TestMonitoringAloneFindsThatALabelsFirstServersAreDead(t *testing.T) {
	w := start(t)
	for _, url := range w.holders("alice") {
		w.delays[url] = time.Hour
	}
	w.Sleep(10 * time.Second)
	if calls, _, err := w.ask(monitor, owner); err != nil || len(calls) != 1 {
		t.Errorf("%d calls gave %v", len(calls), err)
	}
}

func TestAFloodOfOneLabelIsSpreadOverTheLookupServers(t *testing.T) {
	w := start(t)
	for range 4000 {
		if _, err := w.search("alice", phone); err != nil {
			t.Fatal(err)
		}
	}
	if first := w.holders("alice"); w.callsTo(first[0])+w.callsTo(first[1]) > 2400 {
		t.Errorf("the holders got %d and %d of 4,000 lookups", w.callsTo(first[0]), w.callsTo(first[1]))
	}
}

func TestAPopularLabelCostsNoLookupWhileNobodyLends(t *testing.T) {
	w := start(t)
	holders := map[string][]string{}
	w.refuse = func(url string, q *api.Request) error {
		if q.Op == api.OpSearch && q.Direct && !slices.Contains(holders[string(q.Body)], url) {
			return api.NotHeld.Refusal("")
		}
		return nil
	}
	var failures []error
	for i := range 8000 {
		label := "alice"
		if i%4 == 0 {
			label = fmt.Sprint("cold-", i)
		}
		holders[string(searchFor(label).Body)] = w.holders(label)
		w.Operator.Host.Go(func() {
			if _, err := w.search(label, phone); err != nil {
				failures = append(failures, err)
			}
		})
		w.Sleep(500 * time.Microsecond)
	}
	if w.Sleep(time.Second); len(failures) > 0 {
		t.Errorf("%d of 8,000 lookups failed, the first with %v", len(failures), failures[0])
	}
}

func TestALookupIsRepeatedThoughItsHedgeWasRefusedToo(t *testing.T) {
	w := start(t)
	holders, calls := w.holders("alice"), 0
	w.refuse = func(url string, q *api.Request) error {
		if q.Op != api.OpSearch || !slices.Contains(holders, url) {
			return nil
		}
		calls++
		w.Sleep(time.Duration(130-50*calls) * time.Millisecond) // both refuse before a second hedge is due
		return api.Errorf(api.Behind, "late")
	}
	w.LeastHedge = 60 * time.Millisecond
	if sent, _, err := w.ask(searchFor("alice"), phone); err != nil || len(sent) != 3 || calls != 2 {
		t.Errorf("%d calls, %d of them to holders, gave %v", len(sent), calls, err)
	}
}

func TestAHolderThatFailedMonitoringIsAskedWhenNobodyLends(t *testing.T) {
	w := start(t)
	holders := w.holders("alice")
	w.refuse = func(url string, q *api.Request) error {
		switch {
		case q.Op == api.OpRoutes:
			return nil
		case q.Op != api.OpSearch:
			return api.Errorf(api.Unavailable, "no replica answers")
		case !slices.Contains(holders, url):
			return api.NotHeld.Refusal("")
		}
		return nil
	}
	if _, _, err := w.ask(monitor, owner); err == nil {
		t.Fatal("the monitoring was answered")
	}
	if calls, _, err := w.ask(searchFor("alice"), phone); err != nil {
		t.Errorf("%d calls gave %v", len(calls), err)
	}
}
