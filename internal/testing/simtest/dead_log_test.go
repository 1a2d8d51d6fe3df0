package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// expectNoLease asks every sequencer of the old log for a lease, over and over.
func (c *cluster) expectNoLease(during time.Duration) {
	c.t.Helper()
	for end := c.Elapsed() + during; c.Elapsed() < end; c.Sleep(20 * time.Millisecond) {
		for _, n := range c.Layout.Log("old").Sequencers {
			if _, err := protocol.Lease.Call(ctx, c.Operator.Net, n.Name, &rpc.None{}, 50*time.Millisecond); err == nil {
				c.t.Fatalf("at %v, %s granted a lease", c.Elapsed(), n.Name)
			}
		}
	}
}

func TestEmptiedWitnessesDoNotReopenALogThatIsClosedForGood(t *testing.T) {
	c, label, witnesses := startWitnessed(t, 1, 3)
	blank := witnesses[1].Disk.Snapshot()
	c.setClosure(protocol.ClosedForGood, witnesses[1:]...)
	c.Sleep(5 * time.Second)
	for _, m := range witnesses[1:] {
		restore(m, blank)
	}
	c.expectNoLease(10 * time.Second)
	c.expectStandstill(label)
}

func TestAWitnessThatWentBackDoesNotOutvoteAClosureForGood(t *testing.T) {
	c, _, witnesses := startWitnessed(t, 1, 3)
	before := witnesses[1].Disk.Snapshot()
	c.setClosure(protocol.ClosedForGood, witnesses[1])
	witnesses[1].PowerCut() // before the sequencers have heard it
	c.setClosure(protocol.ClosedForGood, witnesses[2])
	c.Sleep(7 * time.Second)
	restore(witnesses[1], before)
	c.expectNoLease(10 * time.Second)
}

func TestOneWitnessCannotEndALog(t *testing.T) {
	c, label, witnesses := startWitnessed(t, 1, 3)
	sound := witnesses[0].Disk.Snapshot()
	c.setClosure(protocol.ClosedForGood, witnesses[0])
	c.Sleep(5 * time.Second)
	c.saveAndWait(label, 0)

	// Once another has restarted too, the log cannot sign until the first is replaced. It still grants leases.
	witnesses[1].Kill()
	c.Sleep(7 * time.Second)
	witnesses[1].Restart()
	c.Sleep(5 * time.Second)
	c.must(second(protocol.Lease.Call(ctx, c.Operator.Net, c.leader("old").Name, &rpc.None{}, time.Second)))
	restore(witnesses[0], sound)
	c.expectNoHead("keyferry vouch old") // two of the three have now restarted
	c.vouchFor("old")
	c.saveAndWait(label, 0)
}

func TestARestartedSequencerGrantsNoLeaseBeforeItHasAskedTheWitnesses(t *testing.T) {
	for seed := range uint64(8) {
		shape := usual
		shape.sequencers, shape.witnesses = 5, 3
		c := start(t, seed, shape)
		witnesses, leader := c.machines(c.Layout.Log("old").Witnesses), c.leader("old")
		c.setClosure(protocol.Closed, witnesses[1:]...)
		c.Net.Isolate(witnesses[0])
		c.Sleep(7 * time.Second)
		for _, m := range c.machines(c.Layout.Log("old").Sequencers) {
			if m != leader {
				m.Kill()
				m.Restart()
				break
			}
		}
		c.Sleep(500 * time.Millisecond)
		leader.Kill()
		c.expectNoLease(3 * time.Second)
	}
}

func TestServersGiveUpTheirLeasesWhenTheLogEnds(t *testing.T) {
	for _, closure := range []protocol.Closure{protocol.Closed, protocol.ClosedForGood} { // the second halts it
		shape := witnessed
		shape.witnesses, shape.lookups = 3, 1
		c := start(t, 1, shape)
		label, witnesses := c.accounts(3)[0], c.machines(c.Layout.Log("old").Witnesses)
		c.Layout.Log("old").IdleLease = 2 * time.Minute
		c.Sleep(10 * time.Second)
		c.setClosure(closure, witnesses...)
		c.Sleep(7 * time.Second)
		if _, err := c.newPhone().Lookup(ctx, []byte(label)); err == nil {
			t.Errorf("after closure %d, a server gave a value as current", closure)
		}
		for _, n := range slices.Concat(c.Layout.Log("old").Replicas(), c.Layout.Log("old").Lookups) {
			state, err := protocol.ReplicaStatus.Call(ctx, c.Operator.Net, n.Name, &rpc.None{}, time.Second)
			if c.must(err); !state.Unleased {
				t.Errorf("after closure %d, %s has a lease", closure, n.Name)
			}
		}
	}
}
