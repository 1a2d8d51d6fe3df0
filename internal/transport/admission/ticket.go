package admission

import (
	"context"
	"sync/atomic"
	"time"
)

// RequestCost is the memory of a request apart from its body: a stack, and room for the usual reply.
const RequestCost = 16 << 10

// Ticket is one request's claim on a server, from when it is read until its reply has been sent.
// Its methods are safe for concurrent use. A nil Ticket holds nothing, and refuses nothing.
type Ticket struct {
	scheduler *Scheduler
	account   *Account
	class     Class
	arrived   atomic.Int64 // the uptime of its first turn
	begun     atomic.Bool  // it has had that turn
	held      atomic.Int64

	queued, calls stopwatch // see Waited
}

type ticketKey struct{}

// Open returns a ticket, which the caller must close. A request with no account is given one of its
// own, so that it falls behind the others if it goes on for long.
func (s *Scheduler) Open(class Class, account *Account) *Ticket {
	if account == nil {
		account = NewAccount(usualRate, 0)
	}
	return &Ticket{scheduler: s, account: account, class: class}
}

// Context returns a context that carries the ticket.
func (t *Ticket) Context(ctx context.Context) context.Context {
	return context.WithValue(ctx, ticketKey{}, t)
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
	if m.fits(t.class, t.account.countedMemory(t.class.pool()), underWay) {
		return nil
	}
	if all := m.total(); all == t.held.Load() && all <= max(m.capacity/2, n) { // a request too large for the rule must not be refused for ever
		return nil
	}
	t.add(-n)
	return t.scheduler.refuse(t.class, errMemory)
}

// Demote makes monitoring of a batch that was taken for a sync until its body had been read.
// It refuses the batch if monitoring may not hold that much memory. The request's work must not have begun.
func (t *Ticket) Demote() error {
	t.class = Monitor // which shares the syncs' pool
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
	t.held.Add(n)
	for a := t.account; a != nil; a = a.parent {
		a.held[t.class.pool()].Add(n)
	}
	t.scheduler.memory.held[t.class.pool()].Add(n)
}

func (t *Ticket) begin() {
	if t != nil {
		t.begun.Store(true)
	}
}

func (t *Ticket) hasBegun() bool { return t != nil && t.begun.Load() }

// arrival returns the time by which all of a request's turns queue, so that requests finish one after
// another. If they shared the processors, a backlog would have them all run out of time together.
func (t *Ticket) arrival(now time.Duration) time.Duration {
	t.arrived.CompareAndSwap(0, int64(now))
	return time.Duration(t.arrived.Load())
}
