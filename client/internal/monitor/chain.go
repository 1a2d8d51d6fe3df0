package monitor

import (
	"crypto/sha256"

	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// How a device gets from one log to the next. Three reserved labels link them: the old log names
// its successor, then declares itself sealed (seal.go), and the successor records its final head
// (final.go). docs/security.md says why that leaves a dishonest log nowhere to hide.

// Successor makes sure that the device knows the log after one that has spoken of it.
func Successor() Task {
	answered := false
	return func(r *Round) error {
		switch {
		case len(r.State.Logs) > r.Log.Index+1:
		case r.Log.Cache.Unsupported != nil:
			return r.Log.Cache.Unsupported
		case answered:
			return lied(r.Log, state.LieSuccessor, nil, "it sends users on to a log that it has not introduced")
		default:
			r.askRecord(chain.TopicSuccessor.Label(r.Log.ID), nil)
			r.stageIfWhole(func() { answered = true })
		}
		return nil
	}
}

// RequireArrival checks that a tombstone, unless it is zero, names the round's log.
func (r *Round) RequireArrival(label []byte, tombstone chain.Tombstone) error {
	if requireHeir(r.Log, tombstone.Successor, r.Log.ID) != nil {
		return lied(r.State.Logs[r.Log.Index-1], state.LieSuccessor, label, "a tombstone names another log than the one introduced")
	}
	r.MinSize = max(r.MinSize, tombstone.CopiedBy)
	return nil
}

// askRecord searches for a reserved label, and acts on it if it is there. Any seen is shown the answer first.
func (r *Round) askRecord(label []byte, seen func(Sighting) error) {
	known := r.Log.Contacts[string(label)]
	r.Search(label, Greatest, func(s Sighting) error {
		if s.Versions() < known.Versions {
			return lied(r.Log, state.LieRewritten, label, "a record that it showed before is gone")
		}
		if seen != nil {
			if err := seen(s); err != nil {
				return err
			}
		}
		if s.Absent {
			return nil
		}
		// Until a distinguished entry holds the record, the log could drop it with nobody else the wiser.
		r.Note(label, state.Contact{Watch: s.Watch, Versions: s.Versions()})
		if s.Watch == nil && namesSuccessor(r.Log, label) {
			r.noteAnnounced()
		}
		return r.learnRecord(label, s.Version, s.Value, s.Terminal)
	})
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
	if topic, _ := chain.ParseLabel(s.Label); lieAbout(topic) != state.LieRewritten {
		return nil
	}
	value := kt.Hash(sha256.Sum256(s.Value))
	r.changes = append(r.changes, change{
		allow: func() error {
			if a := r.State.Accounts[string(s.Label)]; a != nil && a.Last.Digest != value {
				return lied(r.Log, state.LieRewritten, s.Label, "a record is not the one that was shown before")
			}
			return nil
		},
		apply: func() {
			if r.State.Accounts[string(s.Label)] == nil && r.Log.History == state.Open {
				a := state.NewAccount(s.Label, r.Log.Index)
				a.Last.Digest = value
				r.State.SetAccount(a)
			}
		},
	})
	return nil
}

// learnSuccessor lets the round go on if the successor is unsupported, since the old log still has
// to be monitored, and still answers for the labels that have not moved.
func (r *Round) learnSuccessor(record []byte) error {
	successor, err := chain.ParseSuccessor(record)
	if err != nil {
		return lied(r.Log, state.LieMalformed, nil, "its successor: "+err.Error())
	}
	if next, err := r.State.Trust.Successor(r.Log.Index+1, successor); err != nil {
		r.Stage(func() { r.Log.Cache.Unsupported = err })
	} else {
		r.changes = append(r.changes, introducing(r.State, r.Log, next))
	}
	return r.nameHeir(sha256.Sum256(successor.Configuration))
}

func introducing(s *state.State, l *state.Log, next *state.Identity) change {
	return change{
		allow: func() error {
			if len(s.Logs) > next.Index {
				return requireHeir(l, next.ID, s.Logs[next.Index].ID)
			}
			if s.Find(next.ID) != nil {
				return lied(l, state.LieSuccessor, nil, "it names itself or an earlier log")
			}
			return requireHeir(l, l.Heir, next.ID)
		},
		apply: func() {
			if len(s.Logs) == next.Index {
				s.Logs = append(s.Logs, &state.Log{Identity: next})
				s.TouchLog(s.Logs[next.Index])
			}
		},
	}
}

// noteAnnounced notes that a distinguished entry holds the log's successor record.
func (r *Round) noteAnnounced() {
	r.Stage(func() {
		r.Log.Announced = true
		r.State.TouchLog(r.Log)
	})
}

// nameHeir compares a round's answers with each other. Its changes are compared only with the state.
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
