package simtest

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// moveBehind moves every label while a server is frozen, cut off and wrongly declared off. It thaws with neither clock knowing.
func moveBehind(t *testing.T, name string) (*cluster, []string) {
	return moveBehindAfter(t, name, nil)
}

// moveBehindAfter freezes the server just as a fault ends, if there is one.
func moveBehindAfter(t *testing.T, name string, fault func(*cluster)) (*cluster, []string) {
	c := start(t, 5, shape{logs: 2, sequencers: 3, movers: 1, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
	labels := c.accounts(8)
	c.changeOld(func(l *layout.Log) { l.IdleLease = 30 * time.Second })
	c.Sleep(5 * time.Second)
	if fault != nil {
		fault(c)
	}
	m, began := c.Machine(name), c.Elapsed()
	c.Net.Isolate(m)
	thaw := m.Freeze()
	if fault != nil {
		c.Sleep(10 * time.Second) // for an election
	}
	c.declareOff(name)
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(2*time.Minute, "all have moved", func() bool { return c.progress().Done })
	m.Skew += began - c.Elapsed()
	thaw()
	return c, labels
}

func TestAPhonesClockEndsTheLeaseOfAServerWhoseClocksStoodStill(t *testing.T) {
	for _, name := range []string{"old-c-1", "old-lookup-1"} {
		t.Run(name, func(t *testing.T) {
			c, labels := moveBehind(t, name)
			if a, err := c.newPhone(name).Lookup(ctx, []byte(labels[0])); err == nil {
				t.Errorf("a lookup was answered by log %d", a.Log.Index)
			}
			c, labels = moveBehind(t, name)
			results, _ := c.newPhone(name).Sync(ctx, [][]byte{[]byte(labels[1]), []byte(labels[2])})
			for _, r := range results {
				if r.Err == nil {
					t.Errorf("a batch was answered by log %d", r.Log.Index)
				}
			}
		})
	}
}

// The server's wall clock is two minutes fast when it gets its lease, and still ahead when it thaws.
func TestAPhonesClockEndsTheLeaseOfAFrozenServerThatWasFast(t *testing.T) {
	for _, name := range []string{"old-c-1", "old-lookup-1"} {
		t.Run(name, func(t *testing.T) {
			c, labels := moveBehindAfter(t, name, func(c *cluster) {
				c.Machine(name).Skew = 2 * time.Minute
				c.Sleep(35 * time.Second)
			})
			if a, err := c.newPhone(name).Lookup(ctx, []byte(labels[0])); err == nil {
				t.Errorf("a lookup was answered by log %d", a.Log.Index)
			}
		})
	}
}

// askWithNoTime is a lookup by a client of 0.4.0.
func (c *cluster) askWithNoTime(server, label string) {
	request := &api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label)}.Encode()}
	if reply, err := c.RoundTrip(ctx, server, request); err == nil {
		if value, _ := chain.ParseValue(c.config("old").UnverifiedValue(reply.Body)); value.Kind != chain.KindTombstone {
			c.t.Error("it gave a moved label's old value")
		}
	}
}

func TestALaterFenceEndsALeaseThatTheClocksStillAllow(t *testing.T) {
	c, labels := moveBehind(t, "old-c-1")
	c.Net.Heal()
	c.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Pull.Name || m.To.Name != "old-c-1" }
	c.Sleep(7 * time.Second)
	c.askWithNoTime("old-c-1", labels[0])
}

func TestAServerWhoseClocksStoodStillGivesAnOldClientNoMovedValue(t *testing.T) {
	for _, name := range []string{"old-c-1", "old-lookup-1"} {
		t.Run(name, func(t *testing.T) {
			c, labels := moveBehind(t, name)
			c.askWithNoTime(name, labels[0])
			c.sync(c.newPhone("old-a-1"), labels) // so the oracle knows that they have left
			c.sync(c.phoneWithClock(noTime, name), labels)
		})
	}
}

