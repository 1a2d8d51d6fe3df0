package present

import (
	"slices"

	"keyferry.example/keyferry/kt"
)

// paths finishes the searches for a key in some kept entries, which ascend. Each has come down to the
// shard's root, and found at least two leaves under it.
func (r *Reader) paths(s *shard, key *kt.SearchKey, entries []stamp, paths []kt.Path) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	bottom := s.nodeOf(key)
	r.touched += s.touch(bottom, false)
	for i := range paths {
		paths[i].Siblings = slices.Grow(paths[i].Siblings, s.levels)[:s.depth+s.levels]
	}
	for level := 1; level <= s.levels; level++ {
		sibling := &s.nodes[bottom>>(s.levels-level)^1]
		older := s.older.list(sibling.older)
		for i, entry := range entries {
			for len(older) > 0 && older[0].until <= entry {
				older = older[1:]
			}
			value := &sibling.hash
			if len(older) > 0 {
				value = &older[0].hash
			}
			paths[i].Siblings[s.depth+level-1] = *value
		}
	}
	r.bucket = s.gather(r.bucket, s.bucketOf(bottom), entries[len(entries)-1])
	r.bucket.hashLeaves()
	r.bucket.descend(key, s.depth+s.levels, entries, paths)
	for i := 0; i < len(paths) && len(paths[i].Siblings) == s.depth+s.levels; i++ {
		s.raise(bottom, entries[i], &paths[i])
	}
}

// touch reads what a path will, in loops with no branch to guess, so that the waits for memory overlap.
// An insertion reads the nodes on the path too, and the older values of those in place of their siblings'.
// The result means nothing, but keeps the reads from being compiled away.
func (s *subtree) touch(bottom int, inserting bool) (sum uint32) {
	side := 1
	if inserting {
		side = 0
	}
	place := s.buckets[s.bucketOf(bottom):][:2]
	for index := bottom; index > 1; index /= 2 {
		sum += uint32(s.nodes[index^side].older) + uint32(s.nodes[index^1].hash[0])
	}
	for i := place[0].start; i < place[1].start; i++ {
		sum += uint32(s.sorted[i].added)
	}
	for index := bottom; index > 1; index /= 2 {
		older := s.older.list(s.nodes[index^side].older)
		for i := range older {
			sum += uint32(older[i].until)
		}
	}
	return sum
}

// raise shortens a path that has ended at a node of the lowest level. A search ends at the highest
// node with fewer than two leaves, which may be above that one.
func (s *subtree) raise(index int, entry stamp, path *kt.Path) {
	for ; index > 1; index /= 2 {
		last := len(path.Siblings) - 1
		if path.Siblings[last] != (kt.Hash{}) {
			lone := s.loneLeaf(index^1, entry)
			if path.HasLeaf || lone == nil {
				return
			}
			path.Leaf, path.HasLeaf = lone.Leaf, true
		}
		path.Siblings = path.Siblings[:last]
	}
}

// find returns the leaf with a key, or nil. Leaves never change, so it may be read without the lock.
func (s *shard) find(key *kt.SearchKey) *leaf {
	s.mu.RLock()
	defer s.mu.RUnlock()
	place := s.buckets[s.bucketOf(s.nodeOf(key)):][:2]
	sorted := s.sorted[place[0].start:place[1].start]
	for i := range sorted {
		if sorted[i].Key == *key {
			return &sorted[i]
		}
	}
	for next := place[0].late; next != 0; next = s.late[next-1].next {
		if s.late[next-1].Key == *key {
			return &s.late[next-1].leaf
		}
	}
	return nil
}
