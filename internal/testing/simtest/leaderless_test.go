package simtest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// restAtHalf leaves a move at rest under long leases, and returns absent labels below its fence.
func restAtHalf(t *testing.T, s shape, absent int) (c *cluster, labels []string) {
	c = start(t, 1, s)
	c.Layout.Log("old").IdleLease = 30 * time.Second
	c.Sleep(2 * time.Second)
	c.moveHalf(c.accounts(20))
	c.Sleep(10 * time.Second)
	secret, fence := c.secrets["old"], status(c, protocol.ReplicaStatus, "old-a-1").Marks.Fenced
	placement := epoch.PlacementKey(secret[:])
	for i := 0; len(labels) < absent; i++ {
		if label := fmt.Sprint("nobody ", i); s.bits.Rank(placement.Hash([]byte(label))) < fence {
			labels = append(labels, label)
		}
	}
	return c, labels
}

func (c *cluster) eachSequencer(do func(*sim.Machine)) {
	for _, m := range c.machines(c.Layout.Log("old").Sequencers) {
		do(m)
	}
}

// The first lookups are sent at the instant of the fault, and get no more time than a client of 0.4.0 gives them.
func TestAbsentLabelsAreAnsweredForAWholeLeaseWithNoLeader(t *testing.T) {
	for name, run := range map[string]struct {
		shape
		lose func(*sim.Machine)
	}{
		"replicas, killed": {usual, (*sim.Machine).Kill}, "replicas, dark": {usual, (*sim.Machine).PowerCut},
		"lookup servers, killed": {withLookups, (*sim.Machine).Kill}, "lookup servers, dark": {withLookups, (*sim.Machine).PowerCut},
	} {
		t.Run(name, func(t *testing.T) {
			c, labels := restAtHalf(t, run.shape, 200)
			c.eachSequencer(run.lose)
			servers := c.Layout.Log("old").Entrances()
			for range 3 {
				c.must(host.Each(c.Operator.Host, 16, 16, func(i int) error {
					began, search := c.Elapsed(), kt.SearchRequest{Label: []byte(labels[i])}.Encode()
					reply, err := c.RoundTrip(ctx, servers[i%len(servers)].Name, &api.Request{Op: api.OpSearch, Body: search})
					if took := c.Elapsed() - began; err != nil || !reply.Absent || took > 500*time.Millisecond {
						return fmt.Errorf("an absent label took %v, and gave %w", took, err)
					}
					return nil
				}))
				began := c.Elapsed()
				_, err := c.newPhone().Sync(ctx, bytesOf(labels))
				if took := c.Elapsed() - began; err != nil || took > 1500*time.Millisecond {
					t.Fatalf("a batch took %v, and gave %v", took, err)
				}
				c.Sleep(8 * time.Second)
			}
			c.Sleep(10 * time.Second)
			if _, err := c.lookUp(c.newPhone(), labels[0]); err == nil {
				t.Error("it was answered after the lease")
			}
		})
	}
}

// The last epoch has writes of other labels, and never gets its head.
func TestAnEpochWithNoHeadRefusesOnlyItsOwnLabels(t *testing.T) {
	c, labels := restAtHalf(t, withLookups, 8)
	c.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Vote.Name || m.From.Log != "old" }
	c.Sleep(1500 * time.Millisecond)
	c.eachSequencer((*sim.Machine).Kill)
	if cursor := status(c, protocol.ReplicaStatus, "old-a-1").Cursor; cursor.Epochs == cursor.Heads {
		t.Fatal("every epoch has its head")
	}
	for _, label := range labels {
		c.must(second(c.lookUp(c.newPhone(), label)))
	}
}

// A log that has halted may have signed a head that no cell holds. The operator's next step is to stop its sequencers.
func TestNobodyStandsInForALeaderThatHasHalted(t *testing.T) {
	tiered := shape{logs: 2, sequencers: 3, movers: 1, followers: 3, cells: []int{1, 1, 1}, bits: 2}
	for name, s := range map[string]shape{"replicas": usual, "lookup servers": withLookups, "followers": tiered} {
		t.Run(name, func(t *testing.T) {
			c, labels := restAtHalf(t, s, 4)
			foreign := kt.NewSigningKey(kt.P256, c.secrets["old"]).Sign(c.config("old"), 1<<20, kt.Hash{1})
			if _, err := protocol.Report.Call(ctx, c.Operator.Net, c.leader("old").Name, &foreign, time.Second); !api.Is(err, api.Halted) {
				t.Fatalf("the log did not halt: %v", err)
			}
			for _, when := range []string{"while the sequencers run", "once they are stopped"} {
				for _, server := range c.Layout.Log("old").Entrances() {
					if _, err := c.lookUp(c.newPhone(server.Name), labels[0]); err == nil {
						t.Errorf("%s answered a lookup %s", server.Name, when)
					}
					if _, err := c.newPhone(server.Name).Sync(ctx, bytesOf(labels)); err == nil {
						t.Errorf("%s answered a batch %s", server.Name, when)
					}
				}
				c.eachSequencer((*sim.Machine).Kill)
			}
		})
	}
}

