package fetch

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
)

// arrival is the outcome of asking one replica.
type arrival struct {
	url   string
	reply *api.Reply
	err   error
	// dropped says that the attempt was ended for another's sake, and so shows nothing of its replica.
	dropped bool
}

// mailbox passes arrivals to the task that waits for them.
type mailbox struct {
	mu       sync.Mutex
	arrivals []arrival
	more     chan struct{}
	replied  bool
	furthest progress
	// drops has the function that ends each attempt which may be dropped, by its address.
	drops map[string]context.CancelFunc
	// kept is the address for whose sake others were dropped. If its attempt fails, later replies are
	// credited with the steps that it had made, since the dropped ones would have gone on. That happens once.
	kept   string
	credit int
	// settleBy is the uptime until which an attempt that has had to open a connection is left alone.
	settleBy atomic.Int64
}

// put reports whether a is the first reply.
func (m *mailbox) put(a arrival) (first bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.arrivals = append(m.arrivals, a)
	if a.err != nil && a.url == m.kept && m.credit == 0 {
		m.credit = m.furthest.steps
	}
	m.signal()
	first = a.err == nil && !m.replied
	m.replied = m.replied || first
	return first
}

// progress is how much of a reply has arrived, and by what uptime.
type progress struct {
	steps int
	at    time.Duration
}

// advance counts only the reply that has got furthest, and reports whether this is that one. Otherwise a link that
// always breaks half way would keep a request going for ever.
func (m *mailbox) advance(p progress) (leads bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p.steps += m.credit
	if leads = p.steps > m.furthest.steps; leads {
		m.furthest = p
	}
	return leads
}

// enlist notes how to drop the attempt at an address.
func (m *mailbox) enlist(url string, drop context.CancelFunc) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.drops == nil {
		m.drops = map[string]context.CancelFunc{}
	}
	m.drops[url] = drop
}

// dropAllBut ends the attempts at every other address.
func (m *mailbox) dropAllBut(url string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for other, drop := range m.drops {
		if other != url {
			drop()
			m.kept = url
		}
	}
}

func (m *mailbox) progress() progress {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.furthest
}

// wake ends the wait with no arrival.
func (m *mailbox) wake() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.signal()
}

func (m *mailbox) signal() {
	if m.more != nil {
		close(m.more)
		m.more = nil
	}
}

// take empties the mailbox, and returns a channel that the next arrival closes.
func (m *mailbox) take() (arrivals []arrival, more <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.more == nil {
		m.more = make(chan struct{})
	}
	arrivals, m.arrivals = m.arrivals, nil
	return arrivals, m.more
}
