package simtest

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// starve lets a machine run for 2 ms after each spell of 150 to 300 ms, until feed is called. That is too short for an election.
func (c *cluster) starve(m *sim.Machine) (feed func()) {
	spells := &crowd{cluster: c}
	spells.every(time.Millisecond, func() {
		m.Pause()
		c.Sleep(c.Between(150*time.Millisecond, 300*time.Millisecond))
		m.Resume()
	})
	return spells.stop
}

func eachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(t, seed) })
	}
}

var servedLog = shape{logs: 1, sequencers: 3, lookups: 2, cells: []int{1, 1, 1}, bits: 2}

func (c *cluster) term(log string) (term uint64) {
	for _, n := range c.Layout.Log(log).Sequencers {
		term = max(term, status(c, protocol.SequencerStatus, n.Name).Term)
	}
	return term
}

func TestAStarvedLeaderHandsOverOnce(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		c := start(t, seed, servedLog)
		c.Sleep(c.Between(3*time.Second, 4*time.Second))
		starved, term := c.leader("old"), c.term("old")
		follower := c.Layout.Log("old").Sequencers[0].Name
		if follower == starved.Name {
			follower = c.Layout.Log("old").Sequencers[1].Name
		}
		feed := c.starve(starved)
		c.eventually(3*time.Second, "another leads", func() bool {
			return !slices.Contains([]string{"", starved.Name}, status(c, protocol.SequencerStatus, follower).Leader)
		})
		c.Sleep(30 * time.Second)
		feed()
		if changes := c.term("old") - term; changes != 1 {
			t.Errorf("there were %d elections", changes)
		}
	})
}

func TestALeaderStaysIfEverySequencerIsStarvedOrItPausesOnlyNowAndThen(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		c := start(t, seed, servedLog)
		c.Sleep(3 * time.Second)
		leader, term := c.leader("old"), c.term("old")
		for range 10 {
			leader.Pause()
			c.Sleep(400 * time.Millisecond)
			leader.Resume()
			c.Sleep(c.Between(time.Second, 2*time.Second))
		}
		sequencers, spells := c.machines(c.Layout.Log("old").Sequencers), &crowd{cluster: c}
		spells.every(time.Millisecond, func() { // as on one host
			for _, m := range sequencers {
				m.Pause()
			}
			c.Sleep(250 * time.Millisecond)
			for _, m := range sequencers {
				m.Resume()
			}
		})
		signed := c.oracle.last["old"]
		c.Sleep(20 * time.Second)
		if changes, heads := c.term("old")-term, c.oracle.last["old"]-signed; changes != 0 || heads < 3 {
			t.Errorf("there were %d elections and %d heads", changes, heads)
		}
		spells.stop()
	})
}

func TestAStarvedLeaderStaysIfNoOtherReachesTheCellsOrTheWitnesses(t *testing.T) {
	for _, lost := range []layout.Role{layout.Replica, layout.Witness} {
		t.Run(string(lost), func(t *testing.T) {
			s := servedLog
			s.witnesses = 3
			c := start(t, 1, s)
			c.Sleep(4 * time.Second)
			leader, term := c.leader("old"), c.term("old")
			cut := func(a, b *sim.Machine) bool { return a.Role == layout.Sequencer && a != leader && b.Role == lost }
			c.Net.Intercept = func(m sim.Message) bool { return !cut(m.From, m.To) && !cut(m.To, m.From) }
			spells := &crowd{cluster: c}
			spells.every(20*time.Millisecond, func() {
				leader.Pause()
				c.Sleep(c.Between(120*time.Millisecond, 200*time.Millisecond))
				leader.Resume()
			})
			c.Sleep(time.Minute)
			if spells.stop(); c.term("old") != term {
				t.Errorf("there were %d elections", c.term("old")-term)
			}
		})
	}
}

