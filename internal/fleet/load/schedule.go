package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// job is one operation. It is told when it should have been sent.
type job func(scheduled time.Time)

// stream is operations that arrive at random, at a steady average rate, however slow the answers.
type stream struct {
	rate float64 // a second
	// draw chooses the next operation.
	draw func(*rand.Rand) job
	// drop accounts for an operation that found too many others in flight.
	drop job
	// inFlight bounds the generator's memory when the cluster stalls.
	inFlight int
}

// run schedules operations until stop ends, then waits for those in flight.
// The rate climbs evenly from nothing over the warm-up, which ends at start.
func (s stream) run(stop context.Context, start time.Time, warmUp time.Duration, random *rand.Rand) {
	if s.rate <= 0 {
		return
	}
	crew := crew{idle: make(chan func()), spare: s.inFlight}
	defer crew.dismiss()
	for next := start.Add(-warmUp); ; {
		next = next.Add(time.Duration(random.ExpFloat64() / s.rate * float64(time.Second)))
		if SleepUntil(stop, next) != nil {
			return
		}
		if start.Sub(next).Seconds() > random.Float64()*warmUp.Seconds() {
			continue
		}
		do, scheduled := s.draw(random), next
		if !crew.try(func() { do(scheduled) }) {
			s.drop(scheduled)
		}
	}
}

// SleepUntil waits for t. It fails only if ctx has ended.
func SleepUntil(ctx context.Context, t time.Time) error {
	if wait := time.Until(t); wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// crew runs functions on goroutines that it keeps, since a new one would grow its stack again
// for every proof. Only one goroutine may call its methods.
type crew struct {
	idle    chan func()
	spare   int
	members sync.WaitGroup
}

// try starts f, unless the crew is at its full size and all of it is busy.
func (c *crew) try(f func()) bool {
	select {
	case c.idle <- f:
		return true
	default:
	}
	if c.spare == 0 {
		return false
	}
	c.spare--
	c.members.Go(func() {
		f()
		for next := range c.idle {
			next()
		}
	})
	return true
}

func (c *crew) dismiss() {
	close(c.idle)
	c.members.Wait()
}
