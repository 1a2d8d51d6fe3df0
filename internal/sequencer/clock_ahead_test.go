package sequencer_test

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

func TestALogThatStartedUnderFastClocksReturnsToTheTrueTime(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitHeads(3)
	for _, m := range c.sequencers {
		m.Skew = 5 * time.Hour
		restart(m)
	}
	c.Sleep(30 * time.Second)
	for _, m := range c.sequencers {
		m.Skew = 0
	}
	c.awaitHeads(4)
	state, err := protocol.SequencerStatus.Call(t.Context(), c.Operator.Net, c.leader().Name, &rpc.None{}, time.Second)
	if err != nil {
		t.Fatal(err)
	}
	if ahead := time.UnixMilli(int64(state.Timestamp)).Sub(c.Operator.Host.Now()); ahead > time.Minute {
		t.Errorf("the head is %v ahead of the true time", ahead)
	}
}

func TestARunningLogKeepsTheTrueTimeWhileEverySequencersClockIsAhead(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitHeads(3)
	for _, m := range c.sequencers {
		m.Skew = 5 * time.Hour
	}
	c.voters[0].PowerCut()
	c.awaitHeads(150)
	c.expectHeadAge(0, 2*time.Second)
}

func TestSlowClocksAtVotersHoldAColdStartBackOnlyWhileTheyAreMost(t *testing.T) {
	c := newCluster(t, 1, 3)
	for _, m := range c.sequencers {
		m.PowerCut()
		c.After(10*time.Minute, m.Restart)
	}
	c.voters[0].Skew, c.voters[1].Skew = -5*time.Hour, -5*time.Hour
	c.Sleep(10 * time.Minute)
	c.awaitHeads(3)
	c.expectHeadAge(9*time.Minute, 11*time.Minute)
	c.voters[1].Skew = 0
	c.awaitHeads(3)
	c.expectHeadAge(0, 2*time.Second)
}

func TestAVotersAbsenceLetsNoFastClockPrevail(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitHeads(3)
	for _, m := range append(c.except(), c.voters[0].Machine) {
		m.Skew = 5 * time.Hour
	}
	c.voters[1].Kill()
	c.awaitHeads(100)
	c.expectHeadAge(0, 2*time.Second)
}

func TestTheOnlyVoterThatAnswersSecondsNoLeap(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitHeads(3)
	for _, m := range append(c.except(), c.voters[0].Machine) {
		m.Skew = 5 * time.Hour
	}
	c.awaitHeads(70) // by when the sequencers believe their own clocks
	for _, v := range c.voters[1:] {
		v.Pause()
		c.After(10*time.Second, v.Resume)
	}
	c.awaitHeads(5)
	c.expectHeadAge(0, 2*time.Second)
}

// Its wall clock and its uptime gain together, so they agree with each other against the one follower that is left.
func TestALeaderWhoseTwoClocksGainDatesNoHeadAhead(t *testing.T) {
	for _, gain := range []time.Duration{5 * time.Second, 90 * time.Second, time.Hour} {
		seeds(t, 4, func(t *testing.T, seed uint64) {
			c := newCluster(t, seed, 3)
			c.awaitHeads(3)
			leader := c.leader()
			c.followers()[0].Kill()
			leader.Gain(gain)
			leader.Skew = gain
			for range 80 {
				c.awaitHeads(1)
				c.expectHeadAge(0, 2*time.Second)
			}
		})
	}
}

func TestTwoFastSequencersOfFiveDateNoHeadAhead(t *testing.T) {
	c := newCluster(t, 1, 5)
	c.awaitHeads(3)
	leader, followers := c.leader(), c.followers()
	followers[0].Kill()
	leader.Gain(time.Hour)
	leader.Skew, followers[1].Skew = time.Hour, time.Hour
	c.awaitHeads(5)
	c.expectHeadAge(0, 2*time.Second)
}

// Each of three machines has a sequencer and a voter, so the voters that are left are split as the sequencers are.
func TestOneMachinesSlowWallClockHoldsNoHeadBackWhileAnotherIsDown(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitHeads(3)
	followers := c.followers()
	followers[0].Skew, c.voters[0].Skew = -time.Hour, -time.Hour
	followers[1].PowerCut()
	c.voters[1].PowerCut()
	c.awaitHeads(20)
	c.expectHeadAge(0, 2*time.Second)
}
