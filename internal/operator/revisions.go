package operator

import (
	"context"
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// carryRowsLost comes before any label moves, since that record says how a log is to treat labels that it lacks.
func (o Operator) carryRowsLost(ctx context.Context, logs Pair) error {
	loss, err := o.Read(ctx, logs.From.Name, protocol.RowsLostLabel())
	if api.Is(err, api.NotFound) {
		return nil
	} else if err != nil {
		return err
	}
	err = o.record(ctx, logs.To, protocol.Record, protocol.RecordItem(protocol.TopicRowsLost, kt.Hash{}, loss))
	if errors.Is(err, errRecorded) { // release 0.6.0 has carried it, in the form that it knows
		return nil
	}
	return err
}
