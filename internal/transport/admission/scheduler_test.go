package admission_test

import (
	"cmp"
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
)

// An epoch comes each second, and a flood of lookups and upkeep would take the whole server.
func TestEpochsKeepUpBesideAFloodWhenTheCoresSlowToAThird(t *testing.T) {
	const cores, epochs, steps = 2, 5, 1000
	for _, slowness := range []int{1, 3} {
		c, edge := newCores(t, cores), edgeToken().Named("edge")
		step, lookup := time.Duration(600*slowness)*time.Microsecond, 2*time.Millisecond // so an epoch needs 30% of the server, or 90%
		var lookups outcome
		var late time.Duration
		window, end := 0, c.Uptime()+epochs*time.Second
		c.run(t, c.offer(2*cores*int(time.Second/lookup), epochs*time.Second, &lookups, func() error {
			granted, err := c.submit(edge, lookup)
			if err == nil && c.Uptime() < end {
				window = granted
			}
			return err
		}), func(context.Context) error {
			for pay := c.Steps(func() bool { return false }); c.Uptime() < end; pay() {
				c.compute(time.Millisecond)
			}
			return nil
		}, func(context.Context) error {
			for due := c.Uptime(); due < end; due += time.Second {
				c.sleep(due - c.Uptime())
				_ = c.Apply(steps, cores, func(int) error { c.compute(step); return nil })
				late = max(late, c.Uptime()-due-time.Second)
			}
			return nil
		})
		if late > 250*time.Millisecond || lookups.answered == 0 || window == 0 || window > 32 {
			t.Errorf("at a slowness of %d an epoch was %v late, lookups came to %+v, and their window was %d", slowness, late, lookups, window)
		}
	}
}

func TestAnyClassMayUseEveryCoreThatTheOthersLeaveIdle(t *testing.T) {
	const cores, d, step = 8, time.Second, 400 * time.Microsecond
	for _, class := range []admission.Class{admission.Sync, admission.Monitor, admission.Peer, admission.Background} {
		c := newCores(t, cores)
		var lookups outcome
		var took time.Duration
		c.run(t, c.offer(cores*int(time.Second/step)/10, d, &lookups, func() error { return c.serve(admission.Lookup, nil, 1, step) }),
			func(context.Context) error {
				return c.Apply(cores*int(d/step)/10, cores, func(int) error { c.compute(step); return nil })
			}, func(context.Context) error {
				defer func(began time.Duration) { took = c.Uptime() - began }(c.Uptime())
				return c.Each(ctx, class, cores*int(d/step)*8/10, func(int, *admission.Turn) error { c.compute(step); return nil })
			})
		if took > d*105/100 || lookups.refused > 0 || lookups.longest > 5*time.Millisecond {
			t.Errorf("%v took %v over the rest of %v, and lookups came to %+v", class, took, d, lookups)
		}
	}
}

func TestBackgroundWorkGivesWayToSyncsAndUpdatesButEnds(t *testing.T) {
	const d, step = time.Second, time.Millisecond
	for _, class := range []admission.Class{admission.Sync, admission.Update} {
		c, done := newCore(t), map[admission.Class]int{}
		work := func(class admission.Class) func(context.Context) error {
			return func(context.Context) error {
				end := c.Uptime() + d
				return c.Each(ctx, class, int(d/step), func(int, *admission.Turn) error {
					if c.Uptime() < end {
						c.compute(step)
						done[class]++
					}
					return nil
				})
			}
		}
		if c.run(t, work(class), work(admission.Background)); done[admission.Background] == 0 || done[admission.Background] > done[class]*2/3 {
			t.Errorf("the steps came to %v", done)
		}
	}
}

func TestTokensThatFloodGetEqualTimeWhateverTheirRequestsCost(t *testing.T) {
	const d, cheap, dear = 2 * time.Second, 400 * time.Microsecond, 1600 * time.Microsecond
	c, first, second := newCore(t), edgeToken(), edgeToken()
	var many, few outcome
	c.run(t, c.offer(int(time.Second/cheap), d, &many, func() error { return c.piped(first, cheap) }),
		c.offer(int(time.Second/dear), d, &few, func() error { return c.piped(second, dear) }))
	if ratio := float64(many.answered) / float64(few.answered); ratio < 3.6 || ratio > 4.4 {
		t.Errorf("a token came to %+v, and one whose requests cost four times as much to %+v", many, few)
	}
}

