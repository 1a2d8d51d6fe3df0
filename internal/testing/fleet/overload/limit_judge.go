package overload

import (
	"fmt"

	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

// span is the number of seconds whose lookups a strike at the limit judges together.
const span = 10

// findings is what one such strike is judged by.
type findings struct {
	*measure.Strike
	// lostPart is the victims' part of the lookup servers.
	lostPart float64
	// relapsed counts the lookups that were missed after a power cut, once all had been answered for a span.
	relapsed uint64
}

// rules collects those that were broken.
type rules []string

func (r *rules) require(kept bool, format string, args ...any) {
	if !kept {
		*r = append(*r, fmt.Sprintf(format, args...))
	}
}

func (f *findings) ofOneServer() []string {
	var r rules
	r.require(f.Limit.WorstShare < 0.001, "over 0.1%% of the lookups were missed")
	r.require(f.Limit.UpdateGap == 0, "updates were missed")
	return r
}

func (f *findings) ofZone() []string {
	// The base load is meant to take this part of the capacity. The kernel's figure is higher, since it counts wake-ups that a queue saves.
	const basePart, margin, longestGap = 2.0 / 3, 0.05, 5
	var r rules
	lacking := max(1-(1-f.lostPart)/basePart, 0)
	r.require(f.Limit.WorstShare <= lacking+margin, "the other servers lacked only %.0f%% of the capacity", 100*lacking)
	r.require(f.Limit.UpdateGap <= longestGap, "updates were missed in %d seconds", f.Limit.UpdateGap)
	return r
}

func (f *findings) ofBacklog() []string {
	var r rules
	r.require(f.BystandersMissed == 0, "lookups were missed")
	left := f.Surge.MonitorsMissed + f.During.MonitorsMissed + f.After.MonitorsMissed
	r.require(left == 0, "%d devices did not finish", left)
	return r
}

func (f *findings) ofDouble() []string {
	const latestSend = 100 // ms
	var r rules
	r.require(f.Limit.Fault.LagP99 <= latestSend, "the generator could not offer that load")
	r.require(f.Limit.LeastAnswered >= 0.9*f.Limit.Capacity, "under 90%% of the capacity was answered")
	r.require(f.Limit.Fault.TriesPerLog < 1.2, "over 1.2 tries reached a server")
	return r
}

func (f *findings) ofPowerCut() []string {
	var r rules
	r.require(f.Recovered && f.Recovery <= loadingLimit.Seconds(), "lookups were still missed %v after the restart", loadingLimit)
	r.require(f.relapsed == 0, "%d lookups were missed again afterwards", f.relapsed)
	return r
}

// ofAftermath holds for every strike.
func (f *findings) ofAftermath() []string {
	const most = 1.1
	var r rules
	// A power cut takes the lookups that were in flight too.
	r.require(f.Limit.Calm.MissedShare < 0.001 || f.Trigger == powerCut && f.Limit.Calm.MissedShare < 0.01, "lookups were already missed before the fault")
	r.require(f.Limit.Last.Bytes <= most*f.Limit.Calm.Bytes, "answers stayed longer")
	r.require(f.Limit.Last.Micros <= most*f.Limit.Calm.Micros, "answers stayed dearer")
	return r
}

// tally is the lookups that were scheduled in one second.
type tally struct{ sent, missed uint64 }

func total(seconds []tally) (sum tally) {
	for _, s := range seconds {
		sum.sent, sum.missed = sum.sent+s.sent, sum.missed+s.missed
	}
	return sum
}

// worstSpan returns the greatest share that any span of the seconds missed, and the fewest a second that one answered.
// Fewer seconds than a span count as one.
func worstSpan(seconds []tally) (share, answered float64) {
	length := min(span, len(seconds))
	for first := 0; length > 0 && first+length <= len(seconds); first++ {
		sum := total(seconds[first : first+length])
		share = max(share, float64(sum.missed)/float64(max(sum.sent, 1)))
		if rate := float64(sum.sent-sum.missed) / float64(length); first == 0 || rate < answered {
			answered = rate
		}
	}
	return share, answered
}

// firstCleanSpan returns the index of the first second that begins a span with no miss.
func firstCleanSpan(seconds []tally) (first int, found bool) {
	for ; first+span <= len(seconds); first++ {
		if total(seconds[first:first+span]).missed == 0 {
			return first, true
		}
	}
	return len(seconds), false
}
