package simtest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/sim"
)

// startFilling starts a log whose one voter is old-a-1, and whose lookup cells are b and the following.
func startFilling(t *testing.T, budget int64, lookupCells ...int) *cluster {
	c := newCluster(t, sim.New(t, 1), shape{logs: 1, sequencers: 1, cells: []int{1}, lookupCells: lookupCells, bits: 3})
	c.replicaBudget, c.metered = budget, true
	c.awaitServing()
	return c
}

func (c *cluster) awaitFilled() {
	c.eventually(2*time.Minute, "the caches are filled", func() bool { return c.count("old", cell.TrailsFilling, "") == 0 })
}

func (c *cluster) restartLookupCells() {
	for _, n := range c.Layout.Log("old").Entrances() {
		c.Machine(n.Name).Kill()
		c.Machine(n.Name).Restart()
	}
	c.awaitServing()
}

func TestALabelsSecondHolderNeedsNoKeeper(t *testing.T) {
	compared, c := compareTrails(t), startFilling(t, 1<<20, 2, 2, 2)
	labels := c.accounts(400)
	c.Sleep(5 * time.Second)
	written := c.missesAtHolders("old", labels[:200], 1)
	c.restartLookupCells()
	c.awaitFilled()
	if restarted := c.missesAtHolders("old", labels[200:], 1); max(written, restarted) > 10 || *compared == 0 {
		t.Errorf("of 200 lookups, %d needed a keeper after the writes, and %d after a restart", written, restarted)
	}
}

// Lookups of absent labels fill any cache in the end.
func TestACacheThatHasEvictedStillFetchesItsOwnLabelsTrails(t *testing.T) {
	c := startFilling(t, 512<<10, 2)
	c.accounts(100)
	c.Sleep(5 * time.Second)
	for _, server := range []string{"old-b-1", "old-b-2"} {
		for i := 0; c.count(server, cell.TrailEvents, "evicted") == 0; i++ {
			for j := range 100 {
				_, _ = c.RoundTrip(ctx, server, new(plainSearch(fmt.Sprint("absent-", i, "-", j)))) // none is found
			}
		}
	}
	labels := c.accounts(200)[100:]
	c.Sleep(5 * time.Second)
	if missed := c.missesAtFirstHolders("old", labels); missed > 10 {
		t.Errorf("%d of %d new labels' first lookups needed a keeper", missed, len(labels))
	}
}

func TestAFillOutlastsItsKeepersSilence(t *testing.T) {
	c := startFilling(t, 1<<20, 2)
	labels := c.accounts(400)
	c.Net.Intercept = func(m sim.Message) bool { return !strings.HasPrefix(m.Method, "paths") }
	c.restartLookupCells()
	c.Sleep(90 * time.Second)
	if filling := c.count("old", cell.TrailsFilling, ""); filling != 2 {
		t.Errorf("only %d replicas say that they have yet to fill", filling)
	}
	c.Net.Intercept = nil
	c.awaitFilled()
	if missed := c.missesAtFirstHolders("old", labels); missed > 10 {
		t.Errorf("%d of %d lookups needed a keeper", missed, len(labels))
	}
}

func TestAFillWaitsForAPartitionThatIsBeingCopied(t *testing.T) {
	c := startFilling(t, 16<<20, 2)
	labels := c.accounts(4000)
	c.Sleep(5 * time.Second)
	c.Net.Intercept = func(m sim.Message) bool { return !strings.HasPrefix(m.Method, "clone") }
	c.changeOld(func(l *layout.Log) {
		replicas := l.LookupCells()[0].Replicas
		replicas[0].Partitions.End++
		replicas[1].Partitions.First++
	})
	c.Machine("old-b-1").Kill()
	c.Machine("old-b-1").Restart()
	c.Sleep(20 * time.Second)
	before := c.count("old-b-1", cell.TrailEvents, "fetched_ahead")
	c.Sleep(20 * time.Second)
	if again := c.count("old-b-1", cell.TrailEvents, "fetched_ahead") - before; before == 0 || again > 0 {
		t.Errorf("it fetched %d trails, and then %d again", before, again)
	}
	c.Net.Intercept = nil
	c.awaitFilled()
	if missed := c.missesAtFirstHolders("old", labels[:400]); missed > 10 {
		t.Errorf("%d of 400 lookups needed a keeper", missed)
	}
}
