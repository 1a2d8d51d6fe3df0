package monitor

import (
	"maps"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt/chain"
)

// Retry is the task of asking a log again for the values of one label that were withheld there.
type Retry struct {
	Log  int
	Task Task
}

// RetryWithheld returns the tasks for the versions that are withheld now. Each asks only for those that are still withheld when it runs.
func RetryWithheld(s *state.State) (retries []Retry) {
	for _, label := range slices.Sorted(maps.Keys(s.Accounts)) {
		withheld := s.Accounts[label].Erasures.Withheld
		for _, l := range s.Logs {
			if !l.Retired && slices.ContainsFunc(withheld, func(w state.Withheld) bool { return w.Log == l.ID }) {
				retries = append(retries, Retry{l.Index, once(func(r *Round) { askWithheld(r, []byte(label), withheld) })})
			}
		}
	}
	return retries
}

func askWithheld(r *Round, label []byte, withheld []state.Withheld) {
	a := r.State.Accounts[string(label)]
	for _, w := range withheld {
		if a != nil && w.Log == r.Log.ID && slices.Contains(a.Erasures.Withheld, w) {
			r.claimToken(label)
			r.ask(&withheldSearch{exactly(label, w.Version), w})
		}
	}
}

// withheldSearch starts no watch, since the owner monitors the label anyway.
type withheldSearch struct {
	search
	withheld state.Withheld
}

// refused leaves the version withheld, since a refusal proves as little as the first answer did.
func (*withheldSearch) refused(*Round, *api.Error) error { return nil }

func (q *withheldSearch) apply(s *state.State, l *state.Log) {
	if value := q.found.Opened; q.found.Commitment == q.withheld.Commitment && value.Kind != chain.KindTombstone {
		state.Reveal(s, q.withheld, q.found.content(), state.Notice{Log: l.Name, Label: q.label, Version: q.withheld.Version, Value: value.Bytes, Erased: value.Kind == chain.KindErased})
	}
}
