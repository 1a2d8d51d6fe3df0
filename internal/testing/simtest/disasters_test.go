package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// goBack saves an update, and then restores the machines to a backup from before it.
func (c *cluster) goBack(machines []*sim.Machine) {
	c.accounts(3)
	var backups []sim.Snapshot
	for _, m := range machines {
		backups = append(backups, m.Disk.Snapshot())
	}
	c.Sleep(2 * time.Second)
	_, err := c.save(c.newPhone(), "after the backup")
	c.must(err)
	c.Sleep(3 * time.Second)
	for i, m := range machines {
		m.Kill()
		m.Disk.Restore(backups[i])
	}
	for _, m := range machines {
		m.Restart()
	}
}

// expectHalt relies on the oracle to object to any second head in the meantime.
func (c *cluster) expectHalt() {
	c.t.Helper()
	signed := c.oracle.last["old"]
	c.eventually(time.Minute, "the log halts", func() bool {
		return status(c, protocol.SequencerStatus, c.leader("old").Name).Halted != ""
	})
	for _, m := range c.machines(c.Layout.Log("old").Sequencers) {
		m.Restart()
	}
	if _, err := c.save(c.newPhone(), "after the halt"); err == nil || c.oracle.last["old"] != signed {
		c.t.Errorf("a halted log went from size %d to %d, and an update gave %v", signed, c.oracle.last["old"], err)
	}
}

var lone = shape{logs: 1, sequencers: 3, cells: []int{2, 1, 1}, bits: 2}

func TestRestoredSequencersHalt(t *testing.T) {
	c := start(t, 1, lone)
	c.goBack(c.machines(c.Layout.Log("old").Sequencers))
	c.expectHalt()
}

func TestWitnessHaltsALogRestoredWhole(t *testing.T) {
	s := lone
	s.witnesses = 1
	c := start(t, 2, s)
	log := c.Layout.Log("old")
	c.goBack(c.machines(slices.Concat(log.Sequencers, log.Replicas())))
	c.expectHalt()
}

func TestWitnessHaltsANewLogWithAUsedKey(t *testing.T) {
	s := lone
	s.witnesses = 1
	c := start(t, 3, s)
	c.accounts(3)
	c.Sleep(3 * time.Second)
	log := c.Layout.Log("old")
	machines := c.machines(slices.Concat(log.Sequencers, log.Replicas()))
	for _, m := range machines {
		m.Kill()
		if m.Disk.Wipe(); m.Role == layout.Sequencer {
			c.initSequencer(m)
		}
	}
	for _, m := range machines {
		m.Restart()
	}
	c.expectHalt()
}

// relayOut replaces the old log's cells, and starts the replicas that are new.
func (c *cluster) relayOut(change func(*layout.Log)) {
	c.changeOld(change)
	c.Sleep(2 * time.Second)
	c.awaitServing()
}

func TestCellsChangeUnderLoad(t *testing.T) {
	c := start(t, 5, lone)
	load, _ := c.traffic(c.accounts(8))
	c.Sleep(5 * time.Second)
	c.relayOut(func(l *layout.Log) { l.Cells = append(l.Cells, cutCell(l, "d", "a", 3)) })
	c.relayOut(func(l *layout.Log) { l.Cells[1] = cutCell(l, "b", "", 4) })
	c.relayOut(func(l *layout.Log) { l.Cells[3] = cutCell(l, "d", "", 3) })
	c.relayOut(func(l *layout.Log) { l.Cells[0] = cutCell(l, "a", "d", 2) })
	load.stop()
	c.relayOut(func(l *layout.Log) { l.Cells = l.Cells[1:] })
	c.Machine("old-a-1").Kill()
	c.Machine("old-a-2").Kill()
	c.Machine("old-c-1").Kill() // so that b and d must both vote
	_, err := c.save(c.newPhone(), "at the end")
	c.must(err)
	c.Machine("old-c-1").Restart()
	c.finish()
}
