package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// A wrong lease may show only in the moment after a tombstone, before the sweep is known to have
// passed. So each label is asked for again and again, at a replica that has been left behind.
func TestAStaleReplicaIsNoLaterThanTheFirstTombstone(t *testing.T) {
	for name, leaveBehind := range map[string]func(*cluster){
		"cut off": func(c *cluster) { c.strand("old-c-1") },
		"with leases but no heads": func(c *cluster) {
			c.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Pull.Name || m.To.Name != "old-c-1" }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 5, shape{logs: 2, sequencers: 3, movers: 1, cells: []int{1, 1, 1}, bits: 2})
			labels := c.accounts(8)
			c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 2}))
			leaveBehind(c)
			load := c.pester(labels, "old-a-1", "old-c-1")
			c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
			load.stop()
		})
	}
}

// The server thaws with most of its lease left by its uptime, and is cut off so that it learns nothing.
func TestAThawedServerGivesNoMovedValue(t *testing.T) {
	for _, name := range []string{"old-c-1", "old-lookup-1"} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 5, shape{logs: 2, sequencers: 3, movers: 1, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
			labels := c.accounts(8)
			c.Sleep(2 * time.Second)
			c.strand(name)
			thaw := c.Machine(name).Freeze()
			c.must(c.operator.Start(ctx, "old", operator.Pace{}))
			c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
			thaw()
			for _, label := range labels {
				if a, err := c.newPhone(name).Lookup(ctx, []byte(label)); err == nil {
					t.Errorf("%s was answered by log %d", label, a.Log)
				}
			}
		})
	}
}

// Neither a leader whose uptime has stood still, nor one whose wall clock leaps ahead, cuts a lease short.
func TestNoClockOfTheLeaderShortensALease(t *testing.T) {
	c := start(t, 5, shape{logs: 2, sequencers: 3, movers: 1, cells: []int{1, 1, 1}, bits: 2})
	labels := c.accounts(8)
	c.strand("old-c-1")
	load := c.pester(labels, "old-a-1", "old-c-1")
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	leader := c.leader("old")
	thaw := leader.Freeze()
	c.Sleep(400 * time.Millisecond)
	thaw()
	leader.Skew = time.Hour
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
	load.stop()
}

// pester has new phones ask each of some replicas for the labels, singly and in batches.
func (c *cluster) pester(labels []string, replicas ...string) *crowd {
	load := &crowd{cluster: c}
	for _, replica := range replicas {
		phone := c.newPhone(replica)
		load.every(300*time.Millisecond, func() { c.sync(phone.Clone(), labels) })
		for _, label := range labels {
			load.every(300*time.Millisecond, func() { c.lookUp(phone.Clone(), label) })
		}
	}
	return load
}

func TestALeaderWhoseUptimeRunsFastShortensNoLease(t *testing.T) {
	c := start(t, 5, shape{logs: 2, sequencers: 3, movers: 1, cells: []int{1, 1, 1}, bits: 2})
	labels := c.accounts(8)
	c.changeOld(func(l *layout.Log) { l.IdleLease = 30 * time.Second })
	c.Sleep(5 * time.Second)
	c.strand("old-c-1")
	load := c.pester(labels, "old-a-1", "old-c-1")
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.Sleep(1200 * time.Millisecond)
	leader := c.leader("old")
	load.every(10*time.Millisecond, func() { leader.Gain(30 * time.Millisecond) })
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
	load.stop()
}
