package admission_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/admission"
)

var ctx = context.Background()

const lookupCost = 50 * time.Microsecond

// core is a simulated machine, usually of one processor, which does work in the order that it is started.
type core struct {
	host.Host
	*admission.Scheduler
	idleAt []time.Duration // of each processor
}

func newCore(t *testing.T) *core { return newCores(t, 1) }

func newCores(t *testing.T, n int) *core {
	c := &core{Host: sim.New(t, 1).Operator.Host, idleAt: make([]time.Duration, n)}
	c.Scheduler = admission.New(c, n, admission.Unlimited)
	return c
}

func (c *core) sleep(d time.Duration) { _ = host.Sleep(ctx, c.Host, d) }

func (c *core) compute(d time.Duration) {
	c.sleep(c.book(d) - c.Uptime())
}

// preempt is compute for a task that is already on a processor, so that its turn is not charged for a wait.
func (c *core) preempt(d time.Duration) {
	c.book(d)
	c.sleep(d)
}

// book gives work to the processor that is idle first, and returns when that is idle again.
func (c *core) book(d time.Duration) time.Duration {
	first := &c.idleAt[slices.Index(c.idleAt, slices.Min(c.idleAt))]
	*first = max(*first, c.Uptime()) + d
	return *first
}

// Yield returns once a processor has done what was started before, and whatever that starts at once.
func (c *core) Yield() {
	c.sleep(time.Microsecond)
	c.compute(0)
}

// serve does one request's work, as the gateway and the router would.
func (c *core) serve(class admission.Class, account *admission.Account, steps int, step time.Duration) error {
	return c.serveTicket(c.Open(class, account), class, steps, step)
}

func (c *core) serveTicket(ticket *admission.Ticket, class admission.Class, steps int, step time.Duration) error {
	defer ticket.Close()
	if err := ticket.Start(ctx, false); err != nil {
		return err
	}
	defer ticket.Leave()
	turn := c.Turn(ticket.Context(ctx), class)
	if err := turn.Begin(); err != nil {
		return err
	}
	defer turn.End()
	for range steps {
		c.compute(step)
		turn.Yield()
	}
	return nil
}

func (c *core) lookups(account *admission.Account) func() error {
	return func() error { return c.serve(admission.Lookup, account, 1, lookupCost) }
}

func edgeToken() *admission.Account { return admission.NewAccount(1e8, 0) }

// outcome is what became of a stream of requests.
type outcome struct {
	answered, refused int
	longest           time.Duration
}

// offer returns a task that makes requests at a rate, and waits for them.
func (c *core) offer(rate int, d time.Duration, o *outcome, request func() error) func(context.Context) error {
	return func(context.Context) error {
		var ended host.Signal
		n := int(time.Duration(rate) * d / time.Second)
		for range n {
			c.Go(func() {
				defer ended.Fire()
				began := c.Uptime()
				if request() != nil {
					o.refused++
					return
				}
				o.answered, o.longest = o.answered+1, max(o.longest, c.Uptime()-began)
			})
			c.sleep(time.Second / time.Duration(rate))
		}
		return ended.Until(ctx, c, host.Forever, func() bool { return o.answered+o.refused == n })
	}
}

func (c *core) run(t *testing.T, tasks ...func(context.Context) error) {
	t.Helper()
	if err := host.All(ctx, c, tasks...); err != nil {
		t.Fatal(err)
	}
}

func TestAFloodLeavesUpdatesAndOtherTokensTheirTurn(t *testing.T) {
	const cost, d = 4 * lookupCost, 800 * time.Millisecond // dearer than the scheduler supposes
	c, flooder := newCore(t), edgeToken()
	var flood, updates, phones, after outcome
	began := c.Uptime()
	c.run(t,
		c.offer(2*int(time.Second/cost), d, &flood, func() error { return c.serve(admission.Lookup, flooder, 1, cost) }),
		c.offer(100, d, &updates, func() error { return c.serve(admission.Classify(api.OpUpdate, false), nil, 1, cost) }),
		c.offer(100, d, &phones, c.lookups(edgeToken())))
	if busy := time.Duration(flood.answered+updates.answered) * cost; flood.refused == 0 || busy < (c.Uptime()-began)*9/10 {
		t.Errorf("the flood kept the processor busy for %v of %v, and came to %+v", busy, c.Uptime()-began, flood)
	}
	if updates.refused+phones.refused > 0 || max(updates.longest, phones.longest) > 20*time.Millisecond {
		t.Errorf("updates came to %+v, and another token's lookups to %+v", updates, phones)
	}
	c.run(t, c.offer(1000, d/8, &after, c.lookups(flooder)))
	if after.refused > 0 || after.longest > time.Millisecond {
		t.Errorf("after the flood, lookups came to %+v", after)
	}
}

