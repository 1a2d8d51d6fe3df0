package move

import (
	"context"
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Seal ends the named log, records its final head in its successor, and returns that head.
// It is refused while any label lacks its tombstone, and with ErrUnannounced if the log would need
// too much padding before phones could trust its seal.
func (o Operator) Seal(ctx context.Context, log string) (kt.SignedRoot, error) {
	return o.seal(ctx, log, func(from *layout.Log) error { return o.announce(ctx, from, mostPadding) })
}

// SealNow is Seal for a log that cannot wait. Unless a little padding is enough, phones report its
// seal as unconfirmed until their app pins it.
func (o Operator) SealNow(ctx context.Context, log string) (kt.SignedRoot, error) {
	return o.seal(ctx, log, func(from *layout.Log) error {
		if err := o.announce(ctx, from, briefPadding); !errors.Is(err, ErrUnannounced) {
			return err
		}
		return nil
	})
}

func (o Operator) seal(ctx context.Context, log string, announce func(*layout.Log) error) (kt.SignedRoot, error) {
	logs, err := findPair(o.Layout(), log)
	if err != nil {
		return kt.SignedRoot{}, err
	}
	if err := o.prepare(ctx, logs, announce); err != nil {
		return kt.SignedRoot{}, err
	}
	final, err := o.end(ctx, logs)
	if err != nil {
		return kt.SignedRoot{}, err
	}
	// A crash here leaves the log sealed but not yet recorded as such, and phones are refused any label
	// that has no tombstone. Sealing again finishes it.
	return final, o.carryRecords(ctx, logs, protocol.RecordItem(chain.TopicFinal, logs.from.ID(), chain.EncodeFinal(final)))
}

// prepare does all that can be done before the seal, so that the record of the final head follows it closely.
func (o Operator) prepare(ctx context.Context, logs pair, announce func(*layout.Log) error) error {
	progress, err := o.Progress(ctx, logs.from.Name)
	switch {
	case err != nil:
		return err
	case !progress.Declared:
		return errNoMove(logs.from.Name)
	case !progress.Done:
		return api.Errorf(api.Unfinished, "the fence is at %.1f%% and %d labels lack their tombstones: wait for the move to end",
			progress.Fenced, progress.Total-progress.Moved)
	case !progress.Sealed:
		if err := announce(logs.from); err != nil {
			return err
		}
	}
	return o.carryRecords(ctx, logs)
}

// end commits the old log's final entry, and returns its head.
func (o Operator) end(ctx context.Context, logs pair) (kt.SignedRoot, error) {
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

// carryRecords copies to the new log all that the old one says about itself and the logs before it,
// along with any further items.
func (o Operator) carryRecords(ctx context.Context, logs pair, items ...protocol.Item) error {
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
