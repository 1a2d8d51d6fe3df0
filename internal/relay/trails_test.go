package relay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/relay"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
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
		search, err := kt.ParseSearchRequest(call.Body)
		if err != nil {
			t.Fatal(err)
		}
		if theirs := epoch.Bits(4).OfLabel(placement.Hash(search.Label)) < 8; theirs != slices.Contains(slow, call.url) {
			strays++
		}
	}
	if strays > 0 || answered != 3000 {
		t.Errorf("%d of %d calls went to a server that could only pass them on, and %d lookups were answered", strays, len(w.calls), answered)
	}
}
