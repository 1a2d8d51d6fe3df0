package load

import (
	"context"
	"iter"
	"time"
)

// A generator that is short of processor time must keep its backlog in the schedule, where an operation costs
// nothing, and not in the runtime's queue, where every answer would wait behind it until its phone gave up.
// Nothing here depends on an answer, so the load stays open-loop. See journal/a-starved-generator.md.

const (
	// overdue is the lag at which an operation is given up. A missed lookup counts as a wait of that length.
	overdue = time.Second
	// turnLength is how much of its schedule a stream sends before it lets the operations in flight run.
	turnLength = 10 * time.Millisecond
	// A late stream sends longestBurst of its schedule at once, and the rest at catchUp times its rate.
	longestBurst, catchUp = 100 * time.Millisecond, 2
	// restLength is how long an overdue stream leaves the processors to another process, and then keeps them.
	restLength = 250 * time.Millisecond
)

// pacer decides when a stream's late operations are sent, and which never are.
type pacer struct {
	// giveWay lets the generator's waiting goroutines run.
	giveWay func()
	// giveUp accounts for an operation that is overdue.
	giveUp job
	// shares reports whether a process that gets only idle processors has work to do.
	shares func() bool
}

// pace yields those of the arrivals that are not overdue. It delays none while the generator keeps up.
func (p pacer) pace(ctx context.Context, arrivals iter.Seq[time.Time]) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		var previous, earliest, nextRest time.Time
		var turn time.Duration // of the schedule that has been sent, since what was given up costs nothing
		for scheduled := range arrivals {
			gap := min(scheduled.Sub(previous), longestBurst)
			previous = scheduled
			if time.Since(scheduled) > overdue {
				p.giveUp(scheduled)
				if p.shares() && time.Now().After(nextRest) {
					_ = SleepUntil(ctx, time.Now().Add(restLength)) // if ctx has ended, so have the arrivals
					nextRest = time.Now().Add(restLength)
				}
				continue
			}
			if turn += gap; turn > turnLength {
				p.giveWay()
				turn = 0
			}
			earliest = earliest.Add(gap / catchUp)
			if unused := time.Now().Add(-longestBurst / catchUp); earliest.Before(unused) {
				earliest = unused
			}
			if SleepUntil(ctx, earliest) != nil || !yield(scheduled) {
				return
			}
		}
	}
}
