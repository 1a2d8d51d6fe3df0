package rpc

import (
	"context"
	"sync"
	"time"
)

// A call that is given up is not cancelled, so its bytes still cross the link, ahead of those of the call that repeats it.
// Once a link has more queued than it carries within the calls' limit, no call would ever end in time again. So the
// limit of a bulk call starts again while its connection waits for the link. A node that is dead or stuck earns no such time.
// The slow link may be that one node's, so a call waits only once giving up has been tried, and while no other node does better.

const (
	// longestBulk bounds a bulk call, however slow the link.
	longestBulk = 2 * time.Minute
	// A connection waits for the link if it has been halfway through a frame or a write for one part in fullShare of the time.
	fullShare = 4
)

type bulkKey struct{}

// bulkRecord is how a client's calls of one bulk method have gone. Its times count from firstHeartbeat.
type bulkRecord struct {
	mu      sync.Mutex
	givenUp time.Duration // when one was last given up on a full link
	timely  [2]struct {   // the last two connections to answer one in time, the latest first
		on *session
		at time.Duration
	}
}

func (r *bulkRecord) answeredInTime(on *session) {
	if full := time.Duration(on.foundFull.Load()); full > 0 && time.Since(firstHeartbeat)-full < longestBulk {
		return // it is no better, and its queue was only short
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.timely[0].on != on {
		r.timely[1] = r.timely[0]
	}
	r.timely[0].on, r.timely[0].at = on, time.Since(firstHeartbeat)
}

// waitsOn decides the fate of a call whose limit has just run out on a full link.
func (r *bulkRecord) waitsOn(on *session, limit time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	other, now := r.timely[0], time.Since(firstHeartbeat)
	if on.foundFull.Store(int64(now)); other.on == on {
		other = r.timely[1]
	}
	if other.at < r.givenUp && (other.on == nil || now-other.at > limit) {
		return true
	}
	r.givenUp = now
	return false
}

// bulkRecordOf returns nil for a call that is not bulk.
func (s *session) bulkRecordOf(ctx context.Context, method string) *bulkRecord {
	if !s.shared || ctx.Value(bulkKey{}) == nil {
		return nil
	}
	record, _ := s.client.bulk.LoadOrStore(method, new(bulkRecord))
	return record.(*bulkRecord)
}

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
