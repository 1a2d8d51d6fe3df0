package paged

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Donors is the Source of a server in a running cluster. It serves one Load, or one step towards a new share.
type Donors struct {
	store.Donors
	// Cell gives the head and the log, and whatever no peer does.
	Cell *layout.Cell
	// Peers returns the other lookup servers that should hold a partition's records.
	Peers func(epoch.Partition) []*layout.Node
	// Spares, if set, returns all the replicas that hold a partition, for when the cell's own fails.
	Spares func(epoch.Partition) []*layout.Node

	called bool // the load has asked for a head, which is its first call

	mu     sync.Mutex
	lost   []string // replicas that have failed
	spares []string // those that stand in for them
}

func (d *Donors) head(ctx context.Context) (least *epoch.Head, err error) {
	d.called = true
	for _, donor := range d.Cell.Replicas {
		head, err := store.CallDonor(ctx, d.Donors, headCall, donor.Name, &rpc.None{})
		if err != nil {
			return nil, err
		}
		if least == nil || head.Size() < least.Size() {
			least = head
		}
	}
	return least, nil
}

func (d *Donors) continues(ctx context.Context, size kt.Size) (bool, error) {
	for _, donor := range d.Cell.Replicas {
		request := protocol.PullRequest{After: epoch.Cursor{Epochs: size, Heads: size}, Range: donor.Partitions.First.Range()}
		if _, err := protocol.Pull.Call(ctx, d.Net, donor.Name, &request, peerLimit); api.Is(err, api.NotFound) {
			return false, nil
		} else if err != nil {
			return false, fmt.Errorf("asking %s for its feed: %w", donor.Name, err)
		}
	}
	return true, nil
}

func (d *Donors) copyLog(ctx context.Context, from, to kt.Size, add func(kt.LogEntry) error) error {
	return d.CopyLog(ctx, d.Cell.Replicas[0].Name, from, to, add)
}

// peerLimit is how long another lookup server gets for an answer, before it is passed over.
const peerLimit = 5 * time.Second

// shards asks the first of the peers, and drops each that fails. With none left it asks the replicas.
func (d *Donors) shards(ctx context.Context, p epoch.Partition) func(*shardsRequest) (shardCopies, error) {
	peers := d.Peers(p)
	return func(q *shardsRequest) (shardCopies, error) {
		for ; len(peers) > 0; peers = peers[1:] {
			if copies, err := shardsCall.Call(ctx, d.Net, peers[0].Name, q, peerLimit); err == nil {
				return *copies, nil
			}
		}
		return d.fromReplicas(ctx, p, q)
	}
}

func (d *Donors) fromReplicas(ctx context.Context, p epoch.Partition, q *shardsRequest) (shardCopies, error) {
	donors := []*layout.Node{d.Cell.Holder(p)}
	if d.Spares != nil {
		donors = append(donors, d.Spares(p)...)
	}
	err := fmt.Errorf("every replica that holds partition %d has failed", p)
	for i, donor := range layout.Names(donors) {
		if ctx.Err() != nil || d.isLost(donor) {
			continue
		}
		var copies *shardCopies
		if err = nil; i > 0 || !d.called {
			err = d.enlist(ctx, donor, q.size)
		}
		if err == nil {
			if copies, err = d.fromReplica(ctx, donor, q); err == nil {
				return *copies, nil
			}
		}
		d.note(&d.lost, donor)
	}
	return nil, err
}

// fromReplica takes the first shard in pieces, if the answer would be too large.
func (d *Donors) fromReplica(ctx context.Context, donor string, q *shardsRequest) (*shardCopies, error) {
	copies, err := store.CallDonor(ctx, d.Donors, shardsCall, donor, q)
	if !api.Is(err, api.TooLarge) {
		return copies, err
	}
	whole, extra := shardCopy{recordsAt: q.size}, pieceBits-q.bits
	for i := range epoch.Partition(1) << extra {
		pieces, err := store.CallDonor(ctx, d.Donors, pieceCall, donor, &shardsRequest{size: q.size, first: q.first<<extra | i, share: q.share})
		if err != nil {
			return nil, err
		} else if len(*pieces) != 1 { // no root would show that records were missing
			return nil, fmt.Errorf("%s sent %d pieces for one", donor, len(*pieces))
		}
		whole.leaves, whole.records = append(whole.leaves, (*pieces)[0].leaves...), append(whole.records, (*pieces)[0].records...)
	}
	return &shardCopies{whole}, nil
}

// enlist checks that a spare has reached the size of the copy. No root would show that a record was missing.
func (d *Donors) enlist(ctx context.Context, spare string, size kt.Size) error {
	head, err := store.CallDonor(ctx, d.Donors, headCall, spare, &rpc.None{})
	if err != nil {
		return err
	}
	if head.Size() < size {
		return fmt.Errorf("%s has yet to reach head %d", spare, size)
	}
	d.note(&d.spares, spare)
	return nil
}

func (d *Donors) note(list *[]string, replica string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !slices.Contains(*list, replica) {
		*list = append(*list, replica)
	}
}

func (d *Donors) isLost(replica string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Contains(d.lost, replica)
}

// feeders returns the replicas that the copy comes from, which must keep the epochs that follow it.
func (d *Donors) feeders() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return append(layout.Names(d.Cell.Replicas), d.spares...)
}

// keepFeed has the cell keep the epochs that follow the copy, as any call for one does for a while.
func (d *Donors) keepFeed(ctx context.Context) {
	for host.Sleep(ctx, d.Host, 20*time.Second) == nil {
		for _, donor := range d.feeders() {
			_, _ = headCall.Call(ctx, d.Net, donor, &rpc.None{}, time.Second) // the next round tries again
		}
	}
}
