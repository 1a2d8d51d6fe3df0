package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// keepNextEpochFrom returns once an epoch awaits its head, which some voters have had neither from the feed nor with a lease.
func (c *cluster) keepNextEpochFrom(voters []*sim.Machine) {
	c.Net.Intercept = func(m sim.Message) bool {
		return !slices.Contains(voters, m.To) || !m.Answer || m.Method != protocol.Pull.Name && m.Method != protocol.Lease.Name
	}
	c.Sleep(3 * c.Layout.Log("old").Period / 2)
}

func (c *cluster) expectNoFrozenAccount(labels []string) {
	c.t.Helper()
	marks := status(c, protocol.SequencerStatus, c.leader("old").Name).Move.Marks
	frozen := slices.DeleteFunc(slices.Clone(labels), func(label string) bool { return c.rankOf(label) < marks.Swept || c.rankOf(label) >= marks.Fenced })
	frozen = slices.DeleteFunc(frozen, func(label string) bool { return second(c.save(c.newPhone(), label)) == nil })
	if len(frozen) > 0 {
		c.t.Errorf("%d accounts stay frozen", len(frozen))
	}
}

// The voters crash while an epoch that advances the fence awaits its head. A dead server may stop the move, but no update.
func TestNoAccountStaysFrozenAfterMostVotersRestartInAMove(t *testing.T) {
	for name, test := range map[string]struct{ ended, sequencers bool }{
		"before the epoch ends":        {},
		"once it has ended":            {ended: true},
		"together with the sequencers": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			c, labels := movingAtFive(t, 1, 1, 1)
			c.Machine("old-lookup-1").PowerCut()
			crashed := c.machinesCalled([]string{"old-b-1", "old-c-1"})
			if test.ended {
				c.keepNextEpochFrom(crashed)
			}
			if test.sequencers {
				crashed = append(crashed, c.machines(c.Layout.Log("old").Sequencers)...)
			}
			for _, m := range crashed {
				m.Kill()
			}
			c.Net.Intercept = nil
			c.Sleep(3 * time.Second)
			restartAll(crashed)
			c.Sleep(2 * c.Layout.Log("old").IdleLease)
			c.expectNoFrozenAccount(labels)
		})
	}
}

func TestNoAccountStaysFrozenAfterAReseedInAMove(t *testing.T) {
	knownbug.Expect(t, "accounts stay frozen")
	c, labels := movingAtFive(t, 1, 1, 1)
	c.Machine("old-lookup-1").PowerCut()
	c.watchPuts(func(_ *sim.Machine, intent protocol.Intent, _ protocol.Item) bool {
		return intent != protocol.Tombstone
	})
	c.Sleep(3 * time.Second) // so that some are frozen
	c.loseSequencers("old")
	c.Net.Intercept = nil
	c.reseedAll("old")
	c.Machine("old-lookup-1").PowerCut() // which that has started
	c.persist(func() error { return c.operator.Resume(ctx, "old") })
	c.Sleep(2 * c.Layout.Log("old").IdleLease)
	c.expectNoFrozenAccount(labels)
}

func TestTheLeaderNamesTheVotersThatItCannotForewarn(t *testing.T) {
	c, _ := movingAtFive(t, 1, 1, 1)
	cut := []string{"old-b-1", "old-c-1"}
	untold := func() []string { return status(c, protocol.SequencerStatus, c.leader("old").Name).Clearing.Untold }
	c.Net.Intercept = func(m sim.Message) bool {
		return m.Method != protocol.Forewarn.Name || !slices.Contains(cut, m.To.Name)
	}
	if c.Sleep(10 * time.Second); !slices.Equal(untold(), cut) {
		t.Errorf("it names %v", untold())
	}
	c.Net.Intercept = nil
	if c.Sleep(5 * time.Second); len(untold()) > 0 {
		t.Errorf("it still names %v", untold())
	}
	c.eventually(2*time.Minute, "all have moved", func() bool { return c.progress().Done })
}

// A voter that starts later was told of no fence, and may be replaced in its turn before it has the epoch.
func TestALeaseNamesTheFenceOfTheEpochThatAwaitsItsHead(t *testing.T) {
	c, _ := movingAtFive(t, 1, 1, 1)
	c.keepNextEpochFrom(c.machinesCalled([]string{"old-b-1", "old-c-1"}))
	for range 2 {
		leader := c.leader("old")
		headed := status(c, protocol.SequencerStatus, leader.Name).Move.Marks.Fenced
		if leased := status(c, protocol.Lease, leader.Name).Fenced; leased <= headed {
			t.Fatalf("a lease has the fence at %d, and the head at %d", leased, headed)
		}
		leader.Restart()
		c.Sleep(5 * time.Second)
	}
}

// TestForewarnedSeeds cuts most voters off with a lookup server, while an epoch that they lack awaits its head, and replaces them.
// The ranks that it froze must move at once, and nobody on the far side may give their values.
func TestForewarnedSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := sim.New(t, seed)
			cells := [][]int{{1}, {1, 1, 1}, {1, 1, 1}}[w.Rand.IntN(3)]
			c := newCluster(t, w, shape{logs: 2, sequencers: 3, movers: 1, lookups: 2, cells: cells, bits: 2})
			c.awaitServing()
			labels := c.accounts(40)
			c.changeOld(func(l *layout.Log) { l.IdleLease = 12 * time.Second })
			c.persist(func() error { return c.operator.Start(ctx, "old", operator.Pace{Rate: 4}) })
			c.eventually(time.Minute, "some have moved", func() bool { return c.progress().Moved > 0 })
			c.Sleep(c.Between(0, 2*time.Second))
			voters := c.machines(c.Layout.Log("old").Replicas())
			c.Rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
			if voters = voters[:len(voters)/2+1]; c.Chance(0.8) {
				c.keepNextEpochFrom(voters)
			}
			apart := append(slices.Clone(voters), c.Machine("old-lookup-1"))
			c.Net.Intercept = func(m sim.Message) bool { // as their feeds may come from each other
				return !slices.Contains(apart, m.To) || m.Method != protocol.Pull.Name
			}
			if c.setApart(apart); c.Chance(0.3) {
				c.leader("old").Restart()
			}
			c.replaceApart(voters, apart)
			c.Sleep(3 * time.Second)
			c.noneGivesAMovedValue(apart, labels)
			c.eventually(10*time.Second, "no rank is frozen", func() bool {
				marks := status(c, protocol.SequencerStatus, c.leader("old").Name).Move.Marks
				return marks.Swept == marks.Fenced
			})
		})
	}
}
