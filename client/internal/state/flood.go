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
