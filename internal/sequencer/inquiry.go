package sequencer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

const (
	reseedLimit = 5 * time.Second
	reseedPause = 500 * time.Millisecond
)

// inquiry finds out where a log with no sequencers ends.
type inquiry struct {
	host host.Host
	net  rpc.Network
	log  *layout.Log
}

// resume returns the state from which new sequencers continue the log.
func (q inquiry) resume(ctx context.Context) (*state.Snapshot, error) {
	running, _ := askAll(ctx, q.host, q.net, protocol.SequencerStatus, q.log.Sequencers, reseedLimit) // silence is the good answer
	if i := slices.IndexFunc(running, func(s *protocol.SequencerState) bool { return s != nil }); i >= 0 {
		return nil, fmt.Errorf("%s is running: stop every sequencer of log %q first", q.log.Sequencers[i].Name, q.log.Name)
	}
	snapshot, err := q.askReplicas(ctx)
	if err != nil {
		return nil, err
	}
	witnesses, err := q.askWitnesses(ctx, snapshot)
	if err == nil {
		err = q.withdrawVotes(ctx, snapshot.Cursor().Epochs)
	}
	if err == nil {
		snapshot.Reconvene(layout.Names(q.log.Witnesses), witnesses)
	}
	return snapshot, err
}

// askReplicas gives the cells a little time to come to the same place.
func (q inquiry) askReplicas(ctx context.Context) (*state.Snapshot, error) {
	replicas := q.log.Replicas()
	if len(replicas) == 0 {
		return nil, fmt.Errorf("log %q has no replicas", q.log.Name)
	}
	policy := retry.Policy{Pause: reseedPause, Patience: reseedLimit}
	return retry.Do(ctx, q.host, policy, func(int) (*state.Snapshot, error) { return q.agreedState(ctx, replicas) })
}

func (q inquiry) agreedState(ctx context.Context, replicas []*layout.Node) (*state.Snapshot, error) {
	tips, err := askAll(ctx, q.host, q.net, protocol.ReadTip, replicas, reseedLimit)
	if err != nil {
		if len(q.log.VotingCells()) == 1 {
			err = fmt.Errorf("%w; if a replica of the only voting cell stays copying, empty nothing, and use \"keyferry recover\"", err)
		} else {
			err = fmt.Errorf("%w; start it, or if it is dead and another cell has its partitions, start it with an empty data/", err)
		}
		return nil, fmt.Errorf("every replica must say where the log ends: %w", err)
	}
	voter := max(slices.IndexFunc(replicas, q.votes), 0)
	tip, differing := tips[voter], -1
	if err := q.log.Config().VerifyHead(tip.Head.Signed()); err != nil {
		return nil, fmt.Errorf("the replicas hold another log than %q: %w", q.log.Name, err)
	}
	snapshot, agreed := state.Resume(q.log, tip), withoutSignature(*tip)
	var ahead []int // followers that have the head which the voters await, and an epoch after it
	for i, other := range tips {
		switch {
		case bytes.Equal(withoutSignature(*other), agreed):
		case q.votes(replicas[i]) || len(tip.Pending) == 0 || other.Head.Header != tip.Pending[0] || !q.foretell(snapshot, other.Head.Signed()):
			differing = i
		case len(other.Pending) > 0:
			ahead = append(ahead, i)
		}
	}
	switch {
	case differing >= 0:
		if stillborn := q.stillborn(replicas, tips); stillborn != nil {
			snapshot.Pending = nil
			err = q.retract(ctx, snapshot, replicas, stillborn)
		}
	case len(ahead) > 0: // no voter has that epoch
		differing = ahead[0]
		err = q.retract(ctx, snapshot, replicas, &tips[differing].Pending[0])
	default:
		return snapshot, nil
	}
	return nil, cmp.Or(err, fmt.Errorf("%s ends at %s, but %s at %s: let the cells catch up with each other, and try again. "+
		"If one stays behind, or on an epoch that most voting cells lack, and another cell has its partitions, start it with an empty data/",
		replicas[voter].Name, describe(tip), replicas[differing].Name, describe(tips[differing])))
}

func (q inquiry) votes(replica *layout.Node) bool { return q.log.CellOf(replica.Name).Upstream == "" }

// foretell binds a resumed log to a head, if the log signed that for the epoch which awaits one.
func (q inquiry) foretell(resumed *state.Snapshot, head kt.SignedRoot) bool {
	return q.log.Config().VerifyHead(head) == nil && resumed.Foretell(head)
}

