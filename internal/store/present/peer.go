package present

import (
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A lookup server that starts while others run copies from them. They have it all in memory, where
// the replicas would read their disks in the middle of a move.

var errNotLent = api.Errorf(api.Unavailable, "this lookup server does not have those shards")

// ServePeers lets other lookup servers load from whichever store current returns. That may be nil.
func ServePeers(mux *rpc.Mux, scheduler *admission.Scheduler, current func() *Store) {
	shardsCall.Handle(mux, func(_ context.Context, q *shardsRequest) (*shardCopies, error) {
		s := current()
		if s == nil || s.Err() != nil || s.Head().Size() < q.size || int(q.first) >= len(s.shards) {
			return nil, errNotLent
		}
		return q.answer(scheduler, s.config.Bits, func(shard epoch.Partition) (shardCopy, error) { return s.lend(shard, q) })
	})
}

func (s *Store) lend(shard epoch.Partition, q *shardsRequest) (shardCopy, error) {
	copied, p := shardCopy{recordsAt: s.Head().Size()}, shard>>(s.bits-s.config.Bits)
	lacks := func(hash epoch.LabelHash) bool { return s.bits.OfLabel(hash) == shard && !s.Holds(hash) }
	if q.share.HasAll(p) && !s.config.Share.HasAll(p) || slices.ContainsFunc(q.share.Labels, lacks) {
		return copied, errNotLent
	}
	s.shards[shard].copyLeaves(&copied, stamp(q.size.Last()))
	wanted := func(hash epoch.LabelHash) bool { return q.share.Has(s.config.Bits, hash) }
	if err := s.tables[shard].copyRecords(&copied, wanted); err != nil {
		return copied, err
	}
	return copied, s.keeps(copied.recordsAt)
}

func (s *shard) copyLeaves(to *shardCopy, entry stamp) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	to.leaves = make([]byte, 0, s.leaves()*leafSize)
	s.each(entry, to.addLeaf)
}

func (t *table) copyRecords(to *shardCopy, wanted func(epoch.LabelHash) bool) error {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var l lines
	for _, s := range t.slots {
		if s.after == 0 {
			continue
		}
		if hash := t.get(s.after - 1).hash; wanted(hash) {
			record, err := t.at(hash, to.recordsAt, &l)
			if err != nil {
				return err
			}
			if record != nil {
				to.addRecord(hash, record)
			}
		}
	}
	return nil
}
