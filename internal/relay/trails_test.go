package relay_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/relay"
	"keyferry.example/keyferry/internal/transport/token"
)

// startCells has three cells of two replicas answer in place of the lookup servers.
func startCells(t *testing.T) *world {
	w := start(t)
	old := w.Layout.Log("old")
	for i := range 3 {
		c := &layout.Cell{Name: fmt.Sprint(i)}
		for j := range epoch.Partition(2) {
			name := fmt.Sprint("old-", 2*i+int(j))
			c.Replicas = append(c.Replicas, &layout.Node{Identity: layout.Identity{Name: name}, Public: name, Partitions: epoch.Range{First: 8 * j, End: 8*j + 8}})
		}
		old.Cells = append(old.Cells, c)
	}
	old.Lookups = nil
	w.revision++
	w.Sleep(10 * time.Second)
	return w
}

// shareOf looks up many labels once each, and returns how many calls went to a server and how many there were in all.
func (w *world) shareOf(url string) (there, all int) {
	for i := range 600 {
		label := fmt.Sprint("label-", i)
		calls, _, err := w.ask(searchFor(label), &token.Pass{Token: "owner's", Signer: "kept", Owner: true, Label: []byte(label)})
		if err != nil {
			w.t.Fatal(err)
		}
		for _, call := range calls {
			if all++; call.url == url {
				there++
			}
		}
	}
	return there, all
}

func TestALabelStaysWithTheHolderThatHasItsTrails(t *testing.T) {
	const url = "https://old-0"
	w := startCells(t)
	usual, _ := w.shareOf(url)
	w.delays[url], w.full = 25*time.Millisecond, []string{url}
	if there, all := w.shareOf(url); there != usual || usual < 50 || all != 600 {
		t.Errorf("a holder that is full and a little slow got %d of %d calls, and not %d of 600", there, all, usual)
	}
	w.delays[url] = 300 * time.Millisecond
	if there, _ := w.shareOf(url); there > usual/4 {
		t.Errorf("a holder that is far slower than the rest got %d of its %d calls", there, usual)
	}
	w.delays[url] = 0
	w.Sleep(10 * time.Second)
	if there, _ := w.shareOf(url); there < usual*9/10 {
		t.Errorf("a holder that has recovered got %d of its %d calls", there, usual)
	}
}

func TestLookupServersDoNotInheritTheRulesOfLookupCellsBesideThem(t *testing.T) {
	w := startCells(t)
	old := w.Layout.Log("old")
	old.Cells[2].Lookups = true
	if !relay.Describe(w.Layout).Logs[0].Trails {
		t.Error("a lookup cell of two replicas is said to cache no trails")
	}
	if w.addServer("old"); relay.Describe(w.Layout).Logs[0].Trails {
		t.Error("lookup servers are said to cache trails")
	}
}

func TestLookupsStayWithHoldersThatAreAllSlow(t *testing.T) {
	w := startCells(t)
	slow := []string{"https://old-0", "https://old-2", "https://old-4"}
	for _, url := range slow {
		w.delays[url] = 200 * time.Millisecond
	}
	answered, strays := len(w.load(3000)), 0
	for _, call := range w.calls {
		if theirs := epoch.Bits(4).OfLabel(placement.Hash([]byte(labelOf(t, call)))) < 8; theirs != slices.Contains(slow, call.url) {
			strays++
		}
	}
	if strays > 0 || answered != 3000 {
		t.Errorf("%d of %d calls went to a server that could only pass them on, and %d lookups were answered", strays, len(w.calls), answered)
	}
}

// The lookups follow a Zipf law of 0.9 over 40 million labels, at one edge's rate, and go to seven lookup cells of 64.
func TestNoServerOfManyGetsMuchMoreThanItsShareOfTheLookups(t *testing.T) {
	const cells, width, lookups = 7, 64, 90_000
	w := start(t)
	old := w.Layout.Log("old")
	old.Lookups, old.PartitionBits = nil, 8
	for i := range cells {
		c := &layout.Cell{Name: fmt.Sprint(i), Lookups: true}
		for j := range epoch.Partition(width) {
			name := fmt.Sprint("old-", width*i+int(j))
			c.Replicas = append(c.Replicas, &layout.Node{Identity: layout.Identity{Name: name}, Public: name, Partitions: epoch.Range{First: 4 * j, End: 4*j + 4}})
		}
		old.Cells = append(old.Cells, c)
	}
	w.revision++
	w.Sleep(10 * time.Second)
	w.refuse = func(_ string, q *api.Request) error {
		if q.Op == api.OpSearch {
			return api.Errorf(api.NotFound, "a proof would only slow the test")
		}
		return nil
	}
	got, random := map[string]float64{}, rand.New(rand.NewPCG(1, 2))
	for range lookups {
		rank := math.Pow(1+random.Float64()*(math.Pow(40e6, 0.1)-1), 10)
		w.calls = nil
		_, _ = w.search(fmt.Sprint(int(rank)), phone) // which is refused
		got[w.calls[0].url] += 1.0 * cells * width / lookups
		w.Sleep(time.Millisecond)
	}
	// One edge prefers one holder for a popular label, and other edges the others.
	var busiest float64
	for j := range width {
		var sum float64
		for _, c := range old.Cells {
			sum += got[c.Replicas[j].URL()]
		}
		busiest = max(busiest, sum/cells)
	}
	if t.Logf("the busiest holders have %.2f times the mean", busiest); busiest > 1.35 {
		t.Fail()
	}
}

func TestHedgesThatWouldMissTheirTrailsHaveASmallBudget(t *testing.T) {
	const lookups = 30_000
	w := startCells(t)
	random := rand.New(rand.NewPCG(1, 2))
	w.refuse = func(_ string, q *api.Request) error {
		if q.Op != api.OpSearch {
			return nil
		}
		if random.IntN(8) == 0 { // as on machines that are all nearly full
			w.Sleep(time.Duration(random.IntN(800)) * time.Millisecond)
		}
		return nil
	}
	w.load(lookups)
	if hedges := len(w.calls) - lookups; hedges == 0 || hedges > lookups/18 {
		t.Errorf("%d of %d lookups were hedged", hedges, lookups)
	}
}
