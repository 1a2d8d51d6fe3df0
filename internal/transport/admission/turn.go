package admission

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// resumePatience is the longest wait of work that has begun.
const resumePatience = 5 * time.Second

// Turn is one task's hold on a core. The task must end it before any wait for a peer, who may need a
// core here first, and may then begin it again. The zero Turn is never refused, and charges nobody.
type Turn struct {
	scheduler *Scheduler
	ctx       context.Context
	ticket    *Ticket
	class     Class

	arrived time.Duration // the time as of which it queues, if it has no ticket
	since   time.Duration // the time at which it got its core
	held    *waiter
	lent    bool // held is the core on which its request was started
	ahead   bool // it goes before fresh work
	resumed bool // it has been begun before
}

// Turn returns a turn that has not begun, for the request whose ticket ctx carries, if any.
func (s *Scheduler) Turn(ctx context.Context, class Class) Turn {
	return Turn{scheduler: s, ctx: ctx, ticket: TicketOf(ctx), class: class}
}

// Begin waits until the task may compute, or refuses it. A turn that has begun just goes on.
func (t *Turn) Begin() error {
	if t.scheduler == nil || t.held != nil && !t.lent {
		return nil
	}
	if t.ticket != nil && t.class == Lookup { // it runs to completion on the core that it started on
		if w := t.ticket.step.Load(); w != nil && !t.ticket.meter().overdrawn(w.arrived) {
			t.held, t.lent, t.resumed, t.since = w, true, true, 0
			return nil
		}
	}
	if t.resumed || t.ticket != nil && t.ticket.begun.Load() {
		t.ahead = true
		return t.take(t.ctx, resumePatience)
	}
	return t.take(t.ctx, classes[t.class].patience)
}

func (t *Turn) take(ctx context.Context, patience time.Duration) error {
	t.ticket.Leave()
	s, now := t.scheduler, t.scheduler.host.Monotonic()
	t.arrived, t.held, t.lent = cmp.Or(t.arrived, now), nil, false
	w := &waiter{class: t.class, ticket: t.ticket, account: t.ticket.Account(), log: s.log, arrived: t.arrived, bounded: t.class != Lookup && t.class != Epoch}
	if w.ahead = t.ahead || t.ticket == nil; t.ticket != nil {
		t.ticket.arrived.CompareAndSwap(0, int64(now))
		if w.arrived = time.Duration(t.ticket.arrived.Load()); t.ticket.meter().overdrawn(now) {
			w.class = Background // requests differ in cost by a factor of a thousand, so a rate alone does not bound a token
		}
	}
	if err := s.acquire(ctx, w, now, patience); err != nil {
		return err
	}
	if w.bounded && s.log != "" && s.hasHung() { // or more and more of the log's tasks would hang
		s.release(w, false)
		return s.refuse(t.class, classes[t.class].refusal)
	}
	if t.held, t.since, t.resumed, t.ahead = w, w.since, true, true; t.ticket != nil {
		t.ticket.begun.Store(true)
	}
	return nil
}

// Yield lets other work have the core, if the turn has had a slice. Call it between the steps of a long job, with no mutex held.
// It does nothing to a nil Turn.
func (t *Turn) Yield() {
	if t == nil || t.held == nil {
		return
	}
	now := t.scheduler.host.Monotonic()
	if t.since = cmp.Or(t.since, now); now-t.since >= slice {
		t.End()
		t.ahead = true
		_ = t.take(context.Background(), host.Forever) // if its log has hung, it finishes without a core
	}
}

// End lets another task compute. It does nothing to a turn that has not begun.
func (t *Turn) End() {
	if t.held != nil && !t.lent {
		t.scheduler.release(t.held, false)
	}
	t.held, t.lent = nil, false
}

// Aside runs a wait for a disk. A turn that has begun ends meanwhile, so that the wait
// is not charged as work and keeps no other task from computing.
func (t *Turn) Aside(wait func() error) error {
	if t.held == nil {
		return wait()
	}
	t.End()
	t.ticket.Leave()
	if err := wait(); err != nil {
		return err
	}
	return t.Begin()
}

// Enter waits until a request of many turns may have its first. Until then it needs no tasks, and no memory for
// its results. Its turns go before those of later requests, so few are under way at once however many wait.
func (s *Scheduler) Enter(ctx context.Context, class Class) error {
	turn := s.Turn(ctx, class)
	defer turn.End()
	return turn.Begin()
}

// Continue is Enter for a part of a request that has entered at another server, which holds its memory meanwhile.
// It goes before the requests that wait in its queue.
func (s *Scheduler) Continue(ctx context.Context, class Class) error {
	turn := s.Turn(ctx, class)
	defer turn.End()
	turn.ahead = true
	return turn.Begin()
}

