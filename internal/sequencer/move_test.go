package sequencer_test

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

var successor = kt.Hash{2}

// populate saves some labels, and returns them. It starts a mover that asks for no hold.
func (c *cluster) populate(n int) protocol.Writes {
	c.Operator.Host.Go(func() { c.attend(func() bool { return true }) })
	return c.populateUnattended(n)
}

// attend reports as often as a real mover does, while it is alive.
func (c *cluster) attend(alive func() bool) {
	for ; alive(); c.Sleep(c.log.Period / 8) {
		call(c, protocol.Sweep, &protocol.Swept{Partitions: []epoch.Partition{3}, Hold: new(epoch.EndRank)})
	}
}

func (c *cluster) populateUnattended(n int) (labels protocol.Writes) {
	for range n {
		labels = append(labels, c.newWrite(nil))
	}
	_, err := call(c, protocol.Submit, &labels)
	c.must(err)
	c.awaitHeads(2)
	c.Operator.Host.Go(c.keepAcknowledging)
	return labels
}

// keepAcknowledging renews the voters' leases, as real replicas do.
func (c *cluster) keepAcknowledging() {
	for last := new(protocol.Promise); ; c.Sleep(time.Second) {
		var renewal protocol.Renewal
		for _, v := range c.voters {
			renewal.Leaseholders = append(renewal.Leaseholders, protocol.Leaseholder{Name: v.Name, Horizon: last.Horizon, Voters: last.Voters.Serial})
		}
		if promise, err := call(c, protocol.Renew, &renewal); err == nil {
			last = promise
		}
	}
}

func (c *cluster) steer(plan protocol.Plan) {
	c.t.Helper()
	plan.Successor = successor
	_, err := call(c, protocol.Steer, &plan)
	c.must(err)
}

// sweep is one pass of a mover that has nothing to copy.
func (c *cluster) sweep(labels protocol.Writes) {
	head := c.head()
	var tombstones protocol.Writes
	for _, w := range labels {
		if bits.Rank(w.Hash) < head.Marks.Fenced && !c.ahead().labels[w.Hash].tombstoned {
			w.Kind, w.Checked = epoch.Tombstone, head.Size()
			tombstones = append(tombstones, w)
		}
	}
	if _, err := call(c, protocol.Submit, &tombstones); err == nil {
		c.awaitHeads(1)
		call(c, protocol.Sweep, &protocol.Swept{Partitions: []epoch.Partition{0, 1, 2, 3}, Rank: head.Marks.Fenced})
	}
}

func TestAMoveFromDeclarationToSeal(t *testing.T) {
	c := newCluster(t, 1, 3)
	labels := c.populate(200)
	seal := func() protocol.Verdict {
		w := c.newWrite(nil)
		w.Kind = epoch.Seal
		return c.submit(w).Each[0]
	}
	sweepTo := func(rank epoch.Rank) {
		c.await("the sweep", time.Minute, func() bool { c.sweep(labels); return c.head().Marks.Swept == rank })
	}

	c.steer(protocol.Plan{Rate: 20, Until: epoch.EndRank / 4})
	if _, err := call(c, protocol.Steer, &protocol.Plan{Successor: kt.Hash{3}}); !api.Is(err, api.Forbidden) {
		t.Errorf("a second successor: %v", err)
	}
	sweepTo(epoch.EndRank / 4)
	c.steer(protocol.Plan{Until: epoch.EndRank, Paused: true})
	if c.Sleep(10 * time.Second); c.head().Marks.Announced != epoch.EndRank/4 || seal() != protocol.Premature {
		t.Fatalf("paused at a quarter, the marks are %+v", c.head().Marks)
	}

	c.steer(protocol.Plan{Until: epoch.EndRank})
	sweepTo(epoch.EndRank)
	if verdict := seal(); verdict != protocol.Admitted {
		t.Fatalf("the seal got verdict %d", verdict)
	}
	c.await("the final head", 5*time.Second, func() bool { return c.head().Final })
	restart(c.sequencers...)
	c.expectSilence()
	if v := c.submit(c.newWrite(nil)); v.Each[0] != protocol.Sealed || v.Position != c.head().Position || !c.status(c.leader()).Sealed {
		t.Errorf("a write to the sealed log got %+v", v)
	}
}

// watchLeases asks for leases all the time, and fails the test if the fence breaks one.
func (c *cluster) watchLeases(t *testing.T) {
	type lease struct {
		announced epoch.Rank
		expires   time.Duration
	}
	var leases []lease
	for _, m := range c.sequencers { // whoever believes that it leads
		c.Operator.Host.Go(func() {
			for ; ; c.Sleep(100 * time.Millisecond) {
				asked := c.Elapsed()
				if p, err := protocol.Lease.Call(t.Context(), c.Operator.Net, m.Name, &rpc.None{}, time.Second); err == nil {
					leases = append(leases, lease{p.Horizon, asked + p.Duration})
				}
			}
		})
	}
	c.Operator.Host.Go(func() {
		for ; ; c.Sleep(20 * time.Millisecond) {
			fenced := c.ahead().last.Marks.Fenced
			for _, l := range leases {
				if fenced > l.announced && c.Elapsed() < l.expires {
					t.Errorf("at %v the fence is at %d, despite %+v", c.Elapsed(), fenced, l)
					return
				}
			}
		}
	})
}

