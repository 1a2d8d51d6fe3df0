package monitor

import (
	"crypto/sha256"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A recovery never hides a loss. A device whose heads all lead to the trusted ends has seen nothing that
// was lost. Any other compares each label that it knew with the copy, which is version 0 in the new log.
// A copy does not say how old it is, so one that differs is taken to have gone back. A later version
// excuses nothing unless it restores the value, since it may come from a device that slept through the loss.

// ownedMarks returns the last value that the device verified of each label that it owns in the first logs.
// It also tells each account's updates of a version that only a lookup has shown.
func ownedMarks(s *state.State, left int) map[string]state.Mark {
	marks := map[string]state.Mark{}
	for label, a := range s.Accounts {
		if a.Reserved() || !a.Settled || a.Home().Log >= left && a.Home().Copy == state.CopyNone {
			continue
		}
		if latest := a.Writes.Latest; latest.Log < left || latest.Versions == 0 {
			last := s.LastVerified(a, left)
			marks[label] = state.Mark{Last: last, Met: last == latest.Digest}
			if lookedPast(s, a, last) {
				s.Amend(a.Label, func(a *state.Account) { a.Writes.Lose(left) })
			}
			continue
		}
		last := a.Last // an update has been quicker than the ownership
		if unread, ok := a.Writes.Unread(a.Home().Log); ok && a.Home().Log < left {
			last = unread.Content
		}
		marks[label] = state.Mark{Last: state.DigestOf(last)}
	}
	return marks
}

// lookedPast reports whether a lookup may have shown another device's version that an account's updates have yet to meet.
// last is the digest that the device last verified.
func lookedPast(s *state.State, a *state.Account, last kt.Hash) bool {
	w := &a.Writes
	if last == (kt.Hash{}) || slices.Contains(w.Sent, last) {
		return false
	}
	if last != state.DigestOf(w.Latest.Content) {
		return true
	}
	met := w.Latest.Place
	if w.Unseen.Set {
		met = w.Unseen.Value
	}
	// That value may have been put back over one that was sent.
	return len(w.Sent) > 0 && slices.ContainsFunc(s.Logs, func(l *state.Log) bool {
		known := l.Contacts[string(a.Label)]
		return known.Value == last && update.Place{Log: l.Index, Versions: known.Versions}.After(met)
	})
}

// rememberContacts notes the values that were carried into the first log from those that a notice has ended.
func rememberContacts(s *state.State) {
	for label, known := range s.Logs[0].Contacts {
		noted := s.Recovery.Marks[label].Uncompared()
		if a := s.Accounts[label]; a != nil && a.Settled && a.Writes.Latest.Versions > 0 {
			continue // its owner has since verified a value in a log that goes on
		}
		if carried := known.Value != (kt.Hash{}) && known.Versions == 0; carried && !noted && !s.VerifiedAfter(s.Logs[0], label) {
			s.Mark(label, known.Value, false)
		}
	}
}

// turnsOnCopy reports whether only the copy can tell a lost value from one that the owner has since replaced.
func turnsOnCopy(s *state.State, current Sighting) bool {
	m := s.Recovery.Marks[string(current.Label)]
	return m.Uncompared() && current.content().Digest != m.Last && current.Place().After(update.Place{Versions: 1})
}

// CompareCopies clears each marked label whose copy is the value that the device last verified.
// Run it in the first log. The token may not allow reading the copy, or the copy may be erased. A search for the greatest
// version then shows its commitment. If the log will show neither, the doubt stands.
func CompareCopies(queries []*Query) Task {
	return askCopies(queries, func(r *Round, q *Query) bool { return q.Err == nil && turnsOnCopy(r.State, q.Sighting) })
}

// CompareCopiesEarly is CompareCopies for queries that are still under way. It goes by what earlier searches have shown.
func CompareCopiesEarly(queries []*Query) Task {
	return askCopies(queries, func(r *Round, q *Query) bool {
		known := r.Log.Contacts[string(q.Label)]
		return r.State.Recovery.Marks[string(q.Label)].Uncompared() && (known.Versions > 1 || known.Moved() || r.Log.Final != nil)
	})
}

func askCopies(queries []*Query, needed func(*Round, *Query) bool) Task {
	return func(r *Round) error {
		for _, q := range queries {
			if len(r.questions) < searchPage && !q.copyAsked && needed(r, q) {
				if q.Owned {
					r.claimToken(q.Label)
				}
				search := exactly(q.Label, 0)
				if q.copyWithheld {
					search = greatest(q.Label)
				}
				r.ask(&copySearch{search, q})
			}
		}
		return nil
	}
}

// copySearch reads a label's version 0 in a recovered log.
type copySearch struct {
	search
	query *Query
}

func (q *copySearch) judge(r *Round) error {
	r.note(q.label, state.Contact{Watch: q.found.Watch, Ticket: q.found.Ticket})
	return nil
}

func (q *copySearch) refused(r *Round, _ *api.Error) error {
	r.find(q)
	return nil
}

func (q *copySearch) apply(s *state.State, _ *state.Log) {
	mark, shown := s.Recovery.Marks[string(q.label)], q.found.Found != nil && !q.found.Absent
	if q.found.Found == nil && q.version.Set && mark.Copy != (kt.Hash{}) {
		q.query.copyWithheld = true
		return
	}
	q.query.copyAsked = true
	if shown && (q.found.Version == 0 && sha256.Sum256(q.found.Value) == mark.Last || state.CopyPrint(mark.Last, q.found.FirstCommitment) == mark.Copy) {
		s.Compared(string(q.label))
	}
}

// JudgeLosses sets Reverted in each query that shows its label to have gone back. If CompareCopies has
// failed, so do the queries that needed it.
func JudgeLosses(s *state.State, queries []*Query, failure error) {
	for _, q := range queries {
		switch {
		case q.Err != nil:
		case failure != nil && turnsOnCopy(s, q.Sighting):
			q.Fail(failure)
		default:
			judgeValue(s, q)
		}
	}
}

// JudgeDistrust sets Distrusted in each query whose label the user has yet to check. It must follow Doubts.Judge.
func JudgeDistrust(s *state.State, queries []*Query) {
	for _, q := range queries {
		if q.Err == nil {
			state.SeeCurrent(s, q.Label, q.Sighting.content().Digest, q.listed)
			q.Distrusted = Distrusted(s, q.Sighting)
		}
	}
}

// Distrusted reports whether a version is flagged because the user has yet to check its label.
func Distrusted(s *state.State, shown Sighting) bool {
	return state.Distrusts(s, shown.Label, shown.content().Digest)
}

// Reverted is the rule for the flag of every answer, apart from Distrusted and the directory's list (see Doubts). While a label is
// marked, each value that the mark does not trust is flagged. A value that has been flagged stays so, whoever writes it
// again, until its caveat is acknowledged.
func Reverted(s *state.State, shown Sighting) bool {
	return s.Recovery.Suspects(shown.Label, shown.content().Digest) || s.Reverted.Has(shown.Label, shown.Opened.Bytes)
}

// judgeValue takes a label's current value. If the mark suspects it, it gets a caveat, and no update from before the
// recovery may build on it. The label then counts as compared, unless its ownership has an earlier version to read first.
func judgeValue(s *state.State, q *Query) {
	current := q.Sighting
	label, shown := string(current.Label), current.content()
	mark, suspect := s.Recovery.Marks[label], s.Recovery.Suspects(current.Label, shown.Digest)
	if q.Reverted = Reverted(s, current); suspect {
		TellReverted(s, current)
	}
	if suspect && !mark.Met {
		s.Amend(current.Label, func(a *state.Account) { a.Writes.Lose(0) })
	}
	if !mark.Uncompared() {
		return
	}
	if a := s.Accounts[label]; a != nil && a.Home().Copy != state.CopyNone {
		if current.Version > 0 || current.Log.Index != a.Home().Log {
			return // state.TellOwner needs the mark, to tell a loss from a wrong copy
		}
		if suspect { // or the owner would be told of this version twice
			a = a.Clone()
			a.Last = shown
			s.SetAccount(a)
		}
	}
	s.Compared(label)
}

// TellReverted raises the caveat for a label's current value, unless it has been raised since the last notice.
func TellReverted(s *state.State, current Sighting) {
	state.TellReverted(s, state.Notice{
		Log: current.Log, Label: current.Label, Version: current.Version, Value: current.Opened.Bytes,
		Erased: current.Opened.Kind == chain.KindErased,
	})
}
