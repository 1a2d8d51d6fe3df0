package sequencer

import (
	"bytes"
	"context"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/sequencer/wal"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A head is signed only once a majority of the cells have its epoch on disk. So if every replica
// ends at the same epoch, no later one has a head. That epoch itself may have a head which no
// replica received. New sequencers therefore start with it awaiting its head: the cells vote on it
// as they did before, and the same size and root are signed again. If a witness or a follower
// has that head, the seed holds its root, and the log signs no other.

// termsPerRecord spaces the terms that reseeded logs start at. A term rises by at most about a
// thousand when a node restarts, so a new log outranks any folder left from an earlier one.
const termsPerRecord = 1 << 24

// Reseed gives sequencers the log that its replicas hold, when no sequencer's folder has it.
// Every sequencer must be stopped, and the given folders empty, or as an interrupted run left them. It fills none unless every
// replica ends at the same epoch, and no witness has seen further. It returns the latest head.
func Reseed(ctx context.Context, h host.Host, net rpc.Network, log *layout.Log, disks ...host.Disk) (kt.SignedRoot, error) {
	var earlier [][]byte
	for _, disk := range disks {
		if seed := unusedSeed(disk); seed != nil {
			earlier = append(earlier, seed)
		} else if err := refuseLog(disk); err != nil {
			return kt.SignedRoot{}, err
		}
	}
	snapshot, err := inquiry{h, net, log}.resume(ctx)
	if err != nil {
		return kt.SignedRoot{}, err
	}
	seed := wire.Append(nil, snapshot)
	if slices.ContainsFunc(earlier, func(held []byte) bool { return !bytes.Equal(held, seed) }) {
		return kt.SignedRoot{}, ErrExists
	}
	records := uint64(snapshot.Cursor().Epochs + snapshot.Cursor().Heads)
	for _, disk := range disks {
		if err := create(disk, wal.ID{Term: records * termsPerRecord, Index: records + seedRank(snapshot)}, snapshot); err != nil {
			return kt.SignedRoot{}, err
		}
	}
	return snapshot.Head.Signed(), nil
}

// seedRank orders the snapshots that separate runs can make from the same replicas, if a witness loses its disk between them.
// Raft takes two snapshots with one term and index to be equal. So the one that knows more gets the later index, and every
// sequencer adopts it when it starts. They share a term, so a log with any entry outranks them all.
// Their seats need no order, since two differ only where one of them is vacant.
func seedRank(snapshot *state.Snapshot) (rank uint64) {
	if snapshot.Panel.Reserving {
		rank = 1 + uint64(snapshot.Horizon()-snapshot.Cursor().Epochs)
	}
	if snapshot.Foretold != (kt.Hash{}) {
		rank += 2 + protocol.MaxPadding
	}
	return rank
}

// unusedSeed returns the snapshot in a folder that holds what Reseed writes and nothing more, or else nil.
func unusedSeed(disk host.Disk) []byte {
	held, err := wal.Read(disk)
	if err != nil || held.Torn || len(held.Entries) > 0 || held.Term != held.Snapshot.Term || held.Term%termsPerRecord != 0 {
		return nil
	}
	return held.Snapshot.Data
}
