package monitor

import (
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
	answered := false
	return func(r *Round) error {
		l := r.State.Logs[log]
		if answered || l.Cache.ComparedIn >= r.Log.Index {
			return nil
		}
		sealedAt := l.Timestamp()
		r.askRecord(chain.TopicFinal.Label(l.ID), func(s Sighting) error {
			switch {
			case !s.Absent || r.Log.Index > log+1:
			case sealedAt > 0 && s.View.Timestamp() > sealedAt+kt.Timestamp(overdueAfter.Milliseconds()):
				return lied(r.Log, state.LieFinalHead, nil, "it has run for months without recording the final head of the log before it")
			case insistent:
				r.Deferred, r.indivisible = errUnrecorded, true
			}
			r.Stage(func() { answered = true })
			return nil
		})
		return nil
	}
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

// learnFinal compares a recorded final head with what this device has been shown of that log.
// If the device has yet to see the seal, it accepts nothing else from that log from now on.
func (r *Round) learnFinal(about kt.Hash, record []byte, at kt.Position) error {
	recorded, err := chain.ParseFinal(record)
	if err != nil {
		return lied(r.Log, state.LieMalformed, nil, "an earlier log's final head: "+err.Error())
	}
	var l *state.Log
	r.changes = append(r.changes, change{
		allow: func() error {
			if l = r.State.Find(about); l == nil { // it came before the first log that the app ships
				return nil
			}
			if l.Index >= r.Log.Index {
				return lied(r.Log, state.LieFinalHead, nil, "it records the end of a log that does not come before it")
			}
			return requireFinal(l, recorded)
		},
		apply: func() {
			if l == nil {
				return
			}
			l.Recorded, l.Cache.ComparedIn = &recorded, max(l.Cache.ComparedIn, r.Log.Index)
			if r.Log.Index == l.Index+1 && (l.RecordedBy == 0 || at.Size() < l.RecordedBy) {
				l.RecordedBy = at.Size()
			}
			r.State.TouchLog(l)
		},
	})
	return nil
}

func requireFinal(l *state.Log, recorded kt.SignedRoot) error {
	own := l.Head()
	switch {
	case l.Recorded != nil && state.PointOf(*l.Recorded) != state.PointOf(recorded):
		return twoFinalHeads(l, *l.Recorded, recorded)
	case own.Size < recorded.Size && l.Final == nil, state.PointOf(own) == state.PointOf(recorded):
		return nil
	}
	return twoFinalHeads(l, own, recorded)
}

func twoFinalHeads(l *state.Log, shown, recorded kt.SignedRoot) error {
	alarm := lied(l, state.LieFinalHead, nil, "a later log records another final head than this device was shown")
	if evidence := fork.TwoHeads(shown, recorded); evidence != nil && l.Config.VerifyHead(shown) == nil && l.Config.VerifyHead(recorded) == nil {
		alarm.Evidence = evidence.Encode(l.Config)
	}
	return alarm
}
