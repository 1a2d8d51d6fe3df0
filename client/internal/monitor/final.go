package monitor

import (
	"cmp"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fork"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A seal is shown to one phone at a time, and the log could drop it from its next entry. The record
// of the final head is in the successor, which every phone watches once it has been announced. So a
// seal sends no label to the next log until that record is there.

// overdueAfter is how long a successor may run without the record before that is an alarm. Calls
// that need it are refused all the while, so this only has to outlast any honest operator's outage.
const overdueAfter = 90 * 24 * time.Hour

var errUnrecorded = api.Errorf(api.Behind, "it has yet to record the final head of the log before it")

// ReadFinal searches a log for the final head of an earlier one. If insistent, the successor's lack of it is a refusal.
func ReadFinal(log int, insistent bool) Task {
	var last *Round
	return func(r *Round) error {
		l := r.State.Logs[log]
		search := record(r.Log, chain.TopicFinal.Label(l.ID))
		read := l.Cache.ComparedIn >= r.Log.Index || search.known > 0 && l.Recorded != nil // the second outlasts a restart
		if !last.whole() && !read {
			last = r
			r.ask(&finalSearch{search, log, l.Timestamp(), insistent})
		}
		return nil
	}
}

// ReadFinals is ReadFinal for each of the first logs, in one round.
func ReadFinals(logs int) Task {
	var tasks []Task
	for log := range logs {
		tasks = append(tasks, ReadFinal(log, false))
	}
	return func(r *Round) (err error) {
		for _, task := range tasks {
			err = cmp.Or(err, task(r))
		}
		return err
	}
}

// Cross is ReadFinal and LookUp in one request, for a query that is still at the sealed log before the round's.
// It changes nothing unless the record comes with the label's answer, at the same head.
func Cross(q *Query) Task {
	return once(func(r *Round) {
		before := r.State.Logs[r.Log.Index-1]
		onward := &Query{Label: q.Label, Log: r.Log.Index, Left: before.Contacts[string(q.Label)].Tombstone}
		known := r.Log.Contacts[string(q.Label)]
		strayed := cmp.Or(requireHeir(before, q.Left.Successor, before.ID), r.requireArrival(q.Label, onward.Left)) // which LookUp reports
		if r.Basis.Final == nil && !known.Moved() && strayed == nil {
			r.Crossing = true
			r.ask(&crossing{lookup{greatest(q.Label), onward, known.Versions}, record(r.Log, chain.TopicFinal.Label(before.ID)), q})
		}
	})
}

// crossing is a lookup that counts only with the record of the previous log's final head.
type crossing struct {
	lookup
	record recordSearch
	into   *Query
}

func (q *crossing) verify(r *Round, reply *api.Reply) (*kt.View, error) {
	if len(reply.Attached) == 0 {
		return nil, nil
	}
	view, err := q.lookup.verify(r, reply)
	if err != nil {
		return view, err
	}
	if found := r.attached(view, reply, q.record.label, false); found != nil {
		return view, q.record.keep(r, found)
	}
	return nil, nil
}

func (q *crossing) judge(r *Round) error { return cmp.Or(q.record.judge(r), q.lookup.judge(r)) }

func (q *crossing) apply(s *state.State, l *state.Log) {
	q.lookup.apply(s, l)
	*q.into = *q.query
}

// finalSearch looks for the record of an earlier log's final head.
type finalSearch struct {
	recordSearch
	log       int
	sealedAt  kt.Timestamp // zero if that head came from an archive
	insistent bool
}

func (q *finalSearch) judge(r *Round) error {
	switch err := q.recordSearch.judge(r); {
	case err != nil, !q.found.Absent, r.Log.Index > q.log+1:
		return err
	case q.found.Sealed:
		return lied(r.Log, state.LieFinalHead, nil, "it has ended without recording the final head of the log before it")
	case q.sealedAt > 0 && q.found.View.Timestamp() > q.sealedAt+kt.Timestamp(overdueAfter.Milliseconds()):
		return lied(r.Log, state.LieFinalHead, nil, "it has run for months without recording the final head of the log before it")
	case q.insistent:
		r.Deferred, r.indivisible = errUnrecorded, true
	}
	return nil
}

// PlaceFinal makes sure that the device knows which entry of a successor added the record of the final head, as
// it must to tell a late copy. A search shows only some entry that holds the record.
func PlaceFinal(s *state.State, log int) Task {
	l := s.Logs[log]
	label := chain.TopicFinal.Label(l.ID)
	if a := s.Accounts[string(label)]; l.RecordedBy == 0 || a != nil && a.Settled {
		return nil
	}
	return monitoring(label).Plan
}

func (r *Round) learnFinal(about kt.Hash, record []byte, at kt.Position) error {
	head, err := chain.ParseFinal(record)
	if err != nil {
		return lied(r.Log, state.LieMalformed, nil, "an earlier log's final head: "+err.Error())
	}
	r.find(finalRecorded{about, head, at})
	return nil
}

// finalRecorded is the claim that an earlier log ended at some head. If the device has yet to see
// that log's seal, it accepts nothing else from it from now on.
type finalRecorded struct {
	log  kt.Hash
	head kt.SignedRoot
	at   kt.Position // an entry that holds the record
}

func (f finalRecorded) admit(s *state.State, in *state.Log) error {
	l := s.Find(f.log)
	switch {
	case l == nil: // it came before the first log that the app ships
		return nil
	case l.Index >= in.Index:
		return lied(in, state.LieFinalHead, nil, "it records the end of a log that does not come before it")
	}
	return requireFinal(l, f.head)
}

func (f finalRecorded) apply(s *state.State, in *state.Log) {
	l := s.Find(f.log)
	if l == nil || l.Index >= in.Index { // the second is a successor that this round has only just introduced
		return
	}
	l.Recorded, l.Cache.ComparedIn = &f.head, max(l.Cache.ComparedIn, in.Index)
	if in.Index == l.Index+1 && (l.RecordedBy == 0 || f.at.Size() < l.RecordedBy) {
		l.RecordedBy = f.at.Size()
	}
	s.TouchLog(l)
}

func requireFinal(l *state.Log, recorded kt.SignedRoot) error {
	own := l.Head()
	switch {
	case l.Pin.Size > 0 && l.Pin != state.PointOf(recorded):
		return offPin(l)
	case l.Recorded != nil && state.PointOf(*l.Recorded) != state.PointOf(recorded):
		return twoFinalHeads(l, *l.Recorded, recorded)
	case own.Size < recorded.Size && l.Final == nil, state.PointOf(own) == state.PointOf(recorded):
		return nil
	}
	return twoFinalHeads(l, own, recorded)
}

func twoFinalHeads(l *state.Log, shown, recorded kt.SignedRoot) error {
	alarm := lied(l, state.LieFinalHead, nil, "a later log records another final head than this device was shown")
	switch evidence := fork.TwoHeads(shown, recorded); {
	case l.Config.VerifyHead(shown) != nil, l.Config.VerifyHead(recorded) != nil:
	case evidence != nil:
		alarm.Evidence = evidence.Encode(l.Config)
	case shown.Size > recorded.Size:
		alarm.Later = shown
	default:
		alarm.Later = recorded
	}
	return alarm
}
