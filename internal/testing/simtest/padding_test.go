package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// padTo asks whoever leads the old log to pad it. Only that leader remembers the request.
func (c *cluster) padTo(size kt.Size) error {
	sequencers := layout.Names(c.Layout.Log("old").Sequencers)
	return second(protocol.Sweep.CallAny(ctx, c.Operator.Net, new(rpc.Rotation), sequencers, &protocol.Swept{PadTo: size}, time.Second))
}

// Most cells hold each entry of the padding before it is signed, so the replicas alone know where the log may end.
// Here the last head reaches only a lookup server, which then dies, and every sequencer and witness loses its disk.
func TestAReseededLogDoesNotForkFromASilentLookupServer(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, witnesses: 3, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
	log, label := c.Layout.Log("old"), c.accounts(3)[0]
	lookup := c.machines(log.Lookups)[0]
	c.distanceWitnesses(70 * time.Millisecond) // so that one reservation covers many entries
	c.Sleep(2 * time.Second)
	c.declareAMove()
	withheld := c.oracle.last["old"] + 10
	c.Net.Intercept = func(m sim.Message) bool {
		var feed epoch.Feed
		if m.Method != protocol.Pull.Name || !m.Answer || m.To.Name == lookup.Name || wire.Parse(m.Body, &feed) != nil {
			return true
		}
		return len(feed.Heads) == 0 || feed.Heads[len(feed.Heads)-1].Size() < withheld
	}
	c.must(c.padTo(withheld + 100))
	c.eventually(5*time.Second, "the lookup server has a withheld head", func() bool {
		return status(c, protocol.ReplicaStatus, lookup.Name).Head.Size >= withheld
	})
	c.loseSequencers("old")
	held, reserved := status(c, protocol.ReplicaStatus, "old-b-1").Head.Size, status(c, protocol.WitnessStatus, "old-witness-1").Reserved.Size
	if held >= withheld || reserved <= withheld {
		t.Fatalf("size %d was withheld, but a replica has %d, and a witness has reserved %d", withheld, held, reserved)
	}
	lookup.Kill()
	c.Net.Intercept = nil
	for _, m := range c.machines(log.Witnesses) {
		m.Kill()
		m.Disk.Wipe()
		c.revive(m)
	}
	c.Sleep(10 * time.Second)
	c.must(c.reseed("old", c.machines(log.Sequencers)))
	for _, m := range c.machines(log.Sequencers) {
		c.revive(m)
	}
	// The operator vouches, and the oracle checks each signature.
	signed := c.oracle.last["old"]
	c.eventually(time.Minute, "the log signs a new head", func() bool { return c.oracle.last["old"] > signed })
	c.revive(lookup)
	c.saveAndWait(label, 0)
	c.finish()
}

// TestPaddingSeeds strikes a log at random steps of its padding, while phones write.
func TestPaddingSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := threeRegions
			s.logs, s.lookups, s.bits = 1, 3, 2
			c := newRegions(t, sim.New(t, seed), s)
			c.truthful = true
			c.awaitServing()
			labels := c.accounts(4)
			c.declareAMove()
			load := &crowd{cluster: c}
			load.every(time.Second, func() { c.save(c.newPhone(), pick(c, labels)) })
			load.every(300*time.Millisecond, func() { c.padTo(c.oracle.last["old"] + kt.Size(c.Rand.IntN(40))) })
			for range 4 {
				c.Sleep(c.Between(0, 2*time.Second))
				pick(c, []func(){
					func() { c.leader("old").PowerCut() },
					func() { pick(c, c.machines(c.Layout.Nodes())).PowerCut() },
					func() { c.coldStart("old") },
					func() { c.cutOff(pick(c, s.regions)) },
					func() { c.loseSequencers("old"); c.reseedAll("old") },
				})()
				c.Sleep(c.Between(0, 3*time.Second))
				c.Net.Heal()
				c.reviveAll()
				for range 3 { // which gives a restarted witness the time to be seated
					signed := c.oracle.last["old"]
					c.eventually(time.Minute, "the log signs again", func() bool { return c.oracle.last["old"] > signed })
				}
			}
			load.stop()
			c.finish()
		})
	}
}

func TestAPauseStopsThePaddingOfAnInterruptedSeal(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 1, cells: []int{1}, bits: 2})
	c.Sleep(2 * time.Second)
	c.declareAMove()
	growth := func() kt.Size {
		c.Sleep(2 * time.Second)
		before := c.oracle.last["old"]
		c.Sleep(2 * time.Second)
		return c.oracle.last["old"] - before
	}
	usual := growth()
	c.must(c.padTo(60_000))
	padding := growth()
	c.must(c.operator.Pause(ctx, "old"))
	if paused := growth(); padding <= 2*usual || paused > usual+1 {
		t.Errorf("the log grew by %d entries, by %d with padding, and by %d after the pause", usual, padding, paused)
	}
}
