package publish

import (
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
)

// A log that took its labels from another may never have heard of an erasure. A recovery leaves out a label that its backup lacks,
// and release 0.6.1 copied labels without the mark that says why they are out of step. Callers resolve other conflicts without
// asking anybody, so the record of erasures decides wherever the log's own marks may be missing.

// Erasure is what the record of erasures holds of a label.
type Erasure uint8

// The kinds of record. Each outranks those before it.
const (
	NeverErased        Erasure = iota
	WrittenAndLost             // no erasure, but a recovery left the label out, and a phone may have written its last value
	ErasedWithMarks            // by a release whose recoveries mark the copy of an erased label
	ErasedWithoutMarks         // by release 0.6.1 or an earlier one
)

// findErased gives the reason Erased to each conflict in a log that an erasure may account for, and Written to one over a lost write of a phone.
func (p *Publisher) findErased(ctx context.Context, log *layout.Log, s logState, attempts []*attempt) {
	doubtful := slices.DeleteFunc(slices.Clone(attempts), func(a *attempt) bool { return a.result.doubtedFrom() == NeverErased })
	if len(doubtful) == 0 || log.Predecessor == "" || p.Erasures == nil {
		return
	}
	labels := make([][]byte, len(doubtful))
	for i, a := range doubtful {
		labels[i] = a.row.Label
	}
	erasures, err := p.Erasures(ctx, p.inTurn(s.replicas)[0], labels)
	if err != nil {
		postpone(doubtful, "the row is in conflict, and the record of erasures must show whether its label was erased: "+api.AsError(err).Message)
		return
	}
	for i, a := range doubtful {
		if erasures[i] >= a.result.doubtedFrom() {
			a.result.conflict(Erased, a.result.Replaces)
		} else if erasures[i] == WrittenAndLost && a.result.Revision == nil {
			a.result.conflict(Written, a.result.Replaces)
		}
	}
}

// doubtedFrom returns the least Erasure that overturns a result's reason, or NeverErased if none does.
// No row that a log knows of can have followed the erasure of a label that has no revision there.
func (r *Result) doubtedFrom() Erasure {
	switch {
	case r.Outcome != Conflict || r.Reason == Erased:
		return NeverErased
	case r.Revision == nil:
		return ErasedWithMarks
	case r.Reason == Recovered:
		return ErasedWithoutMarks
	default:
		return NeverErased
	}
}
