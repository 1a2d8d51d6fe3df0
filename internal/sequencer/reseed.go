package sequencer

import (
	"context"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/sequencer/wal"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A head is signed only once a majority of the cells have its epoch on disk. So if every replica
// ends at the same epoch, no later one has a head. That epoch itself may have a head which no
// replica received. New sequencers therefore start with it awaiting its head: the cells vote on it
// as they did before, and the same bytes are signed again.

// termsPerRecord spaces the terms that reseeded logs start at. A term rises by at most about a
// thousand when a node restarts, so a new log outranks any folder left from an earlier one.
const termsPerRecord = 1 << 24

// Reseed gives sequencers the log that its replicas hold, when no sequencer's folder has it.
// Every sequencer must be stopped, and the given folders empty. It fills none unless every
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
