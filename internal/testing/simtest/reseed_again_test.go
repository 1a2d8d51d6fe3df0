package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// startAheadOfVoters starts logs with a lookup cell that caches trails. The seed says whether they have witnesses, and signers whose signatures vary.
func startAheadOfVoters(t *testing.T, seed uint64) *cluster {
	compareTrails(t)
	c := newCluster(t, sim.New(t, seed), shape{
		logs: 2, sequencers: 3, movers: 1, witnesses: int(seed % 2), signers: seed&2 > 0, cells: []int{1, 2, 1}, lookupCells: []int{2}, bits: 2,
	})
	if c.replicaBudget = 1 << 20; c.signers != nil {
		c.signers.negates = func() bool { return c.Chance(0.5) }
	}
	c.awaitServing()
	return c
}

// The log is lost again before it has signed the head that it was bound to, or just after.
func TestReseedingTwiceBehindALookupCellSeeds(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		c := startAheadOfVoters(t, seed)
		load, phones := c.traffic(c.accounts(8))
		c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 1}))
		c.Sleep(c.Between(time.Second, 8*time.Second))
		last := c.feedOnly("old-d-1", pick(c, []string{"old-d-2", ""}), "new-a-1", "new-b-1", "new-b-2", "new-c-1", "new-d-1", "new-d-2")
		c.eventually(time.Minute, "the lookup cell is ahead", func() bool { return status(c, protocol.ReplicaStatus, "old-d-1").Cursor.Heads == last })
		c.Sleep(c.Between(0, 2*time.Second))
		for range 2 {
			c.loseSequencers("old")
			c.Sleep(2 * time.Second)
			c.Net.Intercept = nil
			c.reseedAll("old")
			c.Sleep(c.Between(0, 3*time.Second))
		}
		c.persist(func() error { return c.operator.Resume(ctx, "old") })
		c.migrate("old", operator.Pace{Rate: 4, Percent: 100})
		load.stop()
		c.finish()
		c.Sleep(2 * time.Second)
		c.checkClosing(phones)
	})
}

func TestAReseedSignsAgainAFinalHeadThatOnlyALookupCellHas(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		c := startAheadOfVoters(t, seed)
		load, phones := c.traffic(c.accounts(8))
		c.Net.Intercept = func(m sim.Message) bool {
			var feed epoch.Feed
			return m.Method != protocol.Pull.Name || !m.Answer || c.inLookupCell(m.To) || wire.Parse(m.Body, &feed) != nil ||
				len(feed.Heads) == 0 || !feed.Heads[len(feed.Heads)-1].Final
		}
		sealed := false
		c.Operator.Host.Go(func() { c.migrate("old", operator.Pace{Rate: 8}); sealed = true })
		c.eventually(time.Minute, "the lookup cell is sealed", func() bool { return status(c, protocol.ReplicaStatus, "old-d-1").Sealed })
		c.Sleep(c.Between(0, 3*time.Second))
		c.loseSequencers("old")
		c.Sleep(2 * time.Second)
		if c.Net.Intercept = nil; status(c, protocol.ReplicaStatus, "old-a-1").Sealed {
			t.Fatal("a voter has the final head")
		}
		c.reseedAll("old")
		c.eventually(time.Minute, "the seal ends", func() bool { return sealed && status(c, protocol.ReplicaStatus, "old-a-1").Sealed })
		load.stop()
		c.finish()
		c.Sleep(2 * time.Second)
		c.checkClosing(phones)
	})
}

// A seed with a root has an index that the running log takes a minute or more to reach.
func TestASeedWithARootThatMissedTheStartJoinsTheRunningLog(t *testing.T) {
	for step := range 12 {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			c := start(t, uint64(step), shape{logs: 1, sequencers: 3, witnesses: 1, cells: []int{1, 1, 1}, bits: 2})
			label, log := c.accounts(3)[0], c.Layout.Log("old")
			last, witness, sequencers := c.feedOnly("old-a-1"), c.Machine(log.Witnesses[0].Name), c.machines(log.Sequencers)
			c.eventually(time.Minute, "the witness has the head", func() bool { return status(c, protocol.WitnessStatus, witness.Name).Head.Size == last })
			c.loseSequencers("old")
			c.decommission("old-a-1")
			c.Sleep(2 * time.Second)
			c.Net.Intercept = nil
			c.revive(c.Machine("old-a-1"))
			c.eventually(time.Minute, "the first is reseeded", func() bool { return c.reseed("old", sequencers[:1]) == nil })
			putBack := backUp(sequencers[:1])
			sequencers[0].Disk.Wipe()
			restore(witness, nil)
			c.Sleep(time.Second)
			c.must(c.reseed("old", sequencers[1:]))
			c.reviveAll()
			c.Sleep(time.Duration(step) * 700 * time.Millisecond)
			if putBack(); step%2 == 1 {
				restartAll(sequencers[1:])
			}
			c.reviveAll()
			c.saveAndWait(label, 5*time.Second)
			sequencers[1].Kill()
			c.saveAndWait(label, 5*time.Second)
			c.reviveAll()
			c.finish()
		})
	}
}
