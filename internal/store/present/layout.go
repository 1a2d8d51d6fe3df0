package present

import (
	"math/bits"

	"keyferry.example/keyferry/internal/store/stamped"
)

// These are the most leaves that a shard's buckets hold on average when it is laid out. Small buckets
// halve the work of a search, and of a move. They take two thirds more memory, so they are for when there is some to spare.
// Huge buckets double the hashing to save a twelfth of the memory, so they are for when it is nearly full.
const smallBuckets, largeBuckets, hugeBuckets = 4, 16, 32

func levelsFor(leaves, bucketSize int) int { return bits.Len(uint(leaves / bucketSize)) }

// newSubtree lays out leaves, which are in order of key, so that each of the kept entries can be read.
// The last of those must have them all.
func newSubtree(p *pool, depth, bucketSize int, sorted []leaf, kept []stamp) *subtree {
	s := &subtree{depth: depth, bucketSize: bucketSize, levels: levelsFor(len(sorted), bucketSize)}
	s.setLeaves(sorted, kept[len(kept)-1])
	s.takeCells(p)
	s.nodes[0] = cell{}
	r := rehashings.Get().(*rehashing)
	defer r.close()
	r.Entries = append(r.Entries[:0], kept...)
	s.build(r, 1, make([]stamped.Change, 0, 8*len(kept)))
	return s
}

// build gives a node and those below it their values at the plan's entries, and appends the node's changes.
func (s *subtree) build(r *rehashing, index int, changes []stamped.Change) []stamped.Change {
	left := len(changes)
	if s.isBucket(index) {
		r.leaves = s.gather(r.leaves, s.bucketOf(index), s.laidOut)
		changes = r.AppendChanges(changes, r.leaves, s.depth+s.levels)
	} else {
		changes = s.build(r, 2*index, changes)
		right := len(changes)
		changes = s.build(r, 2*index+1, changes)
		changes = r.AppendJoined(changes[:left], changes[left:right], changes[right:])
	}
	var latest cell
	older := s.older.room(len(changes) - left)[:0]
	for _, change := range changes[left:] {
		if change.Entry > r.Entries[0] {
			older = append(older, cell{latest.hash, change.Entry})
		}
		latest.hash = change.Hash
	}
	s.nodes[index] = cell{latest.hash, s.older.claim(len(older))}
	return changes
}

// setLeaves puts all the leaves of an entry in their buckets.
func (s *subtree) setLeaves(sorted []leaf, entry stamp) {
	s.sorted, s.late, s.buckets = sorted, nil, make([]bucketPlace, 1<<s.levels+1)
	s.layout, s.laidOut = s.layout+1, entry
	for i := range sorted {
		s.buckets[s.bucketOf(s.nodeOf(&sorted[i].Key))+1].start++
	}
	for i := range 1 << s.levels {
		s.buckets[i+1].start += s.buckets[i].start
	}
}

// crowded reports whether the shard has grown enough to be laid out again. All shards grow alike,
// so each is given a slack of its own, from 0 to 1, or one epoch would pay for them all.
func (s *subtree) crowded(slack float64) bool {
	return float64(len(s.late)) > largeBuckets+float64(len(s.sorted))*(1+slack)/4
}

// layOut lays the shard out again beside the old copy, so that readers wait only for the exchange.
func (s *shard) layOut(bucketSize int, kept []stamp) {
	sorted := allocate[leaf](0, s.leaves())
	s.each(kept[len(kept)-1], func(l *leaf) { sorted = append(sorted, *l) })
	if levels := levelsFor(len(sorted), bucketSize); levels <= s.levels { // so no hash changes
		same := s.subtree
		same.levels, same.bucketSize = levels, bucketSize
		same.setLeaves(sorted, kept[len(kept)-1])
		s.packAs(same, horizonOf(kept))
		return
	}
	fresh := newSubtree(s.older.pool, s.depth, bucketSize, sorted, kept)
	fresh.layout += s.layout
	s.replace(fresh)
}
