package admission

import "time"

// level is the share of their lookups that edges should send. It follows the wait of the lookups that start.
type level struct {
	withheld float64 // the slow part
	last     time.Duration
}

const (
	// A level aims at levelWait. A wait of levelSpan more withholds everything at once, and the slow part follows in levelMemory.
	levelWait, levelSpan, levelMemory = 20 * time.Millisecond, 150 * time.Millisecond, 300 * time.Millisecond
	// mostWithheld leaves an edge some answers from which to hear that the level has fallen.
	mostWithheld = 0.95
)

// adjust is told of each job that starts, and of its queue's wait. It returns the share that edges should withhold.
func (l *level) adjust(now, wait time.Duration) float64 {
	excess := float64(wait-levelWait) / float64(levelSpan)
	l.withheld = min(max(l.withheld+min(excess, 0.2)*float64(min(now-l.last, levelWait))/float64(levelMemory), 0), mostWithheld)
	l.last = now
	return min(max(l.withheld+excess*(1-l.withheld), 0), mostWithheld)
}

// Level returns the share of their lookups that all edges should withhold.
func (t *Ticket) Level() float64 { return t.level }
