package admission_test

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/admission"
)

// Handshakes usually take a quarter of the core, and tops 15%. Then lookups flood it, and handshakes come at twice their rate.
// Tops still find no standing queue, and their work must not make the server forget what the handshakes had.
func TestACongestedClassKeepsItsUsualPartBesideOneThatIsCalm(t *testing.T) {
	const calm, d, cost = 4 * time.Second, 10 * time.Second, time.Millisecond
	const capacity = int(time.Second / cost)
	c := newCore(t)
	serve := func(class admission.Class) func() error {
		return func() error { return c.serve(class, nil, 1, cost) }
	}
	usual := func(d time.Duration, handshakes int, o *outcome, lookups int) []func(context.Context) error {
		return []func(context.Context) error{
			c.offer(handshakes, d, o, serve(admission.Handshake)),
			c.offer(lookups, d, new(outcome), serve(admission.Lookup)),
			c.offer(capacity*15/100, d, new(outcome), serve(admission.Top)),
		}
	}
	c.run(t, usual(calm, capacity*25/100, new(outcome), capacity*40/100)...)
	var handshakes outcome
	var early, late int
	c.run(t, append(usual(d, capacity/2, &handshakes, capacity), func(context.Context) error {
		inNextSecond := func() int {
			before := handshakes.answered
			c.sleep(time.Second)
			return handshakes.answered - before
		}
		early = inNextSecond()
		c.sleep(d - 2*time.Second)
		late = inNextSecond()
		return nil
	})...)
	if late < capacity*25/100 {
		t.Errorf("%d handshakes were made in the surge's first second, and %d in its last", early, late)
	}
}

// The server is all but full, so the updates' usual part of its work is no more than they need. Then lookups flood it for half a minute.
func TestTheUsualUpdatesKeepUpThroughALongFloodOfLookups(t *testing.T) {
	const calm, d, cost, capacity = 4 * time.Second, 30 * time.Second, 2 * time.Millisecond, 500
	c := newCore(t)
	var updates outcome
	c.run(t,
		c.offer(capacity*12/1000, calm+d, &updates, func() error { // one head ends many at once
			return c.Each(ctx, admission.Update, 10, func(int, *admission.Turn) error { c.compute(cost); return nil })
		}),
		c.offer(capacity*85/100, calm+d, new(outcome), func() error { return c.serve(admission.Lookup, nil, 1, cost) }),
		func(ctx context.Context) error {
			c.sleep(calm)
			return c.offer(capacity/4, d, new(outcome), func() error { return c.serve(admission.Lookup, nil, 1, cost) })(ctx)
		})
	if updates.refused > 0 || updates.longest > time.Second {
		t.Errorf("the updates came to %+v", updates)
	}
}