// withoutSignature encodes a tip for comparison. One head may have two signatures, if the log has been reseeded before.
func withoutSignature(tip protocol.Tip) []byte {
	tip.Head.Signature = nil
	return wire.Append(nil, &tip)
}

// stillborn returns an epoch that can be neither completed nor signed, because the sequencers died
// before some partition's part of it reached the disk of a voting cell. It is nil if there is none.
func (q inquiry) stillborn(replicas []*layout.Node, tips []*protocol.Tip) *epoch.Header {
	if slices.ContainsFunc(tips, func(tip *protocol.Tip) bool { return tip.Head.Root != tips[0].Head.Root }) {
		return nil
	}
	var last *epoch.Header
	held := make([]bool, q.log.PartitionBits.All().Len())
	for i, tip := range tips {
		for p := replicas[i].Partitions.First; p < replicas[i].Partitions.End && len(tip.Pending) > 0; p++ {
			held[p], last = held[p] || q.votes(replicas[i]), &tip.Pending[0]
		}
	}
	if !slices.Contains(held, false) {
		return nil
	}
	return last
}

// retract has the replicas drop the epoch after those of a resumed log.
func (q inquiry) retract(ctx context.Context, resumed *state.Snapshot, replicas []*layout.Node, stillborn *epoch.Header) error {
	if _, err := q.askWitnesses(ctx, resumed); err != nil { // if the replicas have gone back, the epoch may have had a head after all
		return err
	}
	return host.Each(q.host, len(replicas), len(replicas), func(i int) error {
		if _, err := protocol.Retract.Call(ctx, q.net, replicas[i].Name, stillborn, reseedLimit); err != nil {
			return fmt.Errorf("retracting epoch %d from %s: %w", stillborn.Position, replicas[i].Name, err)
		}
		return nil
	})
}

// withdrawVotes is retract for replicas that have voted with borrowed states on the epoch after the last that any replica holds.
func (q inquiry) withdrawVotes(ctx context.Context, size kt.Size) error {
	voters := votingReplicas(q.log)
	return host.Each(q.host, len(voters), len(voters), func(i int) error {
		if _, err := protocol.WithdrawVote.Call(ctx, q.net, voters[i].Name, &size, reseedLimit); err != nil && !protocol.WithdrawVote.Unknown(err) {
			return fmt.Errorf("withdrawing any vote of %s on epoch %d: %w", voters[i].Name, size, err)
		}
		return nil
	})
}

func describe(tip *protocol.Tip) string {
	text := fmt.Sprintf("head %d (root %.4x)", tip.Head.Size(), tip.Head.Root[:])
	for _, pending := range tip.Pending {
		text += fmt.Sprintf(" and a further epoch (%.4x)", pending.Chain())
	}
	return text
}

// errWentBack reports that the replicas lack a signed head, and so cannot continue the log either.
var errWentBack = errors.New("the replicas have gone back, and continuing from them would fork the log: wipe nothing, and use \"keyferry recover\"")

// askWitnesses returns what the witnesses hold, unless that shows that the log went past a resumed state.
// It binds that state to any head that they hold for its pending epoch.
// A witness may be behind. If its head is on another branch, it halts the log as soon as the replicas serve.
func (q inquiry) askWitnesses(ctx context.Context, resumed *state.Snapshot) ([]*protocol.WitnessState, error) {
	head, epochs := resumed.Head.Signed(), resumed.Cursor().Epochs
	answers, err := askAll(ctx, q.host, q.net, protocol.WitnessStatus, q.log.Witnesses, reseedLimit)
	if err != nil {
		return nil, fmt.Errorf("every witness must say what it has seen: %w; start it, with an empty data/ only if its disk is lost", err)
	}
	for i, seen := range answers {
		switch name := q.log.Witnesses[i].Name; {
		case len(seen.Fork) > 0:
			return nil, fmt.Errorf("%s holds evidence that the log has forked already: wipe nothing, and use \"keyferry recover\"", name)
		case seen.Head.Size > head.Size && !q.foretell(resumed, seen.Head), seen.Head.Size == head.Size && seen.Head.Root != head.Root:
			return nil, fmt.Errorf("%s holds another head, of size %d: %w", name, seen.Head.Size, errWentBack)
		case seen.Voted.Size > epochs: // most cells had that epoch on disk before it was reserved
			return nil, fmt.Errorf("%s has reserved a head of size %d, which may have been signed: %w", name, seen.Voted.Size, errWentBack)
		}
	}
	return answers, nil
}
