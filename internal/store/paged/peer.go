package paged

import (
	"cmp"
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A lookup server that loads while others run copies from them, which spares the voters.

var errNotLent = api.Errorf(api.Unavailable, "this lookup server does not have those shards")

// ServePeers lets other lookup servers load from whichever store current returns. That may be nil.
// They may have heard of a head first, and a refusal sends them to the voters. So await gives the store a moment to reach a size.
func ServePeers(mux *rpc.Mux, scheduler *admission.Scheduler, current func() *Store, await func(context.Context, kt.Size)) {
	lendVersions(mux, scheduler, current)
	shardsCall.Handle(mux, func(ctx context.Context, q *shardsRequest) (*shardCopies, error) {
		await(ctx, q.size)
		s := current()
		if s == nil || s.Head().Size() < max(q.size, s.recordsFrom) || q.first >= shardBits(s.config.Bits).All().End {
			return nil, errNotLent
		}
		return q.answer(scheduler, admission.Peer, s.config.Bits, func(shard epoch.Partition) (shardCopy, error) {
			copied, err := s.lend(shard, q)
			if err != nil {
				return copied, errNotLent
			}
			return copied, nil
		})
	})
}

func (s *Store) lend(shard epoch.Partition, q *shardsRequest) (copied shardCopy, err error) {
	bits := shardBits(s.config.Bits)
	p, node := shard>>(bits-s.config.Bits), 1<<bits|int(shard)
	lacks := func(hash epoch.LabelHash) bool { return bits.OfLabel(hash) == shard && !s.Holds(hash) }
	share := s.Share()
	if q.share.HasAll(p) && !share.HasAll(p) || slices.ContainsFunc(q.share.Labels, lacks) {
		return copied, errNotLent
	}
	leaves, err := s.tree.AppendLeaves(nil, node, q.size)
	copied.leaves, copied.recordsAt = make([]byte, 0, len(leaves)*leafSize), q.size
	for i := range leaves {
		copied.addLeaf(&leaves[i])
	}
	if !q.share.HasAll(p) && !slices.ContainsFunc(q.share.Labels, func(hash epoch.LabelHash) bool { return bits.OfLabel(hash) == shard }) {
		return copied, err
	}
	copied.recordsAt = s.Head().Size()
	err = cmp.Or(err, s.tree.EachFront(node, copied.recordsAt, func(hash epoch.LabelHash, record []byte) {
		if q.share.Has(s.config.Bits, hash) {
			copied.addRecord(hash, record)
		}
	}))
	if s.Share() != share { // the partition may have lost its records
		return s.lend(shard, q)
	}
	return copied, err
}