// Each runs job(0) to job(n-1) side by side, each in a turn, and returns the first error in their order.
// All queue as of this call, so that calls end one after another. A job should call Yield if it takes over a millisecond.
func (s *Scheduler) Each(ctx context.Context, class Class, n int, job func(i int, turn *Turn) error) error {
	arrived := s.host.Monotonic()
	var failed atomic.Bool
	// With more tasks than cores, the call keeps its place in the queue between one job and the next.
	return host.Each(s.host, n, 2*s.cores, func(i int) (err error) {
		if failed.Load() {
			return nil
		}
		turn := s.Turn(ctx, class)
		turn.arrived = arrived
		defer turn.End()
		err = cmp.Or(ctx.Err(), turn.Begin())
		if err == nil {
			err = job(i, &turn)
		}
		failed.CompareAndSwap(false, err != nil)
		return err
	})
}

// Await has a request wait up to limit for an event, and then for a core. One event may end the waits of thousands,
// and only waking them all would hold up everyone else. So a token's requests call wait a few at a time,
// with what is left of the limit, and the others follow as those are served.
func (s *Scheduler) Await(ctx context.Context, class Class, limit time.Duration, wait func(limit time.Duration) error) error {
	const awaitingPerCore = 64
	account, deadline := TicketOf(ctx).Account(), s.host.Monotonic()+limit
	if account != nil {
		token := account.token()
		token.prepare.Do(func() { token.awaiting = host.NewSlots(s.host, awaitingPerCore*s.cores, math.MaxInt) })
		if err := token.awaiting.Take(ctx, limit); err == nil { // otherwise wait has only one look
			defer token.awaiting.Release()
		}
	}
	if err := wait(max(deadline-s.host.Monotonic(), 0)); err != nil {
		return err
	}
	return s.Enter(ctx, class)
}

// Pay charges a step of work that holds no turn because it cannot tell when it will wait, such as a store's or a socket's.
// It returns when the work's queue is next served, so the work keeps to its share of a busy server. The caller holds no mutex.
func (s *Scheduler) Pay(class Class, account *Account, used time.Duration) {
	now := s.host.Monotonic()
	w := &waiter{class: class, account: account, ahead: true}
	s.mu.Lock()
	w.queue = s.queueOf(w, now)
	s.charge(w, now, used)
	s.unpolled -= min(used, longestCharge)
	s.mu.Unlock()
	if s.acquire(context.Background(), w, now, classes[class].patience) == nil {
		s.mu.Lock()
		s.unpolled += slice // so that the core is not used again until a processor is free of the next step
		s.mu.Unlock()
		s.release(w, false)
	}
}

// Apply runs the steps of an epoch on up to some cores, and returns the first error in their order. It is never refused.
//
// An epoch shares a busy server with lookups. But a server that falls behind answers nobody, so an epoch
// that has taken lateEpoch gets all the time that it can use, and so does the next.
func (s *Scheduler) Apply(n, cores int, step func(i int) error) error {
	const lateEpoch, lateWeight = 250 * time.Millisecond, 50
	began := s.host.Monotonic()
	weigh := func(late bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.queues[Epoch].least = classes[Epoch].share; late {
			s.queues[Epoch].least = lateWeight
		}
	}
	stop := s.host.After(lateEpoch, func() { weigh(true) })
	defer func() { weigh(!stop()) }()
	errs := make([]error, n)
	var next atomic.Int64
	_ = host.Each(s.host, min(cores, s.cores), s.cores, func(int) error { // errs has them
		turn := Turn{scheduler: s, class: Epoch, arrived: began}
		_ = turn.take(context.Background(), host.Forever) // which cannot fail
		defer turn.End()
		for i := next.Add(1) - 1; i < int64(n); i = next.Add(1) - 1 {
			errs[i] = step(int(i))
			turn.Yield()
		}
		return nil
	})
	return cmp.Or(errs...)
}

// Steps returns a function for a store's upkeep to call between its short steps, which pays for them.
// Upkeep is urgent if an epoch may soon have to wait for it.
func (s *Scheduler) Steps(urgent func() bool) (step func()) {
	var resumed atomic.Int64
	return func() {
		if used := s.host.Monotonic() - time.Duration(resumed.Load()); used >= slice {
			class := Background
			if urgent() {
				class = Epoch
			}
			s.Pay(class, s.upkeep, min(used, 2*slice)) // any more was mostly spent waiting
			resumed.Store(int64(s.host.Monotonic()))
		}
	}
}
