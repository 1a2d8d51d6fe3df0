package rpc

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// link is the state of one destination. It is connected, known to be down, or neither.
// Only in the last case does a call wait for a dial.
type link struct {
	client *Client
	to     destination
	made   time.Time

	quick, slow atomic.Int64 // calls in progress

	mu       sync.Mutex
	session  *session
	down     error
	retired  bool
	used     bool          // since the last sweep for idle connections
	wanted   time.Time     // when a call last found it down
	dialling chan struct{} // closed when the first dial ends; nil while keep is not running
}

func (l *link) call(ctx context.Context, w *waiter, request []byte) ([]byte, error) {
	calls := &l.quick
	if w.Slow {
		calls = &l.slow
	}
	calls.Add(1)
	defer calls.Add(-1)
	s, err := l.connect(ctx, w)
	if err != nil {
		return nil, err
	}
	return s.call(ctx, w, request)
}

// connect returns the link's session, and waits for its first dial within a call's limit.
func (l *link) connect(ctx context.Context, w *waiter) (*session, error) {
	for ctx.Err() == nil {
		s, dialling, down := l.state()
		if s != nil || down != nil {
			return s, down
		}
		select {
		case <-dialling:
		case <-w.timer.C:
			return nil, host.ErrTimeout
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

func (l *link) state() (s *session, dialling <-chan struct{}, down error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.used = true; l.session == nil {
		l.wanted = time.Now()
	}
	if l.dialling == nil {
		dialling := make(chan struct{})
		l.dialling = dialling
		go l.keep(sync.OnceFunc(func() { close(dialling) }))
	}
	return l.session, l.dialling, l.down
}

// keep connects the link, and does so again after each failure for as long as calls want it.
func (l *link) keep(dialled func()) {
	outage := l.client.outage(l.to.node)
	for {
		s, err := l.client.dial(l.to)
		if errors.Is(err, errUnshared) { // the link stays down for the calls that have it, and later ones get another
			l.client.Heard(l.to.node)
			l.client.links.CompareAndDelete(l.to, l)
			l.set(nil, err)
			dialled()
			return
		}
		outage.note(time.Now(), err)
		l.set(s, err)
		dialled()
		if err == nil {
			stop := context.AfterFunc(l.client.ctx, func() { s.close(net.ErrClosed) })
			if l.client.Lifetime > 0 {
				go l.client.replaceInTime(l, s)
			}
			if s.credentials != nil {
				go l.followRotation(s)
			}
			err = s.run()
			if stop(); !l.lose(s, err) {
				return
			}
		}
		if !l.awaitRedial(outage, errors.Is(err, errSilent)) {
			return
		}
	}
}

// awaitRedial waits for the link's turn to dial, and reports whether it is still wanted.
func (l *link) awaitRedial(o *outage, silent bool) bool {
	for {
		if time.Sleep(redialPause); l.forget(silent) {
			return false
		}
		down := o.claim(time.Now(), l.client.LongestPause)
		if down == nil {
			return true
		}
		l.set(nil, down)
	}
}

func (l *link) set(s *session, down error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.session, l.down = s, down; l.retired && s != nil {
		s.close(net.ErrClosed)
	}
}

// lose notes that a session has ended. It reports false if the link had already let it go as idle.
func (l *link) lose(s *session, cause error) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.session != s {
		return false
	}
	l.session, l.down = nil, cause
	return true
}

// retire closes a link that no new call will find, once those in progress have ended.
func (l *link) retire() {
	for busy := true; busy; busy = l.quick.Load()+l.slow.Load() > 0 {
		time.Sleep(heartbeat)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.retired = true; l.session != nil {
		l.session.close(net.ErrClosed)
	}
}

// forget drops a verdict that no call has asked for lately, so that a stale one fails no call.
// A node that fell silent owed answers, which counts as being asked.
func (l *link) forget(silent bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.client.ctx.Err() == nil && !l.retired && (silent || time.Since(l.wanted) < interest) {
		return false
	}
	l.down, l.dialling = nil, nil
	return true
}
