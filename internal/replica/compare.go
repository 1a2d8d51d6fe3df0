package replica

import (
	"bytes"
	"context"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// serveCompare implements protocol.Compare.
func (n *node) serveCompare(ctx context.Context, rows *protocol.RowBatch) (*protocol.RowResults, error) {
	return n.scatterRows(ctx, protocol.Compare, n.compareHere, rows)
}

// compareHere reads the labels at the latest head, on the processors that all other work leaves idle.
func (n *node) compareHere(ctx context.Context, rows *protocol.RowBatch) (*protocol.RowResults, error) {
	v, err := n.follower.Freshest(ctx)
	if err != nil {
		return nil, err
	}
	results := &protocol.RowResults{Size: v.Size(), Each: make([]protocol.RowResult, len(rows.Each)), Obstacle: "a label is being changed"}
	return results, inTurns(ctx, n.env.Scheduler, admission.Background, cell.Count(len(rows.Each)), func(chunk []int, _ func()) error {
		var record store.Record
		defer record.Release()
		for _, i := range chunk {
			if err := loadLabel(v, n.bits, n.preparer.Placement.Hash(rows.Each[i].Label), v.Size(), &record); err != nil {
				return err
			}
			results.Each[i] = compareRow(&rows.Each[i], &record, v.Head)
		}
		return v.Store.Err()
	})
}

func compareRow(row *protocol.Row, record *store.Record, head *epoch.Head) protocol.RowResult {
	if head.Final || record.Tombstoned() {
		return protocol.RowResult{Outcome: protocol.RowMoved}
	} else if record.Count() == 0 {
		return protocol.RowResult{Outcome: protocol.RowAbsent}
	}
	published, since := record.Published()
	result := protocol.RowResult{Versions: kt.Version(record.Count()), Next: published.Next}
	opening, stored, opens := record.Value(result.Versions - 1)
	switch value, _ := chain.ParseValue(stored); {
	case !opens, since > head.Size(): // the store has applied an erasure or a row whose head is not signed yet
	case value.Kind == chain.KindErased:
		result.Outcome = protocol.RowAbsent
	case bytes.Equal(stored, row.Value):
		step, _ := record.StoredStep(result.Versions - 1)
		result.Outcome, result.Opening, result.Proof = protocol.RowSame, opening, bytes.Clone(step.Proof)
	default:
		result.Outcome = protocol.RowDifferent
	}
	return result
}
