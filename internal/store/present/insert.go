package present

import (
	"errors"
	"slices"
	"sync"

	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

var errRepeatedKey = errors.New("two leaves have one key")

func appendDistinct(ascending []int, next int) []int {
	if len(ascending) > 0 && ascending[len(ascending)-1] == next {
		return ascending
	}
	return append(ascending, next)
}

// insert adds an entry's leaves, which are in order of key. The kept entries are all before it.
func (s *shard) insert(entry stamp, leaves []kt.Leaf, kept []stamp) error {
	r := rehashings.Get().(*rehashing)
	defer r.close()
	for some := range slices.Chunk(leaves, 32) {
		spots := make([]spot, 0, 32)
		for i := range some {
			spots = append(spots, spot{shard: s, node: s.nodeOf(&some[i].Key)})
		}
		r.lines.touchInsertions(spots)
	}
	changed, first, late := make([]int, 0, 64), len(s.late), grow(s.late, len(leaves))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.late = late
	for i := range leaves {
		index := s.nodeOf(&leaves[i].Key)
		place := &s.buckets[s.bucketOf(index)]
		s.late[first+i], place.late = lateLeaf{leaf{Leaf: leaves[i], Added: entry}, place.late}, uint32(first+i+1)
		changed = appendDistinct(changed, index)
	}
	return s.rehash(r, changed, entry, horizonOf(kept))
}

// rehashing is the memory in which one task hashes nodes again.
type rehashing struct {
	stamped.Plan
	leaves bucket
	values []*kt.Hash
	lines  lines
}

func (r *rehashing) close() {
	clear(r.leaves[:cap(r.leaves)])
	clear(r.values[:cap(r.values)])
	rehashings.Put(r)
}

var rehashings = sync.Pool{New: func() any { return new(rehashing) }}

// rehashedTogether bounds a batch, so that it stays in the cache.
const rehashedTogether = 16

// rehash gives some nodes of the lowest level, in order, and all above them their values at an entry.
// It writes over changed.
func (s *subtree) rehash(r *rehashing, changed []int, entry stamp, h horizon) error {
	r.Entries = append(r.Entries[:0], entry)
	for range s.levels + 1 {
		for some := range slices.Chunk(changed, rehashedTogether) {
			r.values = r.values[:0]
			for _, index := range some {
				value := s.planNode(r, index, entry)
				if value == nil {
					return errRepeatedKey
				}
				r.values = append(r.values, value)
			}
			r.Run()
			for i, index := range some {
				s.older.supersede(&s.nodes[index], r.values[i], entry, h)
			}
		}
		parents := changed[:0]
		for _, index := range changed {
			parents = appendDistinct(parents, index/2)
		}
		changed = parents
	}
	return nil
}

// planNode plans the value of a node that has a leaf, and whose children have theirs at an entry.
// It returns nil for a bucket that repeats a key.
func (s *subtree) planNode(r *rehashing, index int, entry stamp) *kt.Hash {
	if s.isBucket(index) {
		r.leaves = s.gather(r.leaves, s.bucketOf(index), entry)
		if repeatsKey(r.leaves) {
			return nil
		}
		return r.Last(r.leaves, s.depth+s.levels)
	}
	children := s.nodes[2*index:][:2]
	for side := range children {
		if children[1-side].hash == (kt.Hash{}) && s.loneLeaf(2*index+side, entry) != nil {
			return &children[side].hash
		}
	}
	sum := r.Sum()
	r.Parent(1, sum, &children[0].hash, &children[1].hash)
	return sum
}
