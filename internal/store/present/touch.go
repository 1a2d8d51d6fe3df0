package present

// Most of the time that a path takes would be spent waiting for memory, one address after another. So
// before several keys are read or inserted, their memory is touched in loops whose waits overlap.

// touchedLevels is how many levels above a bucket are touched. Those higher up are mostly in a cache, or
// in the asker's top.
const touchedLevels = 8

// spot is a bucket that is about to be used.
type spot struct {
	*subtree
	node int
	next uint32 // of its late leaves to touch
	// versions is the most that will be read of each node's older values.
	versions int
}

// A search reads the older values of the siblings on its path, and an insertion those of the path itself.
const searching, inserting = 1, 0

// touch reads what the spots' keys will. Each pass finds the addresses for the next.
// The result means nothing, but keeps the reads from being compiled away.
func touch(spots []spot, side int) (sum uint32) {
	for i := range spots {
		s := &spots[i]
		s.next = s.buckets[s.bucketOf(s.node)].late
		for level := range min(s.levels, touchedLevels) {
			sum += uint32(s.nodes[s.node>>level^side].older) + uint32(s.nodes[s.node>>level^1].hash[0])
		}
	}
	for i := range spots {
		s := &spots[i]
		place := s.buckets[s.bucketOf(s.node):][:2]
		for k := place[0].start; k < place[1].start; k++ {
			sum += uint32(s.sorted[k].Key[0]) + s.sorted[k].Added
		}
		for level := range min(s.levels, touchedLevels) {
			older := s.older.list(s.nodes[s.node>>level^side].older)
			for k := range min(len(older), s.versions) {
				sum += older[k].until
			}
		}
	}
	for more := true; more; {
		more = false
		for i := range spots {
			if s := &spots[i]; s.next != 0 {
				l := &s.late[s.next-1]
				sum, s.next, more = sum+uint32(l.Key[0]), l.next, true
			}
		}
	}
	return sum
}

// touchLadder readies the memory of the keys that Complete has found. It passes over a shard that
// is being written, so that it never waits for one lock while it holds another.
func (r *Reader) touchLadder() {
	var (
		locked = make([]*shard, 0, 16)
		spots  = make([]spot, 0, 16)
	)
	for i := range r.found {
		key, versions := &r.found[i].step.Key, mostVersions
		if r.found[i].step.Version+1 < r.count { // as a rule the first entry has it, and no other is asked
			versions = 1
		}
		if s := r.store.shardOf(key); s.mu.TryRLock() {
			locked, spots = append(locked, s), append(spots, spot{subtree: &s.subtree, node: s.nodeOf(key), versions: versions})
		}
	}
	r.touched += touch(spots, searching)
	for _, s := range locked {
		s.mu.RUnlock()
	}
}
