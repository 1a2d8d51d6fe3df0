package load

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
)

// job is one operation. It is told when it should have been sent.
type job func(scheduled time.Time)

// stream is operations that arrive at random, at a steady average rate, however slow the answers.
type stream struct {
	kind measure.Kind
	id   uint64  // keeps its random numbers apart from other streams'
	rate float64 // a second
	// skip, if set, reports that the operation which is due is not to be made.
	skip func() bool
	// drawing, if set, is held from each draw until its operation has been started or dropped.
	drawing *sync.Mutex
	// draw chooses the next operation.
	draw func(*rand.Rand) job
	// drop accounts for an operation that found too many others in flight.
	drop job
	// inFlight bounds the generator's memory when the cluster stalls.
	inFlight int
}

// run schedules operations until stop ends, then waits for those in flight.
func (s stream) run(stop context.Context, start time.Time, warmUp time.Duration, random *rand.Rand) {
	s.send(Arrivals(stop, s.rate, start, warmUp, random), random)()
}

// send starts an operation at each arrival, and returns a function that waits for those in flight.
func (s stream) send(arrivals iter.Seq[time.Time], random *rand.Rand) (wait func()) {
	var (
		running  sync.WaitGroup
		workers  phone.Workers
		inFlight atomic.Int64
	)
	drawing := cmp.Or(s.drawing, new(sync.Mutex))
	for scheduled := range arrivals {
		if s.skip != nil && s.skip() {
			continue
		}
		drawing.Lock()
		do := s.draw(random)
		if inFlight.Load() < int64(s.inFlight) {
			inFlight.Add(1)
			running.Add(1)
			workers.Go(func() {
				do(scheduled)
				inFlight.Add(-1)
				running.Done()
			})
		} else {
			s.drop(scheduled)
		}
		drawing.Unlock()
	}
	workers.Close()
	return running.Wait
}

// Arrivals yields random times at an average rate a second, each once it has come, until stop ends.
// The rate climbs evenly from nothing over the warm-up, which ends at start.
func Arrivals(stop context.Context, rate float64, start time.Time, warmUp time.Duration, random *rand.Rand) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		for next := start.Add(-warmUp); rate > 0; {
			next = next.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
			if SleepUntil(stop, next) != nil {
				return
			}
			if start.Sub(next).Seconds() <= random.Float64()*warmUp.Seconds() && !yield(next) {
				return
			}
		}
	}
}

// Anchor checks a start time that has come from outside. The zero time stands for the present.
func Anchor(start time.Time) (time.Time, error) {
	now := time.Now()
	start = cmp.Or(start, now)
	if now.After(start) {
		return start, fmt.Errorf("this shard was ready %.1f s after the start time: choose a later one", now.Sub(start).Seconds())
	}
	// The sum keeps a monotonic reading, so setting the clock later cannot bend a wait.
	return now.Add(start.Sub(now)), nil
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
