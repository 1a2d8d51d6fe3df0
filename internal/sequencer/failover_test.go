package sequencer_test

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// losses are the ways to lose a leader.
var losses = []struct {
	name string
	lose func(*cluster, *sim.Machine)
}{
	{"killed", func(_ *cluster, m *sim.Machine) { m.Kill() }},
	{"without power", func(_ *cluster, m *sim.Machine) { m.PowerCut() }},
	{"paused", func(_ *cluster, m *sim.Machine) { m.Pause() }},
	{"cut off", func(c *cluster, m *sim.Machine) { c.Net.Isolate(m) }},
	{"deaf", func(c *cluster, m *sim.Machine) {
		for _, other := range c.except(m) {
			c.Net.Cut(other, m)
		}
	}},
	{"mute", func(c *cluster, m *sim.Machine) {
		for _, other := range c.except(m) {
			c.Net.Cut(m, other)
		}
	}},
}

func (c *cluster) mend() {
	c.Net.Heal()
	c.Net.Intercept = nil
	for _, m := range c.sequencers {
		m.Disk.Mend()
		if m.Resume(); !m.Up() {
			m.Restart()
		}
	}
}

func (c *cluster) expectOnce(w ...protocol.Writes) {
	c.t.Helper()
	for _, writes := range w {
		for i := range writes {
			if got := c.ahead().labels[writes[i].Hash].writes; got != 1 {
				c.t.Errorf("write %d was applied %d times", i, got)
			}
		}
	}
}

// The steps between admitting a write and releasing its head, each known by a message.
var steps = []struct {
	name, method string
	answer       bool
	skip         int
}{
	{"as it replicates the write", "raft-replicate", false, 0},
	{"as followers acknowledge the write", "raft-control", false, 1},
	{"as it gives its verdict", "submit", true, 0},
	{"as the epoch is served", "pull", true, 0},
	{"between votes", "vote", false, 1},
	{"as it proposes the roots", "vote", true, 1},
	{"as it signs", "", false, 0},
}

func TestALeaderIsLostAtEachStep(t *testing.T) {
	for i, step := range steps {
		for j, loss := range losses {
			t.Run(loss.name+" "+step.name, func(t *testing.T) {
				seeds(t, 1, func(t *testing.T, seed uint64) {
					seed += uint64(i + j)
					c := newCluster(t, seed, groupSize(seed))
					leader, struck, seen := c.leader(), false, 0
					strike := func() {
						if seen++; seen == step.skip+1 {
							struck = true
							loss.lose(c, leader)
						}
					}
					c.Sleep(700 * time.Millisecond)
					c.Net.Intercept = func(m sim.Message) bool {
						if m.Method == step.method && m.Answer == step.answer {
							strike()
						}
						return true
					}
					if step.method == "" {
						c.onSign = func(*sim.Machine) { strike() }
					}
					writes := protocol.Writes{c.newWrite(nil), c.newWrite(nil)}
					c.save(writes[0])
					c.save(writes[1])
					if c.mend(); !struck {
						t.Fatal("the step never came")
					}
					c.awaitHeads(2)
					c.awaitCaughtUp(leader)
					c.expectOnce(writes)
				})
			})
		}
	}
}

// The clock is the simulated one, so this bounds the protocol's own waits and not a machine's speed.
func TestWritesResumeWithinThreeSeconds(t *testing.T) {
	for _, loss := range losses {
		t.Run(loss.name, func(t *testing.T) {
			var worst time.Duration
			seeds(t, 2, func(t *testing.T, seed uint64) {
				c := newCluster(t, seed, groupSize(seed))
				leader := c.leader()
				c.Sleep(c.Between(0, time.Second))
				lost := c.Elapsed()
				loss.lose(c, leader)
				c.save(c.newWrite(nil))
				if worst = max(worst, c.Elapsed()-lost); c.Elapsed()-lost > 3*time.Second {
					t.Errorf("the first write was saved after %v", c.Elapsed()-lost)
				}
			})
			t.Logf("at worst %v", worst)
		})
	}
}

func TestADeposedLeaderGrantsNoLeaseAndHaltsNothing(t *testing.T) {
	c := newCluster(t, 1, 3)
	old := c.leader()
	c.Net.Isolate(old)
	old.Pause()
	c.awaitHeads(3)
	old.Resume()
	c.Operator.Host.Go(func() {
		protocol.Report.Call(t.Context(), c.Operator.Net, old.Name, new(c.head().Signed()), time.Minute)
	})
	if promise, err := protocol.Lease.Call(t.Context(), c.Operator.Net, old.Name, &rpc.None{}, time.Minute); err == nil {
		t.Errorf("it promised %+v", promise)
	}
	c.mend()
	c.awaitHeads(3)
}

