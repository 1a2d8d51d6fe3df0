package overload

import (
	"fmt"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

const (
	// recoveryLimit is how soon after a trigger's end the base load must meet every target again.
	recoveryLimit = 10 * time.Second
	// window is the number of seconds whose operations are judged together.
	window = 5
)

// limits are on the 99th percentiles of a window, in milliseconds.
type limits struct{ lookup, update, midMove, headAge, monitor float64 }

// targets are those of a full-size directory.
var targets = limits{lookup: 100, update: 2500, midMove: 6000, headAge: 2000, monitor: 60_000}

// unmet names the first limit that a window of the base load broke, if it broke any. A miss breaks them all.
func (l limits) unmet(s *measure.Summary) string {
	if s.MidMove > 0 {
		l.update = l.midMove
	}
	switch {
	case s.Missed > 0:
		return fmt.Sprintf("%d missed, of which %d lookups and %d updates", s.Missed, s.LookupsMissed, s.UpdatesMissed)
	case s.HeadAgeP99 > l.headAge:
		return fmt.Sprintf("head age p99 %.0f ms", s.HeadAgeP99)
	case s.UpdateP99 > l.update:
		return fmt.Sprintf("update p99 %.0f ms", s.UpdateP99)
	case s.LookupP99 > l.lookup:
		return fmt.Sprintf("lookup p99 %.0f ms", s.LookupP99)
	case s.MonitorP99 > l.monitor:
		return fmt.Sprintf("monitor p99 %.0f ms", s.MonitorP99)
	}
	return ""
}

// verdict says whether the base load has recovered.
type verdict struct {
	recovered bool
	since     int    // the first second from which every window met the limits
	unmet     string // by the window before that
}

// judge looks at the windows from the first second up to the settled one, before which every operation has finished.
// A relapse undoes a recovery.
func judge(first, settled int, between func(first, end int) *measure.Summary, l limits) verdict {
	last := settled - window
	if last < first {
		return verdict{unmet: "operations of the base load have not finished"}
	}
	for start := last; start >= first; start-- {
		if unmet := l.unmet(between(start, start+window)); unmet != "" {
			return verdict{start < last, start + 1, unmet}
		}
	}
	return verdict{recovered: true, since: first}
}

// outage is a time in which labels had no live holder.
type outage struct{ from, to time.Time }

// isBystander reports whether an operation of the base load is a lookup that had a live holder throughout.
func (o outage) isBystander(s *measure.Sample) bool {
	return s.Kind == measure.Lookup && (s.Ended.Before(o.from) || !s.Scheduled.Before(o.to))
}

// failures returns the rules that a strike broke.
func failures(s *measure.Strike) (broken []string) {
	if s.BystandersMissed > 0 {
		broken = append(broken, "bystanders were missed")
	}
	if !s.Recovered {
		broken = append(broken, "no recovery ("+s.LastUnmet+")")
	} else if s.Recovery > recoveryLimit.Seconds() {
		broken = append(broken, "slow recovery ("+s.LastUnmet+")")
	}
	return broken
}