// withoutTheNewLog is a network on which a sign-up gets its tombstone, and goes no further.
type withoutTheNewLog struct{ *cluster }

func (w withoutTheNewLog) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	if request.Op == api.OpUpdate && strings.Contains(url, "new-") {
		return nil, api.Errorf(api.Unavailable, "not in this test")
	}
	return w.cluster.RoundTrip(ctx, url, request)
}

// missTombstone cuts a server off the feed, before or after it has the epoch with the tombstone of an absent label. It returns
// once the cells have that epoch's head. The other label is absent too, and below the fence.
func missTombstone(t *testing.T, server string, withEpoch bool) (c *cluster, moved, other string) {
	c, labels := restAtHalf(t, shape{logs: 2, sequencers: 3, movers: 1, lookups: 1, cells: []int{1, 1, 1}, bits: 2}, 2)
	c.missTombstoneOf(labels[0], server, withEpoch)
	return c, labels[0], labels[1]
}

// missTombstoneOf is missTombstone for a given label, which is absent and below the fence.
func (c *cluster) missTombstoneOf(label, server string, withEpoch bool) {
	cursor := func(name string) epoch.Cursor { return status(c, protocol.ReplicaStatus, name).Cursor }
	await := func(done func() bool) {
		for began := c.Elapsed(); !done() && c.Elapsed() < began+5*time.Second; {
			c.Sleep(5 * time.Millisecond)
		}
	}
	last := cursor("old-a-1").Heads + 2 // has the tombstone
	await(func() bool { return cursor(server).Heads == last-1 })
	votes, feed := false, withEpoch
	c.Net.Intercept = func(m sim.Message) bool {
		return (votes || m.Method != protocol.Vote.Name || m.From.Log != "old") && (feed || m.Method != protocol.Pull.Name || m.To.Name != server)
	}
	c.Operator.Host.Go(func() { c.save(c.newPhoneOn(withoutTheNewLog{c}, "old-a-1"), label) })
	await(func() bool { return cursor("old-a-1").Epochs == last && (!withEpoch || cursor(server).Epochs == last) })
	votes, feed = true, false
	await(func() bool { return cursor("old-a-1").Heads == last })
	if cursor("old-a-1") != (epoch.Cursor{Epochs: last, Heads: last}) || (cursor(server) == epoch.Cursor{Epochs: last, Heads: last - 1}) != withEpoch {
		c.t.Fatalf("the cells are at %v, and the server at %v", cursor("old-a-1"), cursor(server))
	}
}

// The next log has no version of the label, so only the cells know that it has left.
func TestWithNoLeaderAServerThatLacksATombstoneCallsNoLabelAbsent(t *testing.T) {
	for _, server := range []string{"old-c-1", "old-lookup-1"} {
		for name, withEpoch := range map[string]bool{"it lacks the epoch": false, "it lacks only the head": true} {
			t.Run(server+", "+name, func(t *testing.T) {
				c, moved, _ := missTombstone(t, server, withEpoch)
				last := status(c, protocol.ReplicaStatus, "old-a-1").Cursor
				c.eachSequencer((*sim.Machine).Kill)
				a, err := c.lookUp(c.newPhone("old-a-1"), moved)
				if cells := status(c, protocol.ReplicaStatus, "old-a-1").Cursor; err != nil || a.Log.Index != 1 || a.Found || cells.Epochs != last.Heads {
					t.Fatalf("the label is in log %d (%v), and the cells are at %v", a.Log.Index, err, cells)
				}
				if a, err := c.lookUp(c.newPhone(server), moved); err == nil {
					t.Errorf("log %d answered", a.Log.Index)
				}
				c.sync(c.newPhone(server), []string{moved})
			})
		}
	}
}

