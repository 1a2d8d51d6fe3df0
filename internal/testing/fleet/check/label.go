package check

import (
	"cmp"
	"crypto/sha256"
	"math"
	"slices"

	"keyferry.example/keyferry/kt"
)

// digest stands for a value.
type digest [16]byte

// erasureMark is the value of a version that marks an erasure.
var erasureMark digest

func valueIn(r *Record) digest {
	if r.Op == Erase || r.Outcome == Erased {
		return erasureMark
	}
	return digestOf(r.Value)
}

func digestOf(value []byte) digest {
	sum := sha256.Sum256(value)
	return digest(sum[:])
}

// version is a stage in a label's life: it has count versions in a log. A count of zero is absence.
type version struct {
	log   int
	count uint64
}

func (v version) compare(w version) int {
	return cmp.Or(cmp.Compare(v.log, w.log), cmp.Compare(v.count, w.count))
}

// bound is the most extreme of some measurements, and the record that gave it.
type bound[T cmp.Ordered] struct {
	value T
	at    place
}

func (b *bound[T]) set() bool { return b.at.file != nil }

func (b *bound[T]) lower(value T, at place) {
	if !b.set() || value < b.value {
		*b = bound[T]{value, at}
	}
}

func (b *bound[T]) raise(value T, at place) {
	if !b.set() || value > b.value {
		*b = bound[T]{value, at}
	}
}

// sighting sums up all the answers that showed one version.
type sighting struct {
	version
	value digest
	first place
	// since is the least size of a head that held the version, and seen the earliest end of an answer.
	since bound[kt.Size]
	seen  bound[float64]
	// until is the greatest size at which it was given as current, and asked the latest start of such a lookup.
	until bound[kt.Size]
	asked bound[float64]
	// served is the latest start of any lookup that got it, as current or not.
	served bound[float64]
	// origin is the update that made it, if checkOrigins found one.
	origin *send
}

// send is one update.
type send struct {
	client     string
	value      digest
	base       *digest // if the device gave it
	outcome    Outcome
	start, end float64
	saved      version // if the outcome is OK
	at         place
	repeats    bool // it follows a call that ended in doubt
	spent      bool // a version is put down to it
}

// label is all that the histories say of one label.
type label struct {
	name      string
	sightings []*sighting // in the order of their versions
	sends     []*send
	rows      []row
	erasures  []step
	owners    map[string]*owner // by device
	// denied is the earliest end of an answer which said that the label was erased.
	denied bound[float64]
}

func (l *label) find(v version) (int, bool) {
	return slices.BinarySearchFunc(l.sightings, v, func(s *sighting, v version) int { return s.compare(v) })
}

func (l *label) see(r *Record, v version, at place) *sighting {
	i, found := l.find(v)
	if !found {
		l.sightings = slices.Insert(l.sightings, i, &sighting{version: v, value: valueIn(r), first: at})
	}
	s := l.sightings[i]
	s.since.lower(r.TreeSize, at)
	if r.Op == Lookup {
		s.served.raise(r.Start, at)
	}
	if r.Op == Lookup && (!r.Fixed || v.count == 0) {
		s.until.raise(r.TreeSize, at)
	}
	if r.Fixed {
		return s // the client did not follow the label here, and claims nothing about where it lives
	}
	s.seen.lower(r.End, at)
	if r.Op == Lookup {
		s.asked.raise(r.Start, at)
	}
	return s
}

func (l *label) send(r *Record, saved version, at place) {
	s := &send{client: r.Client, value: valueIn(r), outcome: r.Outcome, start: r.Start, end: r.End, saved: saved, at: at}
	if len(r.Base) > 0 {
		s.base = new(digestOf(r.Base))
	}
	if r.Start < 0 {
		s.start = math.Inf(-1) // the past was loaded, and its times only choose a head
	}
	l.sends = append(l.sends, s)
}

// checkGrowth finds heads that lack a version which an earlier head had.
func (c *Checker) checkGrowth(l *label) {
	var soonest *sighting // of the later versions in the same log
	for _, s := range slices.Backward(l.sightings) {
		if soonest != nil && soonest.log != s.log {
			soonest = nil
		}
		if soonest != nil && s.until.set() && s.until.value >= soonest.since.value {
			c.violate(Kept, "label %q: %s was in the head of size %d at %v, but the head of size %d at %v shows %s", l.name,
				c.name(soonest.version), soonest.since.value, soonest.since.at, s.until.value, s.until.at, c.name(s.version))
		}
		if soonest == nil || s.since.value < soonest.since.value {
			soonest = s
		}
	}
}

// checkLeaving finds answers from a log that the label was known to have left.
func (c *Checker) checkLeaving(l *label) {
	left := make([]bound[float64], len(c.Logs))
	for _, s := range slices.Backward(l.sightings) {
		if gone := left[s.log]; gone.set() && s.asked.set() && s.asked.value > gone.value+c.Tolerance.Seconds() {
			c.violate(Left, "label %q: the lookup at %v gave %s as current, and began %.3f s after the one at %v had followed it to a later log",
				l.name, s.asked.at, c.name(s.version), s.asked.value-gone.value, gone.at)
		}
		for earlier := 0; earlier < s.log && s.seen.set(); earlier++ {
			left[earlier].lower(s.seen.value, s.seen.at)
		}
	}
}
