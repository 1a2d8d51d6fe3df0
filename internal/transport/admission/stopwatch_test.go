package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/internal/host"
)

func TestWaitsThatOverlapCountOnce(t *testing.T) {
	for _, uptime := range []time.Duration{0, 20 * 365 * 24 * time.Hour} {
		var s stopwatch
		for _, step := range []struct{ at, want, change int64 }{{1, 0, 1}, {2, 1, 1}, {3, 2, -1}, {5, 4, -1}, {9, 4, 1}, {10, 5, -1}} {
			now := uptime + time.Duration(step.at)*time.Second
			if s.add(step.change, now); s.read(now) != time.Duration(step.want)*time.Second {
				t.Errorf("after %+v from %v it reads %v", step, uptime, s.read(now))
			}
		}
	}
}

// bubbleClock is a host whose clock follows a synctest bubble's clock.
type bubbleClock struct {
	host.OS
	began time.Time
}

func (b bubbleClock) Monotonic() time.Duration { return time.Since(b.began) }
func (bubbleClock) Yield()                     {}

func TestATicketKnowsItsWaitForATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(bubbleClock{began: time.Now()}, 1, 1<<20)
		first, ticket := s.Turn(t.Context(), Sync), s.Open(Sync, nil)
		if err := first.Begin(); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(100*time.Millisecond, first.End)
		err := s.Enter(ticket.Context(t.Context()), Sync)
		if turns, calls := ticket.Waited(); err != nil || turns != 100*time.Millisecond || calls != 0 {
			t.Errorf("it waited %v for turns and %v for calls (%v)", turns, calls, err)
		}
	})
}
