package host

import (
	"context"
	"sync"
	"time"
)

// Rounds lets many tasks share one slow call. Those who arrive while a round is under way are
// served together by the next, so a task's round always starts after it joined.
type Rounds[In, Out any] struct {
	// Rest, if it is set before the first Join, says how long to wait after a round of some
	// length. Resting makes rounds fewer and fuller.
	Rest func(took time.Duration) time.Duration

	host Host
	run  func([]In) (Out, error)

	mu      sync.Mutex
	next    *round[In, Out]
	running bool
}

type round[In, Out any] struct {
	in   []In
	out  Out
	err  error
	done chan struct{}
}

// NewRounds returns rounds that are each served by one call of run.
func NewRounds[In, Out any](h Host, run func([]In) (Out, error)) *Rounds[In, Out] {
	return &Rounds[In, Out]{host: h, run: run}
}

// Join adds in to the next round, and returns that round's result and the index of in within it.
func (r *Rounds[In, Out]) Join(ctx context.Context, in In, limit time.Duration) (out Out, index int, err error) {
	return r.Enter(in).Wait(ctx, limit)
}

// Idle reports whether no round is under way, and no rest.
func (r *Rounds[In, Out]) Idle() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.running
}

// Ticket is a place in a round.
type Ticket[In, Out any] struct {
	host  Host
	round *round[In, Out]
	index int
}

// Enter is the first half of Join, so that one task can be in several rounds at once.
func (r *Rounds[In, Out]) Enter(in In) Ticket[In, Out] {
	r.mu.Lock()
	if r.next == nil {
		r.next = &round[In, Out]{done: make(chan struct{})}
	}
	ticket, idle := Ticket[In, Out]{r.host, r.next, len(r.next.in)}, !r.running
	r.next.in, r.running = append(r.next.in, in), true
	r.mu.Unlock()
	if idle {
		r.host.Go(r.drain)
	}
	return ticket
}

// Wait is the second half of Join.
func (t Ticket[In, Out]) Wait(ctx context.Context, limit time.Duration) (out Out, index int, err error) {
	if err := t.host.Wait(ctx, t.round.done, limit); err != nil {
		return out, 0, err
	}
	return t.round.out, t.index, t.round.err
}

func (r *Rounds[In, Out]) drain() {
	for {
		r.mu.Lock()
		current := r.next
		r.next, r.running = nil, current != nil
		r.mu.Unlock()
		if current == nil {
			return
		}
		began := r.host.Uptime()
		current.out, current.err = r.run(current.in)
		close(current.done)
		if r.Rest != nil {
			r.rest(r.Rest(r.host.Uptime() - began))
		}
	}
}

func (r *Rounds[In, Out]) rest(d time.Duration) {
	if d > 0 {
		_ = Sleep(context.Background(), r.host, d) // that context never ends
	}
}
