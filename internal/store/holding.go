package store

import (
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// holding is the partitions of an open store. It never changes: the writer replaces it, so readers take no lock.
type holding struct {
	// held is the manifest's range. A restart opens these partitions, so the replica may vote on them and lend them.
	held epoch.Range
	// given is the range that the layout gives the replica. It differs from held only during resharding.
	given epoch.Range
	// attached has, in order, the partitions that epochs are applied to. It has all of held, and during
	// resharding also those that are about to join that range or have just left it.
	attached []*content
	byNumber []*content // has a place for every partition of the log
}

func newHolding(bits epoch.Bits, held, given epoch.Range, attached []*content) *holding {
	h := &holding{held, given, attached, make([]*content, bits.All().Len())}
	for _, c := range attached {
		h.byNumber[c.partition] = c
	}
	return h
}

func (h *holding) has(p epoch.Partition) bool {
	return int(p) < len(h.byNumber) && h.byNumber[p] != nil
}

// journalStart returns the size from which the journal has had all of some attached partitions.
func (h *holding) journalStart(r epoch.Range) (size kt.Size) {
	for _, c := range h.byNumber[r.First:r.End] {
		size = max(size, c.joined)
	}
	return size
}

// publish shows readers the shelf's partitions. Only the writer may call it.
func (s *Store) publish(held, given epoch.Range) {
	s.holding.Store(newHolding(s.config.Bits, held, given, s.partitions))
}

// Range returns the partitions that the store holds.
func (s *Store) Range() epoch.Range { return s.holding.Load().held }

// Keeps returns the part of Range that the store is not giving up. The replica may vote on no other partition.
func (s *Store) Keeps() epoch.Range {
	h := s.holding.Load()
	return h.held.Intersect(h.given)
}

// FeedRange returns the partitions that the next epoch should have. During resharding it covers the old range and the new.
func (s *Store) FeedRange() epoch.Range {
	h := s.holding.Load()
	return h.attachedRange().Span(h.given)
}

func (h *holding) attachedRange() (r epoch.Range) {
	if len(h.attached) > 0 {
		r = epoch.Range{First: h.attached[0].partition, End: h.attached[len(h.attached)-1].partition + 1}
	}
	return r
}

// fileBytes is shelf.fileBytes for any task.
func (s *Store) fileBytes() int64 {
	return (&shelf{partitions: s.holding.Load().attached}).fileBytes()
}
