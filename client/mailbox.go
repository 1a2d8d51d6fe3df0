package client

import (
	"sync"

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
