package simtest

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// watchPuts shows see each item that a mover sends, and drops the call unless see returns true.
func (c *cluster) watchPuts(see func(to *sim.Machine, intent protocol.Intent, item protocol.Item) bool) {
	c.Net.Intercept = func(m sim.Message) bool {
		var puts protocol.Puts
		if m.Method != protocol.Put.Name || m.Answer || wire.Parse(m.Body, &puts) != nil || puts.Here {
			return true
		}
		deliver := true
		for _, item := range puts.Items {
			deliver = see(m.To, puts.Intent, item) && deliver
		}
		return deliver
	}
}

func TestLabelsAreMovedByTheCellsThatPrecomputedThem(t *testing.T) {
	c := start(t, 1, usual)
	labels := c.accounts(40)
	type work struct{ log, cell, label string }
	precomputed, writes := map[work]bool{}, 0
	c.watchPuts(func(to *sim.Machine, intent protocol.Intent, item protocol.Item) bool {
		switch w := (work{to.Log, c.Layout.Log(to.Log).CellOf(to.Name).Name, string(item.Label)}); intent {
		case protocol.Precompute:
			precomputed[w] = true
		case protocol.Copy, protocol.Tombstone:
			if writes++; !precomputed[w] {
				c.fail("%v was not precomputed", w)
			}
		}
		return true
	})
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 5}))
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
	if writes != 2*len(labels) || len(precomputed) != writes {
		t.Errorf("%d labels took %d precomputations and %d writes", len(labels), len(precomputed), writes)
	}
	c.finish()
}

func TestAMoveNeedsNoPrecomputationToSucceed(t *testing.T) {
	c := start(t, 2, usual)
	c.accounts(20)
	c.watchPuts(func(_ *sim.Machine, intent protocol.Intent, _ protocol.Item) bool {
		return intent != protocol.Precompute
	})
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
	c.finish()
}

// Until it is a lease behind, a replica that gets leases but no heads can answer for the labels that the fence has yet to reach.
func TestOnlyAFrozenLabelWaitsForTheLatestHead(t *testing.T) {
	c := start(t, 3, shape{logs: 2, sequencers: 3, movers: 1, cells: []int{1, 1, 1}, bits: 2})
	labels := c.accounts(60)
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 2}))
	c.eventually(time.Minute, "some have moved", func() bool { return c.progress().Moved > 0 })
	c.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Pull.Name || m.To.Name != "old-c-1" }
	c.Sleep(5 * time.Second)
	c.must(c.operator.Pause(ctx, "old"))
	c.Sleep(2 * time.Second) // the last epoch that moves the fence gets its head
	stale, marks := status(c, protocol.ReplicaStatus, "old-c-1").Marks, status(c, protocol.ReplicaStatus, "old-a-1").Marks
	secret, tried := c.secrets["old"], map[bool]bool{}
	c.must(host.Each(c.Operator.Host, len(labels), len(labels), func(i int) error {
		rank := c.Layout.Log("old").PartitionBits.Rank(new(epoch.PlacementKey(secret[:])).Hash([]byte(labels[i])))
		if frozen := rank < marks.Fenced; stale.Fenced <= rank && rank < marks.Announced {
			_, err := c.lookUp(c.newPhone("old-c-1"), labels[i])
			if tried[frozen] = true; frozen && !api.Is(err, api.Behind) || !frozen && err != nil {
				t.Errorf("rank %d, with the marks at %+v, gave %v", rank, marks, err)
			}
		}
		return nil
	}))
	if len(tried) != 2 {
		t.Errorf("there were no labels on both sides of the fence: %v", tried)
	}
}

func TestPrecomputationsAreSpreadOverThePeriod(t *testing.T) {
	c := start(t, 4, shape{logs: 2, sequencers: 3, movers: 1, cells: []int{4, 4, 4}, bits: 2})
	c.accounts(40)
	quarters := map[int]bool{}
	c.watchPuts(func(_ *sim.Machine, intent protocol.Intent, _ protocol.Item) bool {
		if intent == protocol.Precompute {
			quarters[c.Now().Nanosecond()/250e6] = true
		}
		return true
	})
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	if c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done }); len(quarters) < 3 {
		t.Errorf("precomputations fell only in these quarters of a second: %v", quarters)
	}
}

