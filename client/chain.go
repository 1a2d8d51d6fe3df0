package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// How a client gets from one log to the next. Three reserved labels link them: the old log names
// its successor, then declares itself sealed (seal.go), and the successor records its final head
// (final.go). docs/security.md says why that leaves a dishonest log nowhere to hide.

// ErrUnsupported reports that the directory is moving to a log which this app cannot verify, such as
// one with a newer cipher suite. It is no alarm. Labels that have moved need a newer app.
var ErrUnsupported = errors.New("the directory's next log needs a newer app")

// askRecord searches for a reserved label, and acts on it if it is there.
func (r *round) askRecord(label []byte, answered func()) {
	known := r.log.contacts[string(label)]
	r.search(label, greatest, func(found *kt.Found) error {
		r.stage(answered)
		switch {
		case versionsIn(found) < known.versions:
			return r.log.lied(LieRewritten, label, "a record that it showed before is gone")
		case found.Absent:
			return nil
		}
		// Until a distinguished entry holds the record, the log could drop it with nobody else the wiser.
		r.noteContact(label, contact{watch: found.Watch, versions: versionsIn(found)})
		if found.Watch == nil && r.log.isSuccessorLabel(label) {
			r.noteAnnounced()
		}
		return r.learnRecord(label, found.Version, found.Value, found.Terminal)
	})
}

func (l Log) isSuccessorLabel(label []byte) bool {
	topic, about := chain.ParseLabel(label)
	return topic == chain.TopicSuccessor && about == l.ID
}

// learnRecord acts on a version of a reserved label, which the entry at holds.
func (r *round) learnRecord(label []byte, version kt.Version, stored []byte, at kt.Position) error {
	topic, about := chain.ParseLabel(label)
	if version > 0 {
		return r.log.lied(lieAbout(topic), label, "a reserved label has a second version")
	}
	value, err := r.log.open(label, stored)
	switch {
	case err != nil:
		return err
	case r.log.isSuccessorLabel(label):
		return r.learnSuccessor(value.Bytes)
	case topic == chain.TopicFinal:
		return r.learnFinal(about, value.Bytes, at)
	}
	return nil
}

func lieAbout(topic chain.Topic) Lie {
	switch topic {
	case chain.TopicSuccessor:
		return LieSuccessor
	case chain.TopicSealed, chain.TopicFinal:
		return LieFinalHead
	default:
		return LieRewritten
	}
}

// keepRecord holds the directory to a record that Record has read. Its copies in later logs must be
// the same, and the device monitors it as an owner, as it does those that link the logs in any case.
func (r *round) keepRecord(label []byte, found *kt.Found) error {
	if err := r.learnRecord(label, found.Version, found.Value, found.Terminal); err != nil {
		return err
	}
	if topic, _ := chain.ParseLabel(label); lieAbout(topic) != LieRewritten {
		return nil
	}
	value := digest(found.Value)
	r.changes = append(r.changes, change{
		allow: func() error {
			if a := r.c.accounts[string(label)]; a != nil && a.last.Digest != value {
				return r.log.lied(LieRewritten, label, "a record is not the one that was shown before")
			}
			return nil
		},
		apply: func() {
			if r.c.accounts[string(label)] == nil && r.log.history == HistoryOpen {
				a := newAccount(label, r.log.Index)
				a.last.Digest = value
				r.c.setAccount(a)
			}
		},
	})
	return nil
}

// learnSuccessor lets the round go on if the successor is unsupported, since the old log still has
// to be monitored, and still answers for the labels that have not moved.
func (r *round) learnSuccessor(record []byte) error {
	successor, err := chain.ParseSuccessor(record)
	if err != nil {
		return r.log.lied(LieMalformed, nil, "its successor: "+err.Error())
	}
	if next, err := r.c.supported(r.log.Index+1, record); err != nil {
		r.stage(func() { r.log.unsupported = err })
	} else {
		r.changes = append(r.changes, r.c.introducing(r.log, next))
	}
	return r.nameHeir(sha256.Sum256(successor.Configuration))
}

// supported returns the endpoint that a successor record describes, or an ErrUnsupported.
func (c *Client) supported(index int, record []byte) (*endpoint, error) {
	next, err := c.introduced(index, record)
	if err != nil {
		// The cause is not wrapped, since it would read as a malformed answer.
		return nil, fmt.Errorf("%w: %s", ErrUnsupported, err.Error())
	}
	if longest := chain.LongestWindow(c.first.config); next.config.Window > longest {
		return nil, fmt.Errorf("%w: its monitoring window is %v, and this app allows %v", ErrUnsupported, next.config.Window, longest)
	}
	return next, nil
}

func (c *Client) introducing(l *logState, next *endpoint) change {
	return change{
		allow: func() error {
			if len(c.logs) > next.Index {
				return l.requireHeir(next.ID, c.logs[next.Index].ID)
			}
			if c.find(next.ID) != nil {
				return l.lied(LieSuccessor, nil, "it names itself or an earlier log")
			}
			return l.requireHeir(l.heir, next.ID)
		},
		apply: func() {
			if len(c.logs) == next.Index {
				c.logs = append(c.logs, &logState{endpoint: next})
				c.touchLog(c.logs[next.Index])
			}
		},
	}
}

// find returns the log with this name, or nil. Client.mu must be held.
func (c *Client) find(id kt.Hash) *logState {
	if i := slices.IndexFunc(c.logs, func(l *logState) bool { return l.ID == id }); i >= 0 {
		return c.logs[i]
	}
	return nil
}

// noteAnnounced notes that a distinguished entry holds the log's successor record.
func (r *round) noteAnnounced() {
	r.stage(func() {
		r.log.announced = true
		r.c.touchLog(r.log)
	})
}

// nameHeir compares a round's answers with each other. Its changes are compared only with the state.
func (r *round) nameHeir(heir kt.Hash) error {
	earlier := r.heir
	r.heir = heir
	return r.log.requireHeir(earlier, heir)
}

// requireHeir compares the successor that a seal or a tombstone names with the one introduced.
func (l Log) requireHeir(named, introduced kt.Hash) error {
	if named != introduced && named != (kt.Hash{}) {
		return l.lied(LieSuccessor, nil, "it has named two different logs")
	}
	return nil
}

// successor makes sure that the client knows the log after one that has spoken of it.
func (c *Client) successor(ctx context.Context, log int) error {
	answered := false
	return ignoreRetired(c.work(ctx, log, effortLookup, func(r *round) error {
		switch {
		case len(c.logs) > log+1:
		case r.log.unsupported != nil:
			return r.log.unsupported
		case answered:
			return r.log.lied(LieSuccessor, nil, "it sends users on to a log that it has not introduced")
		default:
			r.askRecord(chain.TopicSuccessor.Label(r.log.ID), func() { answered = true })
		}
		return nil
	}))
}
