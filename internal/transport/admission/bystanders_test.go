package admission_test

import (
	"context"
	"math"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/admission"
)

// No surge may get an edge server's lookups refused while that edge asks for no more than before.

const (
	missedBystanders = "bystanders were refused"
	// slowness multiplies every cost alike, so that few requests fill the core.
	slowness = 40
)

// surge offers requests that would fill a core by themselves, beside one token's lookups that already need 70% of it.
func surge(t *testing.T, class admission.Class, account *admission.Account, cost time.Duration) {
	t.Helper()
	const calm, d, lookup = 2 * time.Second, 6 * time.Second, slowness * lookupCost
	c, edge := newCore(t), edgeToken()
	var bystanders, crowd outcome
	c.run(t,
		c.offer(int(time.Second/lookup)*7/10, calm+d, &bystanders, func() error { return c.serve(admission.Lookup, edge, 1, lookup) }),
		func(ctx context.Context) error {
			c.sleep(calm)
			return c.offer(int(time.Second/(slowness*cost)), d, &crowd, func() error { return c.serve(class, account, 1, slowness*cost) })(ctx)
		})
	if crowd.answered == 0 {
		t.Fatalf("the surge was shut out: %+v", crowd)
	}
	if bystanders.refused > 0 {
		t.Errorf("%s: they came to %+v, and the surge to %+v", missedBystanders, bystanders, crowd)
	}
}

// A handshake costs as much as eight lookups, so on one core it cannot have a place in every round.
func TestLookupsGoBeforeAFloodOfHandshakes(t *testing.T) {
	surge(t, admission.Handshake, nil, 8*lookupCost)
}

// An update is dearer than a lookup, since its new token's signature is verified before it waits for a turn.
func TestLookupsGoBeforeAFloodOfUpdatesWithNewTokens(t *testing.T) {
	surge(t, admission.Update, nil, 3*lookupCost)
}

// The tokens have equal rates, so only their habits tell which of them has caused the overload.
func TestASteadyEdgeServerKeepsItsLookupsBesideAnothersFlood(t *testing.T) {
	surge(t, admission.Lookup, edgeToken(), lookupCost)
}

// New connections usually take 40% of this core, which is more than a flood of lookups would otherwise leave them.
func TestTheUsualHandshakesGoOnBesideAFloodOfLookups(t *testing.T) {
	const calm, d, lookup, handshake = 2 * time.Second, 6 * time.Second, slowness * lookupCost / 4, 2 * slowness * lookupCost
	c := newCore(t)
	var handshakes, flood outcome
	c.run(t,
		c.offer(int(time.Second/handshake)*4/10, calm+d, &handshakes, func() error { return c.serve(admission.Handshake, nil, 1, handshake) }),
		func(ctx context.Context) error {
			c.sleep(calm)
			return c.offer(int(time.Second/lookup), d, &flood, func() error { return c.serve(admission.Lookup, nil, 1, lookup) })(ctx)
		})
	if handshakes.refused > 0 || flood.refused == 0 {
		t.Errorf("the handshakes came to %+v, and the flood to %+v", handshakes, flood)
	}
}

// The server has one turn, and each of the sleepers keeps it for 400 ms.
func TestAnUpdateDoesNotWaitForALongTurnOfMonitoring(t *testing.T) {
	const d, step = 2 * time.Second, 200 * time.Microsecond
	c := newCore(t)
	var sleepers, updates outcome
	c.run(t,
		c.offer(2, d, &sleepers, func() error { return c.serve(admission.Monitor, nil, 2000, step) }),
		c.offer(30, d, &updates, func() error { return c.serve(admission.Update, nil, 2, step) }))
	if updates.refused+sleepers.refused > 0 || updates.longest > 20*time.Millisecond {
		t.Errorf("updates came to %+v, and the sleepers to %+v", updates, sleepers)
	}
}

// An owner with thousands of versions keeps the server's one turn for longer than a sync may wait.
func TestASyncDoesNotWaitForALongTurnOfMonitoring(t *testing.T) {
	const d, step = 2 * time.Second, time.Millisecond
	c := newCore(t)
	var veterans, syncs outcome
	c.run(t,
		c.offer(1, d, &veterans, func() error { return c.serve(admission.Monitor, nil, 800, step) }),
		c.offer(5, d, &syncs, func() error { return c.serve(admission.Sync, nil, 10, step) }))
	if syncs.refused+veterans.refused > 0 || syncs.longest > 50*time.Millisecond {
		t.Errorf("syncs came to %+v, and the monitoring to %+v", syncs, veterans)
	}
}

