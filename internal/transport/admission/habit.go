package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// standingLine is the age at which a line that has never emptied counts as a surge, and teaches no habit.
	standingLine = 250 * time.Millisecond
	// habitHalfLife outlasts a burst, and lets the shares follow a lasting change.
	habitHalfLife = 5 * time.Minute
	// habitSlack lets a flow that has fallen behind catch up.
	habitSlack = 1.1
	// steadyRate is the least usual rate that favours an account. One update's few searches must not, since a surge has thousands of those.
	steadyRate = 16
	// A favoured account is in arrears once its line has stood for overdueLine, and for arrearsMemory after that.
	// Only a round of the gate renews that state, so the memory must outlast a long round on a slow machine.
	overdueLine, arrearsMemory = 10 * time.Millisecond, 250 * time.Millisecond
	// rateUnit keeps a low rate from being rounded away as it decays.
	rateUnit = 1 << 10
)

// habit is the usual rate of one flow of requests: the most that lately passed the gate in a second with no standing line.
// The server had time for that rate, so a flow that asks for no more has not caused an overload, and is served first in one.
type habit struct {
	began  atomic.Int64 // the uptime at which the current count did
	passed atomic.Int64
	usual  atomic.Int64 // requests a second, times rateUnit

	// The lane's queue guards these uptimes.
	waiting time.Duration // since which the flow's line has not been empty
	due     time.Duration // at which the usual rate owes the flow its next request
}

// pass counts a request that met no standing line.
func (h *habit) pass(now time.Duration) {
	began := h.began.Load()
	if age := now - time.Duration(began); age >= time.Second && h.began.CompareAndSwap(began, int64(now)) {
		h.usual.Store(int64(max(faded(h.usual.Load(), age), float64(h.passed.Swap(0)*rateUnit))))
	}
	h.passed.Add(1)
}

func faded(rate int64, age time.Duration) float64 {
	if age < time.Second {
		return float64(rate)
	}
	return float64(rate) * math.Exp2(-float64(age)/float64(habitHalfLife))
}

// release counts a request that has waited in the flow's line.
func (h *habit) release(now time.Duration) {
	if now-h.waiting < standingLine {
		h.pass(now)
	}
	rate := habitSlack * faded(h.usual.Load(), now-time.Duration(h.began.Load())) / rateUnit
	h.due = min(max(h.due, now-standingLine), now) + time.Duration(float64(time.Second)/max(rate, 1))
}

// behind reports whether the flow has lately had less than its usual rate.
func (h *habit) behind(now time.Duration) bool { return h.due < now && h.usual.Load() >= rateUnit }

// favoured is behind for an account's lookups.
func (h *habit) favoured(now time.Duration) bool {
	return h.due < now && h.usual.Load() >= steadyRate*rateUnit
}
