package load

import (
	"math/rand/v2"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/population"
)

func TestAFocusHoldsForSignUpsTooUntilItIsReleased(t *testing.T) {
	l := &Load{common: new(common), Config: Config{Shard: Shard{0, 1}, People: population.Population{Accounts: 1000}}}
	l.prepareWriters()
	random := rand.New(rand.NewPCG(1, 2))
	outside := func() (n int) {
		for range 500 {
			n += int(l.idle(random) % 2)
		}
		return n
	}
	release := l.Focus(func(label []byte) bool { return population.AccountOf(label)%2 == 0 })
	during := outside()
	release()
	if after := outside(); during > 0 || after < 200 {
		t.Errorf("of 500 updates, %d fell outside the focus, and %d once it was released", during, after)
	}
}

func TestALoadIsSettledOnlyUpToItsOldestOperationInFlight(t *testing.T) {
	l, older, newer := new(Load), time.Now().Add(-time.Hour), time.Now().Add(-time.Minute)
	l.unfinished.track(func(time.Time) {
		l.unfinished.track(func(time.Time) {
			if !l.Settled().Equal(older) {
				t.Error("it has passed the older operation")
			}
		})(older)
		if !l.Settled().Equal(newer) {
			t.Error("it is not at the operation that remains")
		}
	})(newer)
	if !l.Settled().After(newer) {
		t.Error("it waits for an operation that has ended")
	}
}
