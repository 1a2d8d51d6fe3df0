package sequencer_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sequencer/consensus"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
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

func (c *cluster) holdManyElections() {
	for range 8 {
		c.Net.Isolate(c.leader())
		c.awaitHeads(3)
		c.Net.Heal()
		c.awaitHeads(2)
	}
}

func TestALeaderThatTheCellsCannotReachHandsOverAfterManyElections(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, groupSize(seed))
		c.holdManyElections()
		for _, v := range c.voters {
			c.Net.Cut(v.Machine, c.leader())
		}
		size := c.size()
		c.await("new heads", 16*time.Second, func() bool { return c.size() >= size+3 })
	})
}

func TestAFollowerThatCannotSayThatItIsFitIsNotPassedOver(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 3)
		c.holdManyElections()
		earlier, fitness := c.followers()[seed%2], rpc.Method[rpc.None, rpc.None]{Name: "sequencer-fitness", Callers: []layout.Role{layout.Sequencer}}
		fitness.Handle(earlier.Env().Mux, func(context.Context, *rpc.None) (*rpc.None, error) { // as release 0.6.0 answers
			return nil, api.UnknownCall.Refusal(fitness.Name)
		})
		c.Net.Intercept = func(m sim.Message) bool { return m.Answer || m.From.Role != layout.Replica || m.To == earlier }
		size := c.size()
		c.await("new heads", 30*time.Second, func() bool { return c.size() >= size+3 })
	})
}

func TestALeaderThatLacksOneCellOfTwoHandsOver(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.voters[0].Kill()
	c.Net.Cut(c.voters[1].Machine, c.leader())
	c.awaitHeads(3)
}

// Each voter runs for a moment about once a second, so it answers some calls and misses others.
func TestSlowVotersCauseNoChangeOfLeader(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, groupSize(seed))
		leader := c.leader()
		term := c.status(leader).Term
		for _, v := range c.voters {
			c.Operator.Host.Go(func() {
				for {
					v.Pause()
					c.Sleep(c.Between(500*time.Millisecond, 1500*time.Millisecond))
					v.Resume()
					c.Sleep(c.Between(0, time.Millisecond))
				}
			})
		}
		if c.Sleep(90 * time.Second); c.status(leader).Term != term {
			t.Errorf("%d terms have passed", c.status(leader).Term-term)
		}
	})
}

// A replica that has restarted beside a dead cell needs a lease before it can vote.
func TestARestartedLeaderGrantsLeasesWhileAHeadIsAwaited(t *testing.T) {
	c := newCluster(t, 1, 3)
	for _, v := range c.voters {
		v.mute = true
	}
	c.Sleep(2 * time.Second)
	for restarted := c.followers()[0]; c.leader() != restarted; c.Sleep(time.Second) {
		restart(restarted)
		c.Sleep(time.Second)
		other := c.except(c.leader(), restarted)[0]
		other.Pause()
		c.Sleep(200 * time.Millisecond)
		consensus.HandOver.Call(t.Context(), c.Operator.Net, c.leader().Name, &rpc.None{}, time.Second)
		other.Resume()
	}
	c.await("a lease", 5*time.Second, func() bool { _, err := call(c, protocol.Lease, &rpc.None{}); return err == nil })
}

