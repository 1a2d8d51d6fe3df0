package check

import (
	"cmp"
	"slices"
)

// checkOrigins accounts for each version: an update made it, or it is a copy, or it is older than
// the histories. A version that nobody saw still needs an update that could have made it.
func (c *Checker) checkOrigins(l *label) {
	l.joinRepeats()
	c.assignSaved(l)
	t := trail{Checker: c, label: l, whole: c.Coverage == Ever}
	for _, s := range l.sightings {
		t.follow(s)
	}
	spare := 0
	for _, u := range l.sends {
		if u.inDoubt() {
			spare++
		}
	}
	if t.unseen > uint64(spare) {
		c.violate(Sent, "label %q: %d versions that nobody saw come before the one at %v, and only %d updates could have made them",
			l.name, t.unseen, t.gap, spare)
	}
}

// inDoubt reports whether the update may have made a version that it has not been given.
func (u *send) inDoubt() bool {
	return !u.spent && (u.outcome == Unknown || u.outcome == Invalid)
}

// joinRepeats makes one update of a call whose outcome was unknown and the same device's next, if
// that has the same value. The client promises that such a value is saved once.
func (l *label) joinRepeats() {
	slices.SortStableFunc(l.sends, func(a, b *send) int { return cmp.Compare(a.end, b.end) })
	last := map[string]*send{}
	for _, u := range l.sends {
		if earlier := last[u.client]; earlier != nil && earlier.inDoubt() && earlier.value == u.value {
			if u.outcome == Refused {
				continue
			}
			u.start, earlier.spent = min(u.start, earlier.start), true
			u.repeats = true
		}
		last[u.client] = u
	}
	slices.SortStableFunc(l.sends, func(a, b *send) int { return cmp.Compare(a.start, b.start) })
}

// assignSaved gives each saved update the version that its answer named. Two that share a version
// have the same value, or Read has objected, and checkOrder requires them to be at the same point.
func (c *Checker) assignSaved(l *label) {
	for _, u := range l.sends {
		if u.outcome == OK {
			i, _ := l.find(u.saved)
			if l.isCopy(i) {
				i-- // the label moved before the device learned that its value was saved
			}
			l.sightings[i].origin, u.spent = cmp.Or(l.sightings[i].origin, u), true
			if u.repeats {
				c.result.Repeats++
			}
		}
	}
}

// isCopy reports whether a sighting is a log's first version, and repeats the one before.
func (l *label) isCopy(i int) bool {
	s := l.sightings[i]
	return i > 0 && s.count == 1 && l.sightings[i-1].count > 0 && l.sightings[i-1].value == s.value
}

// first returns the earliest update with a value that passes a test.
func (l *label) first(value digest, test func(*send) bool) *send {
	if i := slices.IndexFunc(l.sends, func(u *send) bool { return u.value == value && test(u) }); i >= 0 {
		return l.sends[i]
	}
	return nil
}

// trail follows a label from each version that was seen to the next.
type trail struct {
	*Checker
	label *label
	last  *sighting // the latest with a value
	// whole says that every update after the point reached is in the histories.
	whole  bool
	unseen uint64 // versions, while whole
	gap    place  // of a sighting that comes after some of them
}

func (t *trail) follow(s *sighting) {
	arrived := t.last != nil && t.last.log < s.log
	switch {
	case s.count == 0 && arrived && s.seen.set():
		t.violate(t.copyRule(), "label %q: it had a value at %v, and is absent from the next log at %v", t.label.name, t.last.first, s.first)
	case s.count == 0:
	case s.count == 1 && arrived:
		t.followCopy(s)
	default:
		t.countUnseen(s)
		t.followUpdate(s)
	}
	if s.count > 0 {
		t.last = s
	}
	live := s.asked.set() && s.asked.value >= 0 && (t.Coverage == SinceStart || len(t.label.sends) > 0)
	t.whole = t.whole || s.origin != nil || live
}

// copyRule is the one that a wrong copy breaks.
func (c *Checker) copyRule() Rule {
	if c.recovered() {
		return Recovered
	}
	return Copied
}

func (t *trail) followCopy(s *sighting) {
	switch {
	case s.origin != nil:
		t.violate(t.copyRule(), "label %q: the update at %v took the place of the copy of the value at %v", t.label.name, s.origin.at, t.last.first)
	case s.value == t.last.value:
	case t.claim(s): // it made the last version in the earlier log, where nobody saw it
	case t.whole:
		t.violate(t.copyRule(), "label %q: the copy at %v is not its last value, which is at %v", t.label.name, s.first, t.last.first)
	}
}

func (t *trail) countUnseen(s *sighting) {
	var before uint64
	switch {
	case t.last != nil && t.last.log == s.log:
		before = t.last.count
	case t.last != nil:
		before = 1 // the copy
	}
	if skipped := s.count - before - 1; t.whole && skipped > 0 {
		t.unseen, t.gap = t.unseen+skipped, s.first
	}
}

func (t *trail) followUpdate(s *sighting) {
	if s.origin != nil || t.claim(s) {
		return
	}
	refused := t.label.first(s.value, func(u *send) bool {
		return u.outcome == Refused && u.start <= t.heads[s.log].signedBy(s.since.value)
	})
	switch used := t.label.first(s.value, func(u *send) bool { return u.spent }); {
	case used != nil && t.whole:
		t.violate(Once, "label %q: the update at %v was applied again, as %s at %v", t.label.name, used.at, t.name(s.version), s.first)
	case used == nil && refused != nil:
		t.violate(Sent, "label %q: the update at %v was refused, but its value shows at %v", t.label.name, refused.at, s.first)
	case t.whole:
		t.violate(Sent, "label %q: nobody sent the value at %v", t.label.name, s.first)
	}
}

// claim puts a version down to the earliest update in doubt that has its value, if there is one.
// Until the trail is whole, a version that was signed before that update began is just older.
func (t *trail) claim(s *sighting) bool {
	u := t.label.first(s.value, (*send).inDoubt)
	if u == nil || !t.whole && u.start > t.heads[s.log].signedBy(s.since.value) {
		return false
	}
	s.origin, u.spent = u, true
	return true
}
