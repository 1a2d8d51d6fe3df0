package admission_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/admission"
)

// An outage leaves a backlog of every kind, and the usual lookups need nine tenths of the server.
func TestBacklogsDisplaceNoLookupOnANearlyFullServer(t *testing.T) {
	const calm, d, lookup = 2 * time.Second, 10 * time.Second, 10 * lookupCost
	c, edge := newCore(t), edgeToken()
	var bystanders outcome
	tasks := []func(context.Context) error{
		c.offer(int(time.Second/lookup)*9/10, calm+d, &bystanders, func() error { return c.serve(admission.Lookup, edge, 1, lookup) }),
	}
	for _, class := range []admission.Class{admission.Monitor, admission.Sync, admission.Update} {
		tasks = append(tasks, func(ctx context.Context) error {
			c.sleep(calm)
			return c.offer(int(time.Second/lookup)/10, d, new(outcome), func() error { return c.serve(class, nil, 5, lookup) })(ctx)
		})
	}
	if c.run(t, tasks...); bystanders.refused > bystanders.answered/1000 {
		t.Errorf("%s: they came to %+v", missedBystanders, bystanders)
	}
}

// A peer gives up on a lookup that it has passed on after 400 ms. It takes that silence for death, and asks the voters.
func TestALostServersLookupsAreAnsweredOrRefusedInTime(t *testing.T) {
	const symptom = "outlasted their callers"
	const calm, d, lookup, peersLimit = 2 * time.Second, 6 * time.Second, 10 * lookupCost, 400 * time.Millisecond
	c, edge, capacity, late := newCore(t), edgeToken(), int(time.Second/lookup), 0
	var passed outcome
	c.run(t,
		c.offer(capacity*8/10, calm+d, new(outcome), func() error { return c.serve(admission.Lookup, edge, 1, lookup) }),
		func(ctx context.Context) error {
			c.sleep(calm)
			return c.offer(capacity*3/10, d, &passed, func() error {
				began := c.Uptime()
				err := c.serveTicket(c.OpenForPeer(admission.Lookup, "lookup"), admission.Lookup, 1, lookup)
				if c.Uptime()-began > peersLimit {
					late++
				}
				return err
			})(ctx)
		})
	if late > 0 {
		t.Errorf("%d %s, of %+v", late, symptom, passed)
	}
}

// The server usually has no lookups from its peers, and a lost one's bring it to a tenth over its capacity.
func TestALostServersLookupsAreNotTakenForAFlood(t *testing.T) {
	const calm, d, lookup = 2 * time.Second, 6 * time.Second, 10 * lookupCost
	for _, kind := range []string{"searches", "loans"} {
		c, edge, capacity := newCore(t), edgeToken(), int(time.Second/lookup)
		ask := func() error {
			return c.serveTicket(c.OpenForPeer(admission.Lookup, "lookup"), admission.Lookup, 1, lookup)
		}
		if kind == "loans" {
			ask = c.inTurn(admission.Lookup, lookup)
		}
		var passed outcome
		c.run(t,
			c.offer(capacity*9/10, calm+d, new(outcome), func() error { return c.serve(admission.Lookup, edge, 1, lookup) }),
			func(ctx context.Context) error {
				c.sleep(calm)
				return c.offer(capacity*2/10, d, &passed, ask)(ctx)
			})
		if passed.refused > 0 || passed.longest > 25*time.Millisecond {
			t.Errorf("the %s came to %+v", kind, passed)
		}
	}
}

// The queue holds 400 ms of work, and its callers wait for 100.
func TestNoWorkBeginsForACallerThatHasGone(t *testing.T) {
	const limit, cost = 100 * time.Millisecond, time.Millisecond
	for _, piped := range []bool{false, true} {
		c := newCore(t)
		var o outcome
		c.run(t, c.offer(400_000, time.Millisecond, &o, func() error {
			ticket := c.Open(admission.Lookup, nil)
			if ticket.Within(limit); piped {
				return c.submitTicket(ticket, cost)
			}
			return c.serveTicket(ticket, admission.Lookup, 1, cost)
		}))
		if o.answered < 90 || o.longest > limit+2*cost {
			t.Errorf("with piped %t, the lookups came to %+v", piped, o)
		}
	}
}

// The edges together offer a third more than the server can answer, and each keeps to the window that it was last granted.
func TestWindowsHoldBackTheExcessOfManyEdges(t *testing.T) {
	const symptom = "the windows let the excess through"
	const edges, d, lookup = 175, 6 * time.Second, 10 * lookupCost
	c, token, capacity := newCore(t), edgeToken(), int(time.Second/lookup)
	var outstanding, windows [edges]int
	var all outcome
	held, next := 0, 0
	c.run(t, c.offer(capacity*4/3, d, &all, func() error {
		edge := next % edges
		if next++; windows[edge] > 0 && outstanding[edge] >= windows[edge] {
			held++
			return context.Canceled
		}
		outstanding[edge]++
		granted, err := c.submit(token.Named(fmt.Sprint(edge)), lookup)
		if outstanding[edge]--; err == nil {
			windows[edge] = granted
		}
		return err
	}))
	if held < all.refused/2 {
		t.Errorf("%s: the edges held back %d of %+v", symptom, held, all)
	}
}

// Each sync's reply is charged until its phone has read it, which takes long on a slow link.
func TestSlowlyReadSyncsLeaveMemoryForMonitoring(t *testing.T) {
	const symptom, reply = "monitoring was refused at an idle server", 2 << 20
	scheduler := admission.New(newCore(t).Host, 1, 256<<20)
	for range 100 {
		sync := scheduler.Open(admission.Sync, nil)
		defer sync.Close()
		_ = sync.Grow(reply) // it may refuse the last of them
	}
	monitor := scheduler.Open(admission.Monitor, nil)
	defer monitor.Close()
	if err := monitor.Hold(admission.RequestCost); err != nil {
		t.Errorf("%s: %v", symptom, err)
	}
}

// The least replica has 8 MiB for requests, and a page of monitoring with 1 MiB of values takes over 2.
func TestALargePageFitsBesideASmallServersOtherRequests(t *testing.T) {
	const page = 2200 << 10
	s := admission.New(newCore(t).Host, 1, 8<<20)
	for _, class := range []admission.Class{admission.Lookup, admission.Update, admission.Monitor} {
		s.Open(class, nil).Force(3 * admission.RequestCost)
	}
	if err := s.Open(admission.Monitor, nil).Grow(page); err != nil {
		t.Errorf("the page got %v", err)
	}
	if s.Open(admission.Monitor, nil).Grow(page) == nil {
		t.Error("a second page was let in beside it")
	}
}
