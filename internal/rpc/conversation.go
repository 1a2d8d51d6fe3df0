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
	desk  *Desk
	clerk Clerk
	ctx   context.Context

	inFlight atomic.Int64
	answered atomic.Bool   // since the last beat
	quiet    time.Duration // the beats since the caller was last heard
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
	if c.quiet += beat; heard {
		c.quiet = 0
	} else if c.quiet > c.desk.limits().Idle {
		c.close(errIdle)
	}
}

func (c *conversation) receive() error {
	for {
		f, err := readFrame(c.in, c.desk.limits().Request)
		if err != nil || f.kind != kindRequest {
			return errors.Join(errFrame, err)
		}
		if err := c.awaitRoom(c.desk.limits().Unsent); err != nil {
			return err
		}
		if err := c.dispatch(f); err != nil {
			return err
		}
	}
}

func (c *conversation) dispatch(f frame) error {
	c.desk.inFlight.Add(1)
	switch work, err := c.admit(f, c.inFlight.Add(1)); {
	case err == nil:
		c.desk.assign(job{c, f.call, work})
	case errors.As(err, new(*api.Error)):
		c.answer(f.call, nil, err)
	default:
		c.desk.inFlight.Add(-1)
		return err
	}
	return nil
}

func (c *conversation) admit(f frame, inFlight int64) (Work, error) {
	switch {
	case inFlight > maxInFlight:
		return nil, errCrowded
	case c.desk.draining.Load():
		return nil, errStopping
	}
	return c.clerk(f.payload)
}

func (j job) do() {
	scratch := answers.borrow()
	defer answers.giveBack(scratch)
	answer, err := j.work(j.ctx, *scratch)
	if cap(answer) > cap(*scratch) {
		*scratch = answer
	}
	j.answer(j.call, answer, err)
}

func (c *conversation) answer(call uint32, answer []byte, err error) {
	if err == nil && len(answer) > MaxFrame {
		err = api.Errorf(api.TooLarge, "an answer exceeds %d bytes", MaxFrame)
	}
	f, hold := frame{kindAnswer, call, answer}, c.desk.Linger
	if err != nil {
		f.kind = kindRefusal
		f.payload, _ = json.Marshal(api.AsError(err)) // plain fields always encode
	}
	if c.inFlight.Add(-1) == 0 {
		hold = 0
	}
	c.send(f, hold)
	c.answered.Store(true)
	c.desk.inFlight.Add(-1)
}