// Updates come from many tokens, at twice the capacity. Lookups need 60% of it.
func TestLookupsGoBeforeAFloodOfUpdates(t *testing.T) {
	const cost, d = 4 * lookupCost, 400 * time.Millisecond
	c, capacity := newCore(t), int(time.Second/cost)
	var updates, lookups outcome
	c.run(t,
		c.offer(2*capacity, d, &updates, func() error { return c.serve(admission.Classify(api.OpUpdate, false), nil, 1, cost) }),
		c.offer(capacity*6/10, d, &lookups, func() error { return c.serve(admission.Lookup, nil, 1, cost) }))
	if lookups.refused > 0 || lookups.longest > 20*time.Millisecond || updates.answered == 0 {
		t.Errorf("lookups came to %+v, and updates to %+v", lookups, updates)
	}
}

// Updates need a twentieth of the capacity, which is over three times their usual share. The lookups come from phones and from peers.
func TestUpdatesGoOnBesideAFloodOfLookups(t *testing.T) {
	const cost, d = 4 * lookupCost, 400 * time.Millisecond
	c, capacity := newCore(t), int(time.Second/cost)
	var updates, lookups, passed outcome
	c.run(t,
		c.offer(capacity, d, &lookups, func() error { return c.serve(admission.Lookup, nil, 1, cost) }),
		c.offer(capacity, d, &passed, func() error { return c.serve(admission.Lookup, nil, 1, cost) }),
		c.offer(capacity/20, d, &updates, func() error { return c.serve(admission.Classify(api.OpUpdate, false), nil, 1, cost) }))
	if updates.refused > 0 || updates.longest > 20*time.Millisecond {
		t.Errorf("lookups came to %+v, and updates to %+v", lookups, updates)
	}
}

func TestFloodsOfLookupsAndUpdatesShutOutNoOtherClass(t *testing.T) {
	const cost, d = 4 * lookupCost, 600 * time.Millisecond
	c, capacity := newCore(t), int(time.Second/cost)
	var floods [2]outcome
	var handshakes, syncs outcome
	c.run(t,
		c.offer(capacity*3/2, d, &floods[0], func() error { return c.serve(admission.Lookup, nil, 1, cost) }),
		c.offer(capacity/2, d, &floods[1], func() error { return c.serve(admission.Update, nil, 1, cost) }),
		c.offer(50, d, &handshakes, func() error { return c.serve(admission.Handshake, nil, 1, cost) }),
		c.offer(50, d, &syncs, func() error { return c.serve(admission.Sync, nil, 0, 0) }))
	if handshakes.refused+syncs.refused > 0 || max(handshakes.longest, syncs.longest) > 20*time.Millisecond {
		t.Errorf("handshakes came to %+v, and syncs to %+v", handshakes, syncs)
	}
}

// Its senders give up after 600 ms, so an answer that comes later is work thrown away.
func TestAFloodOfSyncsIsAnsweredInPartAndInTime(t *testing.T) {
	const syncs, steps = 100, 100
	c := newCore(t)
	var o outcome
	c.run(t, c.offer(100*syncs, 10*time.Millisecond, &o, func() error { return c.serve(admission.Sync, nil, steps, 2*lookupCost) }))
	if o.answered < syncs/4 || o.refused == 0 || o.longest > 600*time.Millisecond {
		t.Errorf("the syncs came to %+v", o)
	}
}

