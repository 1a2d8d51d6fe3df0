package update

import (
	"slices"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// An update skips no check. It leaves the ownership where it was, so monitoring still reads every
// version, and is held here to those that the update's searches showed.

// Verdict is what a version that monitoring has read means to the user.
type Verdict uint8

// The verdicts.
const (
	News           Verdict = iota // unless it is a copy, which monitoring judges by itself
	Familiar                      // the device wrote it, or it was there when the device joined
	Rewritten                     // a search showed something else there, or later
	AfterTombstone                // a search showed a tombstone before it
)

// owe notes a version that monitoring is to meet. Of a run of other devices' versions it keeps the last.
func (s *State) owe(duty Duty) {
	kept := s.Duties
	if n := len(kept); n > 0 && duty.Author == Another && kept[n-1].Author == Another && kept[n-1].Log == duty.Log && duty.Kind != Tombstone {
		kept = kept[:n-1]
	}
	s.Duties = append(slices.Clip(kept), duty)
}

// oweSent records a duty for each value sent to a slot that an update cannot read.
// Monitoring may yet read the slot, and must then recognise the device's own value.
func (s *State) oweSent() {
	for _, digest := range s.Sent {
		value := Content{Value, digest}
		s.owe(Duty{Version: Version{s.Latest.Next(), value, s.Attempts.of(value).Value.Write}, Author: ThisDevice})
	}
}

// Recognise returns the content of a version. If the log says that its bytes are erased, the device may have seen them before.
func (s *State) Recognise(v Sight) Content {
	for _, d := range s.Duties {
		if v.Kind == Unknown && d.Place == v.Place && d.matches(v) {
			return d.Content
		}
	}
	return v.Content
}

// Meet takes the next version that monitoring has read, or the absence that it has found.
func (s *State) Meet(v Sight) Verdict {
	verdict := s.settle(v)
	s.Pass(v.Log - 1)
	switch {
	case !s.lacks(v.Version):
	case v.Kind == Tombstone:
		s.leave(v.Tombstone)
	case s.advance(v.Version) == ThisDevice:
		verdict = Familiar
	}
	if verdict == News && s.Joined.Set && !v.After(s.Joined.Value) {
		return Familiar
	}
	return verdict
}

// settle ends the duties that a version meets, or shows will never be met.
func (s *State) settle(v Sight) (verdict Verdict) {
	s.Duties = slices.DeleteFunc(slices.Clone(s.Duties), func(d Duty) bool {
		switch {
		case d.Log != v.Log, d.After(v.Place) && v.Kind != Tombstone:
			return false
		case d.Kind == Tombstone && v.After(d.Place):
			verdict = max(verdict, AfterTombstone)
		case d.Size > 0 && (d.After(v.Place) || d.Place == v.Place && d.contradicts(v)):
			verdict = max(verdict, Rewritten)
		case d.Author == ThisDevice && d.Place == v.Place && d.matches(v):
			verdict = max(verdict, Familiar)
		}
		return true
	})
	return verdict
}

// matches also knows a version whose bytes have been erased since.
func (d Duty) matches(v Sight) bool {
	return d.Same(v.Content) && v.mayBe(d.Content, d.Write) || d.Commitment == v.Commitment && d.Commitment != kt.Hash{}
}

func (d Duty) contradicts(v Sight) bool {
	return d.differs(v.Content) || d.Commitment != v.Commitment && d.Commitment != kt.Hash{} && v.Commitment != kt.Hash{}
}

// Withholds reports whether a search for the greatest version lacks one that a head no later was shown to hold.
func (s *State) Withholds(greatest Place, size kt.Size) bool {
	return slices.ContainsFunc(s.Duties, func(d Duty) bool {
		return d.Log == greatest.Log && d.After(greatest) && d.Size > 0 && d.Size <= size
	})
}

// SawAbsent reports whether the label was shown absent from a log in which its copy was expected.
func (s *State) SawAbsent(log int) bool {
	return slices.ContainsFunc(s.Seams, func(seam Seam) bool { return seam.Version == Absence(log) })
}

// Untraced reports whether a log begins, at some place, with a write that is not the last one that the device knew.
func (s *State) Untraced(at Place) bool {
	return slices.ContainsFunc(s.Seams, func(seam Seam) bool { return seam.Place == at && seam.Since == nowhere })
}

// End notes that monitoring has read a sealed log to its end, and found no tombstone.
func (s *State) End(log int) {
	s.Duties = slices.DeleteFunc(slices.Clone(s.Duties), func(d Duty) bool { return d.Log == log })
	if s.Latest.Log == log {
		s.leave(chain.Tombstone{})
	}
}

// Unread returns the last value but a copy that a search showed in a log, if monitoring has yet to get that far.
func (s *State) Unread(log int) (Duty, bool) {
	for _, d := range slices.Backward(s.Duties) {
		if d.Log == log && d.Kind != Tombstone && d.Author != Mover && d.Size > 0 {
			return d, true
		}
	}
	return Duty{}, false
}

// Missed returns the first of other devices' versions that updates have gone past in a log, and that monitoring, which
// has read up to some place, can now never report. It leaves out the last if that is an erasure, which the caller reports as one.
func (s *State) Missed(read Place) (Place, bool) {
	if !s.Joined.Set {
		return Place{}, false
	}
	next := later(read, s.Joined.Value).Next()
	last, _ := s.Unread(read.Log)
	for _, d := range s.Duties {
		switch {
		case d.Log != read.Log || d.Size == 0 || next.After(d.Place):
		case d.After(next), d.Author == Another && d.Kind != Tombstone && (d.Kind == Value || d != last):
			return next, true
		default:
			next = d.Next()
		}
	}
	return Place{}, false
}
