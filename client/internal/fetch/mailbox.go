package fetch

import (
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
}

// mailbox passes arrivals to the task that waits for them.
type mailbox struct {
	mu       sync.Mutex
	arrivals []arrival
	more     chan struct{}
	replied  bool
	furthest progress
	// settleBy is the uptime until which an attempt that has had to open a connection is left alone.
	settleBy atomic.Int64
}

// put reports whether a is the first reply.
func (m *mailbox) put(a arrival) (first bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.arrivals = append(m.arrivals, a)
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

// advance counts only the reply that has got furthest. Otherwise a link that always breaks half way
// would keep a request going for ever.
func (m *mailbox) advance(p progress) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p.steps > m.furthest.steps {
		m.furthest = p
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
