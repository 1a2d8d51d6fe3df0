package sequencer_test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestPowerIsLostEverywhere(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, groupSize(seed))
		var writes protocol.Writes
		for range 4 {
			c.Sleep(c.Between(0, 8*time.Second))
			writes = append(writes, c.newWrite(nil))
			c.submit(writes[len(writes)-1])
			restart(c.sequencers...)
		}
		c.awaitHeads(2)
		c.expectOnce(writes)
	})
}

// Two of the four could be clones, whose originals make a majority with the silent one.
func TestFourOfFiveStartOnceTheLastIsReplacedByAnEmptyOne(t *testing.T) {
	c := newCluster(t, 1, 5)
	last := c.leader()
	last.PowerCut()
	for _, m := range c.sequencers {
		if m.Up() {
			restart(m)
		}
	}
	c.Sleep(10 * time.Second)
	for _, m := range c.sequencers {
		if m != last && !c.status(m).Recovering {
			t.Errorf("%s started on the word of peers that had not", m.Name)
		}
	}
	last.Disk.Wipe()
	last.Restart()
	c.save(c.newWrite(nil))
}

// A write is on the leader and one follower. That follower's disk goes back and the leader dies.
// Plain Raft would now elect one of the two that lack the write.
func TestAForgetfulFollowerWaitsForTheLeaderThatKnowsBetter(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, followers := c.leader(), c.followers()
	goBack := backup(followers[0])
	c.Net.Isolate(followers[1])
	write := c.newWrite(nil)
	c.save(write)

	leader.Kill()
	goBack()
	c.Net.Heal()
	c.expectSilence()
	if !c.status(followers[0]).Recovering {
		t.Fatal("it recovered from one peer alone")
	}
	leader.Restart()
	c.awaitHeads(2)
}

// The leader has one follower's acknowledgement of a write, and needs one more. That follower
// forgets the write, and recovers from three peers that never had it. If the leader could still
// get its second acknowledgement, a write would be admitted that three of five do not hold.
func TestAnAcknowledgementFromBeforeARestartCommitsNothing(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 5)
		leader, followers := c.leader(), c.followers()
		forgetful, late := followers[0], followers[1]
		goBack := backup(forgetful)
		reached := forgetful
		c.Net.Intercept = func(m sim.Message) bool {
			if m.Method == "raft-replicate" && m.From == leader && !m.Answer && m.To != reached {
				return false
			}
			return m.From != forgetful || m.To != leader || reached == forgetful
		}
		writes := protocol.Writes{c.newWrite(nil)}
		var verdicts *protocol.Verdicts
		c.Operator.Host.Go(func() {
			verdicts, _ = protocol.Submit.Call(t.Context(), c.Operator.Net, leader.Name, &writes, 5*time.Second)
		})
		c.Sleep(50 * time.Millisecond)
		reached = nil
		goBack()
		c.await("recovery", 5*time.Second, func() bool { return !c.status(forgetful).Recovering })
		c.Net.Cut(leader, forgetful)
		reached = late
		c.Sleep(time.Second)

		leader.Kill()
		late.Kill()
		c.Net.Intercept = nil
		if c.awaitHeads(3); verdicts != nil {
			c.expectOnce(writes)
		}
	})
}

func TestALostDiskIsRefilledFromPeers(t *testing.T) {
	for name, lose := range map[string]func(*sim.Disk){
		"empty":       (*sim.Disk).Wipe,
		"no term":     func(d *sim.Disk) { d.Remove("term") },
		"no segment":  func(d *sim.Disk) { d.Remove(segments(d)[0]) },
		"bad segment": func(d *sim.Disk) { d.FlipBit(segments(d)[0], 200) },
		"bad state":   func(d *sim.Disk) { d.FlipBit("snapshot", 900) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 3)
			write := c.newWrite(nil)
			c.Sleep(12 * time.Second)
			c.save(write)
			c.Sleep(4 * time.Second) // past a trim
			m := c.leader()
			m.Kill()
			lose(m.Disk)
			if _, err := sequencer.Check(m.Disk); !errors.Is(err, sequencer.ErrDamaged) && !errors.Is(err, sequencer.ErrNoLog) {
				t.Fatalf("Check: %v", err)
			}
			m.Restart()
			c.awaitCaughtUp(m)
			if summary, err := sequencer.Check(m.Disk); err != nil || summary.Size+1 < c.size() {
				t.Errorf("after the repair, at size %d: %v, %v", c.size(), summary, err)
			}
			c.except(m)[0].Kill()
			c.save(c.newWrite(nil))
		})
	}
}

