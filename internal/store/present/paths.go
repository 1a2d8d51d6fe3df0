package present

import (
	"slices"

	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// descent is the searches for one key that go on into its shard, in kept entries that ascend. Each has come
// down to the shard's root, and found at least two leaves under it.
type descent struct {
	shard   *shard
	queries []kt.PathQuery
	paths   []kt.Path
	entries []stamp
	ranks   []int // of the entries, among those that are kept

	trail  *stamped.Trail
	bucket bucketState // unset unless the trail is to be kept
}

// eachLevel shows visit the siblings of a bucket and of the nodes above it, each with the first of the
// searches that may have a use for it. It stops when none has.
func (d *descent) eachLevel(bucket int, visit func(sibling, depth, first int)) {
	s, first := d.shard, 0
	for node, depth := bucket, s.depth+s.levels-1; node > 1; node, depth = node/2, depth-1 {
		for depth < d.queries[first].Known {
			if first++; first == len(d.queries) {
				return
			}
		}
		visit(node^1, depth, first)
	}
}

// likely returns the part of a node's versions in which the values of some searches should be. Few
// versions but those of kept entries remain, and at most one for each.
func (d *descent) likely(versions, first, kept int) (from, to int) {
	to = min(versions, d.ranks[len(d.ranks)-1]+1)
	return min(max(versions-(kept-1-d.ranks[first]), 0), to), to
}

// descend finishes the searches of r.descents.
func (r *Reader) descend(kept []stamp) {
	r.touchDescents(len(kept))
	for i := range r.descents {
		r.descents[i].trail = &r.trails[i]
		r.planDescent(&r.descents[i], kept)
	}
	r.plan.Run()
	for i := range r.descents {
		d := &r.descents[i]
		d.trail.SetSiblings(d.entries, d.paths)
		if key := &d.queries[0].Key; d.bucket != (bucketState{}) {
			r.store.trails.slotOf(key).keep(d.trail, key, d.bucket)
		}
	}
	clear(r.descents)
	r.descents = r.descents[:0]
}

func (r *Reader) touchDescents(kept int) {
	l, touched := &r.lines, make([]*descent, 0, keysTogether)
	defer r.letGo()
	for i := range r.descents {
		if d := &r.descents[i]; r.hold(&d.queries[0].Key) {
			touched = append(touched, d)
			want(l, d.shard.older.chunks)
			d.eachLevel(r.spots[len(r.spots)-1].node, func(sibling, _, _ int) { want(l, d.shard.nodes[sibling:][:1]) })
		}
	}
	l.touchBuckets(r.spots, func() {
		for i, d := range touched {
			d.eachLevel(r.spots[i].node, func(sibling, _, first int) {
				older := d.shard.older.list(d.shard.nodes[sibling].link)
				from, to := d.likely(len(older), first, kept)
				want(l, older[from:to])
			})
		}
	})
}

// hold adds a key's spot, and holds its shard until letGo. It passes over a shard that is being
// written, so that it never waits for one lock while it holds another.
func (r *Reader) hold(key *kt.SearchKey) bool {
	s := r.store.shardOf(key)
	if !s.mu.TryRLock() {
		return false
	}
	r.spots = append(r.spots, spot{shard: s, node: s.nodeOf(key), traced: r.lines.wantTrail(r.store.trails.slotOf(key), key)})
	return true
}

func (r *Reader) letGo() {
	for _, s := range r.spots {
		s.mu.RUnlock()
	}
	clear(r.spots)
	r.spots = r.spots[:0]
}

// planDescent leaves the hashing of the bucket to r.plan.
func (r *Reader) planDescent(d *descent, kept []stamp) {
	s, paths := d.shard, d.paths
	s.mu.RLock()
	defer s.mu.RUnlock()
	key, floor := &d.queries[0].Key, s.depth+s.levels
	bottom, entries := s.nodeOf(key), d.entries
	for i := range paths {
		paths[i].Siblings = slices.Grow(paths[i].Siblings[:min(len(paths[i].Siblings), s.depth)], floor)[:floor]
	}
	d.eachLevel(bottom, func(sibling, depth, first int) {
		latest := &s.nodes[sibling]
		older := s.older.list(latest.link)
		at, _ := d.likely(len(older), first, len(kept))
		for at > 0 && older[at-1].link > entries[first] {
			at--
		}
		i := first
		for ; at < len(older) && i < len(entries); at++ {
			for ; i < len(entries) && entries[i] < older[at].link; i++ {
				paths[i].Siblings[depth] = older[at].hash
			}
		}
		for ; i < len(entries); i++ {
			paths[i].Siblings[depth] = latest.hash
		}
	})
	r.trace(d, bottom, kept)
	d.trail.SetEnds(entries, paths, floor)
	for i := 0; i < len(paths) && len(paths[i].Siblings) == floor; i++ {
		s.raise(bottom, entries[i], &paths[i])
	}
}

// trace recalls the trail through the key's bucket, or else plans it.
func (r *Reader) trace(d *descent, bottom int, kept []stamp) {
	s, key := d.shard, &d.queries[0].Key
	state := s.stateOf(bottom)
	recalled, wanted := r.store.trails.slotOf(key).recall(d.trail, key, state)
	if recalled {
		return
	}
	entries := d.entries
	if wanted && (state.late == 0 || s.late[state.late-1].Added <= kept[len(kept)-1]) && s.laidOut <= kept[len(kept)-1] {
		entries, d.bucket = kept, state
	}
	r.plan.Entries = append(r.plan.Entries[:0], entries...)
	r.bucket = s.gather(r.bucket, s.bucketOf(bottom), entries[len(entries)-1])
	d.trail.Reset()
	r.plan.Trace(d.trail, r.bucket, key, s.depth+s.levels)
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

// find returns the leaf with a key, which it may copy to room, or nil.
func (s *Store) find(key *kt.SearchKey, room *leaf) *leaf {
	if s.trails.slotOf(key).find(key, room) {
		return room
	}
	return s.shardOf(key).find(key)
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

// readLevel sets nodes to those of the shard from an index on, at a kept entry. It reports false if it stores no
// such level, or if one of the nodes is empty, since a search might then end above it.
func (s *shard) readLevel(entry stamp, first int, nodes []kt.Hash) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if first >= 2<<s.levels {
		return false
	}
	for i := range nodes {
		nodes[i] = *s.hashAt(first+i, entry)
	}
	return !slices.Contains(nodes, kt.Hash{})
}
