package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/protocol"
)

// startWithoutTheBestSeed reseeds the first sequencer before the only witness loses its disk, so that its seed is the best informed.
// An empty folder takes its place at the start. putBack stops that sequencer, and gives it the seed again.
func startWithoutTheBestSeed(t *testing.T, seed uint64) (c *cluster, label string, putBack func()) {
	c, label, witnesses := startWitnessed(t, seed, 1)
	c.distanceWitnesses(30 * time.Millisecond)
	c.pad()
	c.Sleep(1500 * time.Millisecond)
	c.awaitReservation()
	c.loseSequencers("old")
	c.Net.Intercept = nil
	sequencers := c.machines(c.Layout.Log("old").Sequencers)
	c.must(c.reseed("old", sequencers[:1]))
	putBack = backUp(sequencers[:1])
	sequencers[0].Disk.Wipe()
	restore(witnesses[0], nil)
	c.Sleep(time.Second)
	c.must(c.reseed("old", sequencers[1:]))
	c.unattended = false
	c.reviveAll()
	return c, label, putBack
}

// The seed comes back in a later restart of the sequencers.
func TestASeedThatMissedTheStartDoesNotOutrankTheRunningLog(t *testing.T) {
	c, label, putBack := startWithoutTheBestSeed(t, 1)
	sequencers := c.machines(c.Layout.Log("old").Sequencers)
	c.saveAndWait(label, 5*time.Second)
	signed := c.oracle.last["old"]
	putBack()
	restartAll(sequencers[1:])
	c.reviveAll()
	c.Sleep(20 * time.Second)
	for _, m := range sequencers {
		if state := status(c, protocol.SequencerStatus, m.Name); state.Halted != "" || state.Head.Size <= signed {
			t.Errorf("%s is at size %d, though %d was signed: %s", m.Name, state.Head.Size, signed, state.Halted)
		}
	}
	c.saveAndWait(label, 5*time.Second)
}

func TestASeedThatReturnsInTheLogsFirstSecondsHaltsNothing(t *testing.T) {
	for step := range 20 {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			c, label, putBack := startWithoutTheBestSeed(t, uint64(step))
			c.Sleep(time.Duration(step) * 150 * time.Millisecond)
			putBack()
			if step%2 == 1 {
				restartAll(c.machines(c.Layout.Log("old").Sequencers)[1:])
			}
			c.reviveAll()
			c.saveAndWait(label, 5*time.Second)
		})
	}
}
