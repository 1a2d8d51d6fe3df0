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
func Refresh() Task { return once((*Round).askSeal) }

// Survey is Refresh, and also asks whom the log has named, unless that is known and announced.
func Survey() Task {
	return once(func(r *Round) {
		if r.askSeal(); r.Basis.Final == nil && (len(r.State.Logs) == r.Log.Index+1 || !r.Log.Announced) {
			r.ask(new(successorRecord(r.Log)))
		}
	})
}

// ExamineSeal gives a log the chance to confirm its seal. The device may last have seen the successor record
// before a distinguished entry held it, or in a release that did not note where it was.
func ExamineSeal(r *Round) error {
	if l := r.Log; l.Unconfirmed() && !l.SealExamined {
		r.MinSize, r.indivisible = max(r.MinSize, l.Final.Size), true
		r.ask(&examination{successorRecord(l)})
	}
	return nil
}

// examination is the search for the successor record at the final head.
type examination struct{ recordSearch }

func (*examination) apply(s *state.State, l *state.Log) {
	l.SealExamined = true
	s.TouchLog(l)
}

// HintsAtSeal reports whether a reply speaks of a seal that the round neither knows nor asks for. The hint is
// unsigned, so it only saves time: without it, an old head or an absence makes the device look all the same.
func (r *Round) HintsAtSeal(results []api.BatchResult) bool {
	return r.Basis.Final == nil && !asks[*sealSearch](r) && !r.Basis.AnyAge && !r.answeredBySeal(results) &&
		slices.ContainsFunc(results, func(result api.BatchResult) bool { return result.Sealed })
}

// answeredBySeal reports whether a log seems to have sent only its seal: in place of a user's label, which can hold no
// record, or at the head of a batch.
func (r *Round) answeredBySeal(results []api.BatchResult) bool {
	moved := func(result api.BatchResult) bool { return result.Err != nil && result.Err.Code == api.Moved }
	if !r.Crossing || results[0].Absent || len(results) > 1 && !slices.ContainsFunc(results, moved) {
		return false
	}
	value, err := chain.ParseValue(r.Log.Config.UnverifiedValue(results[0].Body))
	return err == nil && value.Kind == chain.KindRecord
}

// takeSeal has the round checked as if it had asked for the seal and for nothing else, unless the reply is no proof of
// a seal. A proof of absence can look like one, and is then the answer to the question that was asked, or to none.
func (r *Round) takeSeal(reply *api.Reply) {
	q := &offeredSeal{sealSearch: sealSearch{search: greatest(chain.TopicSealed.Label(r.Log.ID))}}
	if q.found.Found, q.failure = r.Log.Verifier.Final(r.Basis, q.label, reply.Body); !unreadable(q.failure) {
		r.questions, r.visits, r.findings = []question{q}, nil, nil
	}
}

// offeredSeal is a sealSearch that takeSeal has verified.
type offeredSeal struct {
	sealSearch
	failure error
}

func (q *offeredSeal) verify(*Round, *api.Reply) (*kt.View, error) {
	if q.failure != nil {
		return nil, q.failure
	}
	return q.found.View, nil
}

// askSeal searches for the seal, unless it is already proven. It becomes the round's first
// question: the answers after it may then be at the final head, however old that is.
func (r *Round) askSeal() {
	if r.Basis.Final != nil || asks[*sealSearch](r) {
		return
	}
	q := &sealSearch{greatest(chain.TopicSealed.Label(r.Log.ID)), r.Log.ExpectedFinal()}
	r.MinSize = max(r.MinSize, q.expected)
	r.questions, r.Requests = slices.Insert(r.questions, 0, question(q)), slices.Insert(r.Requests, 0, q.request(r))
}

type sealSearch struct {
	search
	expected kt.Size // at which the log is known to end, or zero
}

func (q *sealSearch) verify(r *Round, reply *api.Reply) (_ *kt.View, err error) {
	q.found.Found, err = readSearch(reply, func(absent bool) (*kt.Found, error) {
		if absent {
			return r.Log.Verifier.Search(r.Basis, q.body(r), reply.Body, true)
		}
		return r.Log.Verifier.Final(r.Basis, q.label, reply.Body)
	})
	if err != nil {
		return nil, err
	}
	return q.found.View, nil
}

func (q *sealSearch) judge(r *Round) error {
	switch {
	case q.found.Absent && q.expected > 0:
		return lied(r.Log, state.LieFinalHead, nil, "it runs on past the final head that is known of it")
	case q.found.Absent:
		r.find(unsealed{q.found.View.Size()})
		return nil
	}
	value, err := open(r.Log, q.label, q.found.Value)
	if err != nil || len(value.Bytes) != len(kt.Hash{}) || kt.Hash(value.Bytes) == (kt.Hash{}) {
		return lied(r.Log, state.LieMalformed, q.label, "the seal does not name a successor")
	}
	r.Basis.Final = new(q.found.View.Head())
	r.find(sealed{r.Basis.Final, kt.Hash(value.Bytes)})
	return r.nameHeir(kt.Hash(value.Bytes))
}

// acceptUnsealed takes a proof that a log had no seal at a head, if one came with an absence. It counts only if the
// round keeps that head, since any other could be on a branch that the log will throw away.
func (r *Round) acceptUnsealed(found *kt.Found, reply *api.Reply) {
	if found.Absent && r.Basis.Final == nil && r.attached(found.View, reply, chain.TopicSealed.Label(r.Log.ID), true) != nil {
		r.unsealed = found.View
	}
}

// unsealed is the finding that a log had no seal at some size.
type unsealed struct{ at kt.Size }

func (f unsealed) apply(_ *state.State, l *state.Log) { l.Cache.Unsealed = max(l.Cache.Unsealed, f.at) }

// volunteered is such a finding that the device did not ask for. It is no reason not to ask a log that is known to end.
type volunteered struct{ unsealed }

func (f volunteered) apply(s *state.State, l *state.Log) {
	if l.ExpectedFinal() == 0 {
		f.unsealed.apply(s, l)
	}
}

// sealed is the claim that a log has ended at a head, and has named its successor.
type sealed struct {
	final *kt.SignedRoot
	heir  kt.Hash
}

func (f sealed) admit(s *state.State, l *state.Log) error {
	switch end := state.PointOf(*f.final); {
	case l.Head().Size > end.Size:
		return ranOn(l, l.Head())
	case l.Final != nil && state.PointOf(*l.Final) != end:
		return pastFinal(l, *l.Final, *f.final)
	case l.Pin.Size > 0 && l.Pin != end:
		return offPin(l)
	case l.Recorded != nil && state.PointOf(*l.Recorded) != end:
		return twoFinalHeads(l, *f.final, *l.Recorded)
	case len(s.Logs) > l.Index+1:
		return requireHeir(l, f.heir, s.Logs[l.Index+1].ID)
	}
	return nil
}

func (f sealed) apply(s *state.State, l *state.Log) {
	l.Final, l.Heir = f.final, f.heir
	s.TouchLog(l)
}
