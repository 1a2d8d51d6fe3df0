package admission

import "time"

const (
	// A window is at least an equal part of leastWindow among the callers that wait, or one, and the caller's usual part
	// of usualWindow. Any queue is old on a host that runs in bursts, and a steady caller must still keep enough in it.
	leastWindow, usualWindow = 16, 128
	leastStand               = 50 * time.Millisecond
	// A window aims at a queue that is targetWait old. A caller gets one at twice that age, and keeps it for windowMemory after it last passed the target.
	targetWait, windowMemory = 8 * time.Millisecond, 2 * time.Second
)

// window is how many requests a queue's caller should have outstanding. It shrinks while the queue is old and grows
// while it is not, so it allows for requests that wait for a head or a peer, and needs no estimate of any cost.
type window struct {
	size  float64
	until time.Duration
}

// adjustWindow is told of each job that starts, and of the age of the queue's oldest. It returns the window, or zero for no limit.
func (q *queue) adjustWindow(now, oldest time.Duration) int {
	w := &q.window
	if now-q.parent.since < leastStand { // a pause of the machine ages any queue, but one that then empties was not too long
		oldest = min(oldest, targetWait/2)
	}
	if now >= w.until {
		if oldest < 2*targetWait {
			return 0
		}
		w.size = float64(len(q.fresh))
	}
	if oldest > targetWait {
		w.until = now + windowMemory
	}
	least := max(leastWindow/float64(max(len(q.parent.active), 1)), 1) + usualWindow*q.usual*q.parent.usual
	// One round trip changes it by a quarter at most, since the caller hears of a change only that much later.
	w.size = max(w.size+max(1-float64(oldest)/float64(targetWait), -1)/4, least)
	return int(w.size)
}