func TestFiveTimesTheCapacityIsAnsweredAtCapacityAndPromptly(t *testing.T) {
	const d, cost = 4 * time.Second, time.Millisecond
	c, edge, other := newCore(t), edgeToken().Named("edge"), edgeToken().Named("edge")
	var flood, others outcome
	prompt, screened := 0, 0
	c.run(t, c.offer(5*int(time.Second/cost), d, &flood, func() error {
		began := c.Uptime()
		if err := c.Screen(admission.Lookup, edge); err != nil {
			screened++
			return err
		}
		err := c.piped(edge, cost)
		if err == nil && c.Uptime()-began <= 25*time.Millisecond {
			prompt++
		}
		return err
	}), c.offer(10, d, &others, func() error { return c.Screen(admission.Lookup, other) }))
	if flood.answered < int(d/cost)*9/10 || prompt < flood.answered*4/5 || screened < flood.refused*9/10 || others.refused > 0 {
		t.Errorf("the flood came to %+v, with %d prompt and %d screened, and another token to %+v", flood, prompt, screened, others)
	}
}

// The edge has more to send than the server can answer, and keeps to its window.
func TestAWindowKeepsTheServerBusyAndItsQueueShortAtAnyDistance(t *testing.T) {
	const d, cost = 3 * time.Second, 200 * time.Microsecond
	for _, roundTrip := range []time.Duration{time.Millisecond, 70 * time.Millisecond} {
		c, edge := newCore(t), edgeToken().Named("edge")
		var freed host.Signal
		var o outcome
		outstanding, window, end := 0, 0, c.Uptime()+d
		for c.Uptime() < end {
			_ = freed.Until(ctx, c, host.Forever, func() bool { return window == 0 || outstanding < window })
			outstanding++
			c.Go(func() {
				began := c.Uptime()
				granted, err := c.submit(edge, cost)
				if err == nil && began > end-d/2 && c.Uptime() < end {
					o.answered, o.longest = o.answered+1, max(o.longest, c.Uptime()-began)
				}
				c.sleep(roundTrip)
				outstanding, window = outstanding-1, granted
				freed.Fire()
			})
			c.sleep(cost / 3)
		}
		if c.sleep(time.Second); o.answered < int(d/2/cost)*9/10 || o.longest > 25*time.Millisecond {
			t.Errorf("%v away, the second half came to %+v", roundTrip, o)
		}
	}
}

func TestASteadyEdgeServerKeepsItsLookupsBesideAWave(t *testing.T) {
	const calm, d, lookup = 2 * time.Second, 6 * time.Second, 20 * lookupCost
	c, edge := newCore(t), edgeToken().Named("edge")
	var bystanders, wave outcome
	c.run(t, c.offer(int(time.Second/lookup)*85/100, calm+d, &bystanders, func() error { return c.piped(edge, lookup) }), func(ctx context.Context) error {
		c.sleep(calm)
		return c.offer(400, d, &wave, func() error { return c.serve(admission.Monitor, edge, 10, lookup/2) })(ctx)
	})
	if bystanders.refused > 0 || bystanders.longest > 25*time.Millisecond || wave.answered < int(d/(5*lookup))/10 {
		t.Errorf("%s: they came to %+v, and the wave to %+v", missedBystanders, bystanders, wave)
	}
}

func TestWorkThatWaitsWithNoWarningHoldsUpNoOtherClassAndNoLookup(t *testing.T) {
	for _, class := range []admission.Class{admission.Lookup, admission.Monitor} {
		c := newCore(t)
		var waiting, lookups, updates outcome
		c.run(t, c.offer(20, time.Second, &waiting, func() error {
			return c.Each(ctx, class, 1, func(int, *admission.Turn) error { c.sleep(100 * time.Millisecond); return nil })
		}), c.offer(200, time.Second, &lookups, c.lookups(nil)),
			c.offer(200, time.Second, &updates, func() error { return c.serve(admission.Update, nil, 1, lookupCost) }))
		if lookups.refused+updates.refused > 0 || max(lookups.longest, updates.longest) > 5*time.Millisecond {
			t.Errorf("beside %v, lookups came to %+v and updates to %+v", class, lookups, updates)
		}
	}
}

