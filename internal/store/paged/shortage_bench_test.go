package paged

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/benchsize"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

var offeredRate = flag.Int("offered", 15_000, "the searches that BenchmarkShortage offers in each period, whatever is answered")

const (
	// mostInProgress is about what a lookup server's memory for requests allows one token.
	mostInProgress = 7000
	// popularAccounts are searched for so often that their trails are cached.
	popularAccounts = 200
)

// BenchmarkShortage offers searches at a fixed rate through the gate, while the move goes on. Run it in a memory
// control group, on the files that BenchmarkMachine/load has left. README.md has the commands.
func BenchmarkShortage(b *testing.B) {
	m := newMachine(b)
	if *machineData == "" {
		m.load()
	}
	m.lookUp = m.offer
	m.move()
}

// offer starts each search when it is due, and times it from then. It prints figures for all but the first third of the move.
func (m *machine) offer(*[2]waits) (stop func()) {
	var (
		stopped                      atomic.Bool
		running                      sync.WaitGroup
		inProgress, answers, refused atomic.Int64
		all, popular                 waits
	)
	scheduler, account := admission.New(host.OS{}, runtime.GOMAXPROCS(0), 256<<20), admission.NewAccount(lookupRate, 0)
	cache := kt.NewProofCache(32 << 20)
	searchers := sync.Pool{New: func() any { return &searcher{cache: cache} }}
	search := func(due time.Time) {
		defer inProgress.Add(-1)
		a := m.popular.At(rand.Float64())
		for !m.old.Holds(m.old.hash(a)) {
			a = m.popular.At(rand.Float64())
		}
		turn := scheduler.Turn(scheduler.Open(admission.Lookup, account).Context(context.Background()), admission.Lookup)
		defer turn.End()
		if turn.Begin() != nil {
			refused.Add(1)
			return
		}
		s := searchers.Get().(*searcher)
		defer searchers.Put(s)
		if s.reader.Turn = &turn; s.try(m.old, a) != nil {
			refused.Add(1)
			return
		}
		answers.Add(1)
		if all.add(time.Since(due)); a < popularAccounts {
			popular.add(time.Since(due))
		}
	}
	period := benchsize.Of(*machinePeriod, 10*time.Millisecond)
	running.Go(func() {
		for due, gap := time.Now(), period/time.Duration(benchsize.Of(*offeredRate, 10)); !stopped.Load(); time.Sleep(time.Millisecond) {
			for now := time.Now(); due.Before(now); due = due.Add(gap) {
				if inProgress.Load() >= mostInProgress {
					refused.Add(1)
					continue
				}
				inProgress.Add(1)
				due := due
				running.Go(func() { search(due) })
			}
		}
	})
	running.Go(func() {
		time.Sleep(period * time.Duration(benchsize.Of(min(*machineEntries, 60), 1)) / 3)
		meter, began, stops := newMeter(), time.Now(), collectorsStops()
		answers.Store(0)
		refused.Store(0)
		_, _ = all.take(), popular.take()
		for !stopped.Load() {
			time.Sleep(period / 100)
		}
		seconds := time.Since(began).Seconds()
		fmt.Printf("offered: each second %.0f answered and %.0f refused; all %s; popular %s; %d threads; the collector waited %.0f ms for tasks to stop; %s\n",
			float64(answers.Load())/seconds, float64(refused.Load())/seconds, all.take(), popular.take(),
			pprof.Lookup("threadcreate").Count(), 1000*(collectorsStops()-stops), meter.read())
	})
	return func() { stopped.Store(true); running.Wait() }
}

// collectorsStops returns about how many seconds the collector has spent in stopping the process.
func collectorsStops() (seconds float64) {
	sample := []metrics.Sample{{Name: "/sched/pauses/stopping/gc:seconds"}}
	metrics.Read(sample)
	stops := sample[0].Value.Float64Histogram()
	for i, count := range stops.Counts {
		seconds += float64(count) * max(stops.Buckets[i], 0)
	}
	return seconds
}
