package rpc

import (
	"sync"
	"time"
)

// A call that is given up is not cancelled, so its bytes still cross the link, ahead of those of the call that repeats it.
// Once a link has more queued than it carries within the calls' limit, no call would ever end in time again. So the
// limit of a bulk call starts again while its connection waits for the link. A node that is dead or stuck earns no such time.

const (
	// longestBulk bounds a bulk call, however slow the link.
	longestBulk = 2 * time.Minute
	// A connection waits for the link if it has been halfway through a frame or a write for one part in fullShare of the time.
	fullShare = 4
)

type bulkKey struct{}

// stopwatch adds up the time during which anybody has started it. Its zero value is ready for use.
type stopwatch struct {
	mu      sync.Mutex
	running int
	// total has the time since firstHeartbeat at the start taken off, while the watch runs.
	total time.Duration
}

func (w *stopwatch) start() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.running++; w.running == 1 {
		w.total -= time.Since(firstHeartbeat)
	}
}

func (w *stopwatch) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.running--; w.running == 0 {
		w.total += time.Since(firstHeartbeat)
	}
}

func (w *stopwatch) read() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.running > 0 {
		return w.total + time.Since(firstHeartbeat)
	}
	return w.total
}

// next returns the next frame, and times it from its first bytes to its last.
func (s *session) next() (frame, error) {
	if s.shared {
		if _, err := s.in.Peek(1); err != nil {
			return frame{}, err
		}
		if !hasFrame(s.in) {
			s.inTransit.start()
			defer s.inTransit.stop()
		}
	}
	return s.receive(s.client.MaxAnswer, s.advance)
}
