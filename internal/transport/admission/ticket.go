package admission

import (
	"context"
	"sync/atomic"
	"time"
)

// RequestCost is the memory of a request apart from its body: a stack, and room for the usual reply.
// One that waits with no task takes only QueuedCost.
const RequestCost, QueuedCost = 16 << 10, 1 << 10

// Ticket is one request's claim on a server, from when it is read until its reply has been sent.
// Its methods are safe for concurrent use. A nil Ticket holds nothing, and refuses nothing.
type Ticket struct {
	scheduler *Scheduler
	account   *Account
	caller    *Account // see Assign
	class     Class
	step      atomic.Pointer[waiter] // its hold on the core that it was started on, until it leaves that
	submitted waiter                 // see Submit
	expired   error
	deadline  time.Duration // see Within
	fromPeer  bool
	monitors  bool // see MayMonitor
	window    int
	arrived   atomic.Int64 // the time of its first turn, as of which all its turns queue
	begun     atomic.Bool  // it has had that turn
	held      atomic.Int64

	// The scheduler's lock guards these. See queueOf.
	home      *queue
	homeClass Class
	used      time.Duration

	queued, calls stopwatch // see Waited
}

// Open returns a ticket, which the caller must close. A request with no account is given one of its
// own, so that it falls behind the others if it goes on for long.
func (s *Scheduler) Open(class Class, account *Account) *Ticket {
	if account == nil {
		account = NewAccount(usualRate, 0)
	}
	return &Ticket{scheduler: s, account: account, caller: account, class: class, monitors: class == Monitor}
}

// OpenForPeer is Open for another server's request. A head or a phone waits for its lookups, so those have a
// queue for each role of server, apart from this server's phones. Each request still has an account of its own.
func (s *Scheduler) OpenForPeer(class Class, role string) *Ticket {
	t := s.Open(class, nil)
	if class == Lookup {
		t.caller, t.fromPeer = s.peers.Named(role), true
	}
	return t
}

// Assign moves the request and its memory to a token's account, before its work begins.
// Unless that token is heavy, the request still queues under the account that opened the ticket.
func (t *Ticket) Assign(account *Account) {
	if account == t.account {
		return
	}
	held := t.held.Load()
	t.add(-held)
	t.account = account
	t.add(held)
}

func (t *Ticket) meter() *meter { return &t.account.token().shares[t.class.pool()] }

func (t *Ticket) charge(now, used time.Duration) {
	if t != nil {
		t.used += used
		t.meter().add(now, used, t.account.share(), 0)
	}
}

// Job is a request that waits with no task, so that a long queue makes no request dearer.
type Job interface {
	// Run answers the request on a worker's task, or refuses it if its ticket has expired.
	Run()
}

// Submit queues the ticket's one job. If a core is free it reports true instead, and the caller must run the job and then call Leave.
func (t *Ticket) Submit(job Job) (started bool) {
	now := t.scheduler.host.Monotonic()
	t.submitted = waiter{class: t.class, ticket: t, account: t.account, arrived: now, job: job}
	return t.scheduler.join(&t.submitted, now)
}

// Expired returns the refusal for a job that has waited too long, or nil.
func (t *Ticket) Expired() error { return t.expired }

// Window returns how many requests of its class a job's caller should have outstanding, or zero for no limit.
func (t *Ticket) Window() int { return t.window }

// Start waits for a core, or refuses the request. The caller must then call Leave.
// A request goes ahead of its queue if a refusal would waste work that has been done for it.
func (t *Ticket) Start(ctx context.Context, ahead bool) error {
	now := t.scheduler.host.Monotonic()
	w := &waiter{class: t.class, ticket: t, account: t.account, arrived: now, ahead: ahead}
	err := t.scheduler.acquire(ctx, w, now, classes[t.class].patience)
	if err == nil {
		t.step.Store(w)
	}
	return err
}

// Leave gives up the core that the request was started on, if it still has that.
func (t *Ticket) Leave() {
	if t != nil && t.step.Load() != nil {
		if w := t.step.Swap(nil); w != nil {
			t.scheduler.release(w, false)
		}
	}
}

// HasLeft reports whether a request that was started has since left its core.
func (t *Ticket) HasLeft() bool { return t.step.Load() == nil }

// Context returns a context that carries the ticket. Code that is about to wait asks
// its context for Done, so that makes the request leave its core.
func (t *Ticket) Context(ctx context.Context) context.Context { return &ticketContext{ctx, t} }

type ticketKey struct{}

type ticketContext struct {
	context.Context
	ticket *Ticket
}

func (c *ticketContext) Done() <-chan struct{} {
	c.ticket.Leave()
	return c.Context.Done()
}

func (c *ticketContext) Value(key any) any {
	if key == (ticketKey{}) {
		return c.ticket
	}
	return c.Context.Value(key)
}

// TicketOf returns the ticket that a context carries, or nil.
func TicketOf(ctx context.Context) *Ticket {
	t, _ := ctx.Value(ticketKey{}).(*Ticket)
	return t
}

// Hold adds to the memory of a request whose work has not begun, or refuses.
func (t *Ticket) Hold(bytes int) error { return t.reserve(bytes, false) }

// Grow is Hold for a request that is under way, which may take a little more.
func (t *Ticket) Grow(bytes int) error { return t.reserve(bytes, true) }

func (t *Ticket) reserve(bytes int, underWay bool) error {
	if t == nil {
		return nil
	}
	m, n := &t.scheduler.memory, int64(bytes)
	t.add(n)
	if m.fits(t.class, t.monitors, t.account.countedMemory(t.class.pool()), underWay) {
		return nil
	}
	if m.fitsOutsize(t.class.pool(), t.held.Load(), n) {
		return nil
	}
	t.add(-n)
	return t.scheduler.refuse(t.class, errMemory)
}

// MayMonitor lets a batch that is taken for a sync use the memory that is kept for monitoring. It must hold none yet.
func (t *Ticket) MayMonitor() { t.monitors = true }

// Settle gives such a batch its class once its body has been read, which is Sync or Monitor. Those share a pool.
// It refuses the batch if that class may not hold so much memory. The request's work must not have begun.
func (t *Ticket) Settle(class Class) error {
	held := t.held.Load()
	t.add(-held)
	t.class, t.monitors = class, class == Monitor
	t.add(held)
	return t.Hold(0)
}

// Force adds memory that is already in use, and that a refusal would not free. It may be negative.
func (t *Ticket) Force(bytes int) {
	if t != nil {
		t.add(int64(bytes))
	}
}

// Account returns the account that the request is charged to.
func (t *Ticket) Account() *Account {
	if t == nil {
		return nil
	}
	return t.account
}

// Held returns the request's memory.
func (t *Ticket) Held() int { return int(t.held.Load()) }

// Close gives the request's memory back.
func (t *Ticket) Close() { t.add(-t.held.Load()) }

func (t *Ticket) add(n int64) {
	if n == 0 { // every core writes to these counts
		return
	}
	t.held.Add(n)
	for a := t.account; a != nil; a = a.parent {
		a.held[t.class.pool()].Add(n)
	}
	t.scheduler.memory.held[t.class.pool()].Add(n)
	if t.monitors {
		t.scheduler.memory.monitoring.Add(n)
	}
}
