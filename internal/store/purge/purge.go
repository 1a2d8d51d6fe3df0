// Package purge keeps track of a store's purges, which take erased values out of its files.
//
// A server confirms an erasure by one rule: a purge that began after the request has succeeded, and every copy that
// was under way during that purge has ended. Nothing here is stored, so after a restart the store purges again.
package purge

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Call asks a replica or a lookup server to purge, or how that is going. A server of release 0.6.0 lacks it.
var Call = rpc.Method[Request, State]{Name: "purge-erasures"}

// Request covers the erasures up to the head of some size. In a sealed log it also covers those recorded before the call.
type Request struct {
	Size kt.Size `json:"size"`
	// Ticket is from the last answer, and is zero at first.
	Ticket Ticket `json:"ticket"`
}

// Ticket names the purge that a request waits for.
type Ticket struct {
	Store  string `json:"store"` // drawn each time that the store is opened
	Number uint64 `json:"number"`
}

// State is a server's answer.
type State struct {
	Ticket Ticket `json:"ticket"`
	// Done says that none of the server's files, named or only open, holds a value that the request covers.
	Done bool `json:"done"`
	// Progress changes for as long as the server gets on with the work.
	Progress uint64 `json:"progress"`
}

// answerLimit is how long an answer waits for the purge.
const answerLimit = time.Second

// Tracker numbers one open store's purges from 1. Its zero value is ready, and its methods are safe for concurrent use.
type Tracker struct {
	progress atomic.Uint64
	changed  host.Signal

	mu                  sync.Mutex
	store               string
	wanted, begun, done uint64
	asked               uint64  // the number on the last ticket
	size                kt.Size // the greatest that a request has had
	obstacle            error   // why the wanted purge cannot begin
	holds               []*hold
}

// hold stands for files that purges do not reach.
type hold struct {
	after uint64 // the last purge to have ended before the files were there
	until uint64 // once it is released, the purge that will have dealt with what it left
}

// Knows reports whether a ticket is from this tracker.
func (t *Tracker) Knows(ticket Ticket) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.store != "" && ticket.Store == t.store
}

// Answer implements Call. The store must have every erasure that the request covers.
func (t *Tracker) Answer(ctx context.Context, h host.Host, q *Request) (*State, error) {
	state := &State{Ticket: q.Ticket}
	if !t.Knows(q.Ticket) {
		t.change(func() {
			if t.store == "" {
				t.store = rand.Text()
			}
			t.wanted, t.asked, t.size = t.begun+1, t.begun+1, max(t.size, q.Size)
			state.Ticket = Ticket{t.store, t.wanted}
		})
	}
	var obstacle error
	err := t.changed.Until(ctx, h, answerLimit, func() bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		number := state.Ticket.Number
		state.Done, obstacle = t.done >= number && !slices.ContainsFunc(t.holds, func(h *hold) bool { return h.after < number }), t.obstacle
		return state.Done
	})
	if state.Progress = t.progress.Load(); !errors.Is(err, host.ErrTimeout) {
		return state, err
	} else if obstacle != nil {
		return nil, api.Errorf(api.Unavailable, "%v", obstacle)
	}
	return state, nil
}

func (t *Tracker) change(do func()) {
	t.mu.Lock()
	do()
	t.mu.Unlock()
	t.changed.Fire()
}

// Step notes that a purge, or work that one may be waiting for, has got further.
func (t *Tracker) Step() { t.progress.Add(1) }

// IsWanted reports whether a request or a hold waits for a purge that has yet to begin.
func (t *Tracker) IsWanted() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.wanted > t.begun
}

// AwaitWanted returns once a purge is wanted, or after a limit. It fails only if ctx ends.
func (t *Tracker) AwaitWanted(ctx context.Context, h host.Host, limit time.Duration) error {
	_ = t.changed.Until(ctx, h, limit, t.IsWanted) // the limit is no failure
	return ctx.Err()
}

// Refuse tells the requests that wait why no purge could now reach every file.
func (t *Tracker) Refuse(obstacle error) { t.change(func() { t.obstacle = obstacle }) }

// Run counts a purge, which must cover the erasures up to the size that it is given. One task at a time may call it.
func (t *Tracker) Run(purge func(kt.Size) error) error {
	var size kt.Size
	t.change(func() { t.begun, t.obstacle, size = t.begun+1, nil, t.size })
	if err := purge(size); err != nil {
		return err
	}
	t.change(func() {
		t.done = t.begun
		t.holds = slices.DeleteFunc(t.holds, func(h *hold) bool { return h.until != 0 && h.until <= t.done })
	})
	return nil
}

// Hold must come before a store writes or keeps open any file that its purges do not reach. The caller releases
// it once those files are gone, or are the store's own. A request that it has held back then waits for one more purge.
func (t *Tracker) Hold() (release func()) {
	held := new(hold)
	t.change(func() { held.after, t.holds = t.done, append(t.holds, held) })
	return func() {
		t.change(func() {
			if held.until = t.begun + 1; held.after < t.asked {
				t.wanted = held.until
			}
		})
	}
}