func TestWorkThatCanWaitGivesWayToAFloodButEnds(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute, since the simulator looks at every waiting lookup at every step")
	}
	for _, class := range []admission.Class{admission.Monitor, admission.Background} {
		const d = time.Second
		c := newCore(t)
		var calm, crowded, lookups outcome
		work := func() error { return c.serve(class, nil, 100, 2*lookupCost) }
		c.run(t, c.offer(10, d/10, &calm, work))
		c.run(t, c.offer(2*int(time.Second/lookupCost), d, &lookups, c.lookups(edgeToken())), func(ctx context.Context) error {
			c.sleep(d / 10)
			return c.offer(10, d/10, &crowded, work)(ctx)
		})
		if crowded.answered != 1 || crowded.longest < 2*calm.longest || crowded.longest > d*9/10 {
			t.Errorf("%v: it came to %+v amid a flood, and %+v without", class, crowded, calm)
		}
	}
}

func TestMonitoringGetsAShareBesideAFloodOfOtherBulkWork(t *testing.T) {
	for _, class := range []admission.Class{admission.Sync, admission.Update} {
		const d, step = 6 * time.Second, 10 * time.Millisecond
		c := newCore(t)
		var flood, sleepers outcome
		c.run(t,
			c.offer(2*int(time.Second/step), d, &flood, func() error { return c.serve(class, nil, 1, step) }),
			c.offer(50, d/2, &sleepers, func() error { return c.serve(admission.Monitor, nil, 1, step) }))
		if sleepers.answered < 50 || sleepers.answered > flood.answered/3 {
			t.Errorf("%v came to %+v, and monitoring to %+v", class, flood, sleepers)
		}
	}
}

// A peer gives up after 3 s, and asks another cell. If all were answered later, all would be jammed for nothing.
func TestAFloodOfPeersWorkIsAnsweredInPartAndInTime(t *testing.T) {
	const step = 20 * time.Millisecond
	c := newCore(t)
	var o outcome
	c.run(t, c.offer(2*int(time.Second/step), 10*time.Second, &o, func() error { return c.serve(admission.Peer, nil, 1, step) }))
	if o.answered < 500 || o.longest > 3*time.Second {
		t.Errorf("the calls came to %+v", o)
	}
}

// A proof's steps can be far longer than a slice, and a wave brings handshakes too.
func TestLookupsKeepUpBesideLongStepsOfBulkWork(t *testing.T) {
	const d, step = 500 * time.Millisecond, 4 * time.Millisecond
	c := newCore(t)
	var lookups, handshakes, monitoring outcome
	c.run(t,
		c.offer(6000, d, &lookups, c.lookups(edgeToken())),
		c.offer(400, d, &handshakes, func() error { return c.serve(admission.Handshake, nil, 1, 400*time.Microsecond) }),
		c.offer(40, d, &monitoring, func() error { return c.serve(admission.Monitor, nil, 10, step) }))
	if lookups.refused > 0 || lookups.longest > 3*step || monitoring.refused > 0 {
		t.Errorf("lookups came to %+v, and monitoring to %+v", lookups, monitoring)
	}
}

// Lookups take 60% of the core, and the epoch is 100 ms of work.
func TestAnEpochLetsLookupsGoFirstButEndsInAFlood(t *testing.T) {
	const capacity, steps, step = int(time.Second / lookupCost / 4), 40, 2500 * time.Microsecond
	beside := func(rate int) (lookups outcome, took time.Duration) {
		c, edge := newCore(t), edgeToken()
		c.run(t, c.offer(rate, 400*time.Millisecond, &lookups, func() error { return c.serve(admission.Lookup, edge, 1, 4*lookupCost) }), func(context.Context) error {
			began := c.Uptime()
			_ = c.Apply(steps, 1, func(int) error { c.compute(step); return nil })
			took = c.Uptime() - began
			return nil
		})
		return lookups, took
	}
	if lookups, _ := beside(capacity * 6 / 10); lookups.refused > 0 || lookups.longest > 6*step {
		t.Errorf("lookups came to %+v", lookups)
	}
	if _, took := beside(2 * capacity); took > 5*steps*step {
		t.Errorf("in a flood the epoch took %v", took)
	}
}

func TestAStallRefusesNothing(t *testing.T) {
	c := newCore(t)
	var o outcome
	c.run(t, c.offer(int(time.Second/lookupCost)*6/10, 400*time.Millisecond, &o, c.lookups(edgeToken())), func(context.Context) error {
		c.sleep(10 * time.Millisecond)
		c.compute(100 * time.Millisecond)
		return nil
	})
	if o.refused > 0 || o.longest < 90*time.Millisecond {
		t.Errorf("lookups came to %+v", o)
	}
}

