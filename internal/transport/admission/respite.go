package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// respiteLength is how long one sign of a burst puts monitoring off. The monitoring that already waits outlasts it.
	respiteLength = 250 * time.Millisecond
	// Respites take at most one part in respitePart of the time, counted over respiteSpan. So they outlast
	// a burst of ten seconds, and sleepers still get through a flood that goes on.
	respitePart, respiteSpan = 6, time.Minute
)

// respite is a time in which a server takes no new monitoring, because it has too little time for short work.
// Monitoring can wait for a minute, and each request of it brings several more, and a new connection.
type respite struct {
	until atomic.Int64 // an uptime

	mu     sync.Mutex
	earned time.Duration // the uptime by which the respites so far are within their part
}

// extend starts a respite or lengthens it, if that leaves respites within their part of the time.
func (r *respite) extend(now time.Duration) {
	if r.lasts(now + respiteLength/2) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	added := now + respiteLength - max(time.Duration(r.until.Load()), now)
	if earned := max(r.earned, now) + added*respitePart; added > 0 && earned <= now+respiteSpan {
		r.earned = earned
		r.until.Store(int64(now + respiteLength))
	}
}

func (r *respite) lasts(now time.Duration) bool { return int64(now) < r.until.Load() }

// CheckRespite refuses a phone's new monitoring during a respite. Monitoring that a peer has admitted is not put to this
// check, since a refusal would waste the work that the peer has done on it.
func (s *Scheduler) CheckRespite(class Class) error {
	if class == Monitor && s.respite.lasts(s.host.Uptime()) {
		return s.refuse(Monitor, errNoSpare)
	}
	return nil
}
