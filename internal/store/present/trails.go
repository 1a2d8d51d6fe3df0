package present

import (
	"sync"
	"unsafe"

	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// trails remembers the ways through their buckets of the keys that are in demand. Hashing buckets is
// the dearest part of a search, and a bucket stays as it is for minutes even in a move.
//
// A trail is traced at all the kept entries. Any entry that is kept later is one of those or follows them,
// so the trail holds until its bucket gains a leaf.
type trails []trailSlot

type trailSlot struct {
	mu sync.Mutex
	// key is the start of one. A trail that ends within those bits serves every key that has them.
	key    uint64
	bucket bucketState
	// visitor marks the last key to want the slot, if that was not its own. One that wants it twice in a row
	// gets it, so the many that are asked for once displace nothing.
	visitor                uint32
	endCount, siblingCount uint8
	ends                   [3]stamped.End
	siblings               [9]stamped.Sibling
	_                      [20]byte // to whole lines of the cache
}

// bucketState is never the same for two sets of a bucket's leaves.
type bucketState struct{ layout, late uint32 }

func (s *subtree) stateOf(node int) bucketState {
	return bucketState{s.layout, s.buckets[s.bucketOf(node)].late}
}

func newTrails(bytes int64) trails {
	slots := int(max(bytes/int64(unsafe.Sizeof(trailSlot{})), 1))
	return allocate[trailSlot](slots, slots)
}

func (t trails) slotOf(key *kt.SearchKey) *trailSlot {
	return &t[uint64(be.Uint32(key[8:]))*uint64(len(t))>>32] // a key is random
}

// wantTrail adds a key's trail, if there is one, and returns what it is for.
func (l *lines) wantTrail(s *trailSlot, key *kt.SearchKey) bucketState {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.key != start(key) {
		return bucketState{}
	}
	want(l, s.ends[:s.endCount])
	want(l, s.siblings[:s.siblingCount])
	return s.bucket
}

// find sets l to a key's leaf, if its trail ends there.
func (s *trailSlot) find(key *kt.SearchKey, l *leaf) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.key != start(key) || s.endCount == 0 || s.ends[s.endCount-1].Leaf.Key != *key {
		return false
	}
	*l = s.ends[s.endCount-1].Leaf
	return s.ends[s.endCount-1].HasLeaf
}

// recall sets t to a key's trail through its bucket, if it has that. If not, it may say that it wants it.
func (s *trailSlot) recall(t *stamped.Trail, key *kt.SearchKey, bucket bucketState) (recalled, wanted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.key != start(key) {
		mark := be.Uint32(key[12:])
		wanted, s.visitor = s.visitor == mark, mark
		return false, wanted
	}
	if s.visitor = 0; s.bucket != bucket {
		return false, true
	}
	t.Ends, t.Siblings = append(t.Ends[:0], s.ends[:s.endCount]...), append(t.Siblings[:0], s.siblings[:s.siblingCount]...)
	return true, false
}

// keep passes over the few trails that are too long.
func (s *trailSlot) keep(t *stamped.Trail, key *kt.SearchKey, bucket bucketState) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.visitor = 0
	if len(t.Ends) <= len(s.ends) && len(t.Siblings) <= len(s.siblings) && t.Ends[len(t.Ends)-1].Depth <= 64 {
		s.key, s.bucket = start(key), bucket
		s.endCount, s.siblingCount = uint8(copy(s.ends[:], t.Ends)), uint8(copy(s.siblings[:], t.Siblings))
	} else if s.key == start(key) {
		s.key, s.bucket, s.endCount = 0, bucketState{}, 0
	}
}
