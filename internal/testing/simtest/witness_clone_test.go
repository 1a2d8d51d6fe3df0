package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// The leader keeps its connection to the original, which goes on counting meanwhile.
func TestAWitnessThatIsClonedAtOneAddressIsSeatedOnceItsOriginalIsOff(t *testing.T) {
	c, label, witnesses := startWitnessed(t, 1, 3)
	restartAll(c.clone(witnesses[:1]))
	c.Net.Isolate(witnesses[1])
	c.saveAndWait(label, 10*time.Second)
	c.Net.Heal()
	c.scrap(witnesses[:1])
	c.eventually(20*time.Second, "the clone has joined", func() bool { return status(c, protocol.WitnessStatus, witnesses[0].Name).Joined })
	c.Net.Isolate(witnesses[1])
	c.saveAndWait(label, 0)
}

func TestAWitnessWhoseSeatHasGoneToItsCloneIsNotReady(t *testing.T) {
	c, label, witnesses := startWitnessed(t, 1, 3)
	original := witnesses[0]
	joined := func() bool { // the operator stays connected to the original
		state := status(c, protocol.WitnessStatus, original.Name)
		return state.Incarnation == 0 || state.Joined
	}
	joined()
	restartAll(c.clone(witnesses[:1]))
	c.Net.Partition([]*sim.Machine{original}, c.machines(c.Layout.Log("old").Sequencers))
	c.saveAndWait(label, 10*time.Second)
	c.Net.Heal()
	c.eventually(20*time.Second, "the original knows that it does not count", func() bool { return !joined() })
	c.scrap([]*sim.Machine{c.Machine(original.Name)})
	c.eventually(20*time.Second, "the original has its seat again", joined)
}

func TestOneStaleSequencerDoesNotMakeAWitnessUnready(t *testing.T) {
	c, label, witnesses := startWitnessed(t, 1, 3)
	leader := c.leader("old")
	followers := slices.DeleteFunc(c.machines(c.Layout.Log("old").Sequencers), func(m *sim.Machine) bool { return m == leader })
	c.Net.Partition(followers[:1], []*sim.Machine{leader, followers[1]})
	witnesses[0].Restart()
	c.saveAndWait(label, 10*time.Second)
	c.Net.Partition(witnesses[:1], []*sim.Machine{leader})
	for range 300 {
		if c.Sleep(100 * time.Millisecond); !status(c, protocol.WitnessStatus, witnesses[0].Name).Joined {
			t.Fatalf("at %v, a witness that has its seat is not ready", c.Elapsed())
		}
	}
}

// The first copy stands for nodes that were restored with their memory.
func TestEmptiedWitnessesLetNoSecondCopyOfALogSign(t *testing.T) {
	c, label, witnesses := startWitnessed(t, 1, 3)
	first := c.keepersOf("old")
	c.Net.Partition(first, append(witnesses, c.Machine(c.Operator.Self.Name)))
	c.Sleep(5 * time.Second)
	copies := c.clone(first)
	c.Net.Partition(first, copies)
	restartAll(copies)
	c.saveAndWait(label, 5*time.Second)
	c.scrap(copies)
	for _, m := range witnesses {
		restore(m, nil)
	}
	c.Net.Heal()
	c.Sleep(30 * time.Second)
	c.expectNoHead("unless another copy of it runs")
}
