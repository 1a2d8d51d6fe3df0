package operator

import (
	"context"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Seal ends the named log, records its final head in its successor, and returns that head.
// It is refused while any label lacks its tombstone, and with ErrUnannounced if the log would need
// too much padding before phones could trust its seal.
func (o Operator) Seal(ctx context.Context, log string) (kt.SignedRoot, error) {
	return o.seal(ctx, log, func(logs Pair) error { return o.awaitHealth(ctx, logs.To) })
}

// SealNow is Seal, but does not wait for the successor's read tier.
func (o Operator) SealNow(ctx context.Context, log string) (kt.SignedRoot, error) {
	return o.seal(ctx, log, func(logs Pair) error { return o.awaitHealth(ctx, logs.To.WithoutReadTier()) })
}

func (o Operator) seal(ctx context.Context, log string, await func(Pair) error) (kt.SignedRoot, error) {
	logs, err := FindPair(o.Layout(), log)
	if err != nil {
		return kt.SignedRoot{}, err
	}
	if err := o.prepare(ctx, logs, await); err != nil {
		return kt.SignedRoot{}, err
	}
	successor := logs.To.ID()
	if err := o.record(ctx, logs.From, protocol.Seal, protocol.RecordItem(chain.TopicSealed, logs.From.ID(), successor[:])); err != nil {
		return kt.SignedRoot{}, err
	}
	// From here on the successor's replicas take the same steps, so nothing depends on this command.
	proof, err := o.search(ctx, logs.From, chain.TopicSealed)
	if err != nil {
		return kt.SignedRoot{}, explainUnproven(logs, err)
	}
	return o.Conclude(ctx, logs.To, proof, o.recorder(logs.To))
}

func explainUnproven(logs Pair, err error) error {
	advice := ""
	if logs.From.Config().Auditor != nil {
		advice = ". That needs its auditor's signature. If the auditor is gone for good, stop the log and run `keyferry recover`, which loses nothing"
	}
	return fmt.Errorf("log %q is sealed, and %q will record its final head as soon as that can be proved%s: %w", logs.From.Name, logs.To.Name, advice, err)
}

// prepare does all that can be done before the seal, so that the record of the final head follows it closely.
func (o Operator) prepare(ctx context.Context, logs Pair, await func(Pair) error) error {
	progress, err := o.Progress(ctx, logs.From.Name)
	switch {
	case err != nil:
		return err
	case !progress.Declared:
		return errNoMove(logs.From.Name)
	case !progress.Done:
		return api.Errorf(api.Unfinished, "the fence is at %.1f%% and %d labels lack their tombstones: wait for the move to end",
			progress.Fenced, progress.Total-progress.Moved)
	case progress.Sealed:
		return nil
	}
	if err := o.Announce(ctx, logs.From); err != nil {
		return err
	}
	if err := await(logs); err != nil {
		return err
	}
	if err := o.CheckUnfilled(ctx, logs.To); err != nil {
		return err
	}
	if err := o.carryRecords(ctx, logs, o.recorder(logs.To)); err != nil {
		return err
	}
	return o.awaitAuditor(ctx, logs.From)
}

// awaitAuditor returns once a log's auditor, if phones need its signature, has signed a head that is new since the call.
// Until the seal an earlier signature serves for a while, and afterwards only the one on the final head.
func (o Operator) awaitAuditor(ctx context.Context, log *layout.Log) error {
	if log.Config().Auditor == nil {
		return nil
	}
	state, err := o.moveState(ctx, log) // the leader's, since a replica may be far behind
	if err != nil {
		return err
	}
	var audited kt.Size
	for grown := o.Host.Uptime(); audited <= state.Size; {
		heads, err := Race(ctx, o.Host, InTurn(log.VotingCells(), Draw()), RaceStagger+protocol.PullWait, func(ctx context.Context, replica string) (*protocol.Audits, error) {
			return protocol.AuditorHeads.Call(ctx, o.Net, replica, new(audited), ReadLimit)
		})
		if err == nil && len(*heads) > 0 {
			audited, grown = (*heads)[len(*heads)-1].Size, o.Host.Uptime()
		} else if o.Host.Uptime()-grown > patience+log.Period {
			return api.Errorf(api.Unavailable, "the auditor of log %q is not following it, and phones accept a final head only with its signature. "+
				"Seal once it runs. If it is gone for good, stop the log and run `keyferry recover`, which loses nothing", log.Name)
		} else if err := host.Sleep(ctx, o.Host, Pause); err != nil {
			return err
		}
	}
	return nil
}

// A Recorder writes reserved labels to one log.
type Recorder func(context.Context, ...protocol.Item) error

func (o Operator) recorder(log *layout.Log) Recorder {
	return func(ctx context.Context, items ...protocol.Item) error {
		return o.record(ctx, log, protocol.Record, items...)
	}
}

// Conclude has a log take over from its predecessor, given the proof of that one's seal, and returns the final head.
// It accepts only what a phone would, so a log whose auditor never signs that head can still be left by a recovery.
// Any number of callers may do this at once, since they all write the same records.
func (o Operator) Conclude(ctx context.Context, log *layout.Log, proof []byte, record Recorder) (kt.SignedRoot, error) {
	logs := Pair{o.Layout().Log(log.Predecessor), log}
	verifier, err := kt.NewVerifier(logs.From.Config(), nil)
	if err != nil {
		return kt.SignedRoot{}, err
	}
	final, successor, err := chain.ReadKeptSeal(verifier, proof)
	if err != nil {
		return kt.SignedRoot{}, fmt.Errorf("the seal of log %q: %w", logs.From.Name, err)
	} else if successor != log.ID() {
		return kt.SignedRoot{}, api.Errorf(api.Invalid, "the seal of log %q names another successor", logs.From.Name)
	}
	if err := o.checkNotice(ctx, logs, final); err != nil {
		return kt.SignedRoot{}, err
	}
	// The final head goes last, since whoever finds it there takes the rest for done. All of that was carried before the seal, as a rule.
	if err := o.carryRecords(ctx, logs, record); err != nil {
		return kt.SignedRoot{}, err
	}
	return final, record(ctx, protocol.RecordItem(chain.TopicSealed, logs.From.ID(), successor[:]), protocol.RecordItem(chain.TopicFinal, logs.From.ID(), chain.EncodeFinal(final)))
}

// checkNotice refuses a final head that a recovery to the new log has contradicted. No receipt for it could verify.
func (o Operator) checkNotice(ctx context.Context, logs Pair, final kt.SignedRoot) error {
	record, err := o.Read(ctx, logs.To.Name, chain.TopicRecovery.Label(logs.To.ID()))
	if api.Is(err, api.NotFound) {
		return nil
	} else if err != nil {
		return err
	}
	notice, err := chain.ParseNotice(record)
	if err != nil {
		return err
	}
	if end, _ := notice.End(logs.From.ID()); end.Root != final.Root {
		return api.Errorf(api.Invalid, "a recovery has ended log %q at another head than its seal, so it needs no seal and no receipt: stop its nodes, and take them out of the cluster file", logs.From.Name)
	}
	return nil
}

// carryRecords copies to the new log all that the old one says about itself and the logs before it.
func (o Operator) carryRecords(ctx context.Context, logs Pair, record Recorder) error {
	var items []protocol.Item
	for about := logs.From; about != nil; about = o.Layout().Log(about.Predecessor) {
		for _, topic := range chain.Topics {
			if about != logs.From || topic != chain.TopicSealed { // that one would cost the final head a period
				items = append(items, protocol.Item{Label: topic.Label(about.ID())})
			}
		}
	}
	err := host.Each(o.Host, len(items), len(items), func(i int) error {
		found, err := o.Read(ctx, logs.From.Name, items[i].Label)
		if err == nil {
			topic, about := chain.ParseLabel(items[i].Label)
			items[i] = protocol.RecordItem(topic, about, found)
		} else if !api.Is(err, api.NotFound) {
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}
	return record(ctx, slices.DeleteFunc(items, func(item protocol.Item) bool { return item.Value == nil })...)
}
