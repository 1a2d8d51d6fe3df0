package sequencer_test

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
)

func TestALeaderThatTheCellsCannotReachHandsOver(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, groupSize(seed))
		fit := c.followers()[seed/2%2]
		for _, m := range c.except(fit) {
			for _, v := range c.voters {
				c.Net.Cut(v.Machine, m)
			}
		}
		before := c.status(fit).Term
		c.awaitHeads(3)
		if state := c.status(fit); state.Leader != fit.Name || state.Term != before+1 {
			t.Errorf("%s leads, %d terms later", state.Leader, state.Term-before)
		}
	})
}

func TestALeaderStaysWhileNoOtherWouldDoBetter(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leader()
	before := c.status(leader).Term
	c.voters[0].Kill()
	c.voters[1].Kill()
	c.Net.Cut(c.voters[2].Machine, leader)
	if c.Sleep(20 * time.Second); c.status(leader).Term != before {
		t.Errorf("the term went from %d to %d", before, c.status(leader).Term)
	}
}

func TestALeaderWhoseClockIsFarOffHandsOver(t *testing.T) {
	for _, skew := range []time.Duration{-72 * time.Hour, 3 * 365 * 24 * time.Hour} {
		c := newCluster(t, 1, 3)
		leader, term := c.leader(), c.status(c.leader()).Term
		leader.Skew = skew
		if c.awaitHeads(10); c.leader() == leader || c.status(leader).Term != term+1 {
			t.Errorf("with a clock %v off, %s leads in term %d", skew, c.leader().Name, c.status(leader).Term)
		}
	}
}

// One of five is down, and another is started again as soon as it ends.
func TestASequencerThatCannotStartLeavesTheLogRunning(t *testing.T) {
	for name, trouble := range map[string]struct {
		strike func(c *cluster, m *sim.Machine)
		leaps  uint64
	}{
		"a full disk": {func(_ *cluster, m *sim.Machine) { m.Disk.Fill(0) }, 0},
		"a crash once it has recovered": {func(c *cluster, m *sim.Machine) {
			c.Operator.Host.Go(func() {
				for c.Until(time.Hour, func() bool { return !c.status(m).Recovering }) {
					m.Restart()
				}
			})
		}, 15},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 5)
			leader, followers := c.leader(), c.followers()
			followers[0].Kill()
			looping := followers[1]
			looping.Kill()
			looping.OnExit = func(error) { c.After(100*time.Millisecond, looping.Restart) }
			trouble.strike(c, looping)
			looping.Restart()
			term, size := c.status(leader).Term, c.size()
			c.Sleep(30 * time.Second)
			if leaps, heads := (c.status(leader).Term-term)/1000, c.size()-size; leaps > trouble.leaps || heads < 28 {
				t.Errorf("in 30 s there were %d leaps and %d heads", leaps, heads)
			}
		})
	}
}

func (c *cluster) expectHeadAge(least, most time.Duration) {
	c.t.Helper()
	if age := c.Now().Sub(at(c.head().Timestamp)); age < least || age > most {
		c.t.Fatalf("at %v: the head seems %v old", c.Elapsed(), age)
	}
}

func TestARunningLogDoesNotFollowMostClocksAhead(t *testing.T) {
	for ahead, lasting := range map[int]time.Duration{2: 3 * time.Minute, 3: 50 * time.Second} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			c := newCluster(t, 1, 3)
			for _, m := range c.sequencers[:ahead] {
				m.Skew = 5 * time.Hour
			}
			c.Sleep(lasting / 2)
			restart(c.leader())
			c.Sleep(lasting / 2)
			c.expectHeadAge(0, 4*time.Second)
			for _, m := range c.sequencers {
				m.Skew = 0
			}
			c.awaitHeads(4)
			c.expectHeadAge(0, 2*time.Second)
		})
	}
}

func TestALogThatIsBehindTheTrueTimeCatchesUp(t *testing.T) {
	c := newCluster(t, 1, 3)
	for _, m := range c.sequencers {
		c.After(10*time.Minute, m.Freeze())
	}
	for _, v := range c.voters {
		v.Kill()
		c.After(10*time.Minute, v.Restart)
	}
	c.sequencers[0].Skew = -5 * time.Hour
	c.Sleep(10*time.Minute + 70*time.Second)
	c.expectHeadAge(0, 2*time.Second)
}

func TestAfterALongOutageTheFirstEpochHasTheTrueTime(t *testing.T) {
	c := newCluster(t, 1, 3)
	for _, m := range c.sequencers {
		c.Net.Isolate(m)
	}
	c.Sleep(2 * time.Minute)
	c.Net.Heal()
	c.awaitHeads(3) // two epochs may have ended before it
	c.expectHeadAge(0, 2*time.Second)
}
