package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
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
	// One method's answers are of like lengths. In a wider pool, every buffer would grow to the longest.
	answers sync.Pool

	admitted bool // some call has been
	inFlight atomic.Int64
	unread   atomic.Bool                    // more requests came with the last, so its answer should wait for theirs
	refusal  atomic.Pointer[encodedRefusal] // the last
	answered atomic.Bool                    // since the last heartbeat
	quiet    time.Duration                  // the heartbeats since the caller was last heard
}

type job struct {
	*conversation
	call uint32
	work Work
}

var (
	errCrowded  = api.Errorf(api.Overloaded, "too many calls on one connection")
	errStopping = api.Errorf(api.Unavailable, "the node is stopping")
	errIdle     = errors.New("the caller is idle")
)

// reassure tells a client that awaits an answer, or is sending a long request, that all is well.
func (c *conversation) reassure() {
	heard := c.heard.Swap(false)
	if answered := c.answered.Swap(false); !answered && (heard || c.inFlight.Load() > 0) {
		c.send(frame{kind: kindHeartbeat}, 0)
	}
	c.quiet += heartbeat
	if heard {
		c.quiet = 0
	} else if c.quiet > c.dispatcher.limits().Idle {
		c.close(errIdle)
	}
}

func (c *conversation) receive() error {
	for {
		f, err := readFrame(c.in, c.dispatcher.limits().Request)
		if err != nil || f.kind != kindRequest {
			return errors.Join(errFrame, err)
		}
		if err := c.awaitRoom(c.room()); err != nil {
			return err
		}
		if err := c.dispatch(f); err != nil {
			return err
		}
	}
}

// room returns the bytes that may wait for the caller. Refusals need no admission, so only this bounds them.
func (c *conversation) room() int64 {
	limits := c.dispatcher.limits()
	if !c.admitted || c.dispatcher.Unsent() > limits.AllUnsent {
		return limits.Unsent / scantShare
	}
	return limits.Unsent
}

func (c *conversation) dispatch(f frame) error {
	c.dispatcher.inFlight.Add(1)
	inFlight := c.inFlight.Add(1)
	c.unread.Store(c.in.Buffered() > 0)
	switch work, err := c.admit(f, inFlight); {
	case err == nil:
		c.admitted = true
		c.dispatcher.assign(job{c, f.call, work})
	case errors.As(err, new(*api.Error)):
		c.answer(f.call, nil, err)
	default:
		c.dispatcher.inFlight.Add(-1)
		return err
	}
	return nil
}

func (c *conversation) admit(f frame, inFlight int64) (Work, error) {
	switch {
	case inFlight > maxInFlight:
		return nil, errCrowded
	case c.dispatcher.draining.Load():
		return nil, errStopping
	}
	return c.clerk(f.payload)
}

func (j job) do() {
	buffer, ok := j.answers.Get().(*[]byte)
	if !ok {
		buffer = new([]byte)
	}
	answer, err := j.work(j.ctx, (*buffer)[:0])
	j.answer(j.call, answer, err)
	if err == nil && cap(answer) <= keptBuffer {
		*buffer = answer
	}
	j.answers.Put(buffer)
}

func (c *conversation) answer(call uint32, answer []byte, err error) {
	if err == nil && len(answer) > MaxFrame {
		err = api.Errorf(api.TooLarge, "an answer exceeds %d bytes", MaxFrame)
	}
	f, hold := frame{kind: kindAnswer, call: call, payload: answer}, c.dispatcher.Linger
	if err != nil {
		f.kind, f.payload = kindRefusal, c.encode(api.AsError(err))
	}
	if c.inFlight.Add(-1) == 0 && !c.unread.Load() {
		hold = 0
	}
	c.send(f, hold)
	c.answered.Store(true)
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
