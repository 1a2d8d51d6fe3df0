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

// rememberOwned notes the last value that the device verified of each label that it owns in the first logs.
func rememberOwned(s *state.State, left int) {
	for label, a := range s.Accounts {
		if a.Reserved() || !a.Settled || a.Home().Log >= left && a.Home().Copy == state.CopyNone {
			continue
		}
		if latest := a.Writes.Latest; latest.Log < left || latest.Versions == 0 {
			last := s.LastVerified(a, left)
			if s.Doubt(label, last); lookedPast(s, a, last) {
				s.Amend(a.Label, func(a *state.Account) { a.Writes.Lose(left) })
			}
			s.Amend(a.Label, func(a *state.Account) { a.Writes.Outlast(last) })
			continue
		}
		last := a.Last // an update has been quicker than the ownership
		if unread, ok := a.Writes.Unread(a.Home().Log); ok && a.Home().Log < left {
			last = unread.Content
		}
		s.Doubt(label, state.DigestOf(last))
	}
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
		_, noted := s.Recovery.Former[label]
		if a := s.Accounts[label]; a != nil && a.Settled && a.Writes.Latest.Versions > 0 {
			continue // its owner has since verified a value in a log that goes on
		}
		if carried := known.Value != (kt.Hash{}) && known.Versions == 0; carried && !noted && !s.VerifiedAfter(s.Logs[0], label) {
			s.SetFormer(label, known.Value)
		}
	}
}

// turnsOnCopy reports whether only the copy can tell a lost value from one that the owner has since replaced.
func turnsOnCopy(s *state.State, current Sighting) bool {
	former, doubted := s.Recovery.Former[string(current.Label)]
	told := s.Accounts[string(current.Label)] != nil && s.Reverted.In(s.Logs[0].ID, current.Label) // of the copy, as its owner read it
	return doubted && !told && current.content().Digest != former && current.Place().After(update.Place{Versions: 1})
}

// CompareCopies ends the doubt about each label whose copy is the value that the device last verified.
// It is for the first log. A copy that the log will not show leaves the doubt standing.
func CompareCopies(queries []*Query) Task {
	return askCopies(queries, func(r *Round, q *Query) bool { return q.Err == nil && turnsOnCopy(r.State, q.Sighting) })
}

// CompareCopiesEarly is CompareCopies for queries that are still under way. It goes by what earlier searches have shown.
func CompareCopiesEarly(queries []*Query) Task {
	return askCopies(queries, func(r *Round, q *Query) bool {
		_, doubted := r.State.Recovery.Former[string(q.Label)]
		known := r.Log.Contacts[string(q.Label)]
		return doubted && (known.Versions > 1 || known.Moved() || r.Log.Final != nil)
	})
}

