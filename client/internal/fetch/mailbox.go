package fetch

import (
	"context"
	"slices"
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
	// rivals are the attempts whose replies have begun to arrive, until they end or are dropped.
	rivals []*attempt
	// dropped says that attempts have been dropped for the leading one's sake. If that then fails or stalls, later replies are
	// credited with the steps that it had made, since the dropped ones would have gone on. That happens once.
	dropped bool
	credit  int
	// settleBy is the uptime until which an attempt that has had to open a connection is left alone.
	settleBy atomic.Int64
}

// put reports whether a is the first reply.
func (m *mailbox) put(a arrival) (first bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.arrivals = append(m.arrivals, a)
	m.rivals = slices.DeleteFunc(m.rivals, func(r *attempt) bool { return r.url == a.url })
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

// attempt is one request to one address. The mailbox guards its counts.
type attempt struct {
	url  string
	sent time.Duration      // an uptime
	drop context.CancelFunc // nil if it may not be dropped

	steps  int
	began  time.Duration // the uptime of its first step
	behind int           // the steps that the furthest reply had made by then
}

// advance notes a step of an attempt's reply. Only the reply that has got furthest counts as progress. Otherwise
// a link that always breaks half way would keep a request going for ever.
func (m *mailbox) advance(a *attempt, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if a.steps++; a.steps == 1 {
		a.began, a.behind, m.rivals = now, m.furthest.steps, append(m.rivals, a)
		if m.dropped && m.credit == 0 && m.furthest.at <= a.sent {
			m.credit = m.furthest.steps
		}
	}
	if steps := a.steps + m.credit; steps > m.furthest.steps {
		m.furthest = progress{steps, now}
		m.dropCopies(a)
	}
}

// dropCopies ends the attempts that share a slow link with the leading one, since each makes it take as long again. Those are
// the ones that have been arriving for leastStall, at no more than twice its pace. A reply that has yet to begin takes nothing
// from the link, and a much faster one shows that the leading reply is held up by its server.
func (m *mailbox) dropCopies(lead *attempt) {
	m.rivals = slices.DeleteFunc(m.rivals, func(r *attempt) bool {
		if r == lead || r.drop == nil || m.furthest.at-r.began < leastStall || r.steps > 2*(m.furthest.steps-r.behind) {
			return false
		}
		r.drop()
		m.dropped = true
		return true
	})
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
