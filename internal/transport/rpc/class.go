package rpc

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/peer"
)

// Class bounds one kind of call where it starts. However slow a peer is, it has at most Calls of this caller's
// to work on, and at most Calls+Queue of the caller's requests wait for it. Other peers and classes keep their places.
// Set the exported fields before the first call.
type Class struct {
	Calls, Queue int
	// Wait is the longest that a call stays in the queue. It is then refused as overloaded, with RetryAfter.
	Wait, RetryAfter time.Duration
	// Timed says that every healthy peer answers these calls about as quickly, so peers are compared by their
	// waits. Otherwise they are compared by the calls that they have in progress.
	Timed bool

	// Made counts the calls that got a place, Refused those that did not, and Extra the hedges and retries.
	Made, Refused, Extra atomic.Uint64

	windows sync.Map // *window by peer
	timer   peer.Timer
	extras  peer.Budget
}

// window is one peer's places for one class.
type window struct {
	places *host.Slots
	taken  atomic.Int64 // calls in progress or queued
	silent atomic.Bool  // the last call got neither an answer nor a refusal
}

func (c *Class) window(h host.Host, node string) *window {
	w, known := c.windows.Load(node)
	if !known {
		w, _ = c.windows.LoadOrStore(node, &window{places: host.NewSlots(h, c.Calls, c.Queue)})
	}
	return w.(*window)
}

// enter waits for a place. After a nil error the caller must call leave.
func (c *Class) enter(ctx context.Context, w *window) error {
	w.taken.Add(1)
	if w.places.Take(ctx, c.Wait) != nil {
		w.taken.Add(-1)
		return cmp.Or(ctx.Err(), c.Refuse())
	}
	c.Made.Add(1)
	return nil
}

// Refuse counts a call for which there is no place, and returns its error.
func (c *Class) Refuse() error {
	c.Refused.Add(1)
	return &api.Error{Code: api.Overloaded, Message: "too many requests wait for the server that this one needs", RetryAfter: c.RetryAfter}
}

func (w *window) leave() {
	w.taken.Add(-1)
	w.places.Release()
}

// spend reports whether the class can afford a hedge or a retry. Half of its budget is a reserve for the calls that one dying peer strands.
func (c *Class) spend(now time.Duration, fromReserve bool) bool {
	if c == nil {
		return true
	}
	burst := c.Calls + c.Queue
	if !fromReserve {
		burst /= 2
	}
	afforded := c.extras.SpendOf(now, burst)
	if afforded {
		c.Extra.Add(1)
	}
	return afforded
}
