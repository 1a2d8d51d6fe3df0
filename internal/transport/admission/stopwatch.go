package admission

import (
	"sync/atomic"
	"time"
)

// stopwatch measures the time during which any of a request's tasks waits, so waits that overlap count once.
// Its low waiterBits count the tasks that wait now. The rest is microseconds: the total so far, less the
// uptime at which the present stretch began if there is one.
type stopwatch struct{ state atomic.Int64 }

const waiterBits = 16

// add counts a task in, with 1, or out, with -1.
func (s *stopwatch) add(change int64, now time.Duration) {
	for {
		before := s.state.Load()
		after := before + change
		if uint16(before) == 0 || uint16(after) == 0 {
			after -= change * now.Microseconds() << waiterBits
		}
		if s.state.CompareAndSwap(before, after) {
			return
		}
	}
}

func (s *stopwatch) read(now time.Duration) time.Duration {
	state := s.state.Load()
	if uint16(state) != 0 {
		state += now.Microseconds() << waiterBits
	}
	return time.Duration(state>>waiterBits) * time.Microsecond
}

// BeginCall notes that the request waits for another node, until EndCall.
func (t *Ticket) BeginCall() {
	if t != nil {
		t.calls.add(1, t.scheduler.host.Monotonic())
	}
}

// EndCall ends what BeginCall began.
func (t *Ticket) EndCall() {
	if t != nil {
		t.calls.add(-1, t.scheduler.host.Monotonic())
	}
}

func (t *Ticket) countQueued(change int64, now time.Duration) {
	if t != nil {
		t.queued.add(change, now)
	}
}

// Waited returns for how long some part of the request has waited for a core, and for another node. The two may overlap.
func (t *Ticket) Waited() (turns, calls time.Duration) {
	if t == nil {
		return 0, 0
	}
	now := t.scheduler.host.Monotonic()
	return t.queued.read(now), t.calls.read(now)
}
