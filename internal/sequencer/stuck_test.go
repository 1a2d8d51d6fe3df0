package sequencer_test

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// loseEntries gives some sequencers links that drop full packets. Only the connection for heartbeats goes on
// working, since a handshake fills a packet too.
func (c *cluster) loseEntries(from ...*sim.Machine) {
	c.Net.Intercept = func(m sim.Message) bool {
		return m.Answer || m.Method == "raft-control" || m.To.Role != layout.Sequencer || !slices.Contains(from, m.From)
	}
}

func TestALeaderWhoseEntriesGetNowhereStandsDown(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, groupSize(seed))
		leader := c.leader()
		term := c.status(leader).Term
		c.loseEntries(leader)
		c.Sleep(7 * time.Second)
		if c.awaitHeads(20); c.leader() == leader || c.status(c.leader()).Term > term+2 {
			t.Errorf("%s leads, %d terms later", c.leader().Name, c.status(c.leader()).Term-term)
		}
	})
}

func TestALeaderThatCommitsNothingGrantsLeasesWhileNoOtherWouldDoBetter(t *testing.T) {
	for name, strike := range map[string]func(c *cluster){
		"every link loses entries": func(c *cluster) { c.loseEntries(c.sequencers...) },
		"one follower is down":     func(c *cluster) { c.loseEntries(c.leader()); c.followers()[0].Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 3)
			leader := c.leader()
			strike(c)
			for range 20 {
				c.Sleep(time.Second)
				if _, err := protocol.Lease.Call(t.Context(), c.Operator.Net, leader.Name, &rpc.None{}, time.Second); err != nil {
					t.Fatalf("at %v: %v", c.Elapsed(), err)
				}
			}
			c.Net.Intercept = nil
			c.awaitHeads(3)
		})
	}
}

// slowEntries makes what some sequencers send to the others late, but for their heartbeats.
func (c *cluster) slowEntries(by time.Duration, from ...*sim.Machine) {
	c.Net.Delay = func(m sim.Message) time.Duration {
		if m.Answer || m.Method == "raft-control" || m.To.Role != layout.Sequencer || !slices.Contains(from, m.From) {
			return 0
		}
		return by
	}
}

// It commits something every two seconds, and an update takes three such rounds.
func TestALeaderOnASlowLinkStandsDown(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, groupSize(seed))
		leader := c.leader()
		term := c.status(leader).Term
		c.slowEntries(1500*time.Millisecond, leader)
		c.Sleep(9 * time.Second)
		if c.awaitHeads(20); c.leader() == leader || c.status(c.leader()).Term > term+2 {
			t.Errorf("%s leads, %d terms later", c.leader().Name, c.status(c.leader()).Term-term)
		}
	})
}

// Its link stalls for two seconds at a time, as in TCP's waits to retransmit, and is quick in between.
func TestALeaderWhoseLinkKeepsStallingStandsDown(t *testing.T) {
	for _, every := range []time.Duration{2400 * time.Millisecond, 4 * time.Second} {
		t.Run(every.String(), func(t *testing.T) {
			seeds(t, 4, func(t *testing.T, seed uint64) {
				c := newCluster(t, seed, groupSize(seed))
				leader := c.leader()
				c.stallEntries(every, leader)
				c.await("another leader", 15*time.Second, func() bool { return c.leader() != leader })
			})
		})
	}
}

// stallEntries holds up some sequencers' entries for the first two seconds of every interval.
func (c *cluster) stallEntries(every time.Duration, from ...*sim.Machine) {
	c.slowEntries(2*time.Second, from...)
	stall := c.Net.Delay
	c.Net.Delay = func(m sim.Message) time.Duration { return max(stall(m)-c.Elapsed()%every, 0) }
}

// A follower passes its trial if that falls between two of its own stalls.
func TestALeaderStaysWhileEveryLinkKeepsStalling(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leader()
	term := c.status(leader).Term
	c.stallEntries(2400*time.Millisecond, c.sequencers...)
	if c.Sleep(time.Minute); c.status(leader).Term != term {
		t.Errorf("%d terms have passed", c.status(leader).Term-term)
	}
}

func TestASlowLeaderStaysWhileNoOtherWouldBeQuicker(t *testing.T) {
	for name, strike := range map[string]func(c *cluster){
		"every link is slow":      func(c *cluster) { c.slowEntries(1200*time.Millisecond, c.sequencers...) },
		"its own is slow at most": func(c *cluster) { c.slowEntries(400*time.Millisecond, c.leader()) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 3)
			leader := c.leader()
			term := c.status(leader).Term
			strike(c)
			if c.Sleep(time.Minute); c.status(leader).Term != term {
				t.Errorf("%d terms have passed", c.status(leader).Term-term)
			}
		})
	}
}
