package rpc

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyACallSoonAfterAnotherWaitsForCompany(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct{ quickest, usual, want time.Duration }{
		{ms / 2, ms / 2, 3 * ms}, {5 * ms, 6 * ms, 6 * ms}, {ms / 4, 2 * ms, 3 * ms / 2}, {ms / 2, 10 * ms, 5 * ms}, {ms, time.Second, 8 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPace(8 * ms)
			for _, took := range append([]time.Duration{test.quickest}, slices.Repeat([]time.Duration{test.usual}, 200)...) {
				leaves, hold := p.book()
				if time.Sleep(took); hold != 0 {
					t.Fatalf("a lone call waited %v", hold)
				}
				p.ended(leaves, hold)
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
