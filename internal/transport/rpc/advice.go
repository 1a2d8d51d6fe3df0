package rpc

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// longestAdvice is the most that a server advises between a connection's packets.
	longestAdvice = 10 * time.Millisecond
	// A server advises no space until its cores are idleShare busy, and the most from busyShare on.
	idleShare, busyShare = 0.05, 0.35
	// It advises less in proportion while it has fewer than crowd steady connections for each core.
	crowd = 2
	// A connection is steady if its packets are no further apart than steadyGap. One with fewer counts as a fraction.
	steadyGap = 2 * longestAdvice
	// The advice is renewed in each advicePeriod, from a mean over about adviceMemory.
	advicePeriod, adviceMemory = 250 * time.Millisecond, time.Second
)

// Advisor works out how far apart a server's callers should space their packets. A packet costs about as much as a search, but
// only the server knows how many it gets, and whether it has time to spare. See journal/the-server-sets-the-pace.md.
type Advisor struct {
	Cores int
	// Used returns the processor time that the server has taken so far.
	Used func() time.Duration

	covered atomic.Int64 // the sum of the gaps before this period's packets, each cut to steadyGap
	began   atomic.Int64 // this period, as a time since firstHeartbeat
	space   atomic.Int64

	mu           sync.Mutex
	used         time.Duration // when the period began
	busy, steady float64       // running means: the share of the cores' time, and the connections
}

// advise counts a packet that has come some time after its connection's last, and returns the space in whole milliseconds.
func (a *Advisor) advise(now, gap time.Duration) time.Duration {
	a.covered.Add(int64(min(gap, steadyGap)))
	if began := a.began.Load(); now-time.Duration(began) >= advicePeriod && a.began.CompareAndSwap(began, int64(now)) {
		a.renew(now - time.Duration(began))
	}
	return time.Duration(a.space.Load())
}

func (a *Advisor) renew(period time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	const weight = float64(advicePeriod) / float64(advicePeriod+adviceMemory) // of a long period too, so the advice outlasts a pause
	used, cores := a.Used(), float64(a.Cores)
	a.busy += weight * (float64(used-a.used)/float64(period)/cores - a.busy)
	a.steady += weight * (float64(a.covered.Swap(0))/float64(period) - a.steady)
	a.used = used
	need := min(max(a.busy-idleShare, 0)/(busyShare-idleShare), 1) * min(a.steady/crowd/cores, 1)
	a.space.Store(int64(time.Duration(need * float64(longestAdvice)).Round(time.Millisecond)))
}

// adviceFrame is a heartbeat whose call number is one more than a space in microseconds. Any other heartbeat has zero there.
func adviceFrame(space time.Duration) frame {
	return frame{kind: kindHeartbeat, call: 1 + uint32(space.Microseconds())}
}

// advice returns the space that a frame advises, if it does.
func (f frame) advice() (space time.Duration, advises bool) {
	return time.Duration(f.call-1) * time.Microsecond, f.kind == kindHeartbeat && f.call > 0
}