func TestSearchesThatWaitHoldUpNoOther(t *testing.T) {
	c := newCore(t)
	var waiting, others outcome
	c.run(t, c.offer(5000, 400*time.Millisecond, &waiting, func() error {
		defer c.sleep(300 * time.Millisecond)
		return c.serve(admission.Lookup, nil, 0, 0)
	}), c.offer(1000, 400*time.Millisecond, &others, c.lookups(nil)))
	if waiting.refused+others.refused > 0 || others.longest > time.Millisecond {
		t.Errorf("those that waited came to %+v, and the others to %+v", waiting, others)
	}
}

func TestOneEventWakesOnlyAFewOfATokensRequestsAtOnce(t *testing.T) {
	const requests = 1000
	c, event := newCore(t), make(chan struct{})
	ticket := c.Open(admission.Lookup, edgeToken())
	waiting, most := 0, 0
	c.Go(func() { c.sleep(100 * time.Millisecond); close(event) })
	err := host.Each(c, requests, requests, func(int) error {
		return c.Await(ticket.Context(ctx), admission.Lookup, 300*time.Millisecond, func(limit time.Duration) error {
			waiting++
			most = max(most, waiting)
			defer func() { waiting-- }()
			return c.Wait(ctx, event, limit)
		})
	})
	if err != nil || most > requests/10 {
		t.Errorf("%d waited for the event, and the requests ended with %v", most, err)
	}
}

func TestAnEdgeServerKeepsItsShareAmongPhones(t *testing.T) {
	const cost, capacity, d = 10 * lookupCost, int(time.Second / lookupCost / 10), 2 * time.Second
	for _, class := range []admission.Class{admission.Lookup, admission.Handshake, admission.Monitor} {
		c, token := newCore(t), admission.NewAccount(1e6, 0)
		var phones, edge outcome
		c.run(t, c.offer(capacity*3/2, d, &phones, func() error { return c.serve(class, admission.NewAccount(1000, 0), 1, cost) }),
			c.offer(capacity/10, d, &edge, func() error { return c.serve(admission.Lookup, token, 1, cost) }))
		if edge.refused > 0 || edge.longest > 50*time.Millisecond || phones.answered < 2*capacity*8/10 {
			t.Errorf("%v: the phones came to %+v, and the edge server to %+v", class, phones, edge)
		}
	}
}

// The callers try again after 60 ms, as a client does, and that doubles the load for as long as any waits so long.
func TestABurstOfHandshakesEnds(t *testing.T) {
	const cost, rate = 2 * time.Millisecond, 375 // three quarters busy
	c := newCore(t)
	connect := func() error {
		done := make(chan struct{})
		attempt := func() {
			if c.serve(admission.Handshake, nil, 1, cost) == nil && c.Wait(ctx, done, 0) != nil {
				close(done)
			}
		}
		c.Go(attempt)
		if c.Wait(ctx, done, 60*time.Millisecond) != nil {
			c.Go(attempt)
		}
		return c.Wait(ctx, done, time.Second)
	}
	var burst, steady, after outcome
	c.run(t, c.offer(2*rate, time.Second, &burst, connect), c.offer(rate, 3*time.Second, &steady, connect), func(ctx context.Context) error {
		c.sleep(3 * time.Second)
		return c.offer(rate, time.Second, &after, connect)(ctx)
	})
	if burst.refused == 0 || after.refused > 0 || after.longest > 10*time.Millisecond {
		t.Errorf("the burst came to %+v, and two seconds later connections came to %+v", burst, after)
	}
}

func TestAFewCallersWhoKeepConnectingAreNeverRefused(t *testing.T) {
	const callers = 16
	c := newCore(t)
	if err := host.Each(c, 1000, callers, func(int) error { return c.serve(admission.Handshake, nil, 1, time.Millisecond) }); err != nil {
		t.Error(err)
	}
}

