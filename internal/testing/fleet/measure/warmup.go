package measure

import (
	"fmt"
	"time"
)

// WarmUp is how many seconds after their restart some nodes were carrying the load again.
type WarmUp struct {
	// Ready is when the last of them took its share.
	Ready float64 `json:"ready_s"`
	// From Half on, each of ten seconds had half of its lookups answered, and from Whole on all but one in 1,000.
	// Each is nil if that never happened.
	Half  *float64 `json:"half_load_s"`
	Whole *float64 `json:"whole_load_s"`
}

func (w *WarmUp) String() string {
	when := func(after *float64) string {
		if after == nil {
			return "never"
		}
		return fmt.Sprintf("after %.0f s", *after)
	}
	return fmt.Sprintf("restarted, and ready after %.1f s; half of the lookups were answered %s, and all %s", w.Ready, when(w.Half), when(w.Whole))
}

// warmUp returns nil for a fault whose restart is not known.
func (r *Run) warmUp(f Fault) *WarmUp {
	if f.Restart == (Span{}) {
		return nil
	}
	return &WarmUp{seconds(f.Restart.To - f.Restart.From), r.untilAnswered(f.Restart.From, 0.5), r.untilAnswered(f.Restart.From, 0.999)}
}

// untilAnswered returns the seconds from some time to the first window in which each second had a share of its lookups answered.
func (r *Run) untilAnswered(from time.Duration, least float64) *float64 {
	for i, good := max(int(from/time.Second), 0), 0; i < len(r.Seconds); i++ {
		lookups := r.second(i).Ops[Lookup]
		if count := lookups.Waits.Count(); count == 0 || float64(count-lookups.Missed) < least*float64(count) {
			good = 0
		} else if good++; good == window {
			return new(seconds(max(time.Duration(i+1-window)*time.Second-from, 0)))
		}
	}
	return nil
}
