package monitor

import (
	"slices"

	"keyferry.example/keyferry/client/internal/expect"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/client/internal/update"
)

// A thief can put more values before its key than a slow link carries in one reply. So once a long reply has broken off, an
// owner first asks for its label's current version alone, and reports that. It then reads one entry's versions at a time,
// and twice as many after each round whose values were small. No check changes, only the questions that lead to them.

// LongReply is how many bytes make a reply long.
const LongReply = 32 << 10

// narrow reports whether the round has to keep its reply short. It reads the state, so it is only for planning.
func (v *visit) narrow() bool {
	mayLearn := v.search.Found == nil || v.search.Versions() > v.here().Versions()
	return v.r.Log.CutShort && !v.r.Basis.Closing && !v.Reserved() && mayLearn && mostAhead>>v.light > 0
}

func (v *visit) scouts() bool { return v.narrow() && v.Settled && !v.scouted }

func (v *visit) narrowed(ahead uint64) uint64 {
	if v.narrow() {
		return min(ahead, 1<<v.light)
	}
	return ahead
}

// weigh takes the values of one of the round's answers.
func (v *visit) weigh(values [][]byte) {
	for _, value := range values {
		v.weight += len(value)
	}
	if v.light = v.task.light + 1; v.weight >= LongReply {
		v.light = 0
	}
}

// foretell reports the version that a search has shown, if that is sure to be reported once the owner has read up to it.
// It is not if it may be a copy, the device's own, an expected value, or one from before the device joined.
func (v *visit) foretell(s *state.State) {
	found, log, writes := v.search, v.r.Log, &v.Writes
	if found.Found == nil || !v.LivesIn(log.Index) || found.Versions() <= max(v.here().Versions(), 1) {
		return
	}
	content, place := found.content(), update.Place{Log: log.Index, Versions: found.Versions()}
	own := place == writes.Own || slices.Contains(writes.Sent, content.Digest) ||
		slices.ContainsFunc(writes.Duties, func(d update.Duty) bool { return d.Author == update.ThisDevice && d.Place == place })
	expected := slices.ContainsFunc(v.Expected.Awaited(), func(e expect.Expectation) bool { return e.Digest == content.Digest })
	if content.Kind == update.Value && !own && !expected && place.After(writes.Joined.Value) {
		state.Foretell(s, state.Notice{Log: log.Name, Label: v.Label, Version: found.Version, Value: found.Opened.Bytes})
	}
}
