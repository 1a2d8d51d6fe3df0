package load

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
)

// pacedSecond is what became of a stream of 1,000 operations a second, in one second of the clock.
type pacedSecond struct {
	sent, givenUp, turns int
	lag, busy            time.Duration // the greatest, and the sum of the costs
}

// paced runs such a stream for ten seconds. Each operation that is sent queues work of some cost, which is done when the stream gives way.
func paced(t *testing.T, shares bool, cost func(elapsed time.Duration) time.Duration) (seconds [10]pacedSecond) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		now := func() *pacedSecond { return &seconds[min(time.Since(start)/time.Second, 9)] }
		stop, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var queued time.Duration
		work := func() {
			now().turns++
			now().busy += queued
			time.Sleep(queued)
			queued = 0
		}
		p := pacer{giveWay: work, giveUp: func(time.Time) { now().givenUp++ }, shares: func() bool { return shares }}
		for scheduled := range p.pace(stop, Arrivals(stop, 1000, start, 0, rand.New(rand.NewPCG(1, 1)))) {
			s := now()
			s.sent, s.lag, queued = s.sent+1, max(s.lag, time.Since(scheduled)), queued+cost(time.Since(start))
		}
	})
	return seconds
}

func (s pacedSecond) normal() bool {
	return s.lag == 0 && s.givenUp == 0 && s.sent > 900 && s.sent < 1100
}

func TestAGeneratorThatKeepsUpIsNotPaced(t *testing.T) {
	for i, s := range paced(t, true, func(time.Duration) time.Duration { return 0 }) {
		if !s.normal() || s.turns < 80 || s.turns > 100 {
			t.Errorf("second %d: %+v", i, s)
		}
	}
}

func TestAStarvedGeneratorDoesWhatItCanAndRecovers(t *testing.T) {
	starved := func(elapsed time.Duration) time.Duration {
		if elapsed < 6*time.Second {
			return 4 * time.Millisecond
		}
		return 0
	}
	for shares, busy := range map[bool]time.Duration{false: time.Second, true: time.Second / 2} {
		for i, s := range paced(t, shares, starved) {
			if s.lag > overdue+100*time.Millisecond || s.sent > 2300 || i >= 8 && !s.normal() ||
				2 <= i && i < 6 && ((s.busy-busy).Abs() > 100*time.Millisecond || s.givenUp < 500 || s.sent < 8*s.turns) {
				t.Errorf("sharing %t, second %d: %+v", shares, i, s)
			}
		}
	}
}

func TestAPauseLosesOnlyWhatIsOverdue(t *testing.T) {
	for pause, lost := range map[time.Duration]int{900 * time.Millisecond: 0, 5 * time.Second: 4000} {
		left, givenUp := pause, 0
		for i, s := range paced(t, false, func(time.Duration) (took time.Duration) { took, left = left, 0; return took }) {
			if givenUp += s.givenUp; s.sent > 2300 || i >= 7 && !s.normal() {
				t.Errorf("a pause of %v, second %d: %+v", pause, i, s)
			}
		}
		if givenUp < lost*95/100 || givenUp > lost*105/100 {
			t.Errorf("a pause of %v lost %d", pause, givenUp)
		}
	}
}

func TestOnlyTheGeneratorsOwnLagMakesADropAStall(t *testing.T) {
	o := &phone.Observer{Record: measure.NewRecorder(measure.Setup{Shards: 1}, 0)}
	o.Record.Start = time.Now().Add(-time.Minute)
	o.Drop(measure.Lookup, o.Record.Start)
	(&Load{Config: Config{Observer: o}}).pacer(measure.Lookup).giveUp(o.Record.Start.Add(time.Second))
	r := o.Record.Report()
	if r.Dropped != 2 || r.LookupsMissed != 2 || r.Stalls == nil || r.Stalls.ShardSeconds != 1 || r.Unstalled.LookupsMissed != 1 {
		t.Errorf("report:\n%v", r)
	}
}
