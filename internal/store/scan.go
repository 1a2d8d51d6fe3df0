package store

import (
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// A lookup server copies a store in shards: partitions of more bits than the store's.

// Bits returns how many leading bits choose a partition.
func (s *Store) Bits() epoch.Bits { return s.config.Bits }

// within returns the partition that a shard lies in, and its place among that partition's shards.
func (s *Store) within(bits epoch.Bits, shard epoch.Partition) (p epoch.Partition, levels, place int) {
	levels = int(bits - s.config.Bits)
	return shard >> levels, levels, int(shard) % (1 << levels)
}

// ScanLeaves shows visit, in order of key, the leaves that a shard had at a size.
func (s *Store) ScanLeaves(bits epoch.Bits, shard epoch.Partition, size kt.Size, visit func(leaf kt.Leaf, added kt.Position)) error {
	p, levels, place := s.within(bits, shard)
	return s.read(p, size, func(c *content) { c.tree.Leaves(levels, place, size, visit) })
}

// ScanLabels shows visit the record of each label that a shard had at a size. It is valid only during the visit.
func (s *Store) ScanLabels(bits epoch.Bits, shard epoch.Partition, size kt.Size, visit func(epoch.LabelHash, *Record)) error {
	p, levels, place := s.within(bits, shard)
	width := epoch.EndRank >> levels
	return s.scanRanks(p, epoch.Rank(place)*width, epoch.Rank(place+1)*width, size, func(hash epoch.LabelHash, r *Record) bool {
		visit(hash, r)
		return true
	})
}

// ScanLabelsFrom is ScanLabels for the rest of a partition, in order of hash from one on, until visit returns false.
func (s *Store) ScanLabelsFrom(first epoch.LabelHash, size kt.Size, visit func(epoch.LabelHash, *Record) bool) error {
	return s.scanRanks(s.config.Bits.OfLabel(first), s.config.Bits.Rank(first), epoch.EndRank, size, func(hash epoch.LabelHash, r *Record) bool {
		return hash.Compare(first) < 0 || visit(hash, r)
	})
}

func (s *Store) scanRanks(p epoch.Partition, from, to epoch.Rank, size kt.Size, visit func(epoch.LabelHash, *Record) bool) error {
	return s.read(p, size, func(c *content) {
		r := &Record{store: s, content: c}
		c.labels.Scan(&r.record, from, to, size, func(hash *epoch.LabelHash) bool { return visit(*hash, r) })
	})
}

// ScanAdded shows visit, in order of key, the leaves that a partition gained from one entry up to a size.
func (s *Store) ScanAdded(p epoch.Partition, first kt.Position, size kt.Size, visit func(leaf kt.Leaf, added kt.Position)) error {
	return s.read(p, size, func(c *content) { c.tree.Added(first, size, visit) })
}
