package sequencer

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
)

const (
	// holdFor is how long a mover's hold lasts, in intervals. It renews it many times in each, but only once in a round trip.
	holdFor = 2
	// disagreeFor is how long movers may differ on whether the logs work, in intervals. Each looks once a period, at a time of its own.
	disagreeFor = 4
)

// holds are the ranks at which movers want the fence to wait until they are ready for more.
// They only spare labels some time frozen, so they are not replicated. A dead mover's lapses, since another takes over its labels.
type holds struct {
	mu   sync.Mutex
	each []hold
}

type hold struct {
	lane    epoch.Partition // the first of the mover's
	rank    epoch.Rank
	trouble string        // see protocol.Swept
	fine    bool          // the mover has said that it has none
	expires time.Duration // an uptime
	settles time.Duration // the uptime by which the others should agree on whether there is trouble
}

func (h *holds) set(swept *protocol.Swept, now, period time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	latest := hold{lane: swept.Partitions[0], rank: *swept.Hold, expires: now + holdFor*interval(period), settles: now + disagreeFor*interval(period)}
	if swept.Trouble != nil {
		latest.trouble, latest.fine = *swept.Trouble, *swept.Trouble == ""
	}
	i := slices.IndexFunc(h.each, func(old hold) bool { return old.lane == latest.lane })
	if i < 0 {
		h.each = append(h.each, latest)
		return
	}
	if old := h.each[i]; old.fine == latest.fine && (!latest.fine || now < old.expires) {
		latest.settles = old.settles
	}
	h.each[i] = latest
}

// inForce leaves out a mover that has long had trouble while another has long had none. The trouble is then its own.
func (h *holds) inForce(now time.Duration) []hold {
	h.mu.Lock()
	defer h.mu.Unlock()
	alive := slices.DeleteFunc(slices.Clone(h.each), func(held hold) bool { return now >= held.expires })
	if slices.ContainsFunc(alive, func(held hold) bool { return held.fine && now >= held.settles }) {
		return slices.DeleteFunc(alive, func(held hold) bool { return held.trouble != "" && now >= held.settles })
	}
	return alive
}

// trouble returns what one mover has reported, if all have long had some.
func (h *holds) trouble(now time.Duration) string {
	each := h.inForce(now)
	if len(each) == 0 || slices.ContainsFunc(each, func(held hold) bool { return held.trouble == "" || now < held.settles }) {
		return ""
	}
	return each[0].trouble
}

// lowest returns how far the fence may go. With no live mover that is nowhere, since nobody would move what it froze.
func (h *holds) lowest(now time.Duration) epoch.Rank {
	each := h.inForce(now)
	if len(each) == 0 {
		return 0
	}
	return slices.MinFunc(each, func(a, b hold) int { return cmp.Compare(a.rank, b.rank) }).rank
}

// lanes returns those whose movers' holds count.
func (h *holds) lanes(now time.Duration) (firsts []epoch.Partition) {
	for _, held := range h.inForce(now) {
		firsts = append(firsts, held.lane)
	}
	return firsts
}
