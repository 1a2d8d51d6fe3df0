package move

import (
	"context"
	"errors"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// carryRowsLost comes before any label moves, since that record says how a log is to treat labels that it lacks.
func (o Operator) carryRowsLost(ctx context.Context, logs pair) error {
	loss, err := o.Read(ctx, logs.from.Name, protocol.RowsLostLabel())
	if api.Is(err, api.NotFound) {
		return nil
	} else if err != nil {
		return err
	}
	err = o.record(ctx, logs.to, protocol.Record, protocol.RecordItem(protocol.TopicRowsLost, kt.Hash{}, loss))
	if errors.Is(err, errRecorded) { // release 0.6.0 has carried it, in the form that it knows
		return nil
	}
	return err
}

// UnfinishedUpgrade says what keeps a log from taking revisions, which release 0.5.0 cannot read.
// It goes by the nodes that answer. The leader refuses revisions by itself until no sequencer or voter can be of that
// release, and any other server that returns with it stops at the first revision, as one that is cut off does.
func (o Operator) UnfinishedUpgrade(ctx context.Context, log *layout.Log, servers Survey) string {
	if servers.latest(log).Sealed {
		return ""
	}
	for _, n := range surveyed(log) {
		if state := servers[n.Name].State; state != nil && !state.ReadsRevisions {
			return inLog(log, n.Name+" runs an earlier release, which cannot read revisions: upgrade it")
		}
	}
	// Only the leader is sure to have the latest commands.
	unreserving := make([]bool, len(log.Sequencers))
	_ = host.Each(o.Host, len(unreserving), len(unreserving), func(i int) error { // no job fails
		state, err := protocol.SequencerStatus.Call(ctx, o.Net, log.Sequencers[i].Name, &rpc.None{}, readLimit)
		unreserving[i] = err == nil && state.Leader == log.Sequencers[i].Name && !state.Reserving || api.Is(err, api.Forbidden)
		return nil
	})
	if slices.Contains(unreserving, true) {
		return inLog(log, protocol.NoRevisionsYet)
	}
	return ""
}
