package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// declareOff gives the operator's word that some of the old log's servers are off, whether or not that is true.
func (c *cluster) declareOff(servers ...string) {
	c.persist(func() error {
		return second(protocol.DeclareOff.Call(ctx, c.Operator.Net, c.leader("old").Name, &servers, time.Second))
	})
}

// strand cuts a server off, and wrongly declares it off. Only its clocks and the phones' then end its lease, as with a clone.
func (c *cluster) strand(server string) {
	c.Net.Isolate(c.Machine(server))
	c.Sleep(100 * time.Millisecond) // a renewal that is on its way would enrol it again
	c.declareOff(server)
}

// keepDeclaringOff is an operator who declares a server off if a move waits for it, and it has been removed and stopped.
func (c *cluster) keepDeclaringOff() {
	for {
		c.Sleep(2 * time.Second)
		for _, log := range c.Layout.Logs {
			if len(c.Layout.Log(log.Name).Sequencers) == 0 || c.Layout.Successor(log.Name) == nil {
				continue
			}
			leader := c.leader(log.Name).Name
			if clearing := status(c, protocol.SequencerStatus, leader).Clearing; clearing != nil {
				off := slices.DeleteFunc(clearing.Silent, func(name string) bool { return c.Layout.Node(name) != nil || c.Machine(name).Up() })
				if len(off) > 0 {
					protocol.DeclareOff.Call(ctx, c.Operator.Net, leader, &off, time.Second)
				}
			}
		}
	}
}

// heldUpBy returns the servers for which the old log's fence has stopped.
func (c *cluster) heldUpBy() []string {
	s := status(c, protocol.SequencerStatus, c.leader("old").Name)
	if s.Clearing == nil || s.Move.Marks.Fenced < s.Clearing.Cleared {
		return nil
	}
	return s.Clearing.Silent
}

// givesValue reports whether a server passes a value in the old log off as current, to a phone whose clock reads some time.
func (c *cluster) givesValue(server, label string, phone time.Time) bool {
	reply, err := c.RoundTrip(ctx, server, &api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label)}.Encode(), Nonce: api.TimeNonce(phone)})
	if err != nil {
		return false
	}
	value, _ := chain.ParseValue(c.config("old").UnverifiedValue(reply.Body))
	return value.Kind != chain.KindTombstone
}

// giving returns the labels for which givesValue holds. It asks for all at once, before any lease can end.
func (c *cluster) giving(server string, labels []string, phone time.Time) (given []string) {
	_ = host.Each(c.Operator.Host, len(labels), len(labels), func(i int) error { // never fails
		if c.givesValue(server, labels[i], phone) {
			given = append(given, labels[i])
		}
		return nil
	})
	return given
}

func (c *cluster) rankOf(label string) epoch.Rank {
	secret := c.secrets["old"]
	placement := epoch.PlacementKey(secret[:])
	return c.Layout.Log("old").PartitionBits.Rank(placement.Hash([]byte(label)))
}

// swept returns the labels that a sound replica knows to have their tombstones.
func (c *cluster) swept(labels []string) []string {
	mark := status(c, protocol.ReplicaStatus, "old-a-1").Marks.Swept
	return slices.DeleteFunc(slices.Clone(labels), func(label string) bool {
		return c.rankOf(label) >= mark
	})
}

// suspend freezes and cuts off a server, with both its clocks. Its result thaws the server, and has a phone
// whose clock has stood still too ask it for every label that has moved meanwhile. It returns how many those were.
func (c *cluster) suspend(server string) (thawAndAsk func(labels []string) int) {
	m, stopped := c.Machine(server), c.Now()
	c.Net.Isolate(m)
	thaw := m.Freeze()
	return func(labels []string) int {
		moved := c.swept(labels)
		m.Skew = stopped.Sub(c.Now())
		thaw()
		if given := c.giving(server, moved, stopped); len(given) > 0 {
			c.fail("%s gave the old value of %d moved labels", server, len(given))
		}
		m.Skew = 0
		return len(moved)
	}
}

