package store

import (
	"cmp"
	"encoding/binary"
	"math"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A lookup server copies a store in shards: partitions of more bits than the store's.

// Bits returns how many leading bits choose a partition.
func (s *Store) Bits() epoch.Bits { return s.config.Bits }

// firstKey returns the least key of a partition.
func firstKey(bits epoch.Bits, p epoch.Partition) *kt.SearchKey {
	var key kt.SearchKey
	binary.BigEndian.PutUint64(key[:], uint64(p)<<(64-bits))
	return &key
}

// HashesOf returns the least and the greatest hash of a partition's labels with ranks in [from, to), which must not be empty.
func HashesOf(bits epoch.Bits, p epoch.Partition, from, to epoch.Rank) (first, last epoch.LabelHash) {
	start := func(rank epoch.Rank) uint64 { return uint64(p)<<(64-bits) + uint64(rank)<<(32-bits) }
	binary.BigEndian.PutUint64(first[:], start(from))
	for i := range last {
		last[i] = math.MaxUint8
	}
	binary.BigEndian.PutUint64(last[:], start(to)-1)
	return first, last
}

// ScanLeaves shows visit, in order of key, the leaves that a shard had at a size.
func (s *Store) ScanLeaves(bits epoch.Bits, shard epoch.Partition, size kt.Size, visit func(leaf kt.Leaf, added kt.Position)) error {
	return s.read(shard>>(bits-s.config.Bits), size, func(c *content) error {
		return c.tree.EachLeaf(firstKey(bits, shard), size, func(l *stamped.Leaf) bool {
			if bits.OfKey(&l.Key) != shard {
				return false
			}
			visit(l.Leaf, kt.Position(l.Added))
			return true
		})
	})
}

// ScanAdded shows visit, in order of key, the leaves that a partition gained from one entry up to a size.
func (s *Store) ScanAdded(p epoch.Partition, first kt.Position, size kt.Size, visit func(leaf kt.Leaf, added kt.Position)) error {
	return s.read(p, size, func(c *content) error {
		return c.tree.EachAdded(first, size, func(l *stamped.Leaf) { visit(l.Leaf, kt.Position(l.Added)) })
	})
}

// ScanLabels shows visit the record of each label that a shard had at a size. It is valid only during the visit.
func (s *Store) ScanLabels(bits epoch.Bits, shard epoch.Partition, size kt.Size, visit func(epoch.LabelHash, *Record)) error {
	first, last := HashesOf(bits, shard, 0, epoch.EndRank)
	return s.scan(shard>>(bits-s.config.Bits), first, last, size, func(hash epoch.LabelHash, r *Record) bool {
		visit(hash, r)
		return true
	})
}

// ScanRanks is ScanLabels for a partition's labels with ranks in [from, to).
func (s *Store) ScanRanks(p epoch.Partition, from, to epoch.Rank, size kt.Size, visit func(*Record)) error {
	first, last := HashesOf(s.config.Bits, p, from, to)
	return s.scan(p, first, last, size, func(_ epoch.LabelHash, r *Record) bool {
		visit(r)
		return true
	})
}

// ScanLabelsFrom is ScanLabels for the rest of a partition, in order of hash from one on, until visit returns false.
// It prefetches the records of earlier versions, so use it if visit reads those.
func (s *Store) ScanLabelsFrom(first epoch.LabelHash, size kt.Size, visit func(epoch.LabelHash, *Record) bool) error {
	p := s.config.Bits.OfLabel(first)
	_, last := HashesOf(s.config.Bits, p, 0, epoch.EndRank)
	return s.scan(p, first, last, size, func(hash epoch.LabelHash, r *Record) bool {
		r.record.Stored.ExpectAllRecords()
		return visit(hash, r)
	})
}

// LiveVisitor is shown all that a copy of a label needs. It returns false to end the scan.
type LiveVisitor = func(label, lastValue []byte, opening kt.Opening, published epoch.Publication) bool

// ScanLive shows visit, in order of rank until it returns false, a partition's users' labels with
// ranks in [from, to) that had a version but no tombstone at the given size. The slices are valid
// only during the visit. lastValue is nil if an erasure after that size has destroyed it.
func (s *Store) ScanLive(p epoch.Partition, from, to epoch.Rank, size kt.Size, visit LiveVisitor) error {
	if to = min(to, epoch.EndRank); from >= to {
		_, err := s.partition(p, size)
		return err
	}
	first, last := HashesOf(s.config.Bits, p, from, to)
	err := s.scan(p, first, last, size, func(_ epoch.LabelHash, found *Record) bool {
		r := &found.record
		if r.Tombstoned || chain.IsReserved(r.Label()) {
			return true
		}
		opening, value, _ := r.Value(r.Count - 1)
		return visit(r.Label(), value, opening, r.Published.OfCopy(r.Count-1, found.frontShowsErasure(r.Published)))
	})
	return cmp.Or(err, s.Err())
}

func (s *Store) scan(p epoch.Partition, first, last epoch.LabelHash, size kt.Size, visit func(epoch.LabelHash, *Record) bool) error {
	return s.read(p, size, func(c *content) error {
		r := &Record{store: s, content: c}
		return c.scan(first, last, size, &r.record, func(hash epoch.LabelHash) bool { return visit(hash, r) })
	})
}