// On one core, the move has a second or two of work waiting at all times.
func TestUpdatesAndMonitoringGoBeforeTheMove(t *testing.T) {
	const d, step = 4 * time.Second, time.Millisecond
	c := newCore(t)
	var updates, monitoring, writes outcome
	precomputed, end := 0, c.Uptime()+d
	mover := func(context.Context) error {
		for c.Uptime() < end {
			_ = c.Each(ctx, admission.Background, 100, func(int, *admission.Turn) error { c.compute(step); precomputed++; return nil })
		}
		return nil
	}
	c.run(t, append(slices.Repeat([]func(context.Context) error{mover}, 6),
		c.offer(300, d, &updates, func() error { return c.serve(admission.Update, nil, 1, step) }),
		c.offer(100, d, &monitoring, func() error { return c.serve(admission.Monitor, nil, 2, step) }),
		c.offer(2, d, &writes, func() error {
			return c.Each(ctx, admission.Write, 100, func(int, *admission.Turn) error { c.compute(step); return nil })
		}))...)
	if updates.refused+monitoring.refused+writes.refused > 0 || updates.longest > 10*step || precomputed < 1000 {
		t.Errorf("updates came to %+v, monitoring to %+v, the move's writes to %+v, and %d were precomputed", updates, monitoring, writes, precomputed)
	}
}

func TestWorkThatHasBegunGoesFirstInAFloodOfItsKind(t *testing.T) {
	const step = 10 * time.Millisecond
	c := newCore(t)
	var o outcome
	halfDone := 0
	c.run(t, c.offer(200, 5*time.Second, &o, func() error {
		turn := c.Turn(ctx, admission.Update)
		if err := turn.Begin(); err != nil {
			return err
		}
		turn.End()
		c.sleep(time.Second) // for its epoch
		defer turn.End()
		if err := turn.Begin(); err != nil {
			halfDone++
			return err
		}
		c.compute(step)
		return nil
	}))
	if halfDone > 0 || o.refused == 0 || o.answered < 500 || o.longest > 7*time.Second {
		t.Errorf("the updates came to %+v, and %d were left half done", o, halfDone)
	}
}

func TestATokensCostlyWorkGoesAfterEveryoneElses(t *testing.T) {
	for _, class := range []admission.Class{admission.Lookup, admission.Sync, admission.Monitor} {
		c, greedy := newCore(t), admission.NewAccount(1000, 0)
		var costly, lookups, syncs outcome
		afterAWhile := func(task func(context.Context) error) func(context.Context) error {
			return func(context.Context) error { c.sleep(time.Second); return task(ctx) }
		}
		c.run(t,
			c.offer(200, 2*time.Second, &costly, func() error { return c.serve(class, greedy, 50, 4*lookupCost) }),
			afterAWhile(c.offer(500, time.Second, &lookups, c.lookups(edgeToken()))),
			afterAWhile(c.offer(2, time.Second, &syncs, func() error { return c.serve(admission.Sync, nil, 450, 2*lookupCost) })))
		if costly.answered < 100 || costly.refused == 0 {
			t.Errorf("%v: the greedy token came to %+v", class, costly)
		}
		if lookups.refused+syncs.refused > 0 || lookups.longest > time.Millisecond || syncs.longest > 100*time.Millisecond {
			t.Errorf("%v: others' lookups came to %+v, and their syncs to %+v", class, lookups, syncs)
		}
	}
}

// Three calls arrive almost together, each with two seconds of work. Sharing the turns, none would
// end in under five, and movers that give up sooner would have to send them all again.
func TestBulkCallsAreServedInOrder(t *testing.T) {
	const jobs = 100
	c, ended := newCore(t), make([]time.Duration, 3)
	began := c.Uptime()
	err := host.Each(c, len(ended), len(ended), func(call int) error {
		c.sleep(time.Duration(call) * time.Millisecond)
		defer func() { ended[call] = (c.Uptime() - began).Round(time.Second) }()
		return c.Each(ctx, admission.Write, jobs, func(int, *admission.Turn) error { c.compute(2 * time.Second / jobs); return nil })
	})
	if want := []time.Duration{2 * time.Second, 4 * time.Second, 6 * time.Second}; err != nil || !slices.Equal(ended, want) {
		t.Errorf("the calls ended after %v, not %v: %v", ended, want, err)
	}
}

