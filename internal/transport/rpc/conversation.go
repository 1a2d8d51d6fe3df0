package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
)

// conversation is the server's end of one connection.
type conversation struct {
	*stream
	dispatcher *Dispatcher
	clerk      Clerk
	ctx        context.Context

	inline    atomic.Pointer[inlineStep] // the latest
	watched   atomic.Bool                // it is on the watchdog's list
	inFlight  atomic.Int64
	owedSince atomic.Int64                   // the time since firstHeartbeat at which a call last came with none in flight
	nextBy    atomic.Int64                   // the time since firstHeartbeat by which another packet should come, if they have been frequent
	ride      atomic.Int64                   // how long an answer may wait for those to the next packet
	refusal   atomic.Pointer[encodedRefusal] // the last
	answered  atomic.Bool                    // since the last heartbeat
	quiet     time.Duration                  // the heartbeats since the caller was last heard
}

// packet counts the quick calls that arrived together and are not yet answered, and one more while it is being
// read. Their answers leave when it falls to zero. So one packet answers another, and acknowledges it too.
type packet struct {
	open     atomic.Int64
	answered atomic.Bool // one of its calls has been
}

// Call is the server's end of one call.
type Call struct {
	on     *conversation
	number uint32
	method string      // on a shared connection, that whose turn a long answer takes
	packet *packet     // nil for a slow call
	inline *inlineStep // nil unless the reader began the work
	waited bool        // see Waited
}

type job struct {
	Call
	task task
}

// task is what a worker runs: a call's Work, or a connection's reader.
type task interface {
	Do(ctx context.Context, call Call)
}

var (
	errCrowded  = api.Errorf(api.Overloaded, "too many calls on one connection")
	errStopping = api.Errorf(api.Unavailable, "the node is stopping")
	errIdle     = errors.New("the caller is idle")
)

// promptAnswer is how long a call on a quiet connection may take with no heartbeat. One would double its packets.
const promptAnswer = heartbeat / 2

// reassure tells a client that awaits an answer, or is sending a long request, that all is well.
// It reports whether it has more to do: a stranger's connection is watched until it is closed as idle.
func (c *conversation) reassure() (again bool) {
	heard := c.heard.Swap(false)
	due := heard
	if c.inFlight.Load() > 0 {
		due = time.Since(firstHeartbeat)-time.Duration(c.owedSince.Load()) >= promptAnswer
	}
	if answered := c.answered.Swap(false); !answered && due {
		c.send(frame{kind: kindHeartbeat}, 0)
	}
	c.quiet += heartbeat
	if heard {
		c.quiet = 0
	} else if c.quiet > c.dispatcher.limits().Idle {
		c.close(errIdle)
	}
	return c.inFlight.Load() > 0 || c.dispatcher.Limits != nil
}

func (c *conversation) settle(p *packet) {
	if p.open.Add(-1) == 0 {
		nudge(c.urgent)
	}
}

// Unsent returns the bytes of replies that the caller has yet to take from the call's connection.
func (call Call) Unsent() int64 { return call.on.unsent.Load() }

// Waited returns the call, for an answer that has had to wait for something but a core. The other answers to its packet have
// then left. On a busy connection this one leaves with those to the next, since a packet of its own would cost as much as the call.
func (call Call) Waited() Call {
	call.waited = true
	return call
}

// Start gives the call's work a goroutine.
func (call Call) Start(work Work) { call.on.dispatcher.assign(job{call, work}) }

func (c *conversation) admit(f frame, inFlight int64) (Work, error) {
	switch {
	case inFlight > maxInFlight && !c.shared: // whose clerk counts each method's
		return nil, errCrowded
	case c.dispatcher.draining.Load():
		return nil, errStopping
	}
	return c.clerk(f.payload)
}

// Answer sends lead and then body as the answer. It keeps neither, unless body is longer than KeptBuffer.
func (call Call) Answer(lead, body []byte) {
	f := frame{kind: kindAnswer, lead: lead, payload: body}
	if f.length() > MaxFrame {
		call.Refuse(api.Errorf(api.TooLarge, "an answer exceeds %d bytes", MaxFrame))
		return
	}
	call.end(f)
}

// Refuse sends the *api.Error that api.AsError makes of err.
func (call Call) Refuse(err error) {
	call.end(frame{kind: kindRefusal, payload: call.on.encode(api.AsError(err))})
}

func (call Call) end(f frame) {
	c := call.on
	f.call, f.method = call.number, call.method
	c.answered.Store(true) // before the write, whose stir brings the tick that clears it
	var ride time.Duration
	if call.packet != nil && call.packet.answered.Swap(true) && call.waited {
		ride = time.Duration(c.nextBy.Load()) - time.Since(firstHeartbeat)
	}
	switch others := c.inFlight.Add(-1); {
	case call.inline.keepsReader():
		c.enqueue(f, 0)
		call.packet.open.Add(-1)
	case ride > 0:
		c.send(f, ride)
		call.packet.open.Add(-1)
	case call.packet != nil:
		c.send(f, c.dispatcher.Linger)
		c.settle(call.packet)
	case others > 0:
		c.send(f, time.Duration(c.ride.Load()))
	default:
		c.send(f, 0)
	}
	c.dispatcher.inFlight.Add(-1)
}

type encodedRefusal struct {
	api.Error
	json []byte
}

// encode returns a refusal's JSON. An overloaded server gives the same one over and over, and can least afford it.
func (c *conversation) encode(refusal *api.Error) []byte {
	last := c.refusal.Load()
	if last == nil || last.Error != *refusal {
		last = &encodedRefusal{Error: *refusal}
		last.json, _ = json.Marshal(refusal) // plain fields always encode
		c.refusal.Store(last)
	}
	return last.json
}