// A server cannot tell a fast phone from its own clocks' having stood still, so such a phone needs the leader.
func TestAFastPhoneWaitsOutAnElectionAndIsRefusedWithNoLeader(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
	label := c.accounts(1)[0]
	c.changeOld(func(l *layout.Log) { l.IdleLease = time.Minute })
	c.Sleep(5 * time.Second)
	servers := []string{"old-a-1", "old-lookup-1"}
	for _, server := range servers {
		leader := c.leader("old")
		leader.PowerCut()
		c.must(second(c.phoneWithClock(anHourFast, server).Lookup(ctx, []byte(label))))
		leader.Restart()
		c.Sleep(10 * time.Second)
	}
	for _, m := range c.machines(c.Layout.Log("old").Sequencers) {
		m.Kill()
	}
	for _, server := range servers {
		if fast, right := c.givesValue(server, label, c.Now().Add(time.Hour)), c.givesValue(server, label, c.Now()); fast || !right {
			t.Errorf("%s answered a fast phone: %t, and one whose clock is right: %t", server, fast, right)
		}
	}
}

func TestAServerThatWasFrozenWhileTheLogHadNoLeaderHeedsThePhonesClock(t *testing.T) {
	for _, name := range []string{"old-c-1", "old-lookup-1"} {
		t.Run(name, func(t *testing.T) {
			c, labels := moveBehindAfter(t, name, func(c *cluster) {
				for _, m := range c.machines(c.Layout.Log("old").Sequencers) {
					c.Net.Isolate(m)
				}
				c.Sleep(10 * time.Second)
				c.Net.Heal()
			})
			if a, err := c.newPhone(name).Lookup(ctx, []byte(labels[0])); err == nil {
				t.Errorf("a lookup was answered by log %d", a.Log.Index)
			}
		})
	}
}

// misdated is a network that replaces the time in every lookup.
type misdated struct {
	*cluster
	nonce func(now time.Time) string
}

func noTime(time.Time) string         { return "" }
func anHourFast(now time.Time) string { return api.TimeNonce(now.Add(time.Hour)) }

func (m misdated) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	own := *request
	if !own.SentAt().IsZero() {
		own.Nonce = m.nonce(m.Now())
	}
	return m.cluster.RoundTrip(ctx, url, &own)
}

func (c *cluster) phoneWithClock(nonce func(time.Time) string, only ...string) *client.Client {
	return c.newPhoneOn(misdated{c, nonce}, only...)
}

// The first lookup is sent at the instant of the fault, and gets no more time than a client of 0.4.0 gives it.
func TestAnOldClientKeepsTheLeaseWhileTheLeaderOrMostCellsAnswer(t *testing.T) {
	for name, dark := range map[string][]string{
		"no sequencer":           {"old-seq-1", "old-seq-2", "old-seq-3"},
		"nor one cell":           {"old-seq-1", "old-seq-2", "old-seq-3", "old-b-1"},
		"a leader, and one cell": {"old-a-1", "old-b-1"},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: 3, followers: 3, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
			labels := c.accounts(200)
			c.changeOld(func(l *layout.Log) { l.IdleLease = time.Minute })
			c.Sleep(15 * time.Second)
			for _, node := range dark {
				c.Machine(node).PowerCut()
			}
			servers := []string{"old-c-1", "old-lookup-1", "old-d-1", "old-f-1"}
			for range 3 {
				c.must(host.Each(c.Operator.Host, len(servers), len(servers), func(i int) error {
					began, search := c.Elapsed(), kt.SearchRequest{Label: []byte(labels[0])}.Encode()
					_, err := c.RoundTrip(ctx, servers[i], &api.Request{Op: api.OpSearch, Body: search})
					if took := c.Elapsed() - began; err != nil || took > 400*time.Millisecond {
						t.Errorf("%s took %v, and gave %v", servers[i], took, err)
					}
					began = c.Elapsed()
					results, err := c.phoneWithClock(noTime, servers[i]).Sync(ctx, bytesOf(labels))
					if took := c.Elapsed() - began; took > 400*time.Millisecond || slices.ContainsFunc(results, func(r client.Result) bool { return r.Err != nil }) {
						t.Errorf("%s took %v for a batch, or refused part of it", servers[i], took)
					}
					return err
				}))
				c.Sleep(10 * time.Second)
			}
		})
	}
}

func bytesOf(labels []string) (all [][]byte) {
	for _, label := range labels {
		all = append(all, []byte(label))
	}
	return all
}

