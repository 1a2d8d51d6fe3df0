package monitor

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// Adopt makes a notice's successor the device's first log. Whatever the logs before it have said of
// their successors no longer counts, since a thief could have said it.
func Adopt(s *state.State, notice *chain.Notice) error {
	successor, err := s.Trust.Successor(0, notice.Successor)
	if err != nil {
		return err
	}
	if s.Find(successor.ID) == nil {
		if next := unfetched(s); next.ID != (kt.Hash{}) && next.ID != successor.ID { // it is gone too, and was never read
			s.Logs = append(s.Logs, &state.Log{Identity: &state.Identity{Name: next}})
		}
		s.Logs = append(s.Logs, &state.Log{Identity: successor})
	}
	left := s.Logs[:slices.Index(s.Logs, s.Find(successor.ID))]
	marks := ownedMarks(s, len(left))
	if err := s.StartFrom(len(left), successor); err != nil {
		return err
	}
	for label, m := range marks { // only now, since leaving a log goes by the marks of earlier notices
		s.Mark(label, m.Last, m.Met)
	}
	rememberContacts(s)
	state.DoubtSound(s)
	// A record that only those logs have shown may be a thief's.
	maps.DeleteFunc(s.Accounts, func(_ string, a *state.Account) bool { return len(a.Tracks) == 0 })
	announce(s, notice, left)
	s.Recovery.Notice, s.Recovery.First, s.Recovery.Compared = notice, true, false
	s.TouchRecovery()
	return nil
}

// unfetched names the log after the last that the device knows, if a tombstone or a seal has sent an owned label there.
// Its ID is otherwise zero.
func unfetched(s *state.State) state.Name {
	next := state.Name{Index: len(s.Logs)}
	for _, label := range Owned(s) {
		if w := &s.Accounts[label].Writes; w.Latest.Log == next.Index {
			next.ID = cmp.Or(next.ID, w.Arrival.Successor, s.Logs[next.Index-1].Heir)
		}
	}
	return next
}

// announce tells the user of a notice, and sets aside the device's heads of the logs that it has left.
// A device that has never used the directory has nothing to be told.
func announce(s *state.State, notice *chain.Notice, left []*state.Log) {
	used := s.Recovery.LeaveHeads(notice, left) || s.Logs[0].Used()
	switch {
	case !used:
	case notice.Stolen:
		s.Notify(state.Notice{Log: s.Logs[0].Name, Caveat: state.CaveatStolen})
	default:
		s.Notify(state.Notice{Log: s.Logs[0].Name, Caveat: state.CaveatRecovered})
	}
	for _, id := range lostWhole(s, notice) {
		if !slices.Contains(s.Logs[0].Inherited, id) {
			warnRefilled(s, id)
		}
	}
}

// Inherit takes in a notice from before the app's first log. It tells of each loss once, however late that comes.
func Inherit(s *state.State, notice *chain.Notice) {
	for _, id := range lostWhole(s, notice) {
		if first := s.Logs[0]; !slices.Contains(first.Inherited, id) {
			first.Inherited = append(slices.Clip(first.Inherited), id)
			s.TouchLog(first)
			warnRefilled(s, id)
		}
	}
}

// Uninherited reports whether Inherit would tell of some loss.
func Uninherited(s *state.State, notice *chain.Notice) bool {
	return slices.ContainsFunc(lostWhole(s, notice), func(id kt.Hash) bool { return !slices.Contains(s.Logs[0].Inherited, id) })
}

// lostWhole returns the logs of which a notice keeps nothing, unless the notice that the device follows has them.
func lostWhole(s *state.State, notice *chain.Notice) (ids []kt.Hash) {
	for _, end := range notice.Ends {
		if end.Size == 0 && !s.Recovery.Lists(end.Log) {
			ids = append(ids, end.Log)
		}
	}
	return ids
}

// warnRefilled tells of a log that was lost whole. Even a new device could be given a key that was revoked there.
func warnRefilled(s *state.State, id kt.Hash) {
	s.Notify(state.Notice{Log: state.Name{ID: id}, Caveat: state.CaveatRefilled})
}

// JudgeHeads takes a verdict on each head that was left, by its root: nil if it leads to the end of its log,
// archive.ErrFork if it does not, and any other error if that could not be shown. A head with none stays as it is.
func JudgeHeads(s *state.State, verdicts map[kt.Hash]error) {
	var kept []state.LeftHead
	for _, left := range s.Recovery.Heads {
		verdict, given := verdicts[left.Head.Root]
		if !given {
			kept = append(kept, left)
			continue
		}
		fate, caveat := state.InDoubt, state.CaveatUnproven
		if errors.Is(verdict, archive.ErrFork) {
			fate, caveat = state.Lost, state.CaveatLost
		}
		if verdict == nil {
			s.TouchRecovery()
			continue
		}
		if fate > left.Fate {
			left.Fate = fate
			s.Notify(state.Notice{Log: state.Name{ID: left.End.Log}, Caveat: caveat})
			s.TouchRecovery()
		}
		kept = append(kept, left)
	}
	// The heads of earlier notices count too, since the device may not have looked since.
	if s.Recovery.Heads = kept; len(kept) == 0 && !s.Recovery.Notice.Diverged {
		for label := range s.Recovery.Marks {
			s.Compared(label)
		}
	}
	state.RetractUnproven(s)
}

// JudgeNotice holds the directory to the notice that this device followed, given a log's record of it. Were
// phones given different ones, the record would show it. Once read, it is monitored like any record.
func JudgeNotice(s *state.State, record Sighting) {
	recorded, err := chain.ParseNotice(record.Opened.Bytes)
	if !s.Recovery.Compared && (err != nil || !recorded.Says(s.Recovery.Notice)) {
		s.Notify(state.Notice{Log: record.Log, Lie: state.LieFinalHead})
	}
	s.Recovery.Compared = true
	s.TouchRecovery()
}
