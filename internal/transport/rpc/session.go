package rpc

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/pki"
)

// maxBacklog bounds what a client queues of one method for a peer that reads slowly.
const maxBacklog = 64 << 20

var errSilent = errors.New("the node has gone silent")

// WasSilence reports whether a call failed because nothing came in time, and not because a connection was refused or closed.
func WasSilence(err error) bool {
	return errors.Is(err, errSilent) || errors.Is(err, host.ErrTimeout) || errors.As(err, new(slowDialError))
}

// slowDialError is a dial that ran out of time. It must not pass for the end of the caller's own context.
type slowDialError string

func (e slowDialError) Error() string { return string(e) }

// session is the client's end of a connection.
type session struct {
	*stream
	client *Client
	decode func([]byte) []byte // see Client.Decoder
	leads  bool                // see Client.Leads

	credentials *pki.Credentials // that it was opened with, if its TLS is mutual
	peer        []*x509.Certificate

	answers     atomic.Int64 // including those to calls that were given up
	foundFull   atomic.Int64 // the time since firstHeartbeat at which a bulk call last ran out of time on a full link
	quick, slow *pace        // nil if every call leaves at once

	callsMu  sync.Mutex
	lastCall uint32
	calls    map[uint32]*waiter // nil once the session has ended
}

// run delivers answers until the connection fails, then fails the calls that remain.
func (s *session) run() error {
	silence := 0
	s.everyHeartbeat(func() bool {
		if silence++; silence > 1 && !s.heard.Load() {
			host.OS{}.Yield() // a timer jumps the queue in which a busy process keeps its reader
		}
		// A server owes nothing for a request that is still in this process's queue.
		owed := s.answers.Load() < s.asked.Load()
		if s.heard.Swap(false) || !owed {
			silence = 0
		} else if silence >= silentHeartbeats {
			s.close(errSilent)
		}
		return owed
	})
	s.close(s.deliver())
	s.callsMu.Lock()
	defer s.callsMu.Unlock()
	for _, w := range s.calls {
		w.answer <- frame{}
	}
	s.calls = nil
	return s.cause
}

func (s *session) deliver() error {
	for {
		f, err := s.next()
		switch space, advises := f.advice(); {
		case err != nil:
			return err
		case advises:
			s.quick.follow(space)
			s.slow.follow(space)
			continue
		case f.kind == kindHeartbeat || f.kind == kindPart:
			continue
		case f.kind != kindAnswer && f.kind != kindRefusal:
			return errFrame
		case f.kind == kindAnswer && s.decode != nil:
			f.payload = s.decode(f.payload)
		}
		s.answers.Add(1)
		if w := s.claim(f.call); w != nil {
			w.answer <- f
		}
	}
}

// advance holds the lock throughout, so that a call hears of no progress once it has ended.
func (s *session) advance(call uint32) {
	s.callsMu.Lock()
	defer s.callsMu.Unlock()
	if w := s.calls[call]; w != nil && w.Progress != nil {
		w.timer.Reset(w.Limit)
		w.Progress()
	}
}

// claim takes a call out of the table. Only whoever gets its waiter may send on its channel.
func (s *session) claim(call uint32) *waiter {
	s.callsMu.Lock()
	defer s.callsMu.Unlock()
	w := s.calls[call]
	delete(s.calls, call)
	return w
}

func (s *session) enter(w *waiter) (call uint32, open bool) {
	s.callsMu.Lock()
	defer s.callsMu.Unlock()
	if s.calls == nil {
		return 0, false
	}
	s.lastCall++
	s.calls[s.lastCall] = w
	return s.lastCall, true
}

// isOwed reports whether some call has not been answered, even one that was given up.
func (s *session) isOwed() bool {
	s.callsMu.Lock()
	defer s.callsMu.Unlock()
	return s.lastCall != uint32(s.answers.Load())
}

func (s *session) call(ctx context.Context, w *waiter, request []byte) ([]byte, error) {
	if s.backlog(w.method) > maxBacklog {
		return nil, api.Errorf(api.Overloaded, "too much is queued for the node")
	}
	call, open := s.enter(w)
	if !open {
		return nil, s.cause
	}
	pace, ride := s.quick, time.Duration(0)
	if w.Slow {
		pace, ride = s.slow, s.quick.next()
	}
	leaves, hold := pace.book()
	f := frame{kind: kindRequest, call: call, payload: request}
	if s.shared {
		f.method = w.method
	}
	if s.leads {
		f.lead = w.Lead
	}
	s.send(f, max(hold, ride))
	f, err := s.await(ctx, w)
	pace.ended(leaves, hold)
	if err == nil {
		return s.open(f)
	}
	if s.claim(call) == nil { // the answer is on its way, and must not reach the waiter's next user
		return s.open(<-w.answer)
	}
	return nil, err
}

func (s *session) await(ctx context.Context, w *waiter) (frame, error) {
	var inTransit time.Duration
	bulk := s.bulkRecordOf(ctx, w.method)
	if bulk != nil {
		inTransit = s.inTransit.read()
	}
	for waited, next := time.Duration(0), w.Limit; ; w.timer.Reset(next) {
		select {
		case f := <-w.answer:
			if bulk != nil && waited == 0 && f.kind == kindAnswer {
				bulk.answeredInTime(s)
			}
			return f, nil
		case <-ctx.Done():
			return frame{}, ctx.Err()
		case <-w.timer.C:
		}
		if waited += next; bulk != nil && waited < longestBulk {
			before := inTransit
			if inTransit = s.inTransit.read(); inTransit-before > next/fullShare && bulk.waitsOn(s, w.Limit) {
				next = w.Limit
				continue
			}
		}
		most, _ := ctx.Value(patienceKey{}).(time.Duration)
		if next = w.Limit - s.sinceRead(); waited >= most || next <= 0 {
			return frame{}, host.ErrTimeout
		}
	}
}

type patienceKey struct{}

// WhileHeard returns a context in which a call's limit is on the node's silence, and most is on the call.
// A node that is working on a long answer, or sending it, is heard at least twice a second. Giving that
// up for another node would only add to the load that made it slow.
func WhileHeard(ctx context.Context, most time.Duration) context.Context {
	return context.WithValue(ctx, patienceKey{}, most)
}

func (s *session) open(f frame) ([]byte, error) {
	switch f.kind {
	case kindAnswer:
		return f.payload, nil
	case kindRefusal:
		refusal := new(api.Error)
		if err := json.Unmarshal(f.payload, refusal); err != nil {
			return nil, errFrame
		}
		return nil, refusal
	default:
		return nil, s.cause
	}
}
