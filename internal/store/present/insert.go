package present

import (
	"errors"
	"math/bits"
	"slices"

	"keyferry.example/keyferry/kt"
)

var errRepeatedKey = errors.New("two leaves have one key")

// bucketLeaves is the most that a shard's buckets hold on average when it is laid out. Half as many
// would save a third of a lookup's hashing, and take a seventh more memory.
const bucketLeaves = 16

// newSubtree lays out leaves, which are in order of key, so that each of the kept entries can be read.
// The last of those must have them all.
func newSubtree(depth int, sorted []leaf, kept []stamp) (*subtree, error) {
	s := &subtree{depth: depth, levels: bits.Len(uint(len(sorted) / bucketLeaves)), sorted: sorted}
	s.nodes, s.buckets = allocate[node](2<<s.levels, 2<<s.levels), allocate[bucketPlace](1<<s.levels+1, 1<<s.levels+1)
	changed := make([][]int, len(kept)) // the buckets' nodes, by the first kept entry that has a leaf
	for i := range sorted {
		index := s.nodeOf(&sorted[i].Key)
		s.buckets[s.bucketOf(index)+1].start++
		first, _ := slices.BinarySearch(kept, sorted[i].added)
		changed[first] = appendDistinct(changed[first], index)
	}
	for i := range 1 << s.levels {
		s.buckets[i+1].start += s.buckets[i].start
	}
	for i, entry := range kept {
		if err := s.rehash(changed[i], entry, kept); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func appendDistinct(ascending []int, next int) []int {
	if len(ascending) > 0 && ascending[len(ascending)-1] == next {
		return ascending
	}
	return append(ascending, next)
}

// insert adds an entry's leaves, which are in order of key. The kept entries are all before it.
func (s *shard) insert(entry stamp, leaves []kt.Leaf, kept []stamp) error {
	for i := range leaves {
		s.touched += s.touch(s.nodeOf(&leaves[i].Key), true)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.older.nearlyFull() {
		s.older.repack(s.nodes, kept)
	}
	changed, first := make([]int, 0, 64), len(s.late)
	s.late = grow(s.late, len(leaves))
	for i := range leaves {
		index := s.nodeOf(&leaves[i].Key)
		place := &s.buckets[s.bucketOf(index)]
		s.late[first+i], place.late = lateLeaf{leaf{leaves[i], entry}, place.late}, uint32(first+i+1)
		changed = appendDistinct(changed, index)
	}
	return s.rehash(changed, entry, kept)
}

// rehash gives some nodes of the lowest level, in order, and all above them their values at an entry.
// It writes over changed.
func (s *subtree) rehash(changed []int, entry stamp, kept []stamp) error {
	room := make(bucket, 0, usualBucket)
	for _, index := range changed {
		b := s.gather(room, s.bucketOf(index), entry)
		if b.repeatsKey() {
			return errRepeatedKey
		}
		b.hashLeaves()
		s.older.supersede(&s.nodes[index], b.hash(s.depth+s.levels, entry), entry, kept)
	}
	for range s.levels {
		parents := changed[:0]
		for _, index := range changed {
			parents = appendDistinct(parents, index/2)
		}
		for _, index := range parents {
			s.older.supersede(&s.nodes[index], s.join(index, entry), entry, kept)
		}
		changed = parents
	}
	return nil
}

// join returns the value of a node whose children have theirs at an entry, and are not both empty.
func (s *subtree) join(index int, entry stamp) kt.Hash {
	children := s.nodes[2*index:][:2]
	for side := range children {
		if children[1-side].hash == (kt.Hash{}) && s.loneLeaf(2*index+side, entry) != nil {
			return children[side].hash
		}
	}
	return kt.PrefixParent(&children[0].hash, &children[1].hash)
}

// crowded reports whether the shard has grown enough to be laid out again. All shards grow alike,
// so each is given a slack of its own, from 0 to 1, or one epoch would pay for them all.
func (s *subtree) crowded(slack float64) bool {
	return float64(len(s.late)) > bucketLeaves+float64(len(s.sorted))*(1+slack)/4
}

// layOut lays the shard out again beside the old copy, so that readers wait only for the exchange.
func (s *shard) layOut(kept []stamp) error {
	sorted := allocate[leaf](0, s.leaves())
	s.each(kept[len(kept)-1], func(l *leaf) { sorted = append(sorted, *l) })
	fresh, err := newSubtree(s.depth, sorted, kept)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.subtree = *fresh
	return nil
}
