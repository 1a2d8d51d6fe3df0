package load

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestPhonesWereLastOnlineSecondsToADayAgo(t *testing.T) {
	now := time.Unix(1e9, 0)
	var states []readerState
	for ago := LongestAbsence - time.Hour; ago >= 0; ago -= time.Second {
		states = append(states, readerState{online: now.Add(-ago)})
	}
	var r Readers
	r.states.Store(&states)
	for quantile, want := range map[float64]time.Duration{0: 2 * time.Second, 0.5: 416 * time.Second, 0.9999: 23 * time.Hour} {
		if got := now.Sub(r.at(now.Add(-absence(quantile))).online); got != want {
			t.Errorf("quantile %v: offline for %v, want %v", quantile, got, want)
		}
	}
}

func TestHalfOfAllPhonesAndThoseDueToMonitorAskTheOldLog(t *testing.T) {
	l, random, asking := new(Load), rand.New(rand.NewPCG(4, 4)), 0
	for range 100_000 {
		if l.drawReader(random).forgetful {
			asking++
		}
	}
	if asking < 54_000 || asking > 55_400 { // the mean absence is 9.4% of a day
		t.Errorf("%d of 100,000 ask it", asking)
	}
}
