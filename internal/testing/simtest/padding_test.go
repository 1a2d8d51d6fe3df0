package simtest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// padTo asks whoever leads the old log to pad it. Only that leader remembers the request.
func (c *cluster) padTo(size kt.Size) error {
	sequencers := layout.Names(c.Layout.Log("old").Sequencers)
	return second(protocol.Sweep.CallAny(ctx, c.Operator.Net, new(rpc.Rotation), sequencers, &protocol.Swept{PadTo: size}, time.Second))
}

func TestTheLongestPaddingTakesTwoMinutesAcrossRegions(t *testing.T) {
	const longest, sample = 1 << 16, 1 << 11
	s := threeRegions
	s.logs, s.lookups, s.cells = 1, 3, []int{1, 1, 1}
	c := newRegions(t, sim.New(t, 1), s)
	c.awaitServing()
	c.declareAMove()
	c.must(c.padTo(2 * sample))
	reached := func(size kt.Size) time.Duration {
		c.Until(time.Minute, func() bool { return c.oracle.last["old"] >= size })
		return c.Elapsed()
	}
	began := reached(protocol.MaxPadding)
	from := c.oracle.last["old"]
	if saved, err := c.save(c.newPhone(), "in the padding"); err != nil || saved.Size > from+sample {
		t.Errorf("an update was saved at size %d: %v", saved.Size, err)
	}
	took := (reached(from+sample) - began) * (longest / sample)
	if t.Log(took); took > 2*time.Minute {
		t.Errorf("%d entries would take %v", longest, took)
	}
	c.finish()
}

// loseSequencersInARun loses them once they have signed a run of padding, and sent it only to the named servers.
func (c *cluster) loseSequencersInARun(reached string) {
	c.declareAMove()
	c.Net.Intercept = func(m sim.Message) bool {
		var feed epoch.Feed
		run := m.Method == protocol.Pull.Name && m.Answer && wire.Parse(m.Body, &feed) == nil && len(feed.Epochs) > 1
		return !run || slices.Contains(strings.Fields(reached), m.To.Name)
	}
	target := c.oracle.last["old"] + 100
	c.must(c.padTo(target))
	c.Until(3*time.Second, func() bool { return c.oracle.last["old"] >= target })
	c.Sleep(50 * time.Millisecond)
	c.loseSequencers("old")
	if held := status(c, protocol.ReplicaStatus, "old-b-1").Cursor; c.oracle.last["old"] != target || held.Epochs > target-90 {
		c.t.Fatalf("the log has signed size %d, and a replica is at %v", c.oracle.last["old"], held)
	}
}

// A run of padding is signed before any cell holds it. Here it reaches only some servers before the sequencers are lost.
func TestAReseededLogKeepsThePaddingThatFewServersHave(t *testing.T) {
	for _, reached := range []string{"nobody", "old-lookup-1", "old-a-1", "old-a-1 old-a-2"} {
		t.Run(reached, func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: 3, witnesses: 3, lookups: 1, cells: []int{2, 2, 2}, bits: 2})
			c.unattended = true
			label := c.accounts(3)[0]
			c.loseSequencersInARun(reached)
			c.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Vote.Name }
			c.reseedAll("old")
			c.Sleep(10 * time.Second) // in which the servers show the leader their heads
			c.Net.Intercept = nil
			c.saveAndWait(label, 0)
			c.finish()
		})
	}
}

// startWithAForgottenRun loses every witness's disk too, so that only a lookup server knows of the run.
func startWithAForgottenRun(t *testing.T) *cluster {
	c := start(t, 1, shape{logs: 1, sequencers: 3, witnesses: 3, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
	c.loseSequencersInARun("old-lookup-1")
	for _, m := range c.machines(c.Layout.Log("old").Witnesses) {
		m.Kill()
		m.Disk.Wipe()
		c.revive(m)
	}
	c.Sleep(10 * time.Second)
	return c
}

func TestAReseededLogDoesNotForkFromASilentLookupServer(t *testing.T) {
	knownbug.Expect(t, "signed two roots")
	c := startWithAForgottenRun(t)
	c.machines(c.Layout.Log("old").Lookups)[0].Kill()
	if c.reseed("old", c.machines(c.Layout.Log("old").Sequencers)) == nil {
		for _, m := range c.machines(c.Layout.Log("old").Sequencers) {
			c.revive(m)
		}
		c.Sleep(10 * time.Second) // in which the operator vouches, and the oracle checks each signature
	}
}

func TestReseedingIsRefusedIfOnlyALookupServerKnowsOfARun(t *testing.T) {
	c := startWithAForgottenRun(t)
	if err := c.reseed("old", c.machines(c.Layout.Log("old").Sequencers)); err == nil {
		t.Error("the log was reseeded behind a head that a lookup server has")
	} else if !strings.Contains(err.Error(), "old-lookup-1") {
		t.Error(err)
	}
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

// The fault comes while a signed run of padding is on its way to some of the servers.
func TestALongRunOfPaddingSurvivesAFaultOnItsWay(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := start(t, seed, shape{logs: 1, sequencers: 3, witnesses: 3, lookups: 1, cells: []int{2, 1, 2}, followers: 1, bits: 2})
			c.truthful = true
			label := c.accounts(3)[0]
			c.declareAMove()
			log, reached := c.Layout.Log("old"), map[string]bool{}
			for _, n := range c.Layout.Nodes() {
				reached[n.Name] = c.Chance(0.3)
			}
			c.Net.Intercept = func(m sim.Message) bool {
				var feed epoch.Feed
				run := m.Method == protocol.Pull.Name && m.Answer && m.From.Role == layout.Sequencer && wire.Parse(m.Body, &feed) == nil && len(feed.Epochs) > 1
				return !run || reached[m.To.Name]
			}
			from := c.oracle.last["old"]
			c.must(c.padTo(from + 20 + kt.Size(c.Rand.IntN(protocol.MaxPadding))))
			c.Until(3*time.Second, func() bool { return c.oracle.last["old"] >= from+10 })
			c.Sleep(c.Between(0, pick(c, []time.Duration{10 * time.Millisecond, 300 * time.Millisecond})))
			fault := seed % 4
			switch fault {
			case 0:
				c.coldStart("old")
			case 1:
				c.leader("old").PowerCut()
			default:
				c.loseSequencers("old")
			}
			for _, m := range c.machines(log.Replicas()) {
				if fault%2 == 1 && c.Chance(0.7) {
					m.PowerCut()
					c.revive(m)
				}
			}
			c.Net.Intercept = nil
			if fault >= 2 {
				c.reseedAll("old")
			}
			c.Sleep(2 * time.Second)
			c.reviveAll()
			c.eventually(time.Minute, "an update is saved", func() bool { return second(c.save(c.newPhone(), label)) == nil })
			c.finish()
		})
	}
}
