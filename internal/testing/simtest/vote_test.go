package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestAReplicaRestartsBesideADeadCell(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		c := start(t, 1, threeWholeCells)
		c.accounts(3)
		c.Machine("old-c-1").PowerCut()
		c.saveAndWait("user-0", time.Second)
		m := c.Machine("old-a-1")
		if m.Kill(); emptied {
			m.Disk.Wipe()
		}
		m.Restart()
		c.saveAndWait("user-0", 0)
	}
}

// The leader still has the replica's vote on an epoch that its disk has lost.
func TestAReplicaHasNoVoteUntilItHoldsTheEpochAfterTheLeadersHead(t *testing.T) {
	c := start(t, 1, threeWholeCells)
	m := c.Machine("old-a-1")
	c.Machine("old-c-1").PowerCut()
	c.Machine("old-b-1").PowerCut()
	c.Sleep(3 * time.Second)
	c.Net.Intercept = func(message sim.Message) bool { return message.Method != protocol.Pull.Name }
	m.Kill()
	files := m.Disk.Snapshot()
	for name := range files {
		if name > "journal" && name < "k" {
			files[name] = files[name][:len(files[name])-60] // past the last mark, into the epoch
		}
	}
	m.Disk.Restore(files)
	m.Restart()
	c.expectWaiting(m.Name, "to vote")
	if state := status(c, protocol.ReplicaStatus, m.Name); state.Voting || state.Cursor.Epochs != c.oracle.last["old"] {
		t.Fatalf("it is at %+v, and has its vote: %v", state.Cursor, state.Voting)
	}
	c.Net.Intercept = nil
	c.eventually(10*time.Second, "it votes", func() bool {
		state := status(c, protocol.ReplicaStatus, m.Name)
		return state.Voting && state.Waiting == ""
	})
}

func TestAReplicaSaysWhichCellAColdStartWaitsFor(t *testing.T) {
	c := start(t, 1, threeWholeCells)
	c.accounts(3)
	c.coldStart("old")
	c.Machine("old-c-1").PowerCut()
	c.expectWaiting("old-a-1", "cell c")
	c.expectStandstill("user-0")
}
