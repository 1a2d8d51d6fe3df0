package simtest

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// region returns the machines of a log in one of three regions: a cell, and every third sequencer and witness.
func (c *cluster) region(log string, index int) []*sim.Machine {
	l := c.Layout.Log(log)
	nodes := slices.Clone(l.Cells[index].Replicas)
	for _, kind := range [][]*layout.Node{l.Sequencers, l.Witnesses} {
		for i := index; i < len(kind); i += 3 {
			nodes = append(nodes, kind[i])
		}
	}
	return c.machines(nodes)
}

// clone copies some machines, and starts none of the copies. An original that is superseded stays down.
func (c *cluster) clone(originals []*sim.Machine) (clones []*sim.Machine) {
	for _, original := range originals {
		clone, restart := original.Clone(), original.OnExit
		original.OnExit = func(err error) {
			if !errors.Is(err, incarnation.ErrSuperseded) {
				restart(err)
			}
		}
		clone.OnExit = func(error) { c.After(time.Second, func() { c.revive(clone) }) }
		clones = append(clones, clone)
	}
	return clones
}

// scrap turns machines off for good.
func (c *cluster) scrap(machines []*sim.Machine) {
	for _, m := range machines {
		m.OnExit = nil
	}
	c.Sleep(1100 * time.Millisecond) // by when any restart that was due has happened
	for _, m := range machines {
		m.PowerCut()
	}
}

func restartAll(machines []*sim.Machine) {
	for _, m := range machines {
		m.Restart()
	}
}

// The leader keeps its connections to the original region, and the third region dials the clone.
func TestAClonedRegionForksNothing(t *testing.T) {
	for _, variant := range []string{"copied disks", "empty disks", "the sequencers alone"} {
		for _, sequencers := range []int{3, 5} {
			t.Run(fmt.Sprint(variant, " of ", sequencers), func(t *testing.T) {
				c := start(t, 1, shape{logs: 1, sequencers: sequencers, cells: []int{1, 1, 1}, bits: 1})
				load, _ := c.traffic(c.accounts(3))
				first := slices.Index(layout.Names(c.Layout.Log("old").Sequencers), c.leader("old").Name) % 3
				leading, originals, third := c.region("old", first), c.region("old", (first+1)%3), c.region("old", (first+2)%3)
				if variant == "the sequencers alone" {
					leading, originals = append(leading, originals[0]), originals[1:]
				}
				clones := c.clone(originals)
				for _, m := range clones {
					if variant == "empty disks" {
						m.Disk.Wipe()
					}
				}
				restartAll(clones)
				c.Sleep(8 * time.Second)
				var doubled []string
				for _, node := range c.Layout.Log("old").Sequencers {
					doubled = append(doubled, status(c, protocol.SequencerStatus, node.Name).Doubled...)
				}
				for _, m := range originals {
					if m.Up() || !slices.Contains(doubled, m.Name) {
						t.Errorf("the original %s runs: %t; these are said to be doubled: %v", m.Name, m.Up(), doubled)
					}
				}
				restartAll(third)
				c.Sleep(5 * time.Second)
				c.Net.Partition(slices.Concat(leading, originals), slices.Concat(third, clones))
				before := c.oracle.last["old"]
				// If the replica was not cloned, no side has both most sequencers and most cells.
				if c.Sleep(10 * time.Second); variant != "the sequencers alone" && c.oracle.last["old"] < before+5 {
					t.Errorf("the clones' side signed %d heads in the split", c.oracle.last["old"]-before)
				}
				c.Net.Heal()
				load.stop()
				c.finish()
			})
		}
	}
}

// Two clones that took each other's word would make a majority with the third region, and their originals one with the second.
func TestTwoClonesOfFiveSequencersDoNotJoinThroughEachOther(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 5, cells: []int{1, 1, 1}, bits: 1})
	load, _ := c.traffic(c.accounts(3))
	originals := c.region("old", 0)
	clones := c.clone(originals)
	c.Net.Partition(slices.Concat(originals, c.region("old", 2)), slices.Concat(clones, c.region("old", 1)))
	restartAll(clones)
	c.Net.Partition(originals, []*sim.Machine{c.Machine("operator")})
	before := c.oracle.last["old"]
	c.Sleep(20 * time.Second)
	if state := status(c, protocol.SequencerStatus, "old-seq-1"); !state.Recovering || c.oracle.last["old"] < before+10 {
		t.Errorf("a clone is recovering: %t; the originals signed %d heads", state.Recovering, c.oracle.last["old"]-before)
	}
	c.Net.Heal()
	c.eventually(time.Minute, "the originals stop", func() bool { return !slices.ContainsFunc(originals, (*sim.Machine).Up) })
	load.stop()
	c.finish()
}