func TestStarvationThatFollowsTheLeadKeepsToTheBudget(t *testing.T) {
	c := start(t, 1, servedLog)
	term, sequencers := c.term("old"), c.machines(c.Layout.Log("old").Sequencers)
	var leader *sim.Machine
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == "raft-replicate" && !m.Answer {
			leader = sequencers[slices.IndexFunc(sequencers, func(s *sim.Machine) bool { return s.Name == m.From.Name })]
		}
		return true
	}
	c.Sleep(2 * time.Second)
	for until := c.Elapsed() + 3*time.Minute; c.Elapsed() < until; c.Sleep(2 * time.Millisecond) {
		starved := leader
		starved.Pause()
		c.Sleep(200 * time.Millisecond)
		starved.Resume()
	}
	if changes := c.term("old") - term; changes < 2 || changes > 9 {
		t.Errorf("there were %d elections in three minutes", changes)
	}
}

func TestServersLeaveAStarvedFollowerAndReturn(t *testing.T) {
	c := start(t, 1, servedLog)
	c.Sleep(5 * time.Second)
	starved := c.feeders()["old-lookup-1"]
	feed := c.starve(c.Machine(starved))
	c.Sleep(4 * time.Second)
	fed := 0
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Pull.Name && m.Answer && m.From.Name == starved && len(m.Body) > 100 {
			fed++
		}
		return true
	}
	if c.Sleep(10 * time.Second); fed > 0 {
		t.Errorf("the starved sequencer sent %d epochs and heads", fed)
	}
	feed()
	c.Sleep(8 * time.Second)
	if from := c.feeders()["old-lookup-1"]; from != starved {
		t.Errorf("the lookup server pulls from %s, and not again from %s", from, starved)
	}
}

// slowestUpdate has each label's owner save it before a strike, and again some seconds after. It returns the longest that the second took.
func (c *cluster) slowestUpdate(labels []string, strike func()) (slowest time.Duration) {
	owners := make([]*client.Client, len(labels))
	each := func(do func(i int) error) { c.must(host.Each(c.Operator.Host, len(labels), len(labels), do)) }
	each(func(i int) (err error) {
		owners[i] = c.newPhone()
		_, err = c.save(owners[i], labels[i])
		return err
	})
	strike()
	each(func(i int) error {
		c.Sleep(c.Between(2*time.Second, 10*time.Second))
		began := c.Elapsed()
		_, err := c.save(owners[i], labels[i])
		slowest = max(slowest, c.Elapsed()-began)
		return err
	})
	return slowest
}

func TestNoUpdateWaitsForOneSlowVoter(t *testing.T) {
	for name, slow := range map[string]struct {
		strike func(*cluster, *sim.Machine)
		limit  time.Duration
	}{
		"behind": {func(c *cluster, slow *sim.Machine) {
			c.Net.Delay = func(m sim.Message) time.Duration {
				if m.Method == protocol.Pull.Name && m.Answer && m.To.Name == slow.Name {
					return 1500 * time.Millisecond
				}
				return 0
			}
		}, 1600 * time.Millisecond},
		"paused": {func(_ *cluster, slow *sim.Machine) { slow.Pause() }, 2600 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, servedLog)
			labels := c.accounts(20)
			c.Sleep(3 * time.Second)
			strike := func() { slow.strike(c, c.Machine("old-b-1")) }
			atMost(c, "the slowest update", c.slowestUpdate(labels, strike), slow.limit)
		})
	}
}

func TestALabelsFirstUpdateInTheNewLogWaitsForNoSlowVoterOfTheOld(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 1, movers: 1, lookups: 2, cells: []int{1, 1, 1}, bits: 2})
	labels := c.accounts(20)
	c.moveAll("old")
	c.Sleep(3 * time.Second)
	c.Machine("old-b-1").Pause()
	var slowest time.Duration
	c.must(host.Each(c.Operator.Host, len(labels), len(labels), func(i int) error {
		c.Sleep(c.Between(0, 5*time.Second))
		began := c.Elapsed()
		_, err := c.save(c.newPhone(), labels[i])
		slowest = max(slowest, c.Elapsed()-began)
		return err
	}))
	atMost(c, "the slowest update", slowest, 1600*time.Millisecond)
}

