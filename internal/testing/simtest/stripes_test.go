package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
)

// keepersAsked looks up new labels at the first of three cells, and returns how many calls for paths each replica got.
func (c *cluster) keepersAsked(prefix string) map[string]int {
	asked := map[string]int{}
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == "paths" && !m.Answer {
			asked[m.To.Name]++
		}
		return true
	}
	for i := range 240 {
		c.must(c.searchAtHolder(0, fmt.Sprint(prefix, i)))
	}
	return asked
}

func startThreeCells(t *testing.T, fileCache int64) *cluster {
	c := newCluster(t, sim.New(t, 1), shape{logs: 1, sequencers: 1, cells: []int{2, 2, 2}, bits: 1})
	c.replicaBudget, c.fileCache = 1<<20, fileCache
	c.awaitServing()
	c.accounts(200)
	c.Sleep(20 * time.Second)
	return c
}

func TestMissesStayInACellThatFitsItsMemory(t *testing.T) {
	if asked := startThreeCells(t, 1<<30).keepersAsked("absent-"); len(asked) != 2 || asked["old-a-1"] == 0 || asked["old-a-2"] == 0 {
		t.Errorf("calls, by keeper: %v", asked)
	}
}

func TestCellsThatOutgrowTheirMemoryShareTheMisses(t *testing.T) {
	compared := compareTrails(t)
	c := startThreeCells(t, 1)
	asked := c.keepersAsked("absent-")
	if len(asked) != 6 || *compared == 0 {
		t.Errorf("%d paths were compared, after these calls: %v", *compared, asked)
	}
	c.Machine("old-b-1").Kill()
	after := c.keepersAsked("missing-")
	if lost := asked["old-b-1"]; after["old-c-1"] <= asked["old-c-1"] || after["old-c-1"] >= asked["old-c-1"]+lost {
		t.Errorf("a dead keeper's calls were not divided: %v, and then %v", asked, after)
	}
}

// TestStripeSeeds is TestTrailSeeds and TestTrailReshardSeeds in three cells that have outgrown their memory.
func TestStripeSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			compared, w := compareTrails(t), sim.New(t, seed)
			s := shape{logs: 2, sequencers: 1, movers: 1, cells: []int{2, 2, 1}, bits: 3}
			if seed%2 == 1 { // the faults of a move take a sequencer's disk, so it needs several
				s = drawShape(w)
			}
			s.cells[0], s.bits = 2+w.Rand.IntN(2), 3
			c := newCluster(t, w, s)
			if c.fileCache = 1; seed%2 == 0 {
				reshardUnderFaults(c)
			} else {
				c.awaitServing()
				c.exerciseTrails(w.Rand.IntN(3) * 5)
				c.moveUnderFaults()
			}
			if *compared == 0 {
				t.Error("no cached path was compared")
			}
		})
	}
}
