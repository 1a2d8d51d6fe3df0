package admission_test

import (
	"cmp"
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/admission"
)

// batch does some milliseconds of a request's work, and closes its ticket. It goes on even if its caller has stopped waiting.
func (c *core) batch(ticket *admission.Ticket, enter func(context.Context, admission.Class) error, class admission.Class, ms int) error {
	defer ticket.Close()
	ctx := ticket.Context(ctx)
	if err := enter(ctx, class); err != nil {
		return err
	}
	return c.Each(ctx, class, 1, func(_ int, turn *admission.Turn) error {
		for range 2 * ms {
			c.compute(time.Millisecond / 2)
			turn.Yield()
		}
		return nil
	})
}

// fromPhone returns the ticket of a request that an edge has passed on under a phone's token.
func (c *core) fromPhone(class admission.Class, edge, phone *admission.Account) *admission.Ticket {
	ticket := c.Open(class, edge)
	ticket.Assign(phone)
	return ticket
}

func phoneToken() *admission.Account { return admission.NewAccount(1000, 0) }

// After a calm time with short batches, long ones come at one and a half times the capacity.
func TestLongBatchesAreFinishedOneAfterAnother(t *testing.T) {
	const ms, d, patience = 20, 10 * time.Second, 2 * time.Second
	const capacity = int(d / time.Millisecond / ms)
	for _, class := range []admission.Class{admission.Sync, admission.Monitor} {
		for _, from := range []string{"peers", "phones"} {
			c, edge := newCore(t), edgeToken().Named("edge")
			request := func(ms int) error {
				if from == "peers" {
					return c.batch(c.OpenForPeer(class, "replica"), c.Continue, class, ms)
				}
				return c.batch(c.fromPhone(class, edge, phoneToken()), c.Enter, class, ms)
			}
			c.run(t, c.offer(500, 3*time.Second, new(outcome), func() error { return request(1) }))
			inTime := 0
			c.run(t, c.offer(1500/ms, d, new(outcome), func() error {
				began, err := c.Uptime(), request(ms)
				if err == nil && c.Uptime()-began <= patience {
					inTime++
				}
				return err
			}))
			if inTime < capacity*9/10 {
				t.Errorf("%v from %s: %d batches ended in time, of the %d that fit", class, from, inTime, capacity)
			}
		}
	}
}

func TestABatchKeepsItsPlaceOnceItsTokenHasBecomeHeavy(t *testing.T) {
	c, edge, phone := newCore(t), edgeToken().Named("edge"), edgeToken()
	others := func(ms int) func() error {
		return func() error {
			return c.batch(c.fromPhone(admission.Monitor, edge, phoneToken()), c.Enter, admission.Monitor, ms)
		}
	}
	c.run(t, c.offer(500, 3*time.Second, new(outcome), others(1)))
	var first, next outcome
	long := func() error {
		return c.batch(c.fromPhone(admission.Monitor, edge, phone), c.Enter, admission.Monitor, 200)
	}
	c.run(t, c.offer(150, 2*time.Second, new(outcome), others(10)), func(ctx context.Context) error {
		return cmp.Or(c.offer(10, time.Second/10, &first, long)(ctx), c.offer(10, time.Second/10, &next, long)(ctx))
	})
	if first.answered != 1 || first.longest > 250*time.Millisecond || next.longest < time.Second {
		t.Errorf("the token's first batch came to %+v, and the next, which should wait apart, to %+v", first, next)
	}
}

// Each device needs four rounds of 10 ms. They come at twice the capacity for long enough to make every round queue.
func TestAPhonesLaterRoundsDoNotWaitBehindEveryonesFirst(t *testing.T) {
	const rounds, ms = 4, 10
	c, edge := newCore(t), edgeToken().Named("edge")
	round := func(phone *admission.Account, ms int) error {
		return c.batch(c.fromPhone(admission.Monitor, edge, phone), c.Enter, admission.Monitor, ms)
	}
	c.run(t, c.offer(500, 3*time.Second, new(outcome), func() error { return round(phoneToken(), 1) }))
	var longest time.Duration
	c.run(t, c.offer(2000/ms/rounds, 10*time.Second, new(outcome), func() error {
		phone := phoneToken()
		for range rounds {
			began := c.Uptime()
			if err := round(phone, ms); err != nil {
				return err
			}
			longest = max(longest, c.Uptime()-began)
		}
		return nil
	}))
	if longest > 2*time.Second {
		t.Errorf("a round that was let in took %v", longest)
	}
}

// besideOneToken returns what phones' short batches come to while a token with a high rate sends long ones.
func besideOneToken(t *testing.T, class admission.Class, rate int, d time.Duration, ms int) (short outcome) {
	t.Helper()
	c, edge, heavy := newCore(t), edgeToken().Named("edge"), edgeToken()
	phones := func() error { return c.batch(c.fromPhone(class, edge, phoneToken()), c.Enter, class, 1) }
	c.run(t, c.offer(50, 2*time.Second, new(outcome), phones))
	c.run(t,
		c.offer(rate, d, new(outcome), func() error { return c.batch(c.fromPhone(class, edge, heavy), c.Enter, class, ms) }),
		c.offer(50, 2*time.Second, &short, phones))
	return short
}

// All fifty have joined the phones' queue before their token has used anything.
func TestOneTokensBurstOfBatchesDoesNotStayAmongThePhones(t *testing.T) {
	for _, class := range []admission.Class{admission.Sync, admission.Monitor} {
		if short := besideOneToken(t, class, 10_000, 5*time.Millisecond, 100); short.refused > 0 || short.longest > 250*time.Millisecond {
			t.Errorf("%v: the phones came to %+v", class, short)
		}
	}
}

// It takes longer than any request may wait.
func TestOneHugeBatchGetsNoPhoneRefused(t *testing.T) {
	for _, class := range []admission.Class{admission.Sync, admission.Monitor} {
		if short := besideOneToken(t, class, 1, time.Second, 2000); short.refused > 0 || short.longest > 300*time.Millisecond {
			t.Errorf("%v: the phones came to %+v", class, short)
		}
	}
}