func askCopies(queries []*Query, needed func(*Round, *Query) bool) Task {
	return func(r *Round) error {
		for _, q := range queries {
			if len(r.questions) < searchPage && !q.copyAsked && needed(r, q) {
				if q.Owned {
					r.claimToken(q.Label)
				}
				r.ask(&copySearch{exactly(q.Label, 0), q})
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
	r.note(q.label, state.Contact{Watch: q.found.Watch})
	return nil
}

func (q *copySearch) refused(r *Round, _ *api.Error) error {
	r.find(q)
	return nil
}

func (q *copySearch) apply(s *state.State, _ *state.Log) {
	q.query.copyAsked = true
	if shown := q.found.Found != nil && !q.found.Absent; shown && sha256.Sum256(q.found.Value) == s.Recovery.Former[string(q.label)] {
		s.DropFormer(string(q.label))
	}
}

// awaitsCopy reports whether the device owns a label, and has yet to read its version 0.
func awaitsCopy(s *state.State, label []byte) bool {
	a := s.Accounts[string(label)]
	return a != nil && !a.Reserved() && a.Home().Copy != state.CopyNone
}

// JudgeOwned takes what monitoring has shown of the owned labels, since the lookup token may not cover them.
func JudgeOwned(s *state.State, owned []Sighting, flagged Flagged) {
	for _, current := range owned {
		if q := (&Query{Label: current.Label, Sighting: current}); !turnsOnCopy(s, current) {
			judgeValue(s, q)
			flagged.Add(q)
		}
	}
}

// LeftInDoubt reports whether an owned label that is in doubt has left the log in which monitoring saw it, as it
// does if that log retires during the call. Its caveat waits for the next log's copy.
func LeftInDoubt(s *state.State, owned map[int][]Sighting) bool {
	for log, seen := range owned {
		for _, current := range seen {
			_, doubted := s.Recovery.Former[string(current.Label)]
			if a := s.Accounts[string(current.Label)]; doubted && a != nil && !a.LivesIn(log) {
				return true
			}
		}
	}
	return false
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

// Flagged has the labels whose doubt one call has turned into a caveat, each with the number of the notice that it was
// judged under. The doubt stands until the app is given that flag, since the call may yet fail or die, and the next value
// that the app is given may be an edit of the revived one.
type Flagged map[string]uint64

// Add takes a query that has been judged.
func (f Flagged) Add(q *Query) {
	if q.flaggedUnder != 0 {
		f[string(q.Label)] = q.flaggedUnder
	}
}

// EndDoubts is for a call that is returning. It must not be stored before that call has returned.
func (f Flagged) EndDoubts(s *state.State) {
	for label, notice := range f {
		if notice == s.Recovery.Number() {
			s.DropFormer(label)
		}
	}
}

// Supersede is for a latest value that the app has passed to Replace. If its caveat is waiting the app has
// had the flag, though the process that gave it may have ended before the end of the doubt was stored.
func Supersede(s *state.State, label, value []byte) {
	if _, doubted := s.Recovery.Former[string(label)]; doubted && s.Reverted.Has(label, value) {
		s.DropFormer(string(label))
	}
}

// judgeValue raises the caveat if a query shows its label to have gone back. It sets Reverted if such a
// caveat is waiting to be acknowledged, or is yet to come.
func judgeValue(s *state.State, q *Query) {
	current := q.Sighting
	label, awaitsCopy := string(current.Label), awaitsCopy(s, current.Label)
	former, doubted := s.Recovery.Former[label]
	owner := s.Accounts[label]
	own := owner != nil && owner.Writes.Wrote(update.Version{Place: current.Place(), Content: current.content()}) // saved since the recovery
	switch shown := current.content(); {
	case !doubted:
	case awaitsCopy && (current.Version > 0 || current.Log.Index != s.Accounts[label].Home().Log):
		q.Reverted = shown.Digest != former && !own // Monitor will tell the owner of every version
	case own && s.Reverted.In(s.Logs[0].ID, current.Label), shown.Kind != update.Absent && shown.Digest == former:
		s.DropFormer(label)
	default:
		q.flaggedUnder = s.Recovery.Number()
		TellReverted(s, current)
		if owner != nil && !owner.Writes.SentAfter(former, shown) {
			s.Amend(current.Label, func(a *state.Account) { a.Writes.Lose(0) })
		}
		if awaitsCopy { // or the owner would be told twice
			a := s.Accounts[label].Clone()
			a.Last = shown
			s.SetAccount(a)
		}
	}
	q.Reverted = q.Reverted || s.Reverted.Has(current.Label, current.Opened.Bytes)
}

// TellReverted raises the caveat for a label's current value, unless it is waiting to be acknowledged.
func TellReverted(s *state.State, current Sighting) {
	if !s.Reverted.Has(current.Label, current.Opened.Bytes) {
		s.Notify(state.Notice{
			Log: current.Log, Label: current.Label, Version: current.Version, Value: current.Opened.Bytes,
			Erased: current.Opened.Kind == chain.KindErased, Caveat: state.CaveatReverted,
		})
	}
}
