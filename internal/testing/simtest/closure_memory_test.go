package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// leadAfterRestart restarts a follower of the old log, and then pauses each other leader until that one is elected.
func (c *cluster) leadAfterRestart() {
	sequencers := c.machines(c.Layout.Log("old").Sequencers)
	restarted := sequencers[0]
	if restarted == c.leader("old") {
		restarted = sequencers[1]
	}
	restarted.PowerCut()
	restarted.Restart()
	for range 50 {
		c.Sleep(10 * time.Second)
		leader := c.leader("old")
		if leader == restarted {
			return
		}
		leader.Pause()
		c.Sleep(5 * time.Second)
		leader.Resume()
	}
	c.t.Fatal("the restarted sequencer never led")
}

func TestARestartedSequencerRemembersAClosure(t *testing.T) {
	c, _, witnesses := startWitnessed(t, 1, 3)
	c.setClosure(protocol.Closed, witnesses...)
	c.Sleep(5 * time.Second)
	for _, m := range witnesses {
		c.Net.Isolate(m)
	}
	c.leadAfterRestart()
	c.expectNoLease(5 * time.Second)
}

func TestARestartedSequencerRemembersThatAClosureWasOutvoted(t *testing.T) {
	c, _, witnesses := startWitnessed(t, 1, 3)
	c.setClosure(protocol.Closed, witnesses[0]) // as if it had missed a cancellation
	c.Sleep(5 * time.Second)
	c.Net.Isolate(witnesses[1])
	c.leadAfterRestart()
	c.must(second(protocol.Lease.Call(ctx, c.Operator.Net, c.leader("old").Name, &rpc.None{}, time.Second)))
}

func TestALeaderThatMissedACancellationHandsOver(t *testing.T) {
	c, label, witnesses := startWitnessed(t, 1, 3)
	c.setClosure(protocol.Closed, witnesses...)
	c.Sleep(5 * time.Second)
	c.leadAfterRestart()
	c.Net.Partition([]*sim.Machine{c.leader("old")}, witnesses[:2])
	c.setClosure(protocol.Open, witnesses...)
	c.Sleep(30 * time.Second)
	c.saveAndWait(label, 0)
}

// The followers miss the closure, and the cut then shifts to the leader, at each phase of their polls.
func TestAClosedLogsHeirGrantsNoLease(t *testing.T) {
	for phase := range 12 {
		c, _, witnesses := startWitnessed(t, uint64(phase), 3)
		sequencers, leader := c.machines(c.Layout.Log("old").Sequencers), c.leader("old")
		cutFrom := func(leaders bool) {
			c.Net.Intercept = func(m sim.Message) bool {
				return !slices.Contains(witnesses, m.To) || !slices.Contains(sequencers, m.From) || (m.From == leader) != leaders
			}
		}
		cutFrom(false)
		c.setClosure(protocol.Closed, witnesses...)
		c.Sleep(5*time.Second + time.Duration(phase)*250*time.Millisecond)
		c.Net.Partition([]*sim.Machine{leader}, witnesses)
		c.Sleep(c.Between(0, 6*time.Second))
		cutFrom(true)
		for range 200 {
			c.Sleep(50 * time.Millisecond)
			if _, err := protocol.Lease.Call(ctx, c.Operator.Net, c.leader("old").Name, &rpc.None{}, time.Second); err == nil {
				t.Fatalf("in phase %d, %s has granted a lease", phase, c.leader("old").Name)
			}
		}
	}
}

func TestAClosureOutlivesTheOnlySequencerThatReachedTheWitnesses(t *testing.T) {
	c, _, witnesses := startWitnessed(t, 1, 3)
	leader := c.leader("old")
	c.Net.Partition(slices.DeleteFunc(c.machines(c.Layout.Log("old").Sequencers), func(m *sim.Machine) bool { return m == leader }), witnesses)
	c.setClosure(protocol.Closed, witnesses...)
	c.Sleep(8 * time.Second)
	leader.Kill()
	c.expectNoLease(20 * time.Second)
}

func TestAWitnessThatMissedACancellationCanCloseTheLogAgain(t *testing.T) {
	c, label, witnesses := startWitnessed(t, 1, 3)
	c.setClosure(protocol.Closed, witnesses[0]) // as if it had missed a cancellation
	c.Sleep(5 * time.Second)
	c.Net.Partition(c.machines(c.Layout.Log("old").Sequencers), witnesses[1:2])
	c.setClosure(protocol.Closed, witnesses[:2]...)
	c.Sleep(8 * time.Second)
	c.expectNoLease(5 * time.Second)

	c.setClosure(protocol.Open, witnesses[:2]...)
	c.saveAndWait(label, 0)
}
