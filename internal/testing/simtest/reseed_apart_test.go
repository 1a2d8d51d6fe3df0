package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/protocol"
)

// The first sequencer is reseeded before the only witness loses its disk, so its seed has the latest term.
// An empty folder takes its place at the start, and the seed comes back in a later restart of the sequencers.
func TestASeedThatMissedTheStartDoesNotOutrankTheRunningLog(t *testing.T) {
	c, label, witnesses := startWitnessed(t, 1, 1)
	c.distanceWitnesses(30 * time.Millisecond)
	c.pad()
	c.Sleep(1500 * time.Millisecond)
	c.awaitReservation()
	c.loseSequencers("old")
	c.Net.Intercept = nil
	sequencers := c.machines(c.Layout.Log("old").Sequencers)
	c.must(c.reseed("old", sequencers[:1]))
	putBack := backUp(sequencers[:1])
	sequencers[0].Disk.Wipe()
	restore(witnesses[0], nil)
	c.Sleep(time.Second)
	c.must(c.reseed("old", sequencers[1:]))
	c.unattended = false
	c.reviveAll()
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
