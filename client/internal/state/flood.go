package state

import (
	"bytes"
	"slices"
)

// A thief with an account's token can write without end, and the owner must still be able to warn and to revoke.
// So a device keeps only the latest of a label's unacknowledged changes, and a caveat stands for the rest.
const (
	mostChanges     = 1 << 15
	mostChangeBytes = 24 << 20 // of their values
)

// BoundChanges drops a label's oldest changes while they pass either bound. It drops no alarm or caveat.
func BoundChanges(s *State, label []byte) {
	isChange := func(n Notice) bool { return n.Lie == "" && n.Caveat == "" && bytes.Equal(n.Label, label) }
	count, size, through := 0, 0, uint64(0)
	for _, n := range slices.Backward(s.Notices) {
		if !isChange(n) {
			continue
		}
		if count, size = count+1, size+len(n.Value); count > mostChanges || size > mostChangeBytes {
			through = n.Serial
			break
		}
	}
	if through == 0 {
		return
	}
	// An earlier caveat is raised afresh, since the app may be about to acknowledge it, and it did not stand for these changes.
	isCaveat := func(n Notice) bool { return n.Caveat == CaveatFlooded && bytes.Equal(n.Label, label) }
	i := slices.IndexFunc(s.Notices, isCaveat)
	if i < 0 {
		i = slices.IndexFunc(s.Notices, isChange)
	}
	first := s.Notices[i]
	retract(s, func(n Notice) bool { return isCaveat(n) || isChange(n) && n.Serial <= through })
	s.Notify(Notice{Log: first.Log, Label: label, Version: first.Version, Caveat: CaveatFlooded})
}

// SetCutShort stores [Progress.CutShort].
func SetCutShort(s *State, log int, cut bool) {
	if l := s.Logs[log]; l.CutShort != cut {
		l.CutShort = cut
		s.TouchLog(l)
	}
}

// Foretell reports a label's current version ahead of the earlier ones, unless the app has yet to acknowledge that report.
func Foretell(s *State, n Notice) {
	if !slices.ContainsFunc(s.Notices, n.repeats) {
		s.Notify(n)
		BoundChanges(s, n.Label)
	}
}

// RetractForetold drops the earlier reports of some versions, which are about to be reported in their order.
func RetractForetold(s *State, news []Notice) {
	retract(s, func(n Notice) bool { return slices.ContainsFunc(news, n.repeats) })
}

// repeats reports whether two notices are plain changes that give the same value for the same version.
func (n Notice) repeats(other Notice) bool {
	plain := func(n Notice) bool { return n.Lie == "" && n.Caveat == "" && !n.Erased && !n.Withheld }
	return n.Version == other.Version && n.Log.ID == other.Log.ID && plain(n) && plain(other) &&
		bytes.Equal(n.Label, other.Label) && bytes.Equal(n.Value, other.Value)
}
