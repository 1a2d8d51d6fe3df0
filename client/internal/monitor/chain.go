package monitor

import (
	"crypto/sha256"

	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// How a device gets from one log to the next. Three reserved labels link them: the old log names
// its successor, then declares itself sealed (seal.go), and the successor records its final head
// (final.go). docs/specification.md says why that leaves a dishonest log nowhere to hide.

// Successor makes sure that the device knows the log after one that has spoken of it.
func Successor() Task {
	ask := once(func(r *Round) { r.ask(new(successorRecord(r.Log))) })
	return func(r *Round) error {
		switch {
		case len(r.State.Logs) > r.Log.Index+1:
			return nil
		case r.Log.Cache.Unsupported != nil:
			return r.Log.Cache.Unsupported
		}
		if err := ask(r); err != nil || !r.Empty() {
			return err
		}
		return lied(r.Log, state.LieSuccessor, nil, "it sends users on to a log that it has not introduced")
	}
}

// Premature reports whether a device has no duty yet in a log that it knows of. No distinguished entry names it, so other
// phones need not know of it, and no seal can send one there without a caveat. Nor has a tombstone led this device there.
func Premature(s *state.State, log int) bool {
	if log == 0 || log < len(s.Logs)-1 {
		return false
	}
	before := s.Logs[log-1]
	record := s.Accounts[string(chain.TopicSuccessor.Label(before.ID))]
	if before.Final != nil || before.ExpectedFinal() > 0 || record == nil || s.Unfinished(s.Logs[log]) {
		return false
	}
	t, last := record.Track(before.Index), before.Verifier.RightmostDistinguished(before.View)
	return t != nil && t.Owner != nil && last.Set && t.Owner.Verified() == last && !t.Owner.ExistedAt(last.Value)
}

// requireArrival checks that a tombstone, unless it is zero, names the round's log.
func (r *Round) requireArrival(label []byte, tombstone chain.Tombstone) error {
	if requireHeir(r.Log, tombstone.Successor, r.Log.ID) != nil {
		return lied(r.State.Logs[r.Log.Index-1], state.LieSuccessor, label, "a tombstone names another log than the one introduced")
	}
	r.MinSize = max(r.MinSize, tombstone.CopiedBy)
	return nil
}

// recordSearch looks for a reserved label, and acts on it if it is there.
type recordSearch struct {
	search
	known uint64 // how many versions the log has shown before
}

func record(l *state.Log, label []byte) recordSearch {
	return recordSearch{greatest(label), l.Contacts[string(label)].Versions}
}

func successorRecord(l *state.Log) recordSearch { return record(l, chain.TopicSuccessor.Label(l.ID)) }

func (q *recordSearch) judge(r *Round) error {
	s := q.found
	if s.Versions() < q.known {
		return lied(r.Log, state.LieRewritten, q.label, "a record that it showed before is gone")
	}
	if s.Absent {
		return nil
	}
	// Until a distinguished entry holds the record, the log could drop it with nobody else the wiser.
	r.note(q.label, state.Contact{Watch: s.Watch, Versions: s.Versions()})
	if s.Watch == nil && namesSuccessor(r.Log, q.label) {
		r.find(announced{})
	}
	return r.learnRecord(q.label, s.Version, s.Value, s.Terminal)
}

func namesSuccessor(l *state.Log, label []byte) bool {
	topic, about := chain.ParseLabel(label)
	return topic == chain.TopicSuccessor && about == l.ID
}

// learnRecord acts on a version of a reserved label, which the entry at holds.
func (r *Round) learnRecord(label []byte, version kt.Version, stored []byte, at kt.Position) error {
	topic, about := chain.ParseLabel(label)
	if version > 0 {
		return lied(r.Log, lieAbout(topic), label, "a reserved label has a second version")
	}
	value, err := open(r.Log, label, stored)
	switch {
	case err != nil:
		return err
	case namesSuccessor(r.Log, label):
		return r.learnSuccessor(value.Bytes)
	case topic == chain.TopicFinal:
		return r.learnFinal(about, value.Bytes, at)
	}
	return nil
}

func lieAbout(topic chain.Topic) state.Lie {
	switch topic {
	case chain.TopicSuccessor:
		return state.LieSuccessor
	case chain.TopicSealed, chain.TopicFinal:
		return state.LieFinalHead
	default:
		return state.LieRewritten
	}
}

// keepRecord holds the directory to a record that the app has read. Its copies in later logs must be
// the same, and the device monitors it as an owner, as it does those that link the logs in any case.
func (r *Round) keepRecord(s Sighting) error {
	if err := r.learnRecord(s.Label, s.Version, s.Value, s.Terminal); err != nil {
		return err
	}
	if topic, _ := chain.ParseLabel(s.Label); lieAbout(topic) == state.LieRewritten {
		r.find(recordRead{s.Label, sha256.Sum256(s.Value)})
	}
	return nil
}

// recordRead is the claim that a record has some value.
type recordRead struct {
	label  []byte
	digest kt.Hash
}

func (f recordRead) admit(s *state.State, l *state.Log) error {
	if a := s.Accounts[string(f.label)]; a != nil && a.Last.Digest != f.digest {
		return lied(l, state.LieRewritten, f.label, "a record is not the one that was shown before")
	}
	return nil
}

func (f recordRead) apply(s *state.State, l *state.Log) {
	if s.Accounts[string(f.label)] == nil && l.History == state.Open {
		a := state.NewAccount(f.label, l.Index)
		a.Last.Digest = f.digest
		s.SetAccount(a)
	}
}

// learnSuccessor lets the round go on if the successor is unsupported, since the old log still has
// to be monitored, and still answers for the labels that have not moved.
func (r *Round) learnSuccessor(record []byte) error {
	successor, err := chain.ParseSuccessor(record)
	if err != nil {
		return lied(r.Log, state.LieMalformed, nil, "its successor: "+err.Error())
	}
	if next, err := r.State.Trust.Successor(r.Log.Index+1, successor); err != nil {
		r.find(unsupported{err})
	} else {
		r.find(introduced{next})
	}
	return r.nameHeir(sha256.Sum256(successor.Configuration))
}

// unsupported is the finding that this app cannot follow a log's successor.
type unsupported struct{ why error }

func (f unsupported) apply(_ *state.State, l *state.Log) { l.Cache.Unsupported = f.why }

// introduced is the claim that a log has this successor.
type introduced struct{ next *state.Identity }

func (f introduced) admit(s *state.State, l *state.Log) error {
	if len(s.Logs) > f.next.Index {
		return requireHeir(l, f.next.ID, s.Logs[f.next.Index].ID)
	}
	if s.Find(f.next.ID) != nil {
		return lied(l, state.LieSuccessor, nil, "it names itself or an earlier log")
	}
	return requireHeir(l, l.Heir, f.next.ID)
}

func (f introduced) apply(s *state.State, _ *state.Log) {
	if len(s.Logs) == f.next.Index {
		s.Logs = append(s.Logs, &state.Log{Identity: f.next})
		s.TouchLog(s.Logs[f.next.Index])
	}
}

// announced is the finding that a distinguished entry holds a log's successor record.
type announced struct{}

func (announced) apply(s *state.State, l *state.Log) {
	l.Announced = true
	s.TouchLog(l)
}

// nameHeir compares a round's answers with each other. Its claims are compared only with the state.
func (r *Round) nameHeir(heir kt.Hash) error {
	earlier := r.heir
	r.heir = heir
	return requireHeir(r.Log, earlier, heir)
}

// requireHeir compares the successor that a seal or a tombstone names with the one introduced.
func requireHeir(l *state.Log, named, introduced kt.Hash) error {
	if named != introduced && named != (kt.Hash{}) {
		return lied(l, state.LieSuccessor, nil, "it has named two different logs")
	}
	return nil
}