func TestOneWrongClockMovesNoTimestamp(t *testing.T) {
	for _, skew := range []time.Duration{5 * time.Hour, -5 * time.Hour} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			seeds(t, 4, func(t *testing.T, seed uint64) {
				c := newCluster(t, seed, groupSize(seed))
				expectTrueTime := func() {
					t.Helper()
					c.awaitHeads(3)
					if age := c.Now().Sub(at(c.head().Timestamp)); age < 0 || age > 3*time.Second {
						t.Fatalf("the head seems %v old", age)
					}
				}
				leader := c.leader()
				leader.Skew = skew
				expectTrueTime()

				// In a group of three, that leaves one right clock and one wrong.
				leader.Skew, c.followers()[0].Skew = 0, skew
				c.Sleep(time.Second)
				leader.Kill()
				expectTrueTime()
			})
		})
	}
}

func TestTimestampsStandStillWhenEveryClockGoesBack(t *testing.T) {
	c := newCluster(t, 1, 3)
	for _, m := range c.sequencers {
		m.Skew = -time.Hour
	}
	restart(c.sequencers...)
	before := c.head().Timestamp
	if c.awaitHeads(5); c.head().Timestamp != before {
		t.Errorf("the timestamp went from %v to %v", at(before), at(c.head().Timestamp))
	}
}

func at(t kt.Timestamp) time.Time { return time.UnixMilli(int64(t)) }

func TestRandomFaultsLoseAndRepeatNothing(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, groupSize(seed))
		var admitted protocol.Writes
		for range 6 {
			c.Net.Loss, c.Net.Straggle, c.Net.Duplicate = 0.05*c.Rand.Float64(), 0.05*c.Rand.Float64(), 0.02
			victim := c.sequencers[c.Rand.IntN(len(c.sequencers))]
			goBack := backup(victim)
			for range 12 {
				c.strike(victim, goBack)
				batch := protocol.Writes{c.newWrite(nil)}
				if v, err := call(c, protocol.Submit, &batch); err == nil && v.Each[0] == protocol.Admitted {
					admitted = append(admitted, batch...)
				}
				c.Sleep(c.Between(0, 500*time.Millisecond))
			}
			c.mend()
			c.Net.Loss, c.Net.Straggle = 0, 0
			c.awaitHeads(2)
			c.awaitCaughtUp(victim)
		}
		c.save(c.newWrite(nil)) // its head is at least as late as that of any earlier verdict
		c.expectOnce(admitted)
	})
}

// strike may harm any sequencer in any way, but only the victim's disk forgets what it synced.
func (c *cluster) strike(victim *sim.Machine, goBack func()) {
	m := c.sequencers[c.Rand.IntN(len(c.sequencers))]
	switch c.Rand.IntN(16) {
	case 0, 1:
		losses[c.Rand.IntN(len(losses))].lose(c, m)
	case 2:
		restart(m)
	case 3:
		goBack()
	case 4:
		victim.Disk.FlipAnyBit()
		restart(victim)
	case 5:
		m.Disk.Before(sim.Write|sim.Sync, c.Rand.IntN(20), m.PowerCut)
	case 6:
		m.Disk.FailOnce(sim.AnyOp, c.Rand.IntN(20))
	case 7, 8, 9:
		c.mend()
	}
}

// The clock is near enough to the log's time to pass for one that agrees with it.
func TestALeaderThatIsALittleFastDatesNoHeadAheadWhileAFollowerIsDown(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leader()
	leader.Skew = config.MaxAhead / 5
	c.Sleep(3 * time.Second)
	c.followers()[0].Kill()
	c.awaitHeads(8)
	if ahead := time.UnixMilli(int64(c.status(leader).Timestamp)).Sub(c.Now()); ahead > time.Second {
		t.Errorf("the last head is dated %v ahead", ahead)
	}
}

// The followers stand a tick apart, which is before either can have heard of the other.
func TestDistantSequencersDoNotSplitTheVote(t *testing.T) {
	seeds(t, 8, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, groupSize(seed))
		leader := c.leader()
		term := c.status(leader).Term
		c.Net.Delay = func(m sim.Message) time.Duration {
			if m.From != m.To && m.From.Role == layout.Sequencer && m.To.Role == layout.Sequencer {
				return 125 * time.Millisecond
			}
			return 0
		}
		c.Sleep(c.Between(time.Second, 2*time.Second))
		leader.PowerCut()
		c.Sleep(3 * time.Second)
		if terms := c.status(c.leader()).Term - term; terms != 1 {
			t.Errorf("the election took %d terms", terms)
		}
	})
}
