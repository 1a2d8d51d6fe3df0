package admission

import "time"

const (
	leastWindow, leastStand = 16, 50 * time.Millisecond
	// A window aims at a queue that is targetWait old. A caller gets one at twice that age, and keeps it for windowMemory after it last passed the target.
	targetWait, windowMemory = 8 * time.Millisecond, 2 * time.Second
)

// window is how many requests a queue's caller should have outstanding. It shrinks while the queue is old and grows
// while it is not, so it allows for requests that wait for a head or a peer, and needs no estimate of any cost.
type window struct {
	size  float64
	until time.Duration
}

// adjust is told of each request that leaves a queue, and returns the window, or zero for no limit.
func (w *window) adjust(now, stood, oldest time.Duration, waiting int) int {
	if stood < leastStand { // a pause of the machine ages any queue, but one that then empties was not too long
		oldest = min(oldest, targetWait/2)
	}
	if now >= w.until {
		if oldest < 2*targetWait {
			return 0
		}
		w.size = float64(waiting)
	}
	if oldest > targetWait {
		w.until = now + windowMemory
	}
	// One round trip changes it by a quarter at most, since the caller hears of a change only that much later.
	w.size = max(w.size+max(1-float64(oldest)/float64(targetWait), -1)/4, leastWindow)
	return int(w.size)
}
