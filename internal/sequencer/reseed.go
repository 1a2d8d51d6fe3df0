package sequencer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/sequencer/wal"
	"keyferry.example/keyferry/internal/wire"
	"keyferry.example/keyferry/kt"
)

// A head is signed only once a majority of the cells have its epoch on disk. So if every replica
// ends at the same epoch, no later one has a head. That epoch itself may have a head which no
// replica received. New sequencers therefore start with it awaiting its head: the cells vote on it
// as they did before, and the same bytes are signed again.

const (
	reseedLimit = 5 * time.Second
	// termsPerRecord spaces the terms that reseeded logs start at. A term rises by at most about a
	// thousand when a node restarts, so a new log outranks any folder left from an earlier one.
	termsPerRecord = 1 << 24
)

// Reseed gives sequencers the log that its replicas hold, when no sequencer's folder has it.
// Every sequencer must be stopped, and the given folders empty. It writes nothing unless every
// replica ends at the same place, and no witness has seen further. It returns the latest head.
func Reseed(ctx context.Context, h host.Host, net rpc.Network, log *layout.Log, disks ...host.Disk) (kt.SignedRoot, error) {
	for _, disk := range disks {
		if err := refuseLog(disk); err != nil {
			return kt.SignedRoot{}, err
		}
	}
	tip, err := inquiry{h, net, log}.tip(ctx)
	if err != nil {
		return kt.SignedRoot{}, err
	}
	snapshot := state.Resume(log.ID(), log.PartitionBits, tip, state.Leases{Idle: log.IdleLease, Move: log.MoveLease})
	records := uint64(snapshot.Cursor().Epochs + snapshot.Cursor().Heads)
	for _, disk := range disks {
		if err := create(disk, wal.ID{Term: records * termsPerRecord, Index: records}, snapshot); err != nil {
			return kt.SignedRoot{}, err
		}
	}
	return tip.Head.Signed(), nil
}

// inquiry finds out where a log with no sequencers ends.
type inquiry struct {
	host host.Host
	net  rpc.Network
	log  *layout.Log
}

func (q inquiry) tip(ctx context.Context) (*protocol.Tip, error) {
	running, _ := askAll(ctx, q.host, q.net, protocol.SequencerStatus, q.log.Sequencers, reseedLimit) // silence is the good answer
	if i := slices.IndexFunc(running, func(s *protocol.SequencerState) bool { return s != nil }); i >= 0 {
		return nil, fmt.Errorf("%s is running: stop every sequencer of log %q first", q.log.Sequencers[i].Name, q.log.Name)
	}
	tip, err := q.askReplicas(ctx)
	if err != nil {
		return nil, err
	}
	config, err := kt.ParseConfiguration(q.log.Configuration)
	if err != nil {
		return nil, err
	}
	if err := config.VerifyHead(tip.Head.Signed()); err != nil {
		return nil, fmt.Errorf("the replicas hold another log than %q: %w", q.log.Name, err)
	}
	return tip, q.askWitnesses(ctx, tip.Head.Signed())
}

func (q inquiry) askReplicas(ctx context.Context) (*protocol.Tip, error) {
	replicas := q.log.Replicas()
	if len(replicas) == 0 {
		return nil, fmt.Errorf("log %q has no replicas", q.log.Name)
	}
	tips, err := askAll(ctx, q.host, q.net, protocol.ReadTip, replicas, reseedLimit)
	if err != nil {
		return nil, fmt.Errorf("every replica must say where the log ends: %w", err)
	}
	first := wire.Append(nil, tips[0])
	for i, tip := range tips {
		if !bytes.Equal(wire.Append(nil, tip), first) {
			return nil, fmt.Errorf("%s ends at %s, but %s at %s: let the cells catch up with each other, and try again",
				replicas[0].Name, describe(tips[0]), replicas[i].Name, describe(tip))
		}
	}
	return tips[0], nil
}

func describe(tip *protocol.Tip) string {
	text := fmt.Sprintf("head %d (root %.4x)", tip.Head.Size(), tip.Head.Root[:])
	for _, pending := range tip.Pending {
		text += fmt.Sprintf(" and a further epoch (%.4x)", pending.Chain())
	}
	return text
}

// errWentBack reports that the replicas lack a signed head, and so cannot continue the log either.
var errWentBack = errors.New("the replicas have gone back, and continuing from them would fork the log")

// askWitnesses lets a witness be behind, since it can follow only replicas that serve. If its head
// is on another branch, it halts the log as soon as they do.
func (q inquiry) askWitnesses(ctx context.Context, head kt.SignedRoot) error {
	answers, err := askAll(ctx, q.host, q.net, protocol.WitnessStatus, q.log.Witnesses, reseedLimit)
	if err != nil {
		return fmt.Errorf("every witness must say what it has seen: %w", err)
	}
	for i, seen := range answers {
		switch name := q.log.Witnesses[i].Name; {
		case len(seen.Fork) > 0:
			return fmt.Errorf("%s holds evidence that the log has forked already", name)
		case seen.Head.Size > head.Size, seen.Head.Size == head.Size && seen.Head.Root != head.Root:
			return fmt.Errorf("%s holds another head, of size %d: %w", name, seen.Head.Size, errWentBack)
		}
	}
	return nil
}