func segments(d *sim.Disk) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.Snapshot())), func(name string) bool { return !strings.HasPrefix(name, "entries-") })
}

func TestTwoOfFiveDisksGoBackWhileAllAnswer(t *testing.T) {
	c := newCluster(t, 1, 5)
	leader, followers := c.leader(), c.followers()
	goBack := backup(leader, followers[0])
	c.Net.Partition(followers[2:], c.sequencers)
	c.save(c.newWrite(nil))
	c.Net.Heal()
	goBack()
	c.awaitHeads(3)
}

func TestEmptyFoldersNeverMakeALog(t *testing.T) {
	c := newCluster(t, 1, 3)
	survivor := c.leader()
	for _, m := range c.followers() {
		m.Kill()
		m.Disk.Wipe()
		m.Restart()
	}
	c.expectSilence()

	// The operator's way out is to vouch for the copy that is left.
	survivor.Kill()
	m := c.except(survivor)[0]
	m.Kill()
	m.Disk.Restore(survivor.Disk.Snapshot())
	for _, m := range c.sequencers {
		m.Restart()
	}
	c.Sleep(3 * time.Second)
	for _, m := range c.except(survivor) {
		c.awaitCaughtUp(m)
	}
	c.save(c.newWrite(nil))
}

func TestAFollowerThatFallsBehindATrimGetsASnapshot(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, followers := c.leader(), c.followers()
	c.Net.Isolate(followers[0])
	c.Sleep(20 * time.Second)
	write := c.newWrite(nil)
	c.save(write)
	c.Sleep(11 * time.Second)
	c.Net.Heal()
	c.awaitCaughtUp(followers[0])

	// The snapshot has the window of recent writes in it.
	c.Net.Isolate(followers[1])
	c.Sleep(time.Second)
	leader.Kill()
	c.Net.Heal()
	if c.leader() != followers[0] {
		t.Fatal("the follower with the shorter log was elected")
	}
	if verdict := c.submit(write).Each[0]; verdict != protocol.Conflict {
		t.Errorf("a repeated write got verdict %d", verdict)
	}
}

func TestASecondFaultComesDuringRecovery(t *testing.T) {
	for name, fault := range map[string]func(m *sim.Machine, n int){
		"power cut":   func(m *sim.Machine, n int) { m.Disk.Before(sim.AnyOp, n, m.PowerCut) },
		"disk error":  func(m *sim.Machine, n int) { m.Disk.FailOnce(sim.AnyOp, n) },
		"a full disk": func(m *sim.Machine, n int) { m.Disk.Fill(100 * n) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 3)
			m := c.followers()[0]
			goBack := backup(m)
			c.save(c.newWrite(nil))
			for n := range 40 {
				goBack()
				fault(m, n)
				c.Sleep(200 * time.Millisecond)
				m.Disk.Mend()
				m.PowerCut()
				if _, err := sequencer.Check(m.Disk); err != nil {
					t.Fatalf("after a fault at operation %d: %v", n, err)
				}
			}
			m.Restart()
			c.awaitCaughtUp(m)
		})
	}
}

func TestThePeerThatIsBeingCopiedDies(t *testing.T) {
	c := newCluster(t, 1, 5)
	write := c.newWrite(nil)
	c.submit(write)
	m := c.followers()[0]
	var donor *sim.Machine
	c.Net.Intercept = func(message sim.Message) bool {
		if message.Method == "raft-fetch" && donor == nil {
			donor = message.To
			donor.Kill()
		}
		return true
	}
	m.Kill()
	m.Disk.Wipe()
	m.Restart()
	c.awaitHeads(2)
	if c.awaitCaughtUp(m); donor == nil {
		t.Fatal("nothing was fetched")
	}
	c.expectOnce(protocol.Writes{write})
}

func TestALeaderWhoseDiskFailsStops(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leader()
	var exit error
	leader.OnExit = func(err error) { exit = err }
	leader.Disk.FailFrom(sim.Sync, 0)
	if c.save(c.newWrite(nil)); exit == nil {
		t.Error("it carried on")
	}

	// A read that fails says nothing of what the disk holds, so nothing is replaced.
	before := leader.Disk.Snapshot()
	leader.Disk.FailFrom(sim.Read, 2)
	exit = nil
	leader.Restart()
	if c.Sleep(time.Second); exit == nil || !maps.EqualFunc(before, leader.Disk.Snapshot(), slices.Equal) {
		t.Errorf("after a failed read, it changed its folder or carried on: %v", exit)
	}
}
