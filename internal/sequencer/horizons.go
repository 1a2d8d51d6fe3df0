package sequencer

import (
	"sync"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
)

// driftShare is the part of a lease that is added to the wait for it, for clocks that run at
// different speeds. A sixty-fourth is thirty times the most that NTP will slew a clock.
const driftShare = 64

func outlast(lease time.Duration) time.Duration { return lease + lease/driftShare }

// horizons is when this sequencer saw each horizon committed. No lease that was asked for later covers a lower rank.
type horizons struct {
	mu      sync.Mutex
	pending []datedHorizon // oldest first
	latest  epoch.Rank
	expired epoch.Rank
}

type datedHorizon struct {
	rank epoch.Rank
	at   time.Duration // an uptime
}

// note needs an uptime that was read after the horizon was committed.
func (h *horizons) note(horizon epoch.Rank, now time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if horizon > h.latest {
		h.pending, h.latest = append(h.pending, datedHorizon{horizon, now}), horizon
	}
}

// outlasted returns the rank below which every lease of a given length has run out.
func (h *horizons) outlasted(now, lease time.Duration) epoch.Rank {
	h.mu.Lock()
	defer h.mu.Unlock()
	for len(h.pending) > 0 && now-h.pending[0].at >= outlast(lease) {
		h.expired, h.pending = h.pending[0].rank, h.pending[1:]
	}
	return h.expired
}
