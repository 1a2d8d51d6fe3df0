package check

import (
	"fmt"
	"slices"
)

// addErasure notes an erasure. Whatever its outcome, it may add one version to the label in each log.
func (c *Checker) addErasure(r *Record, at place) {
	l := c.label(r.Label)
	l.erasures = append(l.erasures, step{r, at})
	if r.Outcome == OK {
		c.result.Erasures++
	}
	for _, log := range c.Logs {
		write := *r
		write.Client, write.Outcome = fmt.Sprint(at, log), Unknown
		l.send(&write, version{}, at)
	}
}

func (c *Checker) checkErasures(l *label) {
	slack := c.Tolerance.Seconds()
	asked := func(e step) bool { return e.Start <= l.denied.value+slack }
	if l.denied.set() && c.Coverage != OwnLabels && !slices.ContainsFunc(l.erasures, asked) {
		c.violate(Asked, "label %q: the answer at %v says that it is erased, before anyone asked for that", l.name, l.denied.at)
	}
	for _, s := range l.sightings {
		if s.count == 0 || s.value == erasureMark || !s.served.set() {
			continue
		}
		i := slices.IndexFunc(l.erasures, func(e step) bool {
			return e.Outcome == OK && e.End+slack < s.served.value && !l.mayWriteAfter(s.value, e.Start-slack)
		})
		if i >= 0 {
			c.violate(Gone, "label %q: the lookup at %v got the value of %s, and began %.3f s after the erasure at %v had succeeded",
				l.name, s.served.at, c.name(s.version), s.served.value-l.erasures[i].End, l.erasures[i].at)
		}
	}
}

// mayWriteAfter reports whether some update could have saved a value after a time.
func (l *label) mayWriteAfter(value digest, time float64) bool {
	return nil != l.first(value, func(u *send) bool { return u.inDoubt() || u.outcome == OK && u.end > time })
}
