package simtest

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

func startWithThreeOfEach(t *testing.T) *cluster {
	c := start(t, 1, shape{logs: 1, sequencers: 3, witnesses: 3, cells: []int{1, 1, 1}, bits: 1})
	c.accounts(3)
	c.unattended = true
	return c
}

func (c *cluster) awaitFurtherHeads(within time.Duration) {
	c.t.Helper()
	size := c.logState("old").Head.Size
	c.eventually(within, "the log signs again", func() bool { return c.logState("old").Head.Size > size+1 })
}

// shakeHands gives some nodes' calls to each other a round trip, and a process's first of each method three.
func (c *cluster) shakeHands(roundTrip time.Duration, nodes []*layout.Node) {
	type connection struct {
		from, to any
		method   string
	}
	distant, opened := c.machines(nodes), map[connection]time.Duration{}
	c.Net.Delay = func(m sim.Message) time.Duration {
		if m.From == m.To || !slices.Contains(distant, m.From) || !slices.Contains(distant, m.To) || !m.From.Up() || !m.To.Up() {
			return 0
		} else if m.Answer {
			return roundTrip / 2
		}
		key := connection{m.From.Env(), m.To.Env(), m.Method}
		if _, open := opened[key]; !open {
			opened[key] = c.Elapsed() + 2*roundTrip
		}
		return roundTrip/2 + max(opened[key]-c.Elapsed(), 0)
	}
}

// The leader is in touch with every node by small calls, so no test of its links shows a fault.
func TestALeaderThatGetsNoBallotsHandsOver(t *testing.T) {
	c := startWithThreeOfEach(t)
	c.deafen(c.leader("old"))
	c.awaitFurtherHeads(20 * time.Second)
}

// Each sequencer's first calls to the cells and witnesses take three round trips, and so miss the limit of its probes.
func TestALeaderThatGetsNoBallotsHandsOverAtTheGreatestDistance(t *testing.T) {
	c := startWithThreeOfEach(t)
	c.shakeHands(250*time.Millisecond, c.Layout.Nodes())
	c.awaitFurtherHeads(20 * time.Second)
	c.deafen(c.leader("old"))
	c.awaitFurtherHeads(25 * time.Second)
}

// deafen loses the ballots that are sent to a sequencer.
func (c *cluster) deafen(deaf *sim.Machine) {
	c.Net.Intercept = func(m sim.Message) bool {
		return m.To != deaf || m.Method != protocol.Vote.Name && m.Method != "sequencer-reach"
	}
	c.Sleep(2 * time.Second)
}

func TestAColdStartEndsIfAnySequencerReachesTheWitnesses(t *testing.T) {
	for able := range 3 {
		t.Run("", func(t *testing.T) {
			c := startWithThreeOfEach(t)
			log := c.Layout.Log("old")
			sequencers := c.machines(log.Sequencers)
			c.Net.Partition(slices.Delete(slices.Clone(sequencers), able, able+1), c.machines(log.Witnesses))
			restartAll(sequencers)
			c.Sleep(5 * time.Second)
			c.awaitFurtherHeads(30 * time.Second)
		})
	}
}

// The new leader's first call to its peers is late, so it first takes the log for one that has had a cold start.
func TestLeasesOutlastDistantElectionsWhileMostWitnessesAreDown(t *testing.T) {
	c := startWithThreeOfEach(t)
	c.shakeHands(150*time.Millisecond, c.Layout.Log("old").Sequencers)
	c.Sleep(5 * time.Second)
	for _, m := range c.machines(c.Layout.Log("old").Witnesses[:2]) {
		m.Kill()
	}
	c.Sleep(3 * time.Second)
	c.leader("old").Kill()
	c.Sleep(6 * time.Second)
	if _, err := protocol.Lease.Call(ctx, c.Machine("old-a-1").Env().Net, c.leader("old").Name, &rpc.None{}, time.Second); err != nil {
		t.Errorf("the new leader grants no lease: %v", err)
	}
}

// A sequencer of 0.6.0 lacks the call, and would never pass the lead on again.
func TestTheLeadGoesToNoSequencerThatCannotSayWhetherItIsFit(t *testing.T) {
	c := startWithThreeOfEach(t)
	log, leader := c.Layout.Log("old"), c.leader("old")
	for _, m := range c.machines(log.Sequencers) {
		rpc.Method[struct{}, rpc.None]{Name: "sequencer-fitness", Callers: []layout.Role{layout.Sequencer}}.Handle(m.Env().Mux, func(context.Context, *struct{}) (*rpc.None, error) {
			return nil, api.UnknownCall.Refusal("sequencer-fitness")
		})
	}
	term := c.logState("old").Term
	for _, m := range c.machines(log.Witnesses[:2]) {
		m.Kill()
	}
	if c.Sleep(30 * time.Second); c.logState("old").Term != term {
		t.Errorf("%s has handed over", leader.Name)
	}
}

func TestAVoterSaysThatItIsNotCounted(t *testing.T) {
	for lost, want := range map[string]string{"identify-process": "at its address", protocol.Vote.Name: "its ballots"} {
		t.Run(lost, func(t *testing.T) {
			c := startWithThreeOfEach(t)
			voter := c.Machine("old-a-1")
			c.Net.Intercept = func(m sim.Message) bool { return m.From != voter || m.Method != lost }
			voter.Restart()
			c.Sleep(15 * time.Second)
			if got := status(c, protocol.ReplicaStatus, voter.Name).Uncounted; !strings.Contains(got, want) {
				t.Errorf("it says %q", got)
			}
			c.Net.Intercept = nil
			c.eventually(10*time.Second, "it counts again", func() bool { return status(c, protocol.ReplicaStatus, voter.Name).Uncounted == "" })
		})
	}
}
