package monitor

import (
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Refresh asks a log whether it is sealed, unless that is already proven. That is one search, and most of
// its answer is the same for every phone.
func Refresh() Task { return Once((*Round).AskSeal) }

// Survey is Refresh, and also asks whom the log has named, unless that is known and announced.
func Survey() Task {
	return Once(func(r *Round) {
		if r.AskSeal(); r.asksSeal && (len(r.State.Logs) == r.Log.Index+1 || !r.Log.Announced) {
			r.askRecord(chain.TopicSuccessor.Label(r.Log.ID), nil)
		}
	})
}

// ExamineSeal gives a log the chance to confirm its seal. The device may last have seen the successor record
// before a distinguished entry held it.
func ExamineSeal(r *Round) error {
	if l := r.Log; l.Unconfirmed() && l.History == state.Open && !l.Cache.SealExamined {
		r.MinSize = max(r.MinSize, l.Final.Size)
		r.askRecord(chain.TopicSuccessor.Label(l.ID), nil)
		r.stageIfWhole(func() { l.Cache.SealExamined = true })
	}
	return nil
}

// HintsAtSeal reports whether a reply speaks of a seal that the round neither knows nor asks for. The hint is
// unsigned, so it only saves time: without it, an old head or an absence makes the device look all the same.
func (r *Round) HintsAtSeal(results []api.BatchResult) bool {
	return r.Basis.Final == nil && !r.asksSeal && !r.Basis.AnyAge &&
		slices.ContainsFunc(results, func(result api.BatchResult) bool { return result.Sealed })
}

// AskSeal searches for the seal, unless it is already proven. It becomes the round's first
// question: the answers after it may then be at the final head, however old that is.
func (r *Round) AskSeal() {
	if r.Basis.Final != nil || r.asksSeal {
		return
	}
	label, expected := chain.TopicSealed.Label(r.Log.ID), r.Log.ExpectedFinal()
	request := kt.SearchRequest{Last: r.Basis.View.Size(), Label: label}
	r.asksSeal, r.MinSize = true, max(r.MinSize, expected)
	r.Questions = slices.Insert(r.Questions, 0, Question{
		Request: api.Request{Op: api.OpSearch, Body: request.Encode()}, Label: label,
		Check: func(reply *api.Reply) (*kt.View, error) {
			found, err := readSearch(reply, func(absent bool) (*kt.Found, error) {
				if absent {
					return r.Log.Verifier.Search(r.Basis, request, reply.Body, true)
				}
				return r.Log.Verifier.Final(r.Basis, label, reply.Body)
			})
			switch {
			case err != nil:
				return nil, err
			case !found.Absent:
				return found.View, r.learnSeal(label, found)
			case expected > 0:
				return found.View, lied(r.Log, state.LieFinalHead, nil, "it runs on past the final head that is known of it")
			}
			r.Stage(func() { r.Log.Cache.Unsealed = max(r.Log.Cache.Unsealed, found.View.Size()) })
			return found.View, nil
		},
	})
}

// acceptUnsealed takes a proof that a log had no seal at a head, if one came with an absence.
// It is only a shortcut: given anything else, the device asks for the seal itself.
func (r *Round) acceptUnsealed(view *kt.View, short []byte) {
	if len(short) == 0 || r.Basis.Final != nil {
		return
	}
	response, err := kt.ExpandSearch(short, nil, api.MaxRequest)
	if err != nil {
		return
	}
	basis, request := r.Basis, kt.SearchRequest{Last: view.Size(), Label: chain.TopicSealed.Label(r.Log.ID)}
	basis.View = view
	found, err := r.Log.Verifier.Search(basis, request, response, true)
	if err == nil && found.Absent && state.PointOf(found.View.Head()) == state.PointOf(view.Head()) {
		r.Stage(func() {
			if r.Log.ExpectedFinal() == 0 {
				r.Log.Cache.Unsealed = max(r.Log.Cache.Unsealed, view.Size())
			}
		})
	}
}

func (r *Round) learnSeal(label []byte, found *kt.Found) error {
	value, err := open(r.Log, label, found.Value)
	if err != nil || len(value.Bytes) != len(kt.Hash{}) || kt.Hash(value.Bytes) == (kt.Hash{}) {
		return lied(r.Log, state.LieMalformed, label, "the seal does not name a successor")
	}
	final := found.View.Head()
	r.Basis.Final = &final
	r.changes = append(r.changes, sealing(r.State, r.Log, &final, kt.Hash(value.Bytes)))
	return r.nameHeir(kt.Hash(value.Bytes))
}

func sealing(s *state.State, l *state.Log, final *kt.SignedRoot, heir kt.Hash) change {
	return change{
		allow: func() error {
			switch end := state.PointOf(*final); {
			case l.View.Size() > end.Size || l.Final != nil && state.PointOf(*l.Final) != end:
				return lied(l, state.LieFinalHead, nil, "it signed a head after its final one")
			case l.Pin.Size > 0 && l.Pin != end:
				return lied(l, state.LieFinalHead, nil, "its final head is not the one that the app ships")
			case l.Recorded != nil && state.PointOf(*l.Recorded) != end:
				return twoFinalHeads(l, *final, *l.Recorded)
			case len(s.Logs) > l.Index+1:
				return requireHeir(l, heir, s.Logs[l.Index+1].ID)
			}
			return nil
		},
		apply: func() {
			l.Final, l.Heir = final, heir
			s.TouchLog(l)
		},
	}
}
