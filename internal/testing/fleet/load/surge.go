package load

import (
	"cmp"
	"context"
	"iter"
	"math"
	"runtime"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/dormant"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

// Surge is traffic on top of the base load. Its answers are judged like any others, and measured apart.
type Surge struct {
	// Mix has its rates, and Length is how long they last. The accounts follow the base load's law.
	Mix
	Length time.Duration
	Record *measure.Recorder
	// Readers and Devices, if set, replace those of the base load.
	Readers *Readers
	Devices []dormant.Device
	// Label, if set, is the only one that it looks up.
	Label []byte
}

// Send returns once a surge's last operation has been sent, with a function that waits for those in flight.
func (l *Load) Send(ctx context.Context, s Surge) (wait func()) {
	extra, observer := &Load{Config: l.Config, common: l.common, surge: l.surges.Add(1), only: s.Label}, *l.Observer
	observer.Record = s.Record
	extra.Mix, extra.Observer, extra.Seed = s.Mix, &observer, l.Seed+extra.surge<<32
	extra.Readers, extra.Daily = cmp.Or(s.Readers, l.Readers), &Daily{Devices: l.Daily.Devices, Judge: l.Daily.Judge}
	if s.Devices != nil {
		extra.Daily.Devices = s.Devices
	}
	var sending, running sync.WaitGroup
	l.surging.Add(1)
	for _, stream := range extra.streams(ctx) {
		count := int(math.Ceil(stream.rate * s.Length.Seconds()))
		sending.Go(func() { running.Go(stream.send(evenly(ctx, count, s.Length), extra.random(stream))) })
	}
	sending.Wait()
	go func() {
		running.Wait()
		l.surging.Add(-1)
	}()
	return running.Wait
}

// evenly yields so many times, spread over a length from now. It yields each once it has come and the generator has room.
func evenly(ctx context.Context, count int, length time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		start := time.Now()
		for i := range count {
			next := start.Add(length * time.Duration(i+1) / time.Duration(count))
			if SleepUntil(ctx, next) != nil {
				return
			}
			giveWay()
			if !yield(next) {
				return
			}
		}
	}
}

// giveWay lets the generator's waiting goroutines run first. A surge that the generator cannot keep up with
// is then sent late, and the base load's answers do not time out in the generator's own queue.
func giveWay() {
	const shortQueue, mostTurns = time.Millisecond, 8
	for range mostTurns {
		began := time.Now()
		if runtime.Gosched(); time.Since(began) < shortQueue {
			return
		}
	}
}
