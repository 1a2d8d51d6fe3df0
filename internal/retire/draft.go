package retire

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/receipt"
)

// evidenceRows is how many rows one call returns: 6 MB with their signatures.
const evidenceRows = 1 << 16

// draft returns the receipt that could be recorded now. It commits the registrar to nothing.
func (r *Registrar) draft(ctx context.Context, log *kt.Hash) (*[]byte, error) {
	l, err := r.await(ctx, *log, host.Forever)
	if err != nil {
		return nil, err
	}
	m := r.manifest.Load()
	if roll := m.roll(*log); !roll.Frozen {
		return nil, api.Errorf(api.Unfinished, "%s", notFrozen)
	} else if blockers := append(missing(roll.Cohorts), unsettled(roll.Cohorts)...); len(blockers) > 0 {
		return nil, refusal(blockers)
	}
	final, err := l.final.await(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.tally(ctx); err != nil {
		return nil, err
	}
	draft := receipt.Receipt{Enrolment: m.enrolment(*log), Final: final}
	for _, e := range m.of(*log) {
		draft.Outcomes = append(draft.Outcomes, e.outcome())
	}
	return new(draft.Encode()), nil
}

// outcome accounts for a settled cohort. One that finished has no need of its exception.
func (e *entry) outcome() receipt.Outcome {
	if tally := e.open.tally.Load(); tally != nil {
		return receipt.Outcome{Statements: tally.root}
	}
	return receipt.Outcome{Exception: &e.Exception}
}

func (r *Registrar) evidence(ctx context.Context, q *protocol.Rows) (*protocol.Blob, error) {
	if _, err := r.await(ctx, q.Log, host.Forever); err != nil {
		return nil, err
	}
	e, err := r.manifest.Load().find(q.CohortID)
	if err != nil {
		return nil, err
	} else if e.open == nil {
		return nil, refusal(missing([]protocol.Cohort{*e.progress()}))
	}
	source := e.open.roster
	if q.Signatures {
		if err := r.tally(ctx); err != nil {
			return nil, err
		}
		if source = e.open.tally.Load(); source == nil {
			return nil, api.Errorf(api.Unfinished, "the registrar lacks some statements of cohort %q", q.Name)
		}
	}
	rows, err := source.read(q.First, evidenceRows)
	return new(protocol.Blob(rows)), err
}