func TestARequestThatIsAboutToWaitLeavesItsCoreAtOnce(t *testing.T) {
	c := newCore(t)
	ticket := c.Open(admission.Lookup, nil)
	if err := ticket.Start(ctx, false); err != nil {
		t.Fatal(err)
	}
	c.Go(func() { _ = host.Sleep(ticket.Context(ctx), c, time.Second) })
	began := c.Uptime()
	if err := c.lookups(nil)(); err != nil || c.Uptime()-began > 2*lookupCost {
		t.Errorf("another lookup took %v, and ended with %v", c.Uptime()-began, err)
	}
}

func TestOneNetworksCrowdOfHandshakesSparesTheOthers(t *testing.T) {
	const calm, d, handshake = 2 * time.Second, 6 * time.Second, 8 * slowness * lookupCost
	c, capacity, network := newCore(t), int(time.Second/handshake), admission.NewAccount(2500, 0)
	var bystanders, crowd outcome
	c.run(t, c.offer(capacity/10, calm+d, &bystanders, func() error { return c.serve(admission.Handshake, nil, 1, handshake) }),
		func(ctx context.Context) error {
			c.sleep(calm)
			return c.offer(3*capacity, d, &crowd, func() error { return c.serve(admission.Handshake, network, 1, handshake) })(ctx)
		})
	if bystanders.refused > 0 || crowd.answered == 0 {
		t.Errorf("%s: they came to %+v, and the crowd to %+v", missedBystanders, bystanders, crowd)
	}
}

// The flood comes in bursts, between which the queue empties, as it does from an edge that keeps to its window.
func TestAFloodWhoseQueueOftenEmptiesGainsNoWeight(t *testing.T) {
	const calm, d, cost = 2 * time.Second, 4 * time.Second, time.Millisecond
	c, edge, flooder := newCore(t), edgeToken().Named("edge"), edgeToken().Named("edge")
	var bystanders outcome
	dearer := c.Uptime() + calm + d
	c.run(t, c.offer(700, calm+2*d, &bystanders, func() error {
		if c.Uptime() > dearer {
			return c.piped(edge, cost*5/4)
		}
		return c.piped(edge, cost)
	}), func(ctx context.Context) error {
		for c.sleep(calm); c.Uptime() < dearer; c.sleep(5 * cost) {
			_ = host.Each(c, 8, 8, func(int) error { return c.piped(flooder, cost) })
		}
		return c.offer(1000, d, new(outcome), func() error { return c.piped(flooder, cost) })(ctx)
	})
	if bystanders.refused > 0 {
		t.Errorf("%s: they came to %+v", missedBystanders, bystanders)
	}
}

func TestAStallOfMostOfALookupsPatienceRefusesNothing(t *testing.T) {
	const cost = time.Millisecond
	c, edge := newCore(t), edgeToken().Named("edge")
	var o outcome
	c.run(t, c.offer(850, 2*time.Second, &o, func() error {
		return cmp.Or(c.Screen(admission.Lookup, edge), c.piped(edge, cost))
	}), func(context.Context) error {
		c.sleep(10 * time.Millisecond)
		c.compute(350 * time.Millisecond)
		return nil
	})
	if o.refused > 0 {
		t.Errorf("lookups came to %+v", o)
	}
}

// All of its phones were cut off for a minute, and they return together with another edge's backlog.
func TestAnEdgeKeepsItsWeightThroughAPause(t *testing.T) {
	const d, cost = 3 * time.Second, time.Millisecond
	c, edge, flooder := newCore(t), edgeToken().Named("edge"), edgeToken().Named("edge")
	var bystanders outcome
	c.run(t, c.offer(800, d, new(outcome), func() error { return c.piped(edge, cost) }))
	c.sleep(time.Minute)
	c.run(t, c.offer(800, d, &bystanders, func() error { return c.piped(edge, cost) }),
		c.offer(2000, d, new(outcome), func() error { return c.piped(flooder, cost) }))
	if bystanders.refused > 0 {
		t.Errorf("%s: they came to %+v", missedBystanders, bystanders)
	}
}
