package rpc

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyACallSoonAfterAnotherWaitsForCompany(t *testing.T) {
	for took, want := range map[time.Duration]time.Duration{2 * time.Millisecond: time.Millisecond, time.Second: 4 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			p := newPace(4 * time.Millisecond)
			for range 200 {
				leaves, hold := p.book()
				if time.Sleep(took); hold != 0 {
					t.Fatalf("a lone call waited %v", hold)
				}
				p.answered(leaves)
			}
			p.book()
			time.Sleep(time.Microsecond)
			second, hold := p.book()
			time.Sleep(hold / 2)
			if third, _ := p.book(); third != second || hold > want || hold < want*9/10 {
				t.Errorf("with answers after %v, a call waited %v, and the next left %v later", took, hold, third.Sub(second))
			}
		})
	}
}
