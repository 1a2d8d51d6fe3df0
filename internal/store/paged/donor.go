package paged

import (
	"cmp"
	"context"
	"encoding/binary"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// The calls by which a lookup server loads. The leaves are those of one size,
// however long that takes, since each has its stamp.
var (
	lookups    = []layout.Role{layout.Lookup}
	headCall   = rpc.Method[rpc.None, epoch.Head]{Name: "present-head", Callers: lookups}
	shardsCall = rpc.Method[shardsRequest, shardCopies]{Name: "present-shards", Bulk: true, Callers: lookups}
	// pieceCall fetches part of a shard that is too large for one answer. Its request numbers the piece.
	pieceCall = rpc.Method[shardsRequest, shardCopies]{Name: "present-piece", Callers: lookups}
)

// pieceBits is how many leading bits choose a piece.
const pieceBits epoch.Bits = 16

var errShardTooLarge = api.Errorf(api.TooLarge, "a shard is too large for one answer")

// shardBits returns how many leading bits of a key, or of a label's hash, choose its shard in those calls.
func shardBits(partitions epoch.Bits) epoch.Bits { return min(partitions+4, epoch.MaxBits) }

var le = binary.LittleEndian

// answerBytes is the length at which an answer takes no further shard.
const answerBytes = 1 << 20

// shardsRequest asks for a partition's shards, from one of them on.
type shardsRequest struct {
	size  kt.Size
	first epoch.Partition // numbered as shards are
	share epoch.Share
	bits  epoch.Bits // that choose a shard; it is not sent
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
		wire.Uint(c, &shard.recordsAt)
		c.Bytes(&shard.leaves)
		c.Bytes(&shard.records)
		c.Require(len(shard.leaves)%leafSize == 0)
	})
}

type shardCopy struct {
	leaves  []byte // each a key, a commitment and a stamp, in order of key
	records []byte // each a label's hash, a length and a Record
	// recordsAt is the size of the records. A lookup server cannot take them back to the size asked for.
	recordsAt kt.Size
}

const leafSize = 68

// tooLarge reports that no answer can carry the copy.
func (c *shardCopy) tooLarge() bool { return len(c.leaves)+len(c.records) > rpc.MaxFrame }

func (c *shardCopy) addLeaf(l *stamped.Leaf) {
	c.leaves = le.AppendUint32(append(append(c.leaves, l.Key[:]...), l.Commitment[:]...), l.Added)
}

func (c *shardCopy) addRecord(hash epoch.LabelHash, record []byte) {
	c.records = append(le.AppendUint32(append(c.records, hash[:]...), uint32(len(record))), record...)
}

// ServeCopies lets lookup servers load from whichever store current returns. That may be nil.
func ServeCopies(mux *rpc.Mux, scheduler *admission.Scheduler, current func() *store.Store) {
	donateVersions(mux, scheduler, current)
	store.Donate(mux, current, headCall, func(s *store.Store, _ *rpc.None) (*epoch.Head, error) { return s.Head(), nil })
	store.Donate(mux, current, shardsCall, func(s *store.Store, q *shardsRequest) (*shardCopies, error) {
		copies, err := q.answer(scheduler, admission.Refill, s.Bits(), func(shard epoch.Partition) (shardCopy, error) {
			return copyShard(s, shardBits(s.Bits()), shard, q)
		})
		return copies, cmp.Or(err, s.Err())
	})
	store.Donate(mux, current, pieceCall, func(s *store.Store, q *shardsRequest) (*shardCopies, error) {
		copies, err := q.answerUpTo(q.first, scheduler, admission.Refill, func(piece epoch.Partition) (shardCopy, error) {
			return copyShard(s, pieceBits, piece, q)
		})
		return copies, cmp.Or(err, s.Err())
	})
}

// answer copies shards until the partition ends, or the answer is long enough.
func (q *shardsRequest) answer(scheduler *admission.Scheduler, class admission.Class, bits epoch.Bits, copyOne func(epoch.Partition) (shardCopy, error)) (*shardCopies, error) {
	return q.answerUpTo(q.first|(1<<(shardBits(bits)-bits)-1), scheduler, class, copyOne)
}

func (q *shardsRequest) answerUpTo(last epoch.Partition, scheduler *admission.Scheduler, class admission.Class, copyOne func(epoch.Partition) (shardCopy, error)) (*shardCopies, error) {
	turn := scheduler.Turn(context.Background(), class)
	defer turn.End()
	if err := turn.Begin(); err != nil {
		return nil, err
	}
	var copies shardCopies
	for shard, total := int(q.first), 0; shard <= int(last) && total < answerBytes; shard++ {
		turn.Yield()
		copied, err := copyOne(epoch.Partition(shard))
		if err != nil {
			return nil, err
		} else if copied.tooLarge() {
			return nil, errShardTooLarge
		}
		copies, total = append(copies, copied), total+len(copied.leaves)+len(copied.records)
	}
	return &copies, nil
}

// copyShard adds nothing more to a copy that has become too large.
func copyShard(s *store.Store, bits epoch.Bits, shard epoch.Partition, q *shardsRequest) (copied shardCopy, err error) {
	err = s.ScanLeaves(bits, shard, q.size, func(l kt.Leaf, added kt.Position) {
		if !copied.tooLarge() {
			copied.addLeaf(&stamped.Leaf{Leaf: l, Added: stamped.Stamp(added)})
		}
	})
	if err != nil {
		return copied, err
	}
	var record Record
	var encoded []byte
	copied.recordsAt = q.size
	add := func(hash epoch.LabelHash, stored *store.Record) {
		if copied.tooLarge() {
			return
		}
		record.copyOf(stored)
		encoded = wire.Append(encoded[:0], &record)
		copied.addRecord(hash, encoded)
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
	r.count, r.tombstoned = kt.Version(stored.Count()), stored.Tombstoned()
	r.opening, r.value, _ = stored.Value(r.count - 1)
	r.layOutRungs()
	for i := range r.rungs {
		rung := &r.rungs[i]
		if step, ok := stored.StoredStep(rung.version); ok {
			rung.setStep(&step)
		}
	}
}