// awaitStandstill returns once the move has ended or is held up, and has then had the time to pass any lease.
func (c *cluster) awaitStandstill() {
	c.t.Helper()
	c.eventually(4*time.Minute, "the move ends or waits", func() bool { return len(c.heldUpBy()) > 0 || c.progress().Done })
	c.Sleep(c.Layout.Log("old").IdleLease + 10*time.Second)
}

// slowMove has more labels than the horizon takes in at one label a second.
func slowMove(t *testing.T, seed uint64) (c *cluster, labels []string) {
	c = start(t, seed, shape{logs: 2, sequencers: 3, movers: 1, lookups: 2, cells: []int{1, 1, 1}, bits: 2})
	labels = c.accounts(170)
	c.changeOld(func(l *layout.Log) { l.IdleLease = 12 * time.Second })
	c.Sleep(3 * time.Second)
	return c, labels
}

func (c *cluster) startSlowly() { c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 1})) }

// freezeInAMove freezes a server some time after the start of a move, or before it.
func freezeInAMove(c *cluster, labels []string, server string, after time.Duration) (moved int) {
	if after >= 0 {
		c.startSlowly()
		c.Sleep(after)
	}
	thawAndAsk := c.suspend(server)
	if after < 0 {
		c.Sleep(-after)
		c.startSlowly()
	}
	c.awaitStandstill()
	moved = thawAndAsk(labels)
	c.eventually(30*time.Second, "the leader names it", func() bool { return slices.Equal(c.heldUpBy(), []string{server}) })
	c.Net.Heal()
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 1000}))
	c.eventually(2*time.Minute, "all have moved, with no word from the operator", func() bool { return c.progress().Done })
	return moved
}

func TestAServerThatIsFrozenAtAnyMomentGivesNoMovedValueWhenEveryClockIsBehind(t *testing.T) {
	const s = time.Second
	for _, server := range []string{"old-lookup-1", "old-c-1"} {
		for _, after := range []time.Duration{-s, 0, 3 * s / 2, 3 * s, 25 * s} {
			t.Run(fmt.Sprint(server, " after ", after), func(t *testing.T) {
				c, labels := slowMove(t, 7)
				// A server that has acknowledged the horizon holds nothing up for two minutes.
				if moved := freezeInAMove(c, labels, server, after); after < 0 && moved > 0 || after > 10*s && moved < 100 {
					t.Errorf("%d labels moved while it was frozen", moved)
				}
			})
		}
	}
}

// TestThawedSeeds freezes a server at any moment around the start of a move, with its clocks and the phone's, and replaces the leader.
func TestThawedSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, labels := slowMove(t, seed)
			if leader := c.leader("old"); c.Chance(0.5) {
				c.After(c.Between(5*time.Second, 30*time.Second), func() { leader.PowerCut(); c.After(3*time.Second, leader.Restart) })
			}
			freezeInAMove(c, labels, pick(c, []string{"old-lookup-1", "old-lookup-2", "old-b-1", "old-c-1"}), c.Between(0, 30*time.Second)-2*time.Second)
		})
	}
}

// The server comes after the log's start, and the leader that enrolled it is lost. No layout lists it by the time of the move.
func TestAMoveWaitsForARemovedServerUntilItIsDeclaredOff(t *testing.T) {
	c, labels := slowMove(t, 1)
	c.changeOld(func(l *layout.Log) { l.Cells = append(l.Cells, cutCell(l, "d", "a", 1), cutCell(l, "e", "d", 1)) })
	c.awaitServing()
	c.Sleep(3 * time.Second)
	thawAndAsk := c.suspend("old-e-1") // its leases came through a relay
	c.changeOld(func(l *layout.Log) { l.Cells = l.Cells[:4] })
	c.leader("old").Restart()
	c.Sleep(5 * time.Second)
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.awaitStandstill()
	if thawAndAsk(labels); !slices.Equal(c.heldUpBy(), []string{"old-e-1"}) {
		t.Fatalf("the move waits for %v", c.heldUpBy())
	}
	for _, wrong := range []string{"old-d-1", "old-e-2"} {
		if err := c.operator.DeclareOff(ctx, "old", []string{wrong}); !api.Is(err, api.Invalid) {
			t.Errorf("declaring %s off gave %v", wrong, err)
		}
	}
	c.must(c.operator.DeclareOff(ctx, "old", []string{"old-e-1"}))
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
}