func TestTheFenceBreaksNoLease(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, groupSize(seed))
		labels := c.populate(200)
		c.watchLeases(t)
		c.Sleep(time.Second)
		c.steer(protocol.Plan{Rate: 10, Until: epoch.EndRank})
		c.log.IdleLease = time.Second // too late for those already granted
		for round := 0; c.head().Marks.Fenced < epoch.EndRank; round++ {
			if c.sweep(labels); round%25 == int(seed%25) {
				losses[c.Rand.IntN(len(losses))].lose(c, c.leader())
				c.awaitHeads(2)
				c.mend()
			}
			if c.head().Marks.Fenced > epoch.EndRank/2 { // the fence then wants ranks that were only just announced
				call(c, protocol.Steer, &protocol.Plan{Successor: successor, Until: epoch.EndRank})
			}
			if c.Sleep(10 * time.Millisecond); c.Elapsed() > 5*time.Minute {
				t.Fatalf("the move is stuck at %+v", c.head().Marks)
			}
		}
	})
}

func TestTheFenceWaitsForAMoverOnlyWhileItAsks(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.populate(200)
	c.steer(protocol.Plan{Until: epoch.EndRank})
	const hold = epoch.EndRank / 3
	holdFor := func(done func() bool) {
		c.await("the hold", time.Minute, func() bool {
			_, err := call(c, protocol.Sweep, &protocol.Swept{Partitions: []epoch.Partition{0}, Hold: new(hold)})
			c.must(err)
			return done()
		})
	}
	holdFor(func() bool { return c.head().Marks.Fenced > 0 })
	until := c.head().Size() + 5
	if holdFor(func() bool { return c.head().Size() >= until }); c.head().Marks.Fenced != hold {
		t.Fatalf("the fence is at %d, with a hold at %d", c.head().Marks.Fenced, hold)
	}
	c.await("the end of the hold", 5*time.Second, func() bool { return c.head().Marks.Fenced > hold })
}

func TestTheFenceStandsWhileNoMoverLives(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.populateUnattended(200)
	alive := true
	attend := func() { c.attend(func() bool { return alive }) }
	c.Operator.Host.Go(attend)
	c.steer(protocol.Plan{Rate: 2, Until: epoch.EndRank})
	c.await("the fence", time.Minute, func() bool { return c.head().Marks.Fenced > 0 })
	alive = false
	c.awaitHeads(4)
	stood := c.head().Marks.Fenced
	c.awaitHeads(5)
	c.leader().Kill() // its heir has never heard from a mover
	if c.awaitHeads(5); c.head().Marks.Fenced != stood {
		t.Fatalf("the fence ran on from %d to %d", stood, c.head().Marks.Fenced)
	}
	alive = true
	c.Operator.Host.Go(attend)
	c.await("the fence to go on", 5*time.Second, func() bool { return c.head().Marks.Fenced > stood })
}

func TestANewLeaderNeedNotWaitOutALease(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.populate(200)
	c.steer(protocol.Plan{Rate: 2, Until: epoch.EndRank})
	c.await("the fence", time.Minute, func() bool { return c.head().Marks.Fenced > 0 })
	c.Sleep(12 * time.Second)
	c.leader().Kill()
	c.awaitHeads(1)
	before := c.head().Marks.Fenced
	if c.awaitHeads(1); c.head().Marks.Fenced == before {
		t.Error("the fence stood still under the new leader")
	}
}

func TestAMoveAtRestGrantsIdleLeasesAndOutlastsThem(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 3)
		labels := c.populate(200)
		c.watchLeases(t)
		moveOn := func(plan protocol.Plan, done func(epoch.Marks) bool) {
			c.steer(plan)
			if seed%2 == 1 { // the next leader may have restarted, or have heard of the rest only by a snapshot
				losses[c.Rand.IntN(len(losses))].lose(c, c.leader())
				c.awaitHeads(2)
				c.mend()
			}
			c.await("the fence", 2*time.Minute, func() bool { c.sweep(labels); return done(c.head().Marks) })
		}
		expectIdleLease := func() {
			c.await("a whole lease that leaves out the fenced ranks", 20*time.Second, func() bool {
				promise, err := call(c, protocol.Lease, &rpc.None{})
				return err == nil && promise.Duration == c.log.IdleLease && promise.Horizon >= c.head().Marks.Fenced
			})
		}
		moveOn(protocol.Plan{Rate: 10, Until: epoch.EndRank / 8}, func(m epoch.Marks) bool { return m.Fenced == epoch.EndRank/8 })
		expectIdleLease()
		if horizon := c.status(c.leader()).Clearing.Horizon; horizon != epoch.EndRank/8 {
			t.Errorf("a trial at rest has its horizon at %d", horizon)
		}
		moveOn(protocol.Plan{Rate: 10, Until: epoch.EndRank}, func(m epoch.Marks) bool { return m.Fenced > epoch.EndRank/4 })
		c.steer(protocol.Plan{Rate: 10, Until: epoch.EndRank, Paused: true})
		expectIdleLease()
		moveOn(protocol.Plan{Until: epoch.EndRank}, func(m epoch.Marks) bool { return m.Fenced == epoch.EndRank })
	})
}
