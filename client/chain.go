package client

import (
	"bytes"
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// How a client gets from one log to the next. Three reserved labels link them: the old log names
// its successor, then declares itself sealed, and the successor records its final head.

// aim is what a survey is for.
type aim int

const (
	aimHead      aim = iota // one search, and most of its answer is the same for every phone
	aimSuccessor            // also ask whom the log has named
	aimSeal                 // also take a replica that shows no seal to be behind
)

// survey asks a log whether it is sealed, unless that is already proven.
func (c *Client) survey(ctx context.Context, log int, e effort, a aim) error {
	done := false
	return ignoreRetired(c.work(ctx, log, e, func(r *round) error {
		if done || r.basis.Final != nil {
			return nil
		}
		if r.askSeal(); a != aimHead && len(c.logs) == log+1 {
			r.askRecord(chain.TopicSuccessor.Label(r.log.ID), func() {})
		}
		r.stageIfWhole(func() { done = true })
		r.reviews = append(r.reviews, func() error {
			if a == aimSeal && r.basis.Final == nil {
				return r.abandon(api.Errorf(api.Behind, "one replica says that the log is sealed, and another has no seal"))
			}
			return nil
		})
		return nil
	}))
}

// expectSeal proves the seal that a reply announces, or fails. Only then is an old head acceptable,
// and until then an answer at the final head would pass for a current one.
func (r *round) expectSeal(ctx context.Context, results []api.BatchResult) error {
	announced := slices.ContainsFunc(results, func(result api.BatchResult) bool { return result.Sealed })
	if !announced || r.basis.Final != nil || r.asksSeal || r.basis.AnyAge {
		return nil
	}
	err := r.c.survey(ctx, r.log.Index, effortLookup, aimSeal)
	l, _ := r.c.snapshot(r.log.Index)
	r.basis.Final = l.final
	return err
}

// askSeal searches for the seal, unless it is already proven. It must be the round's first
// question: the answers after it may then be at the final head, however old that is.
func (r *round) askSeal() {
	if r.basis.Final != nil {
		return
	}
	label := chain.TopicSealed.Label(r.log.ID)
	q := r.search(label, greatest, func(*kt.Found) error { return nil })
	checkAbsence := q.check
	r.asksSeal, q.check = true, func(reply *api.Reply) (*kt.View, error) {
		if reply.Absent {
			return checkAbsence(reply)
		}
		found, err := r.log.verifier.Final(r.basis, label, reply.Body)
		if err != nil {
			return nil, err
		}
		return found.View, r.learnSeal(label, found)
	}
}

func (r *round) learnSeal(label []byte, found *kt.Found) error {
	value, err := r.log.open(label, found.Value)
	if err != nil || len(value.Bytes) != len(kt.Hash{}) || kt.Hash(value.Bytes) == (kt.Hash{}) {
		return r.log.lied(LieMalformed, label, "the seal does not name a successor")
	}
	final := found.View.Head()
	r.basis.Final = &final
	r.changes = append(r.changes, r.c.sealing(r.log, &final, kt.Hash(value.Bytes)))
	return r.nameHeir(kt.Hash(value.Bytes))
}

// nameHeir compares a round's answers with each other. Its changes are compared only with the state.
func (r *round) nameHeir(heir kt.Hash) error {
	earlier := r.heir
	r.heir = heir
	return r.log.requireHeir(earlier, heir)
}

func (c *Client) sealing(l *logState, final *kt.SignedRoot, heir kt.Hash) change {
	return change{
		allow: func() error {
			if l.view.Size() > final.Size || l.final != nil && pointOf(*l.final) != pointOf(*final) {
				return l.lied(LieFinalHead, nil, "it signed a head after its final one")
			}
			if len(c.logs) > l.Index+1 {
				return l.requireHeir(heir, c.logs[l.Index+1].ID)
			}
			return nil
		},
		apply: func() {
			l.final, l.heir = final, heir
			c.touchLog(l)
		},
	}
}

// requireHeir compares the successor that a seal or a tombstone names with the one introduced.
func (l Log) requireHeir(named, introduced kt.Hash) error {
	if named != introduced && named != (kt.Hash{}) {
		return l.lied(LieSuccessor, nil, "it has named two different logs")
	}
	return nil
}

// askRecord searches for a reserved label that links two logs, and acts on it if it is there.
func (r *round) askRecord(label []byte, answered func()) {
	r.search(label, greatest, func(found *kt.Found) error {
		if r.stage(answered); found.Absent {
			return nil
		}
		return r.learnRecord(label, found.Version, found.Value)
	})
}

// learnRecord acts on a log's successor, or on its predecessor's final head.
func (r *round) learnRecord(label []byte, version kt.Version, stored []byte) error {
	lie, learn := LieFinalHead, r.learnFinal
	if bytes.Equal(label, chain.TopicSuccessor.Label(r.log.ID)) {
		lie, learn = LieSuccessor, r.learnSuccessor
	}
	if version > 0 {
		return r.log.lied(lie, label, "a reserved label has a second version")
	}
	value, err := r.log.open(label, stored)
	if err != nil {
		return err
	}
	return learn(value.Bytes)
}

func (r *round) learnSuccessor(record []byte) error {
	next, err := r.c.introduced(r.log.Index+1, record)
	if err != nil {
		return r.log.lied(LieMalformed, nil, "its successor: "+err.Error())
	}
	r.changes = append(r.changes, r.c.introducing(r.log, next))
	return r.nameHeir(next.ID)
}

func (c *Client) introducing(l *logState, next *endpoint) change {
	return change{
		allow: func() error {
			if len(c.logs) > next.Index {
				return l.requireHeir(next.ID, c.logs[next.Index].ID)
			}
			if slices.ContainsFunc(c.logs, func(earlier *logState) bool { return earlier.ID == next.ID }) {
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

// learnFinal compares the recorded final head with the one that this client was shown. A client that
// has yet to see the seal leaves that to confirm.
func (r *round) learnFinal(record []byte) error {
	recorded, err := chain.ParseFinal(record)
	if err != nil {
		return r.log.lied(LieMalformed, nil, "its predecessor's final head: "+err.Error())
	}
	previous := func() *logState { return r.c.logs[r.log.Index-1] }
	r.changes = append(r.changes, change{
		allow: func() error { return previous().requireFinal(recorded) },
		apply: func() {
			if l := previous(); l.final != nil && !l.confirmed {
				l.confirmed = true
				r.c.touchLog(l)
			}
		},
	})
	return nil
}

func (l *logState) requireFinal(recorded kt.SignedRoot) error {
	own := l.head()
	if own.Size < recorded.Size && !own.Sealed || pointOf(own.SignedRoot) == pointOf(recorded) {
		return nil
	}
	lie := l.lied(LieFinalHead, nil, "its successor records another final head than this device was shown")
	if own.Size == recorded.Size && l.config.VerifyHead(recorded) == nil {
		lie.Evidence = l.forked(own.Size, exhibit{head: own.SignedRoot}, exhibit{head: recorded}).Evidence
	}
	return lie
}