func TestAFailedJobEndsItsCallAndFreesItsTurn(t *testing.T) {
	c, failure, ran := newCore(t), errors.New("failed"), 0
	err := c.Each(ctx, admission.Write, 100, func(int, *admission.Turn) error { ran++; return failure })
	if !errors.Is(err, failure) || ran > 2 {
		t.Errorf("%d jobs ran, and the call returned %v", ran, err)
	}
	if err := c.serve(admission.Monitor, nil, 1, lookupCost); err != nil {
		t.Error(err)
	}
}

func TestNoTokenOrBulkWorkTakesAllTheMemory(t *testing.T) {
	const memory, piece = 1 << 20, 1 << 10
	s := admission.New(host.OS{}, 1, memory)
	var tickets []*admission.Ticket
	fill := func(class admission.Class, account func() *admission.Account) int64 {
		for {
			ticket := s.Open(class, account())
			tickets = append(tickets, ticket)
			if err := ticket.Hold(piece); err != nil {
				return s.Held()
			}
		}
	}
	one := edgeToken()
	held := []int64{
		fill(admission.Monitor, edgeToken), fill(admission.Sync, edgeToken),
		fill(admission.Lookup, func() *admission.Account { return one }), fill(admission.Lookup, edgeToken),
	}
	if want := []int64{memory/4 - piece, memory*7/16 - piece, memory*43/64 - piece, memory*29/32 - piece}; !slices.Equal(held, want) {
		t.Errorf("the memory filled to %v, not %v", held, want)
	}
	if err := s.Open(admission.Lookup, nil).Hold(piece); !api.Is(err, api.Overloaded) || api.AsError(err).RetryAfter == 0 {
		t.Errorf("with none left, a request got %v", err)
	}
	if err := tickets[0].Grow(piece); err == nil {
		t.Error("monitoring grew into the memory of syncs")
	}
	if err := tickets[len(tickets)-2].Grow(piece); err != nil {
		t.Errorf("a lookup that is under way got %v", err)
	}
	for _, ticket := range tickets {
		ticket.Close()
	}
	if s.Held() != 0 {
		t.Errorf("%d bytes are still held", s.Held())
	}
}

func TestAnEdgeServersMonitoringTakesNoneOfItsLookupsMemory(t *testing.T) {
	const memory, piece = 1 << 20, 1 << 10
	lookupsBeside := func(monitoring, own *admission.Account) (n int) {
		s := admission.New(host.OS{}, 1, memory)
		s.Open(admission.Monitor, monitoring).Force(memory / 2)
		for s.Open(admission.Lookup, own).Hold(piece) == nil {
			n++
		}
		return n
	}
	edge := edgeToken()
	if own, others := lookupsBeside(edge, edge), lookupsBeside(edgeToken(), edgeToken()); own != others || own < memory/piece/5 {
		t.Errorf("%d lookups fit beside the token's own monitoring, and %d beside another's", own, others)
	}
}

func TestNoKindOfRequestTakesAllOfAnothersMemory(t *testing.T) {
	const memory, piece = 1 << 20, 1 << 10
	least := map[admission.Class]int{admission.Lookup: memory / 4, admission.Update: memory / 34, admission.Monitor: memory / 34}
	kinds := []admission.Class{admission.Lookup, admission.Update, admission.Monitor}
	for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		s := admission.New(host.OS{}, 1, memory)
		for _, i := range order {
			got := 0
			for s.Open(kinds[i], nil).Hold(piece) == nil { // each has a token of its own
				got += piece
			}
			if got < least[kinds[i]] {
				t.Errorf("in the order %v, %v got %d bytes", order, kinds[i], got)
			}
		}
	}
}

type job func()

func (j job) Run() { j() }

// piped is a lookup as a pipeline submits it, which has no task until it runs.
func (c *core) piped(account *admission.Account, cost time.Duration) error {
	_, err := c.submit(account, cost)
	return err
}

func (c *core) submit(account *admission.Account, cost time.Duration) (window int, err error) {
	ticket := c.Open(admission.Lookup, account)
	err = c.submitTicket(ticket, cost)
	return ticket.Window(), err
}

func (c *core) submitTicket(ticket *admission.Ticket, cost time.Duration) (err error) {
	done := make(chan struct{})
	run := job(func() {
		if err = ticket.Expired(); err == nil {
			c.compute(cost)
		}
		close(done)
	})
	if ticket.Submit(run) {
		run()
		ticket.Leave()
	}
	_ = c.Wait(ctx, done, host.Forever)
	return err
}