// The slow clock is one of the two that the log has when an outage ends, with or without a restart of them all.
func TestOneSlowClockCannotHoldTheLogBack(t *testing.T) {
	for _, cold := range []bool{false, true} {
		seeds(t, 3, func(t *testing.T, seed uint64) {
			c := newCluster(t, seed, 3)
			slow, right, late := c.sequencers[seed%3], c.sequencers[(seed+1)%3], c.sequencers[(seed+2)%3]
			slow.Skew = -2 * time.Minute
			c.awaitHeads(2)
			right.Pause()
			late.Pause()
			c.Sleep(3 * time.Minute)
			right.Resume()
			if cold {
				late.Resume()
				restart(c.sequencers...)
				c.await("recovery", time.Second, func() bool { return !c.status(slow).Recovering && !c.status(right).Recovering })
				late.Pause()
			}
			c.awaitHeads(6)
			late.Resume()
			c.awaitHeads(5)
			c.expectHeadAge(0, 2*time.Second)
		})
	}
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

// A clock that has drifted since its node started has never confirmed the log's time.
func TestALeaderThatHadDriftedHandsOverWhenItsClockLeaps(t *testing.T) {
	c := newCluster(t, 1, 3)
	for i, m := range c.sequencers {
		m.Skew = time.Duration(i) * 5 * time.Minute // so no two agree
	}
	restart(c.sequencers...)
	c.awaitHeads(5)
	odd := c.leader()
	odd.Skew = 3 * 365 * 24 * time.Hour
	if c.Sleep(5 * time.Second); c.leader() == odd {
		t.Error("it still leads, with a clock that is three years off")
	}
}

func TestALeaderDoesNotYieldToAClockThatStoodStillWithTheLog(t *testing.T) {
	c := newCluster(t, 1, 3)
	for _, v := range c.voters {
		v.mute = true
	}
	c.Sleep(2 * time.Second)
	for _, m := range c.sequencers[1:] { // as if three hours had passed, for all but one
		m.Skew = 3 * time.Hour
	}
	for range 4 {
		restart(c.sequencers...)
		leader := c.leader()
		if c.Sleep(3 * time.Second); c.leader() != leader {
			t.Fatalf("%s handed over to %s", leader.Name, c.leader().Name)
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
			leader := c.leader()
			leader.Pause()
			c.After(3*time.Second, leader.Resume)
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

func TestALeaderThatRestartedAfterMostClocksLeaptKeepsTheTrueTime(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.sequencers[0].Skew, c.sequencers[1].Skew = 5*time.Hour, 5*time.Hour
	for _, m := range c.sequencers {
		restart(m)
		c.awaitHeads(3)
	}
	c.expectHeadAge(0, 4*time.Second)
}

// The same, but each sequencer is made to lead as soon as it can.
func TestASequencerThatLeadsStraightAfterARestartKeepsTheTrueTime(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, groupSize(seed))
		for _, m := range c.sequencers[1:] {
			m.Skew = 5 * time.Hour
		}
		for range 2 * len(c.sequencers) {
			leader := c.leader()
			restart(c.followers()[c.Rand.IntN(len(c.sequencers)-1)])
			c.Sleep(c.Between(0, 400*time.Millisecond))
			consensus.HandOver.Call(t.Context(), c.Operator.Net, leader.Name, &rpc.None{}, time.Second)
			c.awaitHeads(3)
			c.expectHeadAge(0, 4*time.Second)
		}
	})
}

// One machine is frozen through a long outage, and its clocks never learn of it. The others restart in turn.
func TestOneFrozenSequencerPassesItsTimeToNoOther(t *testing.T) {
	c := newCluster(t, 1, 3)
	frozen := c.followers()[0]
	thaw := frozen.Freeze()
	for _, m := range c.except(frozen) {
		m.Kill()
	}
	c.Sleep(10 * time.Minute)
	frozen.Skew = -10 * time.Minute
	thaw()
	restart(c.except(frozen)...)
	c.awaitHeads(2)
	for c.leader() == frozen {
		consensus.HandOver.Call(t.Context(), c.Operator.Net, frozen.Name, &rpc.None{}, time.Second)
	}
	c.awaitHeads(4)
	c.expectHeadAge(0, 2*time.Second)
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

// besideASlowClock runs a test on logs that are down to a leader and one follower. That follower's clock is 70 s slow,
// which is within the slack, but further behind than phones accept.
func besideASlowClock(t *testing.T, count uint64, test func(c *cluster, leader, slow *sim.Machine)) {
	usual := config.MaxBehind
	config.MaxBehind = 45 * time.Second
	defer func() { config.MaxBehind = usual }()
	seeds(t, count, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 3)
		c.Sleep(2 * time.Second)
		leader, slow := c.leader(), c.followers()[0]
		slow.Skew = -70 * time.Second
		c.followers()[1].Kill()
		c.Sleep(5 * time.Second)
		test(c, leader, slow)
	})
}

func TestASlowClockWithinTheSlackLeavesNoHeadTooOld(t *testing.T) {
	besideASlowClock(t, 4, func(c *cluster, _, slow *sim.Machine) {
		slow.Pause()
		c.Sleep(70 * time.Second)
		slow.Resume()
		c.awaitHeads(5)
		c.expectHeadAge(0, 3*time.Second)
	})
}

// The link holds the leader's messages for as long as the clock is slow, so their readings agree with it when they come.
func TestAStalledLinkConfirmsNoSlowClock(t *testing.T) {
	besideASlowClock(t, 8, func(c *cluster, leader, slow *sim.Machine) {
		c.Net.Delay = func(m sim.Message) time.Duration {
			if m.From == leader && m.To == slow {
				return 70 * time.Second
			}
			return 0
		}
		c.Sleep(72 * time.Second)
		c.Net.Delay = nil
		c.awaitHeads(5)
		for range 80 {
			c.expectHeadAge(0, 3*time.Second)
			c.Sleep(time.Second)
		}
	})
}