func TestAPrecomputationGivesWayToSyncsButEnds(t *testing.T) {
	c := start(t, 5, shape{logs: 1, sequencers: 1, cells: []int{1}, bits: 1})
	precompute := func() time.Duration {
		began, puts := c.Elapsed(), protocol.Puts{Intent: protocol.Precompute, Items: slices.Repeat([]protocol.Item{{Label: []byte("label")}}, 160)}
		_, err := protocol.Put.Call(ctx, c.Operator.Net, "old-a-1", &puts, time.Second)
		c.must(err)
		return c.Elapsed() - began
	}
	calm := precompute()
	// Syncs keep coming for 400 ms. Only the first of them are there before the precomputation.
	busy := c.Machine("old-a-1").Env()
	for range 16 {
		busy.Host.Go(func() {
			for until := c.Elapsed() + 400*time.Millisecond; c.Elapsed() < until; {
				_ = busy.Scheduler.Each(ctx, admission.Sync, 1, func(int, *admission.Turn) error { return host.Sleep(ctx, busy.Host, time.Millisecond) })
			}
		})
	}
	if crowded := precompute(); crowded < calm+300*time.Millisecond {
		t.Errorf("it took %v with syncs queueing, and %v without", crowded, calm)
	}
}

func TestAPrecomputationIsBackgroundWorkAndEnds(t *testing.T) {
	c := start(t, 5, shape{logs: 1, sequencers: 1, cells: []int{1}, bits: 1})
	precompute := func() time.Duration {
		began, puts := c.Elapsed(), protocol.Puts{Intent: protocol.Precompute, Items: slices.Repeat([]protocol.Item{{Label: []byte("label")}}, 160)}
		_, err := protocol.Put.Call(ctx, c.Operator.Net, "old-a-1", &puts, time.Second)
		c.must(err)
		return c.Elapsed() - began
	}
	calm := precompute()
	// Computing takes no time here, so this shows only its class. The scheduler's tests show what that class gets beside syncs.
	busy := c.Machine("old-a-1").Env()
	for _, class := range []admission.Class{admission.Background, admission.Sync} {
		busy.Host.Go(func() {
			_ = busy.Scheduler.Each(ctx, class, busy.Scheduler.Cores(), func(int, *admission.Turn) error { return host.Sleep(ctx, busy.Host, 400*time.Millisecond) })
		})
		c.Sleep(10 * time.Millisecond)
		if took := precompute(); (took >= calm+300*time.Millisecond) != (class == admission.Background) {
			t.Errorf("it took %v behind work of the class %v, and %v without", took, class, calm)
		}
		c.Sleep(time.Second)
	}
}

// Work that is done again in other cells, or by other movers, keeps a slow cluster slow.
func TestLateHeadsSendNoWorkToOtherCellsOrMovers(t *testing.T) {
	s := usual
	s.movers = 2
	c := start(t, 6, s)
	c.accounts(60)
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 4}))
	stalled, routes := false, map[string]string{}
	c.Net.Intercept = func(m sim.Message) bool {
		var puts protocol.Puts
		if m.Method == protocol.Put.Name && !m.Answer && wire.Parse(m.Body, &puts) == nil && !puts.Here {
			for _, item := range puts.Items {
				work, route := m.To.Log+" "+string(item.Label), m.From.Name+" "+c.Layout.Log(m.To.Log).CellOf(m.To.Name).Name
				if routes[work] = cmp.Or(routes[work], route); routes[work] != route {
					c.fail("%s went by %s, and then by %s", work, routes[work], route)
				}
			}
		}
		return !stalled || m.Method != protocol.Vote.Name || m.To.Log != "new"
	}
	c.eventually(time.Minute, "some have moved", func() bool { return c.progress().Moved > 0 })
	stalled = true
	c.Sleep(8 * time.Second)
	stalled = false
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
}

func TestAnotherMoverStandsInForOneThatReachesNoReplica(t *testing.T) {
	s := usual
	s.movers = 2
	c := start(t, 7, s)
	c.accounts(20)
	c.Net.Partition([]*sim.Machine{c.Machine("old-mover-1")}, c.machines(c.Layout.Log("old").Replicas()))
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(2*time.Minute, "all have moved", func() bool { return c.progress().Done })
}
