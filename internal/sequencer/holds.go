package sequencer

import (
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
)

// holdFor is how long a mover's hold lasts, in periods. It renews it many times in each.
const holdFor = 2

// holds are the ranks at which movers want the fence to wait until they are ready for more.
// They only spare labels some time frozen, so they are not replicated, and a dead mover's lapses.
type holds struct {
	mu   sync.Mutex
	each []hold
}

type hold struct {
	lane    epoch.Partition // the first of the mover's
	rank    epoch.Rank
	expires time.Duration // an uptime
}

func (h *holds) set(latest hold) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.each = append(slices.DeleteFunc(h.each, func(old hold) bool { return old.lane == latest.lane }), latest)
}

func (h *holds) inForce(now time.Duration) []hold {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(h.each), func(held hold) bool { return now >= held.expires })
}

// lowest returns how far the fence may go.
func (h *holds) lowest(now time.Duration) epoch.Rank {
	limit := epoch.EndRank
	for _, held := range h.inForce(now) {
		limit = min(limit, held.rank)
	}
	return limit
}

// lanes returns those whose movers are alive.
func (h *holds) lanes(now time.Duration) (firsts []epoch.Partition) {
	for _, held := range h.inForce(now) {
		firsts = append(firsts, held.lane)
	}
	return firsts
}
