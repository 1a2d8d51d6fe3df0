package operator

import (
	"context"
	"fmt"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Filled reports whether a recovery has begun to fill a log.
func (o Operator) Filled(ctx context.Context, log *layout.Log) (bool, error) {
	_, err := o.Read(ctx, log.Name, protocol.TopicFilling.Label(log.ID()))
	if api.Is(err, api.NotFound) {
		return false, nil
	}
	return err == nil, err
}

// CheckUnfilled refuses a move into a log that has a recovery's copies. A label that has changed since would stay frozen for good.
func (o Operator) CheckUnfilled(ctx context.Context, to *layout.Log) error {
	filled, err := o.Filled(ctx, to)
	if filled {
		return api.Errorf(api.Invalid, "a recovery has filled log %q, so no label can move there. If no move to it has begun, take it out of the cluster file, "+
			"and add a log with a new name in its place. Otherwise stop both logs, and recover to a log after it from their latest heads", to.Name)
	}
	return err
}

// blameFrozen adds the way on to the failure of an erasure, if the log has frozen labels. A replica waits for their tombstones,
// and then says only that it ran out of time. The log may be dead, so it is asked just once.
func (o Operator) blameFrozen(ctx context.Context, log *layout.Log, failure error) error {
	state, err := ToAny(ctx, o.Net, protocol.ReplicaStatus, InTurn(log.Cells, 0), &rpc.None{}, PollLimit)
	if err != nil || state.Marks.Swept >= state.Marks.Fenced || state.Census.Live == 0 {
		return failure
	}
	return fmt.Errorf("%w. A move has frozen some labels, and such a label cannot be erased until a mover has moved it: check that one runs, with 'keyferry status'. "+
		"If a cancelled recovery has filled the next log, stop both logs, recover to a further log with --erasure, and erase again", failure)
}

// freshSize returns a size of a log that includes every write which has been confirmed. An erasure of no label asks the leader for it.
func (o Operator) freshSize(ctx context.Context, log *layout.Log) (kt.Size, error) {
	results, err := insist(ctx, o, func() (*protocol.PutResults, error) {
		return Race(ctx, o.Host, InTurn(log.Cells, 0), recordStagger, func(ctx context.Context, replica string) (*protocol.PutResults, error) {
			return protocol.Put.Call(ctx, o.Net, replica, &protocol.Puts{Intent: protocol.Erase, Here: true}, WriteLimit)
		})
	})
	if err != nil {
		return 0, err
	}
	return results.Size, nil
}
