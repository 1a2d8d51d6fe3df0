package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/sim"
)

// A top is cold after each build, so the tier must not build all of them together.
func TestALookupCellsReplicasDeepenTheirTopsInTurn(t *testing.T) {
	c := startFilling(t, 4<<20, 2, 2)
	c.Sleep(3 * time.Second)
	first := c.count("old", cell.TopBuilds, "")
	built := first
	for labels := 400; labels <= 1040; labels += 40 { // 512 call for two more levels
		c.accounts(labels)
		c.Sleep(2 * time.Second)
		before := built
		if built = c.count("old", cell.TopBuilds, ""); built > before+1 {
			t.Errorf("%d tops were built as the log reached %d labels", built-before, labels)
		}
	}
	if built != first+4 {
		t.Errorf("four replicas built %d tops", built-first)
	}
}

func TestAnEpochThatIsTooLargeToListCostsNoReplicaItsTop(t *testing.T) {
	compared := compareTrails(t)
	c := newCluster(t, sim.New(t, 1), shape{logs: 1, sequencers: 1, cells: []int{1}, lookupCells: []int{2}, bits: 1})
	c.replicaBudget, c.metered = 256<<10, true
	c.awaitServing()
	c.accounts(2100) // after which the tops need no deepening
	c.Sleep(5 * time.Second)
	c.restartLookupCells()
	c.Sleep(5 * time.Second)
	calls, builds := c.countCallsFrom("old-b-1"), c.count("old", cell.TopBuilds, "")
	labels := c.accounts(4000)
	c.Sleep(5 * time.Second)
	gathered := c.count("old", cell.TrailProofs, "gathered")
	c.missesAtFirstHolders("old", labels[3900:])
	if calls["subtrees-1"] == 0 || *compared == 0 {
		t.Errorf("no epoch was too large, or %d paths were compared", *compared)
	}
	if builds, gathered = c.count("old", cell.TopBuilds, "")-builds, c.count("old", cell.TrailProofs, "gathered")-gathered; builds+gathered > 0 {
		t.Errorf("%d tops were built, and %d proofs had none", builds, gathered)
	}
}
