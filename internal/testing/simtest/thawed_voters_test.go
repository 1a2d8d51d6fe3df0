package simtest

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// replaceFrozen stops the clocks of some voters that share a host, and replaces them. Its result thaws
// them where only the operator and each other can reach them, and returns the earlier machines.
func (c *cluster) replaceFrozen(names ...string) (thaw func() []*sim.Machine) {
	originals, asker := c.machinesCalled(names), []*sim.Machine{c.Machine("operator")}
	c.setApart(originals)
	c.Net.Partition(originals, asker)
	var thaws []func()
	for _, m := range originals {
		thaws = append(thaws, c.stopClocks(m))
	}
	replacements := c.clone(originals)
	c.Net.Partition(replacements, originals)
	restartAll(replacements)
	return func() []*sim.Machine {
		c.Net.Partition(replacements, asker)
		for i, m := range originals {
			c.Net.Mend(m, asker[0])
			c.Net.Mend(asker[0], m)
			thaws[i]()
		}
		return originals
	}
}

// expectNoMovedValue has a phone whose clock is right ask thawed servers for labels that have moved.
func (c *cluster) expectNoMovedValue(thawed []*sim.Machine, moved []string) {
	c.t.Helper()
	for _, m := range thawed {
		if given := c.giving(m.Name, moved, c.Now()); len(given) > 0 {
			c.t.Fatalf("%s gave the old value of %d moved labels", m.Name, len(given))
		}
	}
}

func TestReplacedVotersThatThawGiveNoMovedValueToATrueClock(t *testing.T) {
	for name, cells := range map[string][]int{"two of three": {1, 1, 1}, "the only one": {1}} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, cells: cells, bits: 2})
			labels := c.accounts(8)
			c.changeOld(func(l *layout.Log) { l.IdleLease = 30 * time.Second })
			c.Sleep(6 * time.Second)
			thaw := c.replaceFrozen([]string{"old-a-1", "old-b-1"}[:len(cells)/2+1]...)
			c.persist(func() error { return c.operator.Start(ctx, "old", operator.Pace{}) })
			c.eventually(3*time.Minute, "all have moved", func() bool { return c.progress().Done })
			c.expectNoMovedValue(thaw(), labels)
		})
	}
}

func TestReplacedVotersThatThawShowNoErasedValueToATrueClock(t *testing.T) {
	for name, wait := range map[string]time.Duration{"at once": 0, "after their leases, in reach of the next log": time.Minute} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, cells: []int{1, 1, 1}, bits: 2})
			label := c.confide(1)[0]
			c.changeOld(func(l *layout.Log) { l.IdleLease = 30 * time.Second })
			c.must(c.operator.Start(ctx, "old", operator.Pace{Percent: 0.001}))
			c.Sleep(6 * time.Second)
			thaw := c.replaceFrozen("old-a-1", "old-b-1")
			c.awaitServing()
			c.mustErase(label)
			c.Sleep(30 * time.Second)
			thawed := thaw()
			for _, next := range c.machines(c.Layout.Log("new").Replicas()) {
				c.Net.Mend(thawed[0], next)
				c.Net.Mend(next, thawed[0])
			}
			c.Sleep(wait)
			for range 3 { // until it has found that the leader is out of reach
				search := kt.SearchRequest{Label: []byte(label), Version: kt.Some[kt.Version](0)}.Encode()
				reply, err := c.RoundTrip(ctx, thawed[0].Name, &api.Request{Op: api.OpSearch, Body: search, Nonce: api.TimeNonce(c.Now())})
				if err == nil && bytes.Contains(reply.Body, []byte(secretOf(label))) {
					t.Fatal("it showed the erased value")
				}
			}
		})
	}
}

// TestReplacedFrozenSeeds freezes and replaces some voters at any moment around the start of a move, and thaws them at any later one.
func TestReplacedFrozenSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := sim.New(t, seed)
			cells := [][]int{{1}, {1, 1, 1}, {1, 1, 1}}[w.Rand.IntN(3)]
			c := newCluster(t, w, shape{logs: 2, sequencers: 3, movers: 1, cells: cells, bits: 2})
			c.awaitServing()
			labels, lease := c.accounts(20), c.Between(4*time.Second, 12*time.Second)
			c.changeOld(func(l *layout.Log) { l.IdleLease = lease })
			c.Sleep(3 * time.Second)
			begin := c.Between(0, 10*time.Second)
			c.Operator.Host.Go(func() {
				c.Sleep(begin)
				c.persist(func() error { return c.operator.Start(ctx, "old", operator.Pace{Rate: 2}) })
			})
			c.Sleep(c.Between(0, 20*time.Second))
			voters := layout.Names(c.Layout.Log("old").Replicas())
			c.Rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
			thaw := c.replaceFrozen(voters[:len(voters)/2+1]...)
			c.Sleep(c.Between(time.Second, 40*time.Second))
			mark := status(c, protocol.SequencerStatus, c.leader("old").Name).Move.Marks.Swept
			c.expectNoMovedValue(thaw(), slices.DeleteFunc(labels, func(label string) bool { return c.rankOf(label) >= mark }))
		})
	}
}

func TestFastPhonesShareOnePacedQuestionToTheLeader(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, lookups: 1, cells: []int{1}})
	search := kt.SearchRequest{Label: []byte(c.accounts(1)[0])}.Encode()
	c.Net.MinDelay, c.Net.MaxDelay = 100*time.Microsecond, 100*time.Microsecond
	calls, load := 0, &crowd{cluster: c}
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Lease.Name && m.From.Role == layout.Lookup && !m.Answer {
			calls++
		}
		return true
	}
	for range 8 {
		load.every(time.Millisecond, func() {
			c.must(second(c.RoundTrip(ctx, "old-lookup-1", &api.Request{Op: api.OpSearch, Body: search, Nonce: anHourFast(c.Now())})))
		})
	}
	c.Sleep(time.Second)
	if load.stop(); calls < 10 || calls > 180 {
		t.Errorf("it made %d calls in a second", calls)
	}
}
