package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

func TestAWitnessThatWasDownAtTheBackupClearsNothing(t *testing.T) {
	t.Run("with sound clocks", func(t *testing.T) { restoreBehindAWitness(t, 0) })
	t.Run("while timestamps stand still", func(t *testing.T) { restoreBehindAWitness(t, -10*time.Minute) })
}

func restoreBehindAWitness(t *testing.T, skew time.Duration) {
	c := start(t, 1, witnessed)
	c.unattended = true
	label, log := c.accounts(3)[0], c.Layout.Log("old")
	for _, m := range c.machines(log.Sequencers) {
		m.Skew = skew
	}
	c.Sleep(2 * time.Second)
	c.Machine("old-witness-1").Kill()
	c.Sleep(3 * time.Second)
	restore := backUp(c.machines(slices.Concat(log.Sequencers, log.Replicas())))
	c.saveAndWait(label, 2*time.Second)
	restore()
	c.reviveAll()
	if c.expectStandstill(label); !c.logState("old").Unwitnessed {
		t.Errorf("the leader is waiting: %s", c.logState("old").Waiting)
	}
}

func (c *cluster) declareAMove() {
	_, err := protocol.Steer.Call(ctx, c.Operator.Net, c.leader("old").Name, &protocol.Plan{Successor: kt.Hash{1}, Paused: true}, time.Second)
	c.must(err)
}

func (c *cluster) pad() {
	c.declareAMove()
	_, err := protocol.Sweep.Call(ctx, c.Operator.Net, c.leader("old").Name, &protocol.Swept{PadTo: 1000}, time.Second)
	c.must(err)
}

// The clocks go back one head after the witness has stopped, so that all the later heads seem to have come in a second.
func TestAWitnessClearsNothingOnceTimestampsHaveStoodStill(t *testing.T) {
	for name, story := range map[string]struct {
		begin func(*cluster)
		heads kt.Size
	}{"in a move": {(*cluster).declareAMove, 100}, "while a seal pads the log": {(*cluster).pad, 200}} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, witnessed)
			c.unattended = true
			label, log := c.accounts(3)[0], c.Layout.Log("old")
			story.begin(c)
			c.Sleep(2 * time.Second)
			c.Machine("old-witness-1").Kill()
			c.Sleep(time.Second)
			for _, m := range c.machines(log.Sequencers) {
				m.Skew = -10 * time.Minute
			}
			stood := c.oracle.last["old"]
			c.eventually(5*time.Minute, "the log grows", func() bool { return c.oracle.last["old"] >= stood+story.heads })
			restore := backUp(c.machines(slices.Concat(log.Sequencers, log.Replicas())))
			c.saveAndWait(label, 2*time.Second)
			restore()
			c.reviveAll()
			c.expectStandstill(label)
		})
	}
}

// TestWitnessSeeds restores a log to some time after its witness stopped, while the clocks are set back. That is at least
// the allowance, the head that the witness may lack, and the gaps at either end of a standstill.
func TestWitnessSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := start(t, seed, witnessed)
			c.unattended = true
			label, log := c.accounts(3)[0], c.Layout.Log("old")
			pick(c, []func(){func() {}, c.declareAMove, c.declareAMove, c.pad})()
			c.Sleep(c.Between(time.Second, 3*time.Second))
			back, from := c.Between(0, pick(c, []time.Duration{time.Second, 20 * time.Second, time.Hour})), c.Between(0, 3*time.Second)
			for _, m := range c.machines(log.Sequencers) {
				c.After(from, func() { m.Skew = -back })
			}
			c.Sleep(time.Second)
			c.Machine("old-witness-1").Kill()
			c.Sleep(c.Between(4500*time.Millisecond, 15*time.Second))
			restore := backUp(c.machines(slices.Concat(log.Sequencers, log.Replicas())))
			c.saveAndWait(label, 2*time.Second)
			restore()
			c.reviveAll()
			c.expectStandstill(label)
		})
	}
}

func TestAPowerCutNeedsNobodyHoweverFastHeadsCome(t *testing.T) {
	for name, hurry := range map[string]func(*cluster){
		"a short period": func(c *cluster) { c.changeOld(func(l *layout.Log) { l.Period = 20 * time.Millisecond }) },
		"padding":        (*cluster).pad,
		"padding, by clocks that waver": func(c *cluster) {
			c.pad()
			(&crowd{cluster: c}).every(100*time.Millisecond, func() {
				for _, m := range c.machines(c.Layout.Log("old").Sequencers) {
					m.Skew = c.Between(0, 100*time.Millisecond)
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, witnessed)
			c.unattended = true
			c.accounts(3)
			hurry(c)
			c.Sleep(2 * time.Second)
			c.Machine("old-witness-1").PowerCut()
			c.Sleep(500 * time.Millisecond)
			c.coldStart("old")
			c.awaitServing()
		})
	}
}

func TestAWitnessKeepsUpBesideDarkCells(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, witnesses: 1, followers: 6, cells: []int{8, 8, 8}, bits: 3})
	c.Sleep(2 * time.Second)
	for _, m := range c.machines(layout.ReplicasOf(c.Layout.Log("old").Cells[2:])) {
		m.PowerCut()
	}
	c.Sleep(5 * time.Second) // it may have been following one of those
	for range 100 {
		c.Sleep(300 * time.Millisecond)
		if seen := status(c, protocol.WitnessStatus, "old-witness-1").Head.Size; seen+1 < c.oracle.last["old"] {
			t.Fatalf("the witness is at %d, and the log at %d", seen, c.oracle.last["old"])
		}
	}
}

// The disks are then just what a power cut at that moment leaves, and that must need nobody.
func TestAWitnessThatStopsAtTheBackupClearsNoFork(t *testing.T) {
	knownbug.Expect(t, "signed two roots")
	c := start(t, 1, witnessed)
	c.unattended = true
	label, log := c.accounts(3)[0], c.Layout.Log("old")
	c.Sleep(2 * time.Second)
	c.Machine("old-witness-1").Kill()
	restore := backUp(c.machines(slices.Concat(log.Sequencers, log.Replicas())))
	c.saveAndWait(label, 2*time.Second)
	restore()
	c.reviveAll()
	c.Sleep(10 * time.Second)
}

func TestAWitnessFollowsALogWhoseAuditorIsTooFarBehind(t *testing.T) {
	s := audited
	s.witnesses = 1
	c, labels := startAudited(t, 1, s)
	c.unattended = true
	c.Machine(newAuditor).Kill()
	c.Sleep(2 * s.auditorLag)
	c.coldStart("new")
	c.revive(c.Machine(newAuditor))
	c.awaitServing()
	c.awaitAudit("new")
	c.saveAndWait(labels[0], 0)
}