// steal has each sequencer's host take a share of its time from now on, without any effect but on what it reads.
func (c *cluster) steal(shareOf func(*sim.Machine) float64) {
	for _, m := range c.machines(c.Layout.Log("old").Sequencers) {
		(&crowd{cluster: c}).every(0, func() {
			c.Sleep(100 * time.Millisecond)
			m.Stolen += time.Duration(shareOf(m) * float64(100*time.Millisecond))
		})
	}
}

func TestALeaderWhoseHostTakesMuchOfItsTimeHandsOverOnlyToAQuietMachine(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 5, cells: []int{1, 1, 1}, bits: 2})
	first, term, quiet := c.leader("old"), c.term("old"), ""
	c.steal(func(m *sim.Machine) float64 {
		switch m.Name {
		case first.Name:
			return 0.6
		case quiet:
			return 0.05
		}
		return 0.35
	})
	if c.Sleep(30 * time.Second); c.term("old") != term {
		t.Fatal("the lead went to a machine that is little better")
	}
	for _, n := range c.Layout.Log("old").Sequencers {
		if n.Name != first.Name {
			quiet = n.Name
		}
	}
	if c.Sleep(30 * time.Second); c.leader("old").Name != quiet || c.term("old") != term+1 {
		t.Errorf("%s leads after %d elections, and %s is the quiet one", c.leader("old").Name, c.term("old")-term, quiet)
	}
}

func TestStealThatFollowsTheLeadLeavesBudgetForAStarvedLeader(t *testing.T) {
	c := start(t, 1, servedLog)
	term, leader := c.term("old"), c.leader("old")
	c.steal(func(m *sim.Machine) float64 {
		if m == leader {
			return 0.6
		}
		return 0
	})
	for range 100 {
		c.Sleep(time.Second)
		leader = c.leader("old")
	}
	if changes := c.term("old") - term; changes != 3 {
		t.Errorf("there were %d elections", changes)
	}
	term = c.term("old")
	feed := c.starve(leader)
	c.Sleep(3 * time.Second)
	if feed(); c.term("old") != term+1 {
		t.Error("the starved leader stayed")
	}
}

// Every piece of the move is stuck, and only a scan of one rank gets through.
func TestAnUpdateOfAFrozenLabelDoesNotWaitForItsTurnInTheMove(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 1, movers: 2, lookups: 2, cells: []int{1, 1, 1}, bits: 2})
	labels := c.accounts(20)
	c.Net.Intercept = func(m sim.Message) bool {
		var scan protocol.Scan
		return m.Method != protocol.Frozen.Name || m.Answer || json.Unmarshal(m.Body, &scan) == nil && (scan.Ahead || scan.To == scan.From+1)
	}
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(time.Minute, "every label is frozen", func() bool { return c.progress().Frozen == uint64(len(labels)) })
	c.Machine("old-mover-1").Kill()
	var slowest time.Duration
	c.must(host.Each(c.Operator.Host, len(labels)/2, len(labels), func(i int) error {
		c.Sleep(c.Between(0, 2*time.Second))
		began := c.Elapsed()
		saved, err := c.save(c.newPhone(), labels[i])
		if slowest = max(slowest, c.Elapsed()-began); err == nil && saved.Log.Index != 1 {
			t.Errorf("%s was saved in the old log", labels[i])
		}
		return err
	}))
	atMost(c, "the slowest update", slowest, 4*time.Second)
	c.Net.Intercept = nil
	c.eventually(time.Minute, "all has moved", func() bool { return c.progress().Done })
	for _, label := range labels {
		_, err := c.lookUp(c.newPhone(), label)
		c.must(err)
	}
}
