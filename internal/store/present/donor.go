package present

import (
	"context"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/wire"
	"keyferry.example/keyferry/kt"
)

// The calls by which a lookup server copies the present from a replica. A replica has every past
// size, so all of a copy is of one, however long it takes.
var (
	lookups    = []layout.Role{layout.Lookup}
	headCall   = rpc.Method[rpc.None, epoch.Head]{Name: "present-head", Callers: lookups}
	edgeCall   = rpc.Method[kt.Size, logEdge]{Name: "present-edge", Callers: lookups}
	shardsCall = rpc.Method[shardsRequest, shardCopies]{Name: "present-shards", Callers: lookups}
)

// answerBytes is the length at which an answer takes no further shard.
const answerBytes = 1 << 20

// shardsRequest asks for a partition's shards, from one of them on.
type shardsRequest struct {
	size  kt.Size
	first epoch.Partition // numbered as shards are
	share epoch.Share
}

func (q *shardsRequest) Code(c *wire.Codec) {
	wire.Uint(c, &q.size)
	wire.Uint(c, &q.first)
	q.share.Code(c)
}

type shardCopies []shardCopy

func (s *shardCopies) Code(c *wire.Codec) {
	wire.Slice(c, (*[]shardCopy)(s), func(shard *shardCopy, c *wire.Codec) {
		c.Reserve(len(shard.leaves) + len(shard.records) + 16)
		c.Bytes(&shard.leaves)
		c.Bytes(&shard.records)
		c.Require(len(shard.leaves)%leafSize == 0)
	})
}

type shardCopy struct {
	leaves  []byte // each a key, a commitment and a stamp, in order of key
	records []byte // each a label's hash, a length and a Record
}

const leafSize = 68

// ServeCopies lets lookup servers load from whichever store current returns. That may be nil.
func ServeCopies(mux *rpc.Mux, scheduler *admission.Scheduler, current func() *store.Store) {
	store.Donate(mux, current, headCall, func(s *store.Store, _ *rpc.None) (*epoch.Head, error) { return s.Head(), nil })
	store.Donate(mux, current, edgeCall, func(s *store.Store, size *kt.Size) (*logEdge, error) {
		if *size > s.Cursor().Heads {
			return nil, errPassed
		}
		edge := readEdge(s.Log(), *size)
		return edge, s.Err()
	})
	store.Donate(mux, current, shardsCall, func(s *store.Store, q *shardsRequest) (*shardCopies, error) {
		turn := scheduler.Turn(context.Background(), admission.Peer)
		defer turn.End()
		if err := turn.Begin(); err != nil {
			return nil, err
		}
		return copyShards(s, q, &turn)
	})
}

func copyShards(s *store.Store, q *shardsRequest, turn *admission.Turn) (*shardCopies, error) {
	var copies shardCopies
	bits := shardBits(s.Bits())
	end := (q.first>>(bits-s.Bits()) + 1) << (bits - s.Bits())
	for shard, total := q.first, 0; shard < end && total < answerBytes; shard++ {
		turn.Yield()
		copied, err := copyShard(s, bits, shard, q)
		if err != nil {
			return nil, err
		}
		copies, total = append(copies, copied), total+len(copied.leaves)+len(copied.records)
	}
	return &copies, s.Err()
}

func copyShard(s *store.Store, bits epoch.Bits, shard epoch.Partition, q *shardsRequest) (copied shardCopy, err error) {
	err = s.ScanLeaves(bits, shard, q.size, func(l kt.Leaf, added kt.Position) {
		copied.leaves = le.AppendUint32(append(append(copied.leaves, l.Key[:]...), l.Commitment[:]...), uint32(added))
	})
	if err != nil {
		return copied, err
	}
	var record Record
	add := func(hash epoch.LabelHash, stored *store.Record) {
		record.copyOf(stored)
		start := len(copied.records) + len(hash) + 4
		copied.records = wire.Append(le.AppendUint32(append(copied.records, hash[:]...), 0), &record)
		le.PutUint32(copied.records[start-4:], uint32(len(copied.records)-start))
	}
	if q.share.HasAll(shard >> (bits - s.Bits())) {
		return copied, s.ScanLabels(bits, shard, q.size, add)
	}
	return copied, copyNamed(s, bits, shard, q, add)
}

// copyNamed shows add the labels of a shard that the share names one by one.
func copyNamed(s *store.Store, bits epoch.Bits, shard epoch.Partition, q *shardsRequest, add func(epoch.LabelHash, *store.Record)) error {
	var stored store.Record
	defer stored.Release()
	for _, hash := range q.share.Labels {
		if bits.OfLabel(hash) != shard {
			continue
		}
		if err := s.Label(hash, q.size, &stored); err != nil {
			return err
		}
		if stored.Count() > 0 {
			add(hash, &stored)
		}
	}
	return nil
}

// copyOf makes r share memory with a replica's record that has a version.
func (r *Record) copyOf(stored *store.Record) {
	r.count, r.buried = kt.Version(stored.Count()), stored.Buried()
	r.opening, r.value, _ = stored.Value(r.count - 1)
	r.layOutRungs()
	for i := range r.rungs {
		rung := &r.rungs[i]
		if step, ok := stored.StoredStep(rung.version); ok {
			rung.setStep(&step)
		}
	}
}