// Two of the three voters that the server knows are cut off with it, and have since lost their votes.
func TestWithNoLeaderFormerVotersHideNoSignUp(t *testing.T) {
	c, labels := restAtHalf(t, shape{logs: 2, sequencers: 3, movers: 1, lookups: 1, cells: []int{1, 1, 1}, bits: 2}, 2)
	apart := []*sim.Machine{c.Machine("old-b-1"), c.Machine("old-c-1"), c.Machine("old-lookup-1")}
	for _, m := range apart {
		m.Layout = c.Layout
	}
	c.Net.Partition(apart, append(c.machines(c.Layout.Log("old").Sequencers), c.Machine("old-a-1")))
	c.changeOld(func(l *layout.Log) {
		for i, cell := range l.Cells[1:] {
			l.Cells[i+1] = &layout.Cell{Name: cell.Name, Upstream: "a", Replicas: cell.Replicas}
		}
	})
	c.Sleep(3 * time.Second)
	c.must(second(c.save(c.newPhone("old-a-1"), labels[0])))
	for _, m := range apart {
		if a, err := c.lookUp(c.newPhone(m.Name), labels[0]); err == nil {
			t.Errorf("%s hid a sign-up, from log %d", m.Name, a.Log.Index)
		}
		c.sync(c.newPhone(m.Name), labels)
		c.must(second(c.lookUp(c.newPhone(m.Name), labels[1]))) // so they do pass for the voters
	}
}

// loseAllSequencers strikes at a step of an epoch, perhaps after keeping the feed from a server for a while.
func (n *nemesis) loseAllSequencers(*sim.Machine) func() {
	if !n.take("intercept") {
		return harmless
	}
	old := n.Layout.Logs[0]
	starved, strikes := pick(n.cluster, n.machines(slices.Concat(old.Replicas(), old.Lookups))), n.Elapsed()+n.Between(0, 3*time.Second)
	lose, starves := pick(n.cluster, []func(*sim.Machine){(*sim.Machine).Kill, (*sim.Machine).PowerCut}), n.Chance(0.7)
	struck, mended := false, false
	n.Net.Intercept = func(m sim.Message) bool {
		if !struck && n.Elapsed() > strikes && m.Method == protocol.Vote.Name && m.From == starved || !struck && n.Elapsed() > strikes+time.Second {
			struck = true
			n.After(n.Between(0, 20*n.Net.MaxDelay), func() {
				if !mended {
					n.eachSequencer(lose)
				}
			})
		}
		return !starves || !struck || m.Method != protocol.Pull.Name || m.To != starved
	}
	return func() {
		n.Sleep(4 * time.Second)
		n.Net.Intercept, n.taken["intercept"], mended = nil, false, true
		n.eachSequencer(n.revive)
		n.Sleep(4 * time.Second)
	}
}

// TestLeaderlessSeeds has phones sign up in a move, some only half way, while the old log loses its sequencers.
// Others look those labels up through each server.
func TestLeaderlessSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := sim.New(t, seed)
			s := drawShape(w)
			s.lookups = w.Rand.IntN(3)
			c := newCluster(t, w, s)
			c.awaitServing()
			old, labels := c.Layout.Logs[0], c.accounts(5)
			old.IdleLease = 12 * time.Second
			c.must(c.operator.Start(ctx, "old", operator.Pace{Percent: 80, Rate: pick(c, []uint64{0, 0, 1})}))
			c.Sleep(c.Between(10*time.Second, 25*time.Second))
			load, recent := &crowd{cluster: c}, func() []string { return labels[len(labels)-4:] }
			for range 3 {
				load.every(time.Second, func() {
					label := fmt.Sprint("late-", len(labels))
					labels = append(labels, label)
					c.save(pick(c, []func() *client.Client{
						func() *client.Client { return c.newPhone() }, func() *client.Client { return c.newPhoneOn(withoutTheNewLog{c}) },
					})(), label)
				})
			}
			for _, node := range slices.Concat(old.Replicas(), old.Lookups) {
				phone := c.phoneWithClock(pick(c, []func(time.Time) string{noTime, api.TimeNonce}), node.Name)
				load.every(time.Second, func() { c.lookUp(phone.Clone(), pick(c, recent())) })
				load.every(2*time.Second, func() { c.sync(phone.Clone(), recent()) })
			}
			others, losses := c.unleash(w.Rand.IntN(2)), c.unleashSome([]fault{{"no sequencer", (*nemesis).loseAllSequencers}}, 1)
			c.Sleep(20 * time.Second)
			others.stop()
			losses.stop()
			load.stop()
			c.eventually(3*time.Minute, "the move rests", func() bool { return c.progress().Resting })
			c.finish()
		})
	}
}
