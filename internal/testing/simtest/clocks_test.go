package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// A server that runs unknown to the leader, as a clone does, needs one clock of three to have kept time: the server's uptime, its wall clock, or the phone's.
// Here the other two have stood still since the server was cut off. It thaws as soon as a head has a tombstone,
// and the sound clock reads only that head's timestamp.
func TestAnyOneOfThreeClocksEndsALeaseBeforeTheFirstTombstone(t *testing.T) {
	for _, server := range []string{"old-c-1", "old-lookup-1"} {
		for _, sound := range []string{"uptime", "wall", "phone"} {
			t.Run(server+"/"+sound, func(t *testing.T) {
				thawAfterATombstone(t, server, sound)
			})
		}
	}
}

func thawAfterATombstone(t *testing.T, server, sound string) {
	c := start(t, 7, shape{logs: 2, sequencers: 3, movers: 1, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
	search := kt.SearchRequest{Label: []byte(c.accounts(1)[0])}.Encode()
	answers := func(phone time.Time) bool {
		return second(c.RoundTrip(ctx, server, &api.Request{Op: api.OpSearch, Body: search, Nonce: api.TimeNonce(phone)})) == nil
	}
	c.changeOld(func(l *layout.Log) { l.IdleLease = 30 * time.Second })
	c.Sleep(5 * time.Second)
	m := c.Machine(server)
	if c.Net.Isolate(m); !answers(c.Now()) {
		t.Fatal("a server that was cut off did not answer under its lease")
	}
	stopped, thaw := c.Now(), m.Resume
	if sound == "uptime" {
		m.Pause()
	} else {
		thaw = m.Freeze()
	}
	c.declareOff(server)
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	var moved time.Time
	c.eventually(2*time.Minute, "the silent server's label has moved", func() bool {
		state := status(c, protocol.ReplicaStatus, "old-a-1")
		moved = time.UnixMilli(int64(state.Timestamp))
		return state.Census.Labels > state.Census.Live
	})
	wall, phone := stopped, stopped
	switch sound {
	case "wall":
		wall = moved
	case "phone":
		phone = moved
	}
	m.Skew = wall.Sub(c.Now())
	if thaw(); answers(phone) {
		t.Error("it gave the moved label's old value")
	}
}

// withASequencerAway returns a cluster with one label and a lease of 40 s, whose old log is down to its leader and one follower.
func withASequencerAway(t *testing.T, seed uint64) (c *cluster, leader *sim.Machine, label string) {
	c = start(t, seed, shape{logs: 2, sequencers: 3, movers: 1, cells: []int{1, 1, 1}, bits: 2})
	label = c.accounts(1)[0]
	c.changeOld(func(l *layout.Log) { l.IdleLease = 40 * time.Second })
	c.Sleep(5 * time.Second)
	leader = c.leader("old")
	c.Net.Isolate(pick(c, slices.DeleteFunc(c.machines(c.Layout.Log("old").Sequencers), func(m *sim.Machine) bool { return m == leader })))
	return c, leader, label
}

// drift has a machine's wall clock and uptime gain together, in equal steps.
func (c *cluster) drift(m *sim.Machine, steps, gain, during time.Duration) {
	for range steps {
		c.Sleep(during / steps)
		m.Gain(gain / steps)
		m.Skew += gain / steps
	}
}

// moveWithoutAReplica moves a label amid some trouble while a replica is cut off, and wrongly declared off. A phone whose clock is slow by some time then asks that replica.
func (c *cluster) moveWithoutAReplica(label string, slow time.Duration, trouble func()) {
	c.Net.Isolate(c.Machine("old-c-1"))
	c.declareOff("old-c-1")
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	trouble()
	c.eventually(3*time.Minute, "all have moved", func() bool { return c.progress().Done })
	phone := c.phoneWithClock(func(now time.Time) string { return api.TimeNonce(now.Add(-slow)) }, "old-c-1")
	if a, err := phone.Lookup(ctx, []byte(label)); err == nil {
		c.t.Errorf("log %d gave the moved label's old value", a.Log.Index)
	}
}

func TestFastLeaderSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, leader, label := withASequencerAway(t, seed)
			c.moveWithoutAReplica(label, 0, func() {
				c.drift(leader, pick(c, []time.Duration{1, 5, 100}), c.Between(10*time.Second, 2*time.Minute), c.Between(2*time.Second, 20*time.Second))
			})
		})
	}
}

func TestALeaderWhoseClocksCatchUpStillWaitsOutALease(t *testing.T) {
	c, leader, label := withASequencerAway(t, 1)
	c.drift(leader, 400, -20*time.Second, 40*time.Second)
	c.moveWithoutAReplica(label, 30*time.Second, func() {
		c.Sleep(3 * time.Second)
		c.drift(leader, 100, 20*time.Second, 10*time.Second)
	})
}
