package move

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Seal ends the named log, records its final head in its successor, and returns that head.
// It is refused while any label lacks its tombstone.
func (o Operator) Seal(ctx context.Context, log string) (kt.SignedRoot, error) {
	logs, err := findPair(o.Layout(), log)
	if err != nil {
		return kt.SignedRoot{}, err
	}
	final, err := o.end(ctx, logs)
	if err != nil {
		return kt.SignedRoot{}, err
	}
	// A crash here leaves the log sealed but not yet recorded as such. Sealing again finishes it.
	if err := o.carryRecords(ctx, logs); err != nil {
		return kt.SignedRoot{}, err
	}
	return final, o.record(ctx, logs.to, protocol.Record, protocol.RecordItem(chain.TopicFinal, logs.from.ID(), chain.EncodeFinal(final)))
}

// end commits the old log's final entry, and returns its head.
func (o Operator) end(ctx context.Context, logs pair) (kt.SignedRoot, error) {
	progress, err := o.Progress(ctx, logs.from.Name)
	switch {
	case err != nil:
		return kt.SignedRoot{}, err
	case !progress.Declared:
		return kt.SignedRoot{}, errNoMove(logs.from.Name)
	case !progress.Done:
		return kt.SignedRoot{}, api.Errorf(api.Unfinished, "the fence is at %.1f%% and %d labels lack their tombstones: wait for the move to end",
			progress.Fenced, progress.Total-progress.Moved)
	}
	successor := logs.to.ID()
	if err := o.record(ctx, logs.from, protocol.Seal, protocol.RecordItem(chain.TopicSealed, logs.from.ID(), successor[:])); err != nil {
		return kt.SignedRoot{}, err
	}
	return insist(ctx, o, func() (kt.SignedRoot, error) {
		state, err := o.replicaState(ctx, logs.from)
		if err != nil {
			return kt.SignedRoot{}, err
		}
		if !state.Sealed {
			return kt.SignedRoot{}, api.Errorf(api.Behind, "the final head has not reached every replica")
		}
		return state.Head, nil
	})
}

// carryRecords copies to the new log all that the old one says about itself and the logs before it.
func (o Operator) carryRecords(ctx context.Context, logs pair) error {
	var items []protocol.Item
	for about := logs.from; about != nil; about = o.Layout().Log(about.Predecessor) {
		for _, topic := range chain.Topics {
			record, err := o.Read(ctx, logs.from.Name, topic.Label(about.ID()))
			if err == nil {
				items = append(items, protocol.RecordItem(topic, about.ID(), record))
			} else if !api.Is(err, api.NotFound) {
				return err
			}
		}
	}
	return o.record(ctx, logs.to, protocol.Record, items...)
}
