package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestAServerWithLeasesButNoFeedStopsGivingAReplacedKey(t *testing.T) {
	for _, name := range []string{"old-c-1", "old-d-1", "old-lookup-1"} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: 3, followers: 1, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
			labels := c.accounts(8)
			c.Sleep(2 * time.Second)
			c.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Pull.Name || m.To.Name != name }
			for _, label := range labels {
				_, err := c.save(c.newPhone("old-a-1"), label)
				c.must(err)
			}
			c.Sleep(13 * time.Second)
			c.expectUnready(5*time.Second, name)
			var asked [][]byte
			for _, label := range labels {
				asked = append(asked, []byte(label))
				if a, err := c.newPhone(name).Lookup(ctx, []byte(label)); err == nil && a.Version == 0 {
					t.Errorf("a lookup of %s gave the replaced key", label)
				}
			}
			results, _ := c.newPhone(name).Sync(ctx, asked)
			for _, r := range results {
				if r.Err == nil && r.Version == 0 {
					t.Errorf("a batch gave the replaced key of %s", r.Label)
				}
			}
			c.Net.Intercept = nil
			c.eventually(30*time.Second, "it is ready again", func() bool { return len(c.unready()) == 0 })
		})
	}
}

func TestReadsGoOnWhileNoHeadIsSigned(t *testing.T) {
	c := start(t, 1, threeWholeCells)
	label := c.accounts(1)[0]
	c.Machine("old-b-1").Kill()
	c.Machine("old-c-1").Kill()
	c.Sleep(time.Minute)
	if _, err := c.lookUp(c.newPhone("old-a-1"), label); err != nil || !c.ready["old-a-1"]() {
		t.Errorf("a lookup gave %v, or the replica is not ready", err)
	}
}

func TestAServerThatReturnsFromALongAbsenceOwesTheLogsSizeAtOnce(t *testing.T) {
	c := start(t, 1, threeWholeCells)
	label, m := c.accounts(1)[0], c.Machine("old-c-1")
	c.Sleep(2 * time.Second)
	c.Net.Isolate(m)
	c.saveAndWait(label, 30*time.Second)
	c.Net.Intercept = func(message sim.Message) bool { return message.Method != protocol.Pull.Name || message.To != m }
	c.Net.Heal()
	for range 3 {
		if a, err := c.newPhone(m.Name).Lookup(ctx, []byte(label)); err == nil && a.Version == 0 {
			t.Fatal("it gave the replaced key")
		}
	}
}

// Neither of the server's clocks knows of the pause, and it gets no epochs afterwards.
func TestAServerThatThawsFromALongFreezeOwesTheLogsSizeAtOnce(t *testing.T) {
	for _, name := range []string{"old-c-1", "old-lookup-1"} {
		for teller, silent := range map[string]layout.Role{"the leader": "", "the cells": layout.Sequencer} {
			t.Run(name+" hears from "+teller, func(t *testing.T) {
				c := start(t, 1, shape{logs: 1, sequencers: 3, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
				label, m := c.accounts(1)[0], c.Machine(name)
				c.Sleep(2 * time.Second)
				c.Net.Intercept = func(message sim.Message) bool {
					return message.To != m || message.Method != protocol.Pull.Name && (silent == "" || message.Method != protocol.Lease.Name)
				}
				began, thaw := c.Elapsed(), m.Freeze()
				c.must(second(c.save(c.newPhone("old-a-1"), label)))
				c.Sleep(20 * time.Second)
				m.Skew = began - c.Elapsed()
				thaw()
				for _, clock := range []func(time.Time) string{api.TimeNonce, noTime} {
					if a, err := c.phoneWithClock(clock, name).Lookup(ctx, []byte(label)); err == nil && a.Version == 0 {
						t.Fatal("it gave the replaced key")
					}
				}
			})
		}
	}
}

func TestAnAbsenceOfUnderALeaseCountsTowardsTheTimeToCatchUp(t *testing.T) {
	const lease = 30 * time.Second
	c := start(t, 1, threeWholeCells)
	label, m := c.accounts(1)[0], c.Machine("old-c-1")
	c.changeOld(func(l *layout.Log) { l.IdleLease = lease })
	c.Sleep(lease)
	c.Net.Isolate(m)
	left := c.Elapsed()
	c.saveAndWait(label, lease*2/3)
	c.Net.Intercept = func(message sim.Message) bool { return message.Method != protocol.Pull.Name || message.To != m }
	c.Net.Heal()
	c.Sleep(left + lease + lease/6 + time.Second - c.Elapsed())
	if a, err := c.newPhone(m.Name).Lookup(ctx, []byte(label)); err == nil && a.Version == 0 {
		t.Fatal("it gave the replaced key")
	}
}

func TestARestartedServerGetsNoTimeToReachItsFirstSize(t *testing.T) {
	for _, name := range []string{"old-c-1", "old-d-1", "old-lookup-1"} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: 3, followers: 1, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
			labels, m := c.accounts(8), c.Machine(name)
			c.Sleep(2 * time.Second)
			c.Net.Intercept = func(message sim.Message) bool { return message.Method != protocol.Pull.Name || message.To != m }
			for _, label := range labels {
				c.must(second(c.save(c.newPhone("old-a-1"), label)))
			}
			m.Restart()
			for range 10 {
				for _, label := range labels {
					if a, err := c.newPhone(name).Lookup(ctx, []byte(label)); err == nil && a.Version == 0 {
						t.Fatalf("it gave the replaced key of %s", label)
					}
				}
				c.Sleep(time.Second)
			}
		})
	}
}

// One lookup gets a short lease between two renewals of the long one. The server's feed then lags by a few heads.
func TestAShorterLeaseLeavesAServerItsTimeToCatchUp(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
	label, m := c.accounts(1)[0], c.Machine("old-lookup-1")
	c.changeOld(func(l *layout.Log) { l.IdleLease = 2 * time.Minute })
	c.Sleep(3 * time.Second) // so it renews again in about 18 s
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.must(second(c.phoneWithClock(noTime, m.Name).Lookup(ctx, []byte(label))))
	c.Sleep(12 * time.Second)
	c.Net.Intercept = func(message sim.Message) bool { return message.Method != protocol.Pull.Name || message.To != m }
	for lagging := c.Elapsed(); c.Elapsed()-lagging < 9*time.Second; c.Sleep(200 * time.Millisecond) {
		if !c.ready[m.Name]() {
			t.Fatalf("it is out of service after lagging for %v", c.Elapsed()-lagging)
		}
	}
}