// Each kind of work keeps a part of the server in any flood. Those parts together would leave the edge's lookups too little.
func TestASteadyEdgeServerKeepsItsLookupsInASurgeOfEveryKind(t *testing.T) {
	const calm, d, lookup = 2 * time.Second, 4 * time.Second, 10 * lookupCost
	c, edge, stranger := newCore(t), edgeToken(), edgeToken()
	var bystanders, lookups, handshakes, updates, syncs outcome
	flood := func(o *outcome, class admission.Class, account *admission.Account, steps int, step time.Duration) func(context.Context) error {
		return func(ctx context.Context) error {
			c.sleep(calm)
			return c.offer(int(time.Second/step)/steps, d, o, func() error { return c.serve(class, account, steps, step) })(ctx)
		}
	}
	c.run(t,
		c.offer(int(time.Second/lookup)*7/10, calm+d, &bystanders, func() error { return c.serve(admission.Lookup, edge, 1, lookup) }),
		flood(&lookups, admission.Lookup, stranger, 1, lookup),
		flood(&handshakes, admission.Handshake, nil, 1, 8*lookup),
		flood(&updates, admission.Update, nil, 1, 3*lookup),
		flood(&syncs, admission.Sync, stranger, 100, lookup))
	if bystanders.refused > 0 || bystanders.longest > 200*time.Millisecond {
		t.Errorf("%s: they came to %+v", missedBystanders, bystanders)
	}
	if min(lookups.answered, handshakes.answered, updates.answered, syncs.answered) == 0 {
		t.Errorf("a part of the surge was shut out: lookups %+v, handshakes %+v, updates %+v, syncs %+v", lookups, handshakes, updates, syncs)
	}
}

// A stall has left a queue of expired lookups. If each used up a place in a round, handshakes would get hundreds of rounds first.
func TestExpiredLookupsHoldUpNoFreshOne(t *testing.T) {
	c, edge := newCore(t), edgeToken()
	c.Go(func() { c.compute(time.Second) })
	c.sleep(time.Millisecond)
	for range 2500 {
		c.Go(func() { _ = c.piped(edge, lookupCost) })
	}
	c.sleep(time.Second - 2*time.Millisecond)
	var fresh, handshakes outcome
	c.run(t,
		c.offer(100, time.Second/10, &fresh, c.lookups(edge)),
		c.offer(2000, time.Second/4, &handshakes, func() error { return c.serve(admission.Handshake, nil, 1, 80*lookupCost) }))
	if fresh.refused > 0 || fresh.longest > 100*time.Millisecond {
		t.Errorf("the fresh lookups came to %+v", fresh)
	}
}

// Each update in a backlog searches a few times, seconds apart, under a token of its own. That is no usual rate.
func TestASteadyEdgeServerKeepsItsLookupsBesideACrowdThatRepeatsItself(t *testing.T) {
	const calm, d, lookup = 2 * time.Second, 8 * time.Second, slowness * lookupCost
	c, edge, capacity := newCore(t), edgeToken(), int(time.Second/lookup)
	owners, next := make([]*admission.Account, 2*capacity), 0
	for i := range owners {
		owners[i] = admission.NewAccount(1000, 0)
	}
	for range 2 {
		for _, owner := range owners {
			_ = c.serve(admission.Lookup, owner, 1, lookup) // an idle server refuses nothing
		}
	}
	var bystanders, crowd outcome
	c.run(t,
		c.offer(capacity*8/10, calm+d, &bystanders, func() error { return c.serve(admission.Lookup, edge, 1, lookup) }),
		func(ctx context.Context) error {
			c.sleep(calm)
			return c.offer(capacity*3/10, d, &crowd, func() error {
				next++
				return c.serve(admission.Lookup, owners[next%len(owners)], 1, lookup)
			})(ctx)
		})
	if bystanders.refused > 0 || bystanders.longest > 200*time.Millisecond || crowd.answered == 0 {
		t.Errorf("%s: they came to %+v, and the crowd to %+v", missedBystanders, bystanders, crowd)
	}
}

