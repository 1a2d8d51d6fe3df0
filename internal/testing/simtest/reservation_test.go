package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// The log has a leader that is cleared, so the word is given for the witnesses that have restarted.
func TestAnObjectionCancelsTheOperatorsWordInARunningLog(t *testing.T) {
	c, label, witnesses := startWitnessed(t, 1, 3)
	c.must(second(protocol.SetClosure.Call(ctx, c.Operator.Net, witnesses[2].Name, new(protocol.Closed), time.Second)))
	restartAll(witnesses[:2])
	c.expectNoHead("a recovery has closed the log")
	c.vouchFor("old")
	c.Sleep(time.Second)
	witnesses[2].Kill()
	c.expectNoHead("keyferry vouch old")
	c.vouchFor("old")
	c.saveAndWait(label, 0)
}

// The operator reseeds each sequencer on its own machine, and the only witness loses its disk between two of those runs.
func TestSequencersThatWereReseededApartStartFromOneState(t *testing.T) {
	for informed := range 3 {
		t.Run(fmt.Sprint(informed), func(t *testing.T) {
			c, label, witnesses := startWitnessed(t, 1, 1)
			c.distanceWitnesses(30 * time.Millisecond)
			c.pad()
			c.Sleep(1500 * time.Millisecond)
			c.awaitReservation()
			c.loseSequencers("old")
			c.Net.Intercept = nil
			sequencers := c.machines(c.Layout.Log("old").Sequencers)
			c.must(c.reseed("old", sequencers[informed:][:1]))
			restore(witnesses[0], nil)
			c.Sleep(time.Second)
			for i := range sequencers {
				if i != informed {
					c.must(c.reseed("old", sequencers[i:][:1]))
				}
			}
			c.unattended = false
			c.reviveAll()
			c.saveAndWait(label, 5*time.Second)
			signed := c.oracle.last["old"]
			c.Sleep(time.Second)
			for _, m := range sequencers {
				if state := status(c, protocol.SequencerStatus, m.Name); !state.Reserving || state.Head.Size < signed {
					t.Errorf("%s is at size %d of %d, and reserves: %t", m.Name, state.Head.Size, signed, state.Reserving)
				}
			}
		})
	}
}

// Every disk is as init left it, so no node can tell this from the first start.
func TestFirstNodeFoldersStartNoSecondLogWithinTheFirstHour(t *testing.T) { returnToFirstFolders(t, 0) }

func TestAFirstNodeFolderStartsNoEmptyLogLater(t *testing.T) { returnToFirstFolders(t, time.Hour) }

func returnToFirstFolders(t *testing.T, pause time.Duration) {
	c := newCluster(t, sim.New(t, 1), witnessed)
	restore := backUp(c.nodesOf("old"))
	c.awaitServing()
	label := c.accounts(3)[0]
	c.unattended = true
	restore()
	c.Sleep(pause)
	c.oracle = newOracle(c)
	c.reviveAll()
	if c.Sleep(10 * time.Second); c.oracle.last["old"] > 0 {
		t.Error("the log started afresh, with nobody vouching")
	}
	c.expectStandstill(label)
	c.expectNoHead("keyferry vouch old 0")
}

// The objection is heard only while too few cells answer, so no rollback check gets as far as the operator's confirmation.
func TestAnObjectionCancelsTheOperatorsWordBeforeTheCellsAnswer(t *testing.T) {
	c, label, witnesses := startWitnessed(t, 1, 3)
	c.must(second(protocol.SetClosure.Call(ctx, c.Operator.Net, witnesses[2].Name, new(protocol.Closed), time.Second)))
	for _, m := range c.nodesOf("old") {
		m.Kill()
	}
	restartAll(witnesses)
	restartAll(c.machines(c.Layout.Log("old").Sequencers))
	c.expectNoHead("too few voting cells")
	c.vouchFor("old")
	c.Sleep(5 * time.Second)
	witnesses[2].Kill()
	c.Sleep(5 * time.Second)
	for _, cell := range c.Layout.Log("old").Cells {
		restartAll(c.machines(cell.Replicas))
	}
	c.expectNoHead("keyferry vouch old")
	c.vouchFor("old")
	c.saveAndWait(label, 5*time.Second)
}