func TestAServerThatWasStoppedHoldsNoMoveUpAndIsEnrolledAgainWhenItStarts(t *testing.T) {
	for _, returns := range []bool{false, true} {
		t.Run(fmt.Sprint("it returns: ", returns), func(t *testing.T) {
			c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
			labels, m := c.accounts(8), c.Machine("old-lookup-1")
			c.changeOld(func(l *layout.Log) { l.IdleLease = 30 * time.Second })
			m.Restart() // so that it is the cluster's last
			c.awaitServing()
			c.Sleep(3 * time.Second)
			m.Env().Host.Go(func() { c.must(c.lastLookup.Router().Follower.Resign(ctx)) })
			c.Sleep(time.Second)
			if c.Net.Isolate(m); len(c.giving(m.Name, labels, c.Now())) > 0 {
				t.Error("it answers alone after it has resigned")
			}
			c.Net.Heal()
			var want []string
			if m.Kill(); returns {
				m.Restart()
				c.awaitServing()
				m.Kill()
				want = []string{m.Name}
			}
			c.must(c.operator.Start(ctx, "old", operator.Pace{}))
			if c.awaitStandstill(); !slices.Equal(c.heldUpBy(), want) || c.progress().Done == returns {
				t.Errorf("the move waits for %v", c.heldUpBy())
			}
		})
	}
}

// Two of the three voters that a server knows are cut off with it, and lose their votes while its lease runs.
func TestFormerVotersVouchForNoMovedLabel(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
	labels := c.accounts(100)
	c.changeOld(func(l *layout.Log) { l.IdleLease = 30 * time.Second })
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 5}))
	c.eventually(time.Minute, "some have moved", func() bool { return c.progress().Moved > 5 })
	apart := []*sim.Machine{c.Machine("old-b-1"), c.Machine("old-c-1"), c.Machine("old-lookup-1")}
	for _, m := range apart {
		m.Layout = c.Layout
	}
	c.Net.Partition(apart, append(c.machines(c.Layout.Log("old").Sequencers), c.Machine("old-a-1")))
	c.Sleep(2 * time.Second) // an epoch that they lack has moved the fence
	c.changeOld(func(l *layout.Log) {
		for i, cell := range l.Cells[1:] {
			l.Cells[i+1] = &layout.Cell{Name: cell.Name, Upstream: "a", Replicas: cell.Replicas}
		}
	})
	c.Sleep(10 * time.Second)
	here := c.giving("old-a-1", labels, c.Now())
	for _, m := range apart {
		given := c.giving(m.Name, labels, c.Now())
		if len(given) == 0 {
			t.Errorf("%s answers nothing, so the former voters were not put to the test", m.Name)
		}
		if moved := slices.DeleteFunc(given, func(label string) bool { return slices.Contains(here, label) }); len(moved) > 0 {
			t.Errorf("%s gave the old value of %d moved labels", m.Name, len(moved))
		}
	}
	for _, m := range apart {
		m.Layout = nil
	}
	c.Net.Heal()
	c.eventually(2*time.Minute, "all have moved", func() bool { return c.progress().Done })
}

func TestLookupsOutlastEverySequencerInAMove(t *testing.T) {
	c, labels := slowMove(t, 1)
	c.changeOld(func(l *layout.Log) { l.IdleLease = 2 * time.Minute })
	c.startSlowly()
	c.eventually(3*time.Minute, "some have moved", func() bool { return c.progress().Moved > 10 })
	for _, log := range c.Layout.Logs {
		for _, m := range c.machines(log.Sequencers) {
			m.PowerCut()
		}
	}
	c.Machine("old-c-1").PowerCut()
	fence := status(c, protocol.ReplicaStatus, "old-a-1").Marks.Fenced
	unfrozen := slices.DeleteFunc(labels, func(label string) bool {
		return c.rankOf(label) < fence+epoch.EndRank/100 // and one more epoch's
	})
	for _, wait := range []time.Duration{0, 10 * time.Second, 90 * time.Second} {
		c.Sleep(wait)
		began := c.Elapsed()
		if given := c.giving("old-lookup-1", unfrozen, c.Now()); len(given) < max(len(unfrozen), 140) || c.Elapsed()-began > 200*time.Millisecond {
			t.Errorf("at %v, %d of %d labels were answered, in %v", began, len(given), len(unfrozen), c.Elapsed()-began)
		}
	}
}

