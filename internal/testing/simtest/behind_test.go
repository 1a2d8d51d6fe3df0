package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func (c *cluster) awaitCaughtUpWithNoRepair(name, after string) {
	c.t.Helper()
	size := status(c, protocol.SequencerStatus, c.leader("old").Name).Head.Size
	c.eventually(time.Minute, name+" catches up", func() bool { return status(c, protocol.ReplicaStatus, name).Head.Size > size })
	if status(c, protocol.ReplicaStatus, name).Rebuilds > 0 {
		c.t.Fatalf("%s repaired itself after %s", name, after)
	}
}

// The sequencers have trimmed what the replica lacks. The network returns at each moment of a round of its sources.
func TestAReplicaThatWasCutOffStartsNoRepair(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, cells: []int{1, 1, 1}, bits: 2})
	for length := 40 * time.Second; length < 47*time.Second; length += 500 * time.Millisecond {
		c.Net.Isolate(c.Machine("old-c-1"))
		c.Sleep(length)
		c.Net.Heal()
		c.awaitCaughtUpWithNoRepair("old-c-1", "a partition of "+length.String())
	}
}

// The other replicas say how far they have come, but are too slow to send their journals.
func TestSlowSourcesStartNoRepair(t *testing.T) {
	c := start(t, 2, shape{logs: 1, sequencers: 3, cells: []int{2, 2, 1}, bits: 2})
	c.Machine("old-c-1").Pause()
	c.Sleep(40 * time.Second)
	c.Net.Intercept = func(m sim.Message) bool {
		return m.Method != protocol.Pull.Name || m.To.Name != "old-c-1" || m.From.Role != layout.Replica
	}
	c.Machine("old-c-1").Resume()
	c.Sleep(time.Minute)
	c.Net.Intercept = nil
	c.awaitCaughtUpWithNoRepair("old-c-1", "its sources were slow")
}

func TestAVoterCatchesUpFromTwoCellsThatEachLackAReplica(t *testing.T) {
	c := start(t, 3, shape{logs: 1, sequencers: 3, cells: []int{2, 2, 1}, bits: 2})
	c.Machine("old-c-1").Pause()
	c.accounts(20)
	c.Sleep(40 * time.Second)
	c.Machine("old-a-1").PowerCut()
	c.Machine("old-b-2").PowerCut()
	c.Machine("old-c-1").Resume()
	c.awaitCaughtUpWithNoRepair("old-c-1", "a pause")
}

// behindOneSilentJournal leaves cell c behind. Cell b has been copied afresh, so its journal is short.
// Cell a has the records, and answers every call but those for them.
func behindOneSilentJournal(t *testing.T) *cluster {
	t.Helper()
	c := start(t, 4, shape{logs: 1, sequencers: 3, cells: []int{1, 1, 1}, bits: 2})
	c.Sleep(6 * time.Minute) // until no journal reaches back to the first epoch
	c.Machine("old-c-1").Pause()
	c.Sleep(40 * time.Second)
	restore(c.Machine("old-b-1"), nil)
	c.Sleep(10 * time.Second)
	c.Net.Intercept = func(m sim.Message) bool {
		return m.Method != protocol.Pull.Name || m.To.Name != "old-c-1" || m.From.Name != "old-a-1"
	}
	c.Machine("old-c-1").Resume()
	return c
}

func TestAJournalThatNeverAnswersOnlyDelaysARepair(t *testing.T) {
	c := behindOneSilentJournal(t)
	c.eventually(2*time.Minute, "old-c-1 starts a repair", func() bool { return status(c, protocol.ReplicaStatus, "old-c-1").Rebuilds > 0 })
}

func TestNoRepairStartsWhileTheOnlyLongJournalIsSlow(t *testing.T) {
	c := behindOneSilentJournal(t)
	c.Sleep(20 * time.Second)
	c.Net.Intercept = nil
	c.awaitCaughtUpWithNoRepair("old-c-1", "its one source was slow")
}
