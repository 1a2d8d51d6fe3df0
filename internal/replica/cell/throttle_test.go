package cell

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// bubble has the clock of a test's bubble.
type bubble struct {
	host.OS
	began time.Time
}

func (b bubble) Uptime() time.Duration { return time.Hour + time.Since(b.began) }

func TestMonitoringGivesWayOnlyWhileThereAreLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cores, calls, job = 2, 4, 4 * time.Millisecond
		var crowded atomic.Bool
		h := bubble{began: time.Now()}
		throttle := NewThrottle(h, cores, crowded.Load)
		expect := func(when string, lane Lane, want time.Duration) {
			began := time.Now()
			err := host.Each(h, calls, calls, func(int) error {
				return throttle.each(t.Context(), lane, 3, 3, func(int) error { time.Sleep(job); return nil })
			})
			if took := time.Since(began); err != nil || took != want {
				t.Errorf("%s, the calls took %v, not %v, with the error %v", when, took, want, err)
			}
		}
		lookUp := func(gap, wait time.Duration) {
			for range 2 * cores * busyLookups {
				throttle.NoteLookup(h.Uptime() - wait)
				time.Sleep(gap)
			}
		}
		lookUp(10*time.Millisecond, 0)
		expect("with few lookups", Background, job)
		lookUp(0, 0)
		expect("for syncs", Bulk, job)
		expect("with many lookups", Background, calls*3*job)
		crowded.Store(true)
		expect("with too many", Background, calls*3*job*(1+crowdedRest))
		crowded.Store(false)
		lookUp(0, slowLookup)
		expect("with slow ones, for a while", Background, 3*job*(calls+2*crowdedRest))
		time.Sleep(busyFor)
		expect("after they have ended", Background, job)
	})
}
