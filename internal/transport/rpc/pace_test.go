package rpc

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyACallSoonAfterAnotherWaitsForCompany(t *testing.T) {
	const ms = time.Millisecond
	const none = -1
	for _, test := range []struct{ advice, quickest, usual, want time.Duration }{
		{none, ms / 2, ms / 2, 3 * ms}, {none, 5 * ms, 6 * ms, 6 * ms}, {none, ms / 4, 2 * ms, 3 * ms / 2}, {none, ms / 2, 10 * ms, 5 * ms}, {none, ms, time.Second, 12 * ms},
		{0, ms / 2, ms / 2, ms}, {0, 5 * ms, 6 * ms, 4 * ms}, {0, ms / 2, 10 * ms, 5 * ms}, {10 * ms, ms / 2, ms / 2, 10 * ms}, {time.Hour, ms, ms, 12 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPace(12*ms, 1)
			if test.advice != none {
				p.follow(test.advice)
			}
			for _, took := range append([]time.Duration{test.quickest}, slices.Repeat([]time.Duration{test.usual}, 200)...) {
				leaves, hold := p.book()
				if time.Sleep(took); hold != 0 {
					t.Fatalf("a lone call waited %v", hold)
				}
				p.ended(leaves, hold)
			}
			for range 50 { // a crowd, each of which has its answer before the next calls
				leaves, hold := p.book()
				p.ended(leaves.Add(-test.usual), hold)
			}
			first, _ := p.book()
			time.Sleep(time.Microsecond)
			second, hold := p.book()
			time.Sleep(hold / 2)
			if third, _ := p.book(); third != second || hold > test.want || hold < test.want*9/10 {
				t.Errorf("%v: a call waited %v, and the next left %v later", test, hold, third.Sub(second))
			}
			p.ended(first, 0)
			if _, hold := p.book(); hold != 0 {
				t.Errorf("the last of three callers waited %v for a fourth", hold)
			}
		})
	}
}

// The server advises 10 ms. At 20 calls a second, holding every call that came within that would save 2% of the packets.
func TestCallsWaitOnlyWhereThatSavesPackets(t *testing.T) {
	const calls, advice = 4000, 10 * time.Millisecond
	for _, test := range []struct{ rate, mostHeld, mostPackets float64 }{{20, 0.01, 1}, {130, 1, 0.7}, {400, 1, 0.27}} {
		synctest.Test(t, func(t *testing.T) {
			p, random := newPace(12*time.Millisecond, 1), rand.New(rand.NewPCG(1, 2))
			p.follow(advice)
			held, packets := 0.0, map[time.Time]bool{}
			for range calls {
				time.Sleep(time.Duration(random.ExpFloat64() / test.rate * float64(time.Second)))
				leaves, hold := p.book()
				if packets[leaves] = true; hold > 0 {
					held++
				}
				time.AfterFunc(hold+time.Millisecond, func() { p.ended(leaves, hold) })
			}
			if time.Sleep(time.Second); held > test.mostHeld*calls || float64(len(packets)) > test.mostPackets*calls {
				t.Errorf("at %v a second, %v of %d calls waited, and they took %d packets", test.rate, held, calls, len(packets))
			}
		})
	}
}
