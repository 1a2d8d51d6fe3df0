package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// movingAtFive returns a cluster in the middle of a move whose horizon covers every label, with leases of 30 s.
func movingAtFive(t *testing.T, cells ...int) (c *cluster, labels []string) {
	c = start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, lookups: 2, cells: cells, bits: 2})
	labels = c.accounts(200)
	c.changeOld(func(l *layout.Log) { l.IdleLease = 30 * time.Second })
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 5}))
	c.eventually(time.Minute, "some have moved", func() bool { return c.progress().Moved > 5 })
	return c, labels
}

// setApart parts some machines from all others but the operator's. It returns the others.
func (c *cluster) setApart(apart []*sim.Machine) (rest []*sim.Machine) {
	rest = slices.DeleteFunc(c.machines(c.Layout.Nodes()), func(m *sim.Machine) bool { return slices.Contains(apart, m) })
	c.Net.Partition(apart, rest)
	return rest
}

// replaceApart replaces machines that run on among those that are cut off, where the operator's calls still find them.
func (c *cluster) replaceApart(originals, apart []*sim.Machine) (replacements []*sim.Machine) {
	replacements = c.clone(originals)
	c.Net.Partition(replacements, append(slices.Clone(apart), c.Machine("operator")))
	restartAll(replacements)
	return replacements
}

// noneGivesAMovedValue asks some servers for every label, each second for a lease, with right clocks.
func (c *cluster) noneGivesAMovedValue(servers []*sim.Machine, labels []string) {
	c.t.Helper()
	for began := c.Elapsed(); c.Elapsed()-began < c.Layout.Log("old").IdleLease; c.Sleep(time.Second) {
		mark := status(c, protocol.SequencerStatus, c.leader("old").Name).Move.Marks.Swept
		moved := slices.DeleteFunc(slices.Clone(labels), func(label string) bool { return c.rankOf(label) >= mark })
		for _, m := range servers {
			if given := c.giving(m.Name, moved, c.Now()); len(given) > 0 {
				c.t.Fatalf("%s gave the old value of %d moved labels", m.Name, len(given))
			}
		}
	}
}

func TestReplacedVotersVouchForNoMovedLabel(t *testing.T) {
	for _, test := range []struct {
		name            string
		cells           []int
		apart, replaced []string
		off             []string
	}{
		{"one, beside another voter and a server", []int{1, 1, 1}, []string{"old-b-1", "old-c-1", "old-lookup-1"}, []string{"old-b-1"}, nil},
		{"one, beside a voter that is wrongly declared off", []int{1, 1, 1}, []string{"old-b-1", "old-c-1"}, []string{"old-b-1"}, []string{"old-c-1"}},
		{"two of three", []int{1, 1, 1}, []string{"old-b-1", "old-c-1"}, []string{"old-b-1", "old-c-1"}, nil},
		{"the only one", []int{1}, []string{"old-a-1"}, []string{"old-a-1"}, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			c, labels := movingAtFive(t, test.cells...)
			apart := c.machinesCalled(test.apart)
			c.setApart(apart)
			c.replaceApart(c.machinesCalled(test.replaced), apart)
			if c.Sleep(time.Second); test.off != nil {
				c.declareOff(test.off...)
			}
			c.noneGivesAMovedValue(apart, labels)
			c.Net.Heal()
			c.eventually(2*time.Minute, "all have moved", func() bool { return c.progress().Done })
		})
	}
}

// The other voter acknowledges the replacement, so the move goes on. It is then cut off with the replaced process.
func TestAReplacedVoterTakesNoWordOfAVoterThatKnowsBetter(t *testing.T) {
	c, labels := movingAtFive(t, 1, 1, 1)
	original, other := c.Machine("old-b-1"), c.Machine("old-c-1")
	apart := []*sim.Machine{original}
	rest := c.setApart(apart)
	replacements := c.replaceApart(apart, apart)
	c.Sleep(6 * time.Second)
	c.Net.Partition([]*sim.Machine{other}, slices.Concat(rest, replacements))
	c.Net.Mend(original, other)
	c.Net.Mend(other, original)
	before := c.progress().Moved
	c.noneGivesAMovedValue([]*sim.Machine{original, other}, labels)
	if moved := c.progress().Moved - before; moved < 50 {
		t.Errorf("only %d labels have moved meanwhile", moved)
	}
}

