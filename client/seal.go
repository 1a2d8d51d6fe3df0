package client

import (
	"context"
	"errors"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Pin is a sealed log's final head, as the app ships it. A device then accepts no other end to that
// log, and so no other successor, whoever holds the log's signing key. A pin also confirms the seal
// of a log that did not announce its successor. "keyferry migrate seal" prints all three fields.
type Pin struct {
	Log  kt.Hash // the hash of its configuration
	Size kt.Size
	Root kt.Hash
}

// aim is what a survey is for.
type aim int

const (
	aimHead      aim = iota // one search, and most of its answer is the same for every phone
	aimSuccessor            // also ask whom the log has named
)

// survey asks a log whether it is sealed, unless that is already proven.
func (c *Client) survey(ctx context.Context, log int, e effort, a aim) error {
	done := false
	return ignoreRetired(c.work(ctx, log, e, func(r *round) error {
		if done || r.basis.Final != nil {
			return nil
		}
		r.askSeal()
		if a == aimSuccessor && (len(c.logs) == log+1 || !r.log.announced) {
			r.askRecord(chain.TopicSuccessor.Label(r.log.ID), func() {})
		}
		r.stageIfWhole(func() { done = true })
		return nil
	}))
}

// expectSeal looks for the seal that a reply hints at. The hint is unsigned, so it only saves time:
// without it, an old head or an absence makes the client look for the seal all the same.
func (r *round) expectSeal(ctx context.Context, results []api.BatchResult) error {
	hinted := slices.ContainsFunc(results, func(result api.BatchResult) bool { return result.Sealed })
	if !hinted || r.basis.Final != nil || r.asksSeal || r.basis.AnyAge {
		return nil
	}
	err := r.c.survey(ctx, r.log.Index, effortLookup, aimSuccessor)
	l, _ := r.c.snapshot(r.log.Index)
	r.basis.Final = l.final
	return err
}

// askSeal searches for the seal, unless it is already proven. It becomes the round's first
// question: the answers after it may then be at the final head, however old that is.
func (r *round) askSeal() {
	if r.basis.Final != nil || r.asksSeal {
		return
	}
	label, expected := chain.TopicSealed.Label(r.log.ID), r.log.expectedFinal().size
	request := kt.SearchRequest{Last: r.last(), Label: label}
	r.asksSeal, r.minSize = true, max(r.minSize, expected)
	r.questions = slices.Insert(r.questions, 0, question{
		request: api.Request{Op: api.OpSearch, Body: request.Encode()}, label: label,
		check: func(reply *api.Reply) (*kt.View, error) {
			found, err := readSearch(reply, func(absent bool) (*kt.Found, error) {
				if absent {
					return r.log.verifier.Search(r.basis, request, reply.Body, true)
				}
				return r.log.verifier.Final(r.basis, label, reply.Body)
			})
			switch {
			case err != nil:
				return nil, err
			case !found.Absent:
				return found.View, r.learnSeal(label, found)
			case expected > 0:
				return found.View, r.log.lied(LieFinalHead, nil, "it runs on past the final head that is known of it")
			}
			r.stage(func() { r.log.unsealed = max(r.log.unsealed, found.View.Size()) })
			return found.View, nil
		},
	})
}

// acceptUnsealed takes a proof that a log had no seal at a head, if one came with an absence.
// It is only a shortcut: given anything else, the client asks for the seal itself.
func (r *round) acceptUnsealed(view *kt.View, short []byte) {
	if len(short) == 0 || r.basis.Final != nil || r.log.expectedFinal().size > 0 {
		return
	}
	response, err := kt.ExpandSearch(short, nil, api.MaxRequest)
	if err != nil {
		return
	}
	basis, request := r.basis, kt.SearchRequest{Last: view.Size(), Label: chain.TopicSealed.Label(r.log.ID)}
	basis.View = view
	found, err := r.log.verifier.Search(basis, request, response, true)
	if err == nil && found.Absent && pointOf(found.View.Head()) == pointOf(view.Head()) {
		r.stage(func() { r.log.unsealed = max(r.log.unsealed, view.Size()) })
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

func (c *Client) sealing(l *logState, final *kt.SignedRoot, heir kt.Hash) change {
	return change{
		allow: func() error {
			switch {
			case l.view.Size() > final.Size || l.final != nil && pointOf(*l.final) != pointOf(*final):
				return l.lied(LieFinalHead, nil, "it signed a head after its final one")
			case l.pin.size > 0 && l.pin != pointOf(*final):
				return l.lied(LieFinalHead, nil, "its final head is not the one that the app ships")
			case l.recorded != nil && pointOf(*l.recorded) != pointOf(*final):
				return l.twoFinalHeads(*final, *l.recorded)
			case len(c.logs) > l.Index+1:
				return l.requireHeir(heir, c.logs[l.Index+1].ID)
			}
			return nil
		},
		apply: func() {
			l.final, l.heir, l.confirmed = final, heir, l.confirmed || l.recorded != nil
			c.touchLog(l)
		},
	}
}

// expectedFinal returns the head at which the app or a later log says that this log ends, or zero.
func (l *logState) expectedFinal() point {
	if l.pin.size == 0 && l.recorded != nil {
		return pointOf(*l.recorded)
	}
	return l.pin
}

// unconfirmed reports a seal that other phones may never have had cause to notice.
func (l *logState) unconfirmed() bool { return l.final != nil && !l.announced && l.pin.size == 0 }

// judgedUnconfirmed reports an unconfirmed seal of a log that has nothing more to show.
func (l *logState) judgedUnconfirmed() bool { return l.history != HistoryOpen && l.unconfirmed() }

// unconfirmedBefore reports whether a log's answers rest on an unconfirmed seal. Client.mu must be held.
func (c *Client) unconfirmedBefore(log int) bool {
	return slices.ContainsFunc(c.logs[:min(log, len(c.logs))], (*logState).unconfirmed)
}

// restsOnUnconfirmed is unconfirmedBefore, once each earlier log has had the chance to confirm its seal. The
// device may last have seen the successor record before a distinguished entry held it.
func (c *Client) restsOnUnconfirmed(ctx context.Context, log int) bool {
	for before := range log {
		// A log that fails here stays unconfirmed, and Monitor meets the same failure.
		_ = c.work(ctx, before, effortLookup, func(r *round) error {
			if l := r.log; l.unconfirmed() && l.history == HistoryOpen && !l.sealExamined {
				r.minSize = max(r.minSize, l.final.Size)
				r.askRecord(chain.TopicSuccessor.Label(l.ID), func() { l.sealExamined = true })
			}
			return nil
		})
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unconfirmedBefore(log)
}

// qualified sets Unconfirmed in an answer, or in the winner of a conflict.
func (c *Client) qualified(ctx context.Context, answer Answer, err error) (Answer, error) {
	subject := &answer
	if conflict, ok := errors.AsType[*ConflictError](err); ok {
		subject = &conflict.Winner
	}
	subject.Unconfirmed = subject.Log.Index > 0 && c.restsOnUnconfirmed(ctx, subject.Log.Index)
	return answer, err
}
