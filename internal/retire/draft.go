package retire

import (
	"cmp"
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/receipt"
)

// evidenceRows is how many rows one call returns: 6 MB with their signatures.
const evidenceRows = 1 << 16

// draft returns the receipt that is recorded, or else the one that could be now. That commits the
// registrar to nothing.
func (r *Registrar) draft(ctx context.Context, log *kt.Hash) (*[]byte, error) {
	l, err := r.await(ctx, *log, host.Forever)
	if err != nil {
		return nil, err
	}
	if recorded, err := l.receipt.await(ctx); err == nil {
		return new(recorded.Encode()), nil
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
	draft := receipt.Receipt{Enrolment: m.enrolment(*log), Final: final}
	for _, e := range m.of(*log) {
		outcome, err := r.outcome(ctx, e)
		if err != nil {
			return nil, err
		}
		draft.Outcomes = append(draft.Outcomes, outcome)
	}
	return new(draft.Encode()), nil
}

// recordedOnly answers a command that lacks the brake, or that a file's name or a device in two cohorts can release from it.
// No command can record a receipt without a draft.
func (r *Registrar) recordedOnly(ctx context.Context, log *kt.Hash) (*[]byte, error) {
	l, err := r.await(ctx, *log, host.Forever)
	if err != nil {
		return nil, err
	}
	recorded, err := l.receipt.await(ctx)
	if err != nil {
		return nil, api.Errorf(api.Invalid, "this program could record a receipt too soon or with too few statements: use release 0.8.0 or later")
	}
	return new(recorded.Encode()), nil
}

// outcome accounts for a settled cohort, with every statement acknowledged so far. One that
// finished has no need of its exception.
func (r *Registrar) outcome(ctx context.Context, e *entry) (receipt.Outcome, error) {
	closed := e.open.journal.count()
	if closed == 0 {
		return receipt.Outcome{Exception: &e.Exception}, nil
	}
	tally, err := r.tally(ctx, e, closed)
	if err != nil {
		return receipt.Outcome{}, err
	} else if closed == e.Cohort.Devices {
		return receipt.Outcome{Statements: tally.root}, nil
	}
	return receipt.Outcome{Exception: &e.Exception, Closed: closed, Statements: tally.root}, nil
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
		source, err = r.tally(ctx, e, cmp.Or(q.Closed, e.Cohort.Devices))
		if err != nil {
			return nil, err
		}
	}
	rows, err := source.read(q.First, evidenceRows)
	return new(protocol.Blob(rows)), err
}