func TestWorkWithNoTaskIsWokenInItsTurnOrRefused(t *testing.T) {
	c := newCore(t)
	queued := func(account *admission.Account) func() error {
		return func() error { return c.piped(account, 20*lookupCost) }
	}
	var flood, other outcome
	edge := edgeToken()
	c.run(t, c.offer(2500, time.Second, &flood, queued(edge)), c.offer(100, time.Second, &other, queued(edgeToken())))
	if flood.refused == 0 || flood.answered < 1000 || flood.longest > 510*time.Millisecond || other.refused > 0 || other.longest > 50*time.Millisecond {
		t.Errorf("the flood came to %+v, and another token to %+v", flood, other)
	}
	if err := queued(edge)(); err != nil {
		t.Errorf("with the flood over: %v", err)
	}
}

// Each batch has eight proofs, and the crowd is over a second of work.
func TestACrowdOfBatchesWaitsWithFewUnderWay(t *testing.T) {
	const crowd, proofs, proof = 300, 8, 500 * time.Microsecond
	c := newCore(t)
	underWay, most := 0, 0
	batch := func(enter func(context.Context, admission.Class) error) error {
		ctx := c.Open(admission.Monitor, nil).Context(ctx)
		if err := enter(ctx, admission.Monitor); err != nil {
			return err
		}
		underWay++
		most = max(most, underWay)
		defer func() { underWay-- }()
		return c.Each(ctx, admission.Monitor, proofs, func(int, *admission.Turn) error { c.compute(proof); return nil })
	}
	var phones, peers, syncs outcome
	c.run(t, c.offer(10*crowd, time.Second/10, &phones, func() error { return batch(c.Enter) }),
		c.offer(10, time.Second, &peers, func() error { return batch(c.Continue) }),
		c.offer(10, 2*time.Second, &syncs, func() error { return c.serve(admission.Sync, nil, 1, proof) }))
	if phones.refused+peers.refused+syncs.refused > 0 || most > 8 || max(peers.longest, syncs.longest) > 20*time.Millisecond {
		t.Errorf("%d were under way at once; phones came to %+v, peers to %+v, and syncs to %+v", most, phones, peers, syncs)
	}
}

func TestAServerIsStrainedOnlyWhileLookupsOrUpdatesQueue(t *testing.T) {
	const cost, capacity, d = 20 * lookupCost, int(time.Second / lookupCost / 20), 2 * time.Second
	greedy := admission.NewAccount(10, 0)
	for _, load := range []struct {
		class    admission.Class
		account  *admission.Account
		rate     int
		strained bool
	}{
		{admission.Lookup, edgeToken(), capacity * 9 / 10, false},
		{admission.Lookup, edgeToken(), capacity * 3 / 2, true},
		{admission.Update, nil, capacity * 3 / 2, true},
		{admission.Update, greedy, capacity * 3 / 2, false},
		{admission.Monitor, nil, capacity * 3 / 2, false},
	} {
		c, during := newCore(t), false
		c.Go(func() { c.sleep(d); during = c.Strained() })
		c.run(t, c.offer(load.rate, d, new(outcome), func() error { return c.serve(load.class, load.account, 1, cost) }))
		if c.sleep(d); during != load.strained || c.Strained() {
			t.Errorf("%d a second of %v: strained was %t, and then %t", load.rate, load.class, during, c.Strained())
		}
	}
}

// BenchmarkFastPath is all that the scheduler does for a lookup that need not wait.
func BenchmarkFastPath(b *testing.B) {
	for name, rate := range map[string]float64{"edge": 1e8, "metered": 50_000} {
		b.Run(name, func(b *testing.B) {
			s, shared := admission.New(host.OS{}, 8, admission.Unlimited), admission.NewAccount(rate, 0)
			b.ReportAllocs()
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					shared.Spend(0, 0)
					ticket := s.Open(admission.Lookup, shared)
					_ = ticket.Start(ctx, false)
					_ = ticket.Hold(admission.RequestCost)
					turn := s.Turn(ticket.Context(ctx), admission.Lookup)
					_ = turn.Begin()
					turn.End()
					ticket.Leave()
					ticket.Close()
				}
			})
		})
	}
}