// The replaced process never hears that it is superseded, and goes on asking the leader for leases until the cut.
func TestASupersededVoterGetsNoLease(t *testing.T) {
	c, labels := movingAtFive(t, 1, 1, 1)
	original, other := c.Machine("old-b-1"), c.Machine("old-c-1")
	c.Net.Intercept = func(m sim.Message) bool {
		return m.From != original || m.Answer || m.Method == protocol.Lease.Name || m.Method == protocol.ReadFence.Name
	}
	apart := []*sim.Machine{original}
	c.replaceApart(apart, apart)
	c.Sleep(6 * time.Second)
	c.Net.Partition([]*sim.Machine{original, other}, append(c.machines(c.Layout.Log("old").Sequencers), c.Machine("old-a-1"), c.Machine("old-b-1")))
	c.noneGivesAMovedValue([]*sim.Machine{original, other}, labels)
}

func TestOneVotersRestartHoldsAMoveUpForNoLease(t *testing.T) {
	c, _ := movingAtFive(t, 1, 1, 1)
	before := c.progress().Moved
	c.Machine("old-b-1").Restart()
	if c.Sleep(10 * time.Second); c.progress().Moved < before+30 {
		t.Errorf("%d labels have moved in ten seconds", c.progress().Moved-before)
	}
}

func TestTheLeaderSaysWhenAMoveWaitsForLeasesAfterRestarts(t *testing.T) {
	for _, restarted := range [][]string{{"old-a-1", "old-b-1"}, {"old-seq-1", "old-seq-2"}} {
		c, _ := movingAtFive(t, 1, 1, 1)
		if c.leader("old").Name == "old-seq-3" && restarted[1] == "old-seq-2" { // a leader that runs on has nothing to wait for
			restarted[1] = "old-seq-3"
		}
		waits := func() bool { return status(c, protocol.SequencerStatus, c.leader("old").Name).Clearing.AwaitsLeases }
		before := waits()
		restartAll(c.machinesCalled(restarted))
		if c.Sleep(15 * time.Second); before || !waits() {
			t.Errorf("around the restart of %v, it said %t and %t", restarted, before, waits())
		}
		c.eventually(30*time.Second, "the wait ends", func() bool { return !waits() })
		c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
	}
}

// A lookup server is started on a new machine, and the old one is stopped afterwards.
func TestAProcessDoesNotResignForItsSuccessor(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
	labels, original := c.accounts(8), c.Machine("old-lookup-1")
	c.changeOld(func(l *layout.Log) { l.IdleLease = 2 * time.Minute })
	original.Restart() // so that it is the cluster's last
	c.awaitServing()
	first := c.lastLookup.Router().Follower
	c.Net.Intercept = func(m sim.Message) bool { return m.Method != "address-holder" } // or the original would exit by itself
	original.Clone().Restart()
	c.Sleep(5 * time.Second)
	original.Env().Host.Go(func() { c.must(first.Resign(ctx)) })
	c.Sleep(time.Second)
	original.Kill()
	thawAndAsk := c.suspend("old-lookup-1")
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.awaitStandstill()
	thawAndAsk(labels)
}

func (c *cluster) machinesCalled(names []string) (machines []*sim.Machine) {
	for _, name := range names {
		machines = append(machines, c.Machine(name))
	}
	return machines
}

// The leader runs on, and so has no lease to wait for.
func TestTwoFollowersRestartsHoldAMoveUpForNoLease(t *testing.T) {
	c, _ := movingAtFive(t, 1, 1, 1)
	leader := c.leader("old")
	restartAll(slices.DeleteFunc(c.machines(c.Layout.Log("old").Sequencers), func(m *sim.Machine) bool { return m == leader }))
	before := c.progress().Moved
	c.Sleep(15 * time.Second)
	if waits := status(c, protocol.SequencerStatus, c.leader("old").Name).Clearing.AwaitsLeases; waits || c.progress().Moved < before+45 {
		t.Errorf("%d labels have moved in 15 s, and the leader says that it waits: %t", c.progress().Moved-before, waits)
	}
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
}
