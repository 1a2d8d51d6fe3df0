package check

import "slices"

// The caveats that the rules ask for, as a Monitor's record has them.
const (
	CaveatRecovered = "recovered"
	CaveatLost      = "lost"
	CaveatReverted  = "reverted"
)

func (c *Checker) recovered() bool { return c.recovery.Record != nil }

// inferRepeated adds the version that nobody saw in the abandoned log, if an update in doubt made it and its repeat was
// then given the copy, as seen before the log took over. The usual rules hold that version to its base, and the copy to it.
func (c *Checker) inferRepeated(l *label) {
	later, _ := l.find(version{log: 1})
	i, found := l.find(version{log: 1, count: 1})
	if !c.recovered() || !found || later == 0 || l.sightings[i].since.value > c.recovery.FilledBy || l.sightings[later-1].value == l.sightings[i].value {
		return
	}
	repeat := l.first(l.sightings[i].value, func(u *send) bool { return u.outcome == OK && u.saved == l.sightings[i].version })
	doubted := func(u *send) bool { return u.client == repeat.client && u.inDoubt() && u.start < c.recovery.Start }
	if last := l.sightings[later-1]; repeat != nil && last.count > 0 && later == i && l.first(repeat.value, doubted) != nil {
		l.sightings = slices.Insert(l.sightings, later, &sighting{version: version{last.log, last.count + 1}, value: repeat.value, first: repeat.at})
	}
}

// dropLost takes out of a label the versions that a recovery was allowed to lose: those that nobody saw by the
// chosen head, and that follow the one which was copied. The usual rules then apply to the rest.
func (c *Checker) dropLost(l *label) {
	later, _ := l.find(version{log: 1})
	if !c.recovered() || later == len(l.sightings) {
		return
	}
	valued, _ := l.find(version{log: 1, count: 1})
	kept, first := 0, l.sightings[min(valued, len(l.sightings)-1)]
	if first.count > 1 || first.count == 0 && !first.seen.set() {
		return // nobody saw what was copied
	}
	for i, s := range l.sightings[:later] {
		if s.count == 0 || s.since.value <= c.recovery.TreeSize || first.count == 1 && s.value == first.value {
			kept = i + 1
		}
	}
	lost := slices.Clone(l.sightings[kept:later])
	l.sightings = slices.Delete(l.sightings, kept, later)
	l.sends = slices.DeleteFunc(l.sends, func(u *send) bool {
		gone := u.outcome == OK && slices.ContainsFunc(lost, func(s *sighting) bool { return s.version == u.saved })
		if gone {
			c.result.Lost++
			c.checkWarned(l, u)
		}
		return gone
	})
}

// checkWarned holds a recovery to telling the device whose saved update it has lost, if that has monitored since.
func (c *Checker) checkWarned(l *label, lost *send) {
	o := l.owners[lost.client]
	if o == nil || o.last.Record == nil || o.last.Start < c.recovery.End+c.Tolerance.Seconds() {
		return
	}
	c.result.Warned++
	for _, caveat := range []string{CaveatRecovered, CaveatLost, CaveatReverted} {
		if !slices.Contains(o.caveats, caveat) {
			c.violate(Warned, "label %q: the update at %v was lost, and by %v its device had no caveat %q", l.name, lost.at, o.last.at, caveat)
		}
	}
}
