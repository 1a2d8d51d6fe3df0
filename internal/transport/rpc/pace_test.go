package rpc

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyACallSoonAfterAnotherWaitsForCompany(t *testing.T) {
	for took, want := range map[time.Duration]time.Duration{time.Millisecond / 2: 2 * time.Millisecond, time.Second: 4 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			p := newPace(4 * time.Millisecond)
			for range 200 {
				leaves, hold := p.book(1)
				if time.Sleep(took); hold != 0 {
					t.Fatalf("a lone call waited %v", hold)
				}
				p.answered(leaves, hold)
			}
			p.book(1)
			time.Sleep(time.Microsecond)
			second, hold := p.book(2)
			time.Sleep(hold / 2)
			if third, _ := p.book(3); third != second || hold > want || hold < want*9/10 {
				t.Errorf("with answers after %v, a call waited %v, and the next left %v later", took, hold, third.Sub(second))
			}
			if _, hold := p.book(3); hold != 0 {
				t.Errorf("the last of three callers waited %v for a fourth", hold)
			}
		})
	}
}
