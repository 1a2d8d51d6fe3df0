package present

import (
	"slices"

	"keyferry.example/keyferry/kt"
)

// paths finishes some searches for one key in kept entries, which ascend. Each has come down to the
// shard's root, and found at least two leaves under it.
func (r *Reader) paths(s *shard, queries []kt.PathQuery, paths []kt.Path) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	key, floor := &queries[0].Key, s.depth+s.levels
	bottom, known := s.nodeOf(key), floor
	r.plan.Entries = r.plan.Entries[:0]
	for i := range paths {
		paths[i].Siblings = slices.Grow(paths[i].Siblings[:min(len(paths[i].Siblings), s.depth)], floor)[:floor]
		r.plan.Entries, known = append(r.plan.Entries, stamp(queries[i].Entry)), min(known, queries[i].Known)
	}
	entries := r.plan.Entries
	for depth := max(known, s.depth); depth < floor; depth++ {
		sibling := &s.nodes[bottom>>(floor-depth-1)^1]
		older := s.older.list(sibling.older)
		for i, entry := range entries {
			if depth < queries[i].Known {
				continue
			}
			for len(older) > 0 && older[0].until <= entry {
				older = older[1:]
			}
			value := &sibling.hash
			if len(older) > 0 {
				value = &older[0].hash
			}
			paths[i].Siblings[depth] = *value
		}
	}
	r.bucket = s.gather(r.bucket, s.bucketOf(bottom), entries[len(entries)-1])
	r.plan.Descend(r.bucket, key, floor, paths)
	for i := 0; i < len(paths) && len(paths[i].Siblings) == floor; i++ {
		s.raise(bottom, entries[i], &paths[i])
	}
}

// raise shortens a path that has ended at a node of the lowest level. A search ends at the highest
// node with fewer than two leaves, which may be above that one.
func (s *subtree) raise(index int, entry stamp, path *kt.Path) {
	for ; index > 1; index /= 2 {
		if *s.hashAt(index^1, entry) != (kt.Hash{}) {
			if path.HasLeaf {
				return
			}
			lone := s.loneLeaf(index^1, entry)
			if lone == nil {
				return
			}
			path.Leaf, path.HasLeaf = lone.Leaf, true
		}
		path.Siblings = path.Siblings[:len(path.Siblings)-1]
	}
}

// find returns the leaf with a key, or nil. Leaves never change, so it may be read without the lock.
func (s *shard) find(key *kt.SearchKey) *leaf {
	s.mu.RLock()
	defer s.mu.RUnlock()
	place := s.buckets[s.bucketOf(s.nodeOf(key)):][:2]
	sorted := s.sorted[place[0].start:place[1].start]
	for i := range sorted {
		if start(&sorted[i].Key) == start(key) && sorted[i].Key == *key {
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

// readLevel sets nodes to a whole level of the shard at a kept entry. It reports false if it stores no
// such level, or if one of the nodes is empty, since a search might then end above it.
func (s *shard) readLevel(entry stamp, nodes []kt.Hash) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(nodes) > 1<<s.levels {
		return false
	}
	for i := range nodes {
		nodes[i] = *s.hashAt(len(nodes)+i, entry)
	}
	return !slices.Contains(nodes, kt.Hash{})
}