// The original is never told of its clone, and the clone is gone before the next leader could hear from it.
func TestNoLeaderCountsASupersededVoter(t *testing.T) {
	for name, change := range map[string]func(c *cluster){
		"the same leader": func(*cluster) {},
		"the next leader": func(c *cluster) { c.leader("old").Kill() },
		"emptied sequencers": func(c *cluster) {
			for _, m := range c.machines(c.Layout.Log("old").Sequencers) {
				m.Kill()
				m.Disk.Wipe()
				m.Restart()
				c.eventually(time.Minute, m.Name+" is warm", func() bool { return status(c, protocol.SequencerStatus, m.Name).Warm })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: 3, cells: []int{1, 1, 1}, bits: 1})
			c.Sleep(2 * time.Second)
			original := c.Machine("old-c-1")
			c.Net.Intercept = func(m sim.Message) bool { return m.From != original || m.Method != "announce-incarnation" }
			clone := c.clone([]*sim.Machine{original})[0]
			clone.Restart()
			c.eventually(time.Minute, "the clone votes", func() bool {
				c.Net.Cut(c.Machine("operator"), original) // so that the question goes to the clone
				return status(c, protocol.ReplicaStatus, clone.Name).Voting
			})
			clone.Kill()
			change(c)
			c.Machine("old-b-1").Kill()
			c.Sleep(3 * time.Second)
			before := c.oracle.last["old"]
			if c.Sleep(10 * time.Second); c.oracle.last["old"] != before || !original.Up() {
				t.Errorf("%d heads rest on the vote of the original, which runs: %t", c.oracle.last["old"]-before, original.Up())
			}
			if doubled := status(c, protocol.SequencerStatus, c.leader("old").Name).Doubled; !slices.Equal(doubled, []string{original.Name}) {
				t.Errorf("these are said to be doubled: %v", doubled)
			}
		})
	}
}

func TestARestartedNodeIsNotTakenForDoubled(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, cells: []int{1, 1, 1}, bits: 1})
	c.Net.Straggle, c.Net.Duplicate = 0.05, 0.2
	for _, m := range c.machines(c.Layout.Nodes()) {
		m.OnExit = func(err error) { c.fail("%s stopped: %v", m.Name, err) }
		m.Restart()
		c.Sleep(7 * time.Second)
		if doubled := status(c, protocol.SequencerStatus, c.leader("old").Name).Doubled; len(doubled) > 0 {
			t.Errorf("these are said to be doubled: %v", doubled)
		}
	}
}

// doubleRegion clones a region, or part of one, with disks that are current, old or empty. The clones start at
// any time, the network splits in a new way every few seconds, and other nodes restart. At last the originals are turned off.
func (c *cluster) doubleRegion(log string) {
	index := c.Rand.IntN(3)
	originals := c.region(log, index)
	if c.Chance(0.3) {
		originals = slices.DeleteFunc(originals, func(*sim.Machine) bool { return c.Chance(0.5) })
	}
	clones := c.clone(originals)
	for _, m := range clones {
		if c.Chance(0.25) {
			m.Disk.Wipe()
		}
		c.After(c.Between(0, 5*time.Second), m.Restart)
	}
	for range 4 {
		near, far := c.region(log, (index+1)%3), c.region(log, (index+2)%3)
		if c.Chance(0.5) {
			near, far = far, near
		}
		if c.Chance(0.2) {
			restartAll(far)
		}
		left, right := slices.Concat(originals, near), slices.Concat(clones, far)
		if c.Chance(0.3) { // the split is not clean
			left = slices.DeleteFunc(left, func(*sim.Machine) bool { return c.Chance(0.3) })
			right = slices.DeleteFunc(right, func(*sim.Machine) bool { return c.Chance(0.3) })
		}
		if c.Chance(0.7) {
			c.Net.Partition(left, right)
		}
		if len(originals) > 0 && c.Chance(0.2) { // an operator who removes the mark
			c.revive(pick(c, originals))
		}
		c.Sleep(c.Between(1500*time.Millisecond, 8*time.Second))
		c.Net.Heal()
	}
	c.scrap(originals)
	for _, m := range clones {
		c.eventually(3*time.Minute, m.Name+" has caught up", func() bool { return !keepsLog(m) || (&nemesis{crowd: &crowd{cluster: c}}).recovered(m) })
	}
}

// TestCloneSeeds doubles one region after another under traffic, in a move, beside kills and cuts.
func TestCloneSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := sim.New(t, seed)
			s := drawShape(w)
			s.sequencers, s.witnesses = 3+2*w.Rand.IntN(2), 3*w.Rand.IntN(2)
			w.Net.StaleNames = w.Rand.Float64()
			c := newCluster(t, w, s)
			c.awaitServing()
			load, _ := c.traffic(c.accounts(5))
			others := c.unleashSome(diskSparing[:8], w.Rand.IntN(2))
			c.Operator.Host.Go(func() {
				c.Sleep(c.Between(0, 30*time.Second))
				c.persist(func() error { return c.operator.Start(ctx, "old", operator.Pace{Rate: 1}) })
			})
			for range 2 {
				c.doubleRegion(pick(c, c.Layout.Logs).Name)
			}
			others.stop()
			c.eventually(3*time.Minute, "all have moved", func() bool { return !c.oracle.checkNoHalt() || c.progress().Done })
			load.stop()
			c.finish()
		})
	}
}