func TestNoLeaseGoesBackOnTheHorizonAfterAReseed(t *testing.T) {
	c, _ := slowMove(t, 1)
	c.startSlowly()
	c.eventually(time.Minute, "some have moved", func() bool { return c.progress().Moved > 3 })
	before := status(c, protocol.SequencerStatus, c.leader("old").Name).Clearing.Horizon
	c.loseSequencers("old")
	c.reseedAll("old")
	c.eventually(time.Minute, "there is a lease", func() bool {
		promise, err := protocol.Lease.Call(ctx, c.Operator.Net, c.leader("old").Name, nil, time.Second)
		if err == nil && promise.Horizon < before {
			t.Errorf("the horizon went back from %d to %d", before, promise.Horizon)
		}
		return err == nil
	})
}

// The sequencer that has not been heard from could be of release 0.6.1.
func TestNothingIsClearedUntilEverySequencerHasAnswered(t *testing.T) {
	c := newCluster(t, sim.New(t, 1), usual)
	c.Net.Intercept = func(m sim.Message) bool {
		return m.Method != protocol.SequencerStatus.Name || m.From.Role != layout.Sequencer || m.To.Name != "old-seq-3" || m.Answer
	}
	c.awaitServing()
	c.accounts(4)
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.Sleep(30 * time.Second)
	if s := status(c, protocol.SequencerStatus, c.leader("old").Name); s.Move.Marks.Fenced > 0 || !slices.Equal(s.Clearing.Unconfirmed, []string{"old-seq-3"}) {
		t.Errorf("the fence is at %d, and the leader waits for %v", s.Move.Marks.Fenced, s.Clearing.Unconfirmed)
	}
	c.Net.Intercept = nil
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
}

// An operator gives the word as soon as the machine is off, and not minutes later, when the move has stopped for it.
func TestARemovedServerCanBeDeclaredOffBeforeAMoveWaitsForIt(t *testing.T) {
	c, _ := slowMove(t, 1)
	c.changeOld(func(l *layout.Log) { l.Cells = append(l.Cells, cutCell(l, "d", "a", 1)) })
	c.awaitServing()
	c.Sleep(3 * time.Second)
	c.Machine("old-d-1").PowerCut()
	c.changeOld(func(l *layout.Log) { l.Cells = l.Cells[:3] })
	c.must(c.operator.DeclareOff(ctx, "old", []string{"old-d-1"}))
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(5*time.Minute, "all have moved", func() bool { return c.progress().Done })
}

// The operator cannot ask a removed server whether it runs, so only the wait for its lease covers a word that is false.
func TestARemovedServerThatIsDeclaredOffAndRunsOnGivesNoMovedValue(t *testing.T) {
	c, labels := slowMove(t, 1)
	c.changeOld(func(l *layout.Log) { l.Cells = append(l.Cells, cutCell(l, "d", "a", 1)) })
	c.awaitServing()
	c.Sleep(3 * time.Second)
	c.Net.Isolate(c.Machine("old-d-1"))
	c.changeOld(func(l *layout.Log) { l.Cells = l.Cells[:3] })
	c.must(c.operator.DeclareOff(ctx, "old", []string{"old-d-1"}))
	if len(c.giving("old-d-1", labels, c.Now())) == 0 {
		t.Fatal("its lease has ended before the move")
	}
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(10*time.Minute, "all have moved", func() bool {
		if given := c.giving("old-d-1", c.swept(labels), c.Now()); len(given) > 0 {
			t.Fatalf("it gave the old value of %d moved labels", len(given))
		}
		return c.progress().Done
	})
}
