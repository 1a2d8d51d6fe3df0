package simtest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
)

// TestWitnessSeeds backs up every node of a log that is being moved and sealed, while its witnesses restart, lose
// their disks, are cut off and are replaced. It then restores any subset of the nodes. The operator vouches only
// when that is true. The log must never fork, and must finish its move if only witnesses went back.
func TestWitnessSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runWitnessSeed(t, seed) })
	}
}

func runWitnessSeed(t *testing.T, seed uint64) {
	w := sim.New(t, seed)
	s := drawShape(w)
	s.witnesses = []int{1, 2, 3, 3, 3, 5}[w.Rand.IntN(6)]
	if w.Chance(0.5) {
		s.window = 7 * 24 * time.Hour // so that the seal pads the log
	}
	c := newCluster(t, w, s)
	c.truthful = true
	c.awaitServing()
	load, _ := c.traffic(c.accounts(5))
	c.distanceWitnesses(pick(c, []time.Duration{0, 30 * time.Millisecond, 350 * time.Millisecond}))
	sealed, op := false, &crowd{cluster: c}
	op.every(time.Second, func() {
		if !sealed && c.operator.Start(ctx, "old", operator.Pace{Rate: 2}) == nil {
			_, err := c.operator.Seal(ctx, "old")
			sealed = err == nil
		}
	})
	ever := slices.Clone(c.Layout.Log("old").Witnesses)
	trouble := c.troubleWitnesses(func(added *layout.Node) { ever = append(ever, added) })
	c.Sleep(c.Between(0, 25*time.Second))

	restores, listed := map[*sim.Machine]func(){}, c.Layout.Log("old").Witnesses
	backedUp, unreachable := c.nodesOf("old"), pick(c, []float64{0, 0.4, 1})
	for _, m := range backedUp {
		restores[m] = backUp([]*sim.Machine{m})
		if m.Role == layout.Witness && c.Chance(unreachable) {
			c.Net.Isolate(m)
		}
	}
	c.Sleep(c.Between(0, pick(c, []time.Duration{2 * time.Second, 15 * time.Second})))
	trouble.stop()

	shares := map[layout.Role]float64{}
	for _, role := range []layout.Role{layout.Sequencer, layout.Replica, layout.Witness} {
		shares[role] = pick(c, []float64{0, 0.5, 1, 1})
	}
	if c.Chance(0.5) { // so that only the witnesses can tell
		shares[layout.Sequencer], shares[layout.Replica] = 1, 1
	}
	c.Net.Heal()
	intact := true
	for _, m := range backedUp {
		if c.Chance(shares[m.Role]) {
			restores[m]()
			intact = intact && m.Role == layout.Witness
		} else if c.Chance(0.3) { // it may know better
			c.Net.Isolate(m)
		}
	}
	if !intact && c.Chance(0.5) {
		c.changeOld(func(l *layout.Log) { l.Witnesses = listed })
	}
	c.reviveAll()
	c.Sleep(12 * time.Second)
	c.Net.Heal()
	c.Sleep(10 * time.Second)
	if intact {
		c.relistIfAsked(ever)
		c.eventually(3*time.Minute, "the old log is sealed", func() bool { return !c.oracle.checkNoHalt() || sealed })
	}
	op.stop()
	load.stop()
}

// relistIfAsked lists every witness that the old log has had, if its leader asks for that. It does so after most
// were renamed at once, which init would have refused.
func (c *cluster) relistIfAsked(ever []*layout.Node) {
	if strings.Contains(c.logState("old").Waiting, "back in the cluster file") {
		c.changeOld(func(l *layout.Log) { l.Witnesses = ever })
		c.reviveAll()
	}
}

// troubleWitnesses keeps harming the old log's witnesses, any number of them at once.
func (c *cluster) troubleWitnesses(note func(added *layout.Node)) *crowd {
	n, added := &nemesis{crowd: &crowd{cluster: c}}, 0
	harms := []func(*sim.Machine) (undo func()){
		func(m *sim.Machine) func() { m.PowerCut(); return n.reviver(m) },
		func(m *sim.Machine) func() { m.Kill(); m.Disk.Wipe(); return n.reviver(m) },
		func(m *sim.Machine) func() {
			restore := backUp([]*sim.Machine{m})
			return func() { restore(); c.revive(m) }
		},
		func(m *sim.Machine) func() { m.Pause(); return m.Resume },
		n.cutPowerBetweenWrites,
		func(m *sim.Machine) func() {
			added++
			note(c.replaceWitness(slices.Index(layout.Names(c.Layout.Log("old").Witnesses), m.Name), fmt.Sprint("added-", added)))
			return harmless
		},
	}
	for range c.Rand.IntN(3) {
		n.every(5*time.Second, func() {
			undo := pick(c, harms)(pick(c, c.machines(c.Layout.Log("old").Witnesses)))
			c.Sleep(c.Between(0, 3*time.Second))
			undo()
		})
	}
	return n.crowd
}