// The server has slowed by half, so its usual work no longer fits. An update can wait for seconds, and a lookup cannot.
func TestUsualLookupsGoBeforeUsualUpdatesInABurst(t *testing.T) {
	const calm, d, lookup = 2 * time.Second, 5 * time.Second, slowness * lookupCost
	c, edge, capacity := newCore(t), edgeToken(), int(time.Second/lookup)
	usualWork := func(d, cost time.Duration) (lookups, updates outcome) {
		c.run(t,
			c.offer(capacity/2, d, &lookups, func() error { return c.serve(admission.Lookup, edge, 1, cost) }),
			c.offer(capacity/8, d, &updates, func() error { return c.serve(admission.Update, nil, 1, 3*cost) }))
		return lookups, updates
	}
	usualWork(calm, lookup)
	if lookups, updates := usualWork(d, lookup*3/2); lookups.refused > 0 || updates.answered == 0 {
		t.Errorf("%s: they came to %+v, and the updates to %+v", missedBystanders, lookups, updates)
	}
}

// A server must choose among new connections before it knows anything of their callers.
func TestTheUsualHandshakesGoOnBesideACrowdOfNewPhones(t *testing.T) {
	knownbug.Expect(t, missedBystanders)
	const calm, d, handshake = 2 * time.Second, 6 * time.Second, 8 * slowness * lookupCost
	c, capacity := newCore(t), int(time.Second/handshake)
	connect := func() error { return c.serve(admission.Handshake, nil, 1, handshake) }
	var bystanders, crowd outcome
	c.run(t,
		c.offer(capacity/10, calm+d, &bystanders, connect),
		func(ctx context.Context) error {
			c.sleep(calm)
			return c.offer(3*capacity, d, &crowd, connect)(ctx)
		})
	if bystanders.refused > 0 {
		t.Errorf("%s: they came to %+v, and the crowd to %+v", missedBystanders, bystanders, crowd)
	}
}

// A request must be read before it can be refused. Here that takes a quarter of a lookup's time, and
// another edge releases four seconds' lookups in one, each of which its phone repeats once.
// Each has a reader of its own, as over HTTP, so nothing holds their reading back.
func TestASteadyEdgeServerKeepsItsLookupsWhileABurstIsRefused(t *testing.T) {
	knownbug.Expect(t, missedBystanders)
	burst(t, func(c *core, _ *admission.Account, cost time.Duration) { c.compute(cost) })
}

// A pipeline has one reader, which pays for its work.
func TestASteadyEdgeServerKeepsItsLookupsWhileAPipelinesBurstIsRefused(t *testing.T) {
	readers := map[*admission.Account]*host.Slots{}
	burst(t, func(c *core, account *admission.Account, cost time.Duration) {
		if readers[account] == nil {
			readers[account] = host.NewSlots(c, 1, math.MaxInt)
		}
		_ = readers[account].Take(ctx, host.Forever) // which cannot fail
		defer readers[account].Release()
		c.compute(cost)
		c.Pay(admission.Lookup, account, cost)
	})
}

func burst(t *testing.T, read func(*core, *admission.Account, time.Duration)) {
	t.Helper()
	const calm, lookup = 2 * time.Second, slowness * lookupCost
	c, edge, stranger, usual := newCore(t), edgeToken(), edgeToken(), int(time.Second/lookup)*7/10
	ask := func(account *admission.Account) error {
		const phonesPatience = 750 * time.Millisecond
		began := c.Uptime()
		read(c, account, lookup/4)
		if err := c.serve(admission.Lookup, account, 1, lookup*3/4); err != nil || c.Uptime()-began <= phonesPatience {
			return err
		}
		return context.DeadlineExceeded
	}
	var bystanders, burst outcome
	c.run(t,
		c.offer(usual, 3*calm, &bystanders, func() error { return ask(edge) }),
		func(ctx context.Context) error {
			c.sleep(calm)
			return c.offer(2*4*usual, time.Second, &burst, func() error { return ask(stranger) })(ctx)
		})
	if bystanders.refused > 0 {
		t.Errorf("%s: they came to %+v, and the burst to %+v", missedBystanders, bystanders, burst)
	}
}

// Sleepers keep the only core busy for over a second. Each update comes after all of them.
func TestAnUpdateOvertakesTheSleepersThatWaitForACore(t *testing.T) {
	const step = time.Millisecond
	c := newCore(t)
	var sleepers, updates outcome
	c.run(t, c.offer(120_000, 10*time.Millisecond, &sleepers, func() error { return c.serve(admission.Monitor, nil, 1, step) }),
		func(ctx context.Context) error {
			c.sleep(100 * time.Millisecond)
			return c.offer(50, time.Second/2, &updates, func() error { return c.serve(admission.Update, nil, 1, step) })(ctx)
		})
	if updates.refused+sleepers.refused > 0 || updates.longest > 5*step || sleepers.longest < time.Second {
		t.Errorf("updates came to %+v, and the sleepers to %+v", updates, sleepers)
	}
}