// The thawed server gets no feed and reaches no sequencer, so it has only the cells' word for the fence.
func TestOnlyMostCellsWithAVoteCanSecondALease(t *testing.T) {
	for name, prepare := range map[string]func(c *cluster, early sim.Snapshot){
		"they have seen the move": func(*cluster, sim.Snapshot) {},
		"one is back with an old disk, and the other is dark": func(c *cluster, early sim.Snapshot) {
			c.Machine("old-a-1").PowerCut()
			m := c.Machine("old-b-1")
			m.Kill()
			m.Disk.Restore(early)
			m.Restart()
			c.Sleep(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var early sim.Snapshot
			c, labels := moveBehindAfter(t, "old-c-1", func(c *cluster) { early = c.Machine("old-b-1").Disk.Snapshot() })
			c.Net.Intercept = func(m sim.Message) bool {
				return m.From.Role != layout.Sequencer && m.Method != protocol.Pull.Name
			}
			c.Net.Heal()
			prepare(c, early)
			c.askWithNoTime("old-c-1", labels[0])
			if a, err := c.phoneWithClock(anHourFast, "old-c-1").Lookup(ctx, []byte(labels[0])); err == nil {
				t.Errorf("a fast phone was answered by log %d", a.Log.Index)
			}
		})
	}
}

// freezeServer stops both of a server's clocks for longer than a lease, perhaps after its wall clock was fast. It thaws out of the reach of some nodes.
func (n *nemesis) freezeServer(*sim.Machine) func() {
	old := n.Layout.Logs[0]
	m := pick(n.cluster, n.machines(slices.Concat(old.Replicas(), old.Lookups)))
	if !n.take("clock of " + m.Name) {
		return harmless
	}
	if n.Chance(0.3) {
		m.Skew = n.Between(5*time.Second, 50*time.Second)
		n.Sleep(2 * time.Second)
	}
	began, thaw := n.Elapsed(), m.Freeze()
	return func() {
		n.Sleep(n.Between(2*time.Second, 12*time.Second))
		n.Net.Partition([]*sim.Machine{m}, slices.DeleteFunc(n.all(), func(other *sim.Machine) bool { return other.Role != layout.Sequencer && n.Chance(0.3) }))
		m.Skew += began - n.Elapsed()
		thaw()
		n.Sleep(3 * time.Second)
		n.cut(m, false, false)()
		m.Skew, n.taken["clock of "+m.Name] = 0, false
	}
}

// TestFrozenSeeds moves labels past servers that lose time, while phones with wrong clocks or none ask each of them.
func TestFrozenSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := sim.New(t, seed)
			s := drawShape(w)
			s.lookups, s.followers = w.Rand.IntN(2), w.Rand.IntN(3)
			c := newCluster(t, w, s)
			c.awaitServing()
			labels, old := c.accounts(5), c.Layout.Logs[0]
			load := &crowd{cluster: c}
			load.every(time.Second, func() { c.lookUp(c.newPhone(), pick(c, labels)) })
			for _, node := range slices.Concat(old.Replicas(), old.Lookups) {
				for _, clock := range []func(time.Time) string{noTime, anHourFast, api.TimeNonce} {
					phone := c.phoneWithClock(clock, node.Name)
					load.every(2*time.Second, func() { c.lookUp(phone.Clone(), pick(c, labels)) })
					load.every(6*time.Second, func() { c.sync(phone.Clone(), labels) })
				}
			}
			others, freezes := c.unleash(1), c.unleashSome([]fault{{"frozen", (*nemesis).freezeServer}}, 2)
			c.Operator.Host.Go(func() { c.persist(func() error { return c.operator.Start(ctx, "old", operator.Pace{Rate: 2}) }) })
			c.Sleep(25 * time.Second)
			others.stop()
			freezes.stop()
			c.eventually(3*time.Minute, "all have moved", func() bool { return c.progress().Done })
			load.stop()
			c.finish()
		})
	}
}

func TestOldClientsCostTheLeaderAHundredCallsASecondFromEachServer(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, lookups: 1, cells: []int{1}})
	search := &api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(c.accounts(1)[0])}.Encode()}
	c.Net.MinDelay, c.Net.MaxDelay = 100*time.Microsecond, 100*time.Microsecond
	calls, load := 0, &crowd{cluster: c}
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Lease.Name && m.From.Role == layout.Lookup && !m.Answer {
			calls++
		}
		return true
	}
	for range 8 {
		load.every(5*time.Millisecond, func() { c.must(second(c.RoundTrip(ctx, "old-lookup-1", search))) })
	}
	c.Sleep(time.Second)
	if load.stop(); calls == 0 || calls > 110 {
		t.Errorf("it made %d calls in a second", calls)
	}
}
