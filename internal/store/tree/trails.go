package tree

import (
	"encoding/binary"
	"sync"
	"unsafe"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// trails is a cache of the ways through their pages of the keys that are in demand. A hit reads, verifies and hashes
// nothing of the page.
//
// A trail is traced at all the kept entries. Any entry that is kept later is one of those or follows them,
// so the trail holds until its page gains a leaf.
type trails []trailSlot

type trailSlot struct {
	mu sync.Mutex
	// key is the start of one. A trail that ends within those bits serves every key that has them.
	key  uint64
	page pageState
	// visitor marks the last key to want the slot, if that was not its own. One that wants it twice in a row
	// gets it, so the many that are asked for once displace nothing.
	visitor                uint32
	endCount, siblingCount uint8
	ends                   [3]stamped.End
	siblings               [20]stamped.Sibling
	_                      [20]byte // to whole lines of the processor's cache
}

// pageState is never the same for two sets of leaves in one key's page. The zero value matches no page.
type pageState struct {
	file  uint64 // one more than the hot file's number
	fresh int    // the number of the page's last fresh leaf
}

// stateOf returns a page's state. The caller holds the shard's lock.
func (s *shard) stateOf(page int) pageState { return pageState{s.number + 1, s.lastFresh(page)} }

func newTrails(bytes int64) trails {
	t := make(trails, max(bytes/int64(unsafe.Sizeof(trailSlot{})), 1))
	host.PreferHugePages(unsafe.Pointer(&t[0]), int64(len(t))*int64(unsafe.Sizeof(t[0])))
	return t
}

// slotOf returns nil if there is no cache. A nil slot has no trail, and wants none.
func (t trails) slotOf(key *kt.SearchKey) *trailSlot {
	if t == nil {
		return nil
	}
	return &t[uint64(binary.BigEndian.Uint32(key[8:]))*uint64(len(t))>>32] // a key is random
}

// wantTrail adds a key's trail and reports true, if the slot has one for that state of its page.
func (l *lines) wantTrail(s *trailSlot, key *kt.SearchKey, page pageState) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.key != keyStart(key) || s.page != page {
		return false
	}
	l.want(unsafe.Slice((*byte)(unsafe.Pointer(s)), unsafe.Offsetof(s.siblings)+uintptr(s.siblingCount)*unsafe.Sizeof(s.siblings[0])))
	return true
}

// find sets l to a key's leaf, if its trail ends there. A leaf never changes, so the trail may be out of date.
func (s *trailSlot) find(key *kt.SearchKey, l *stamped.Leaf) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.endCount == 0 || s.ends[s.endCount-1].Leaf.Key != *key {
		return false
	}
	*l = s.ends[s.endCount-1].Leaf
	return s.ends[s.endCount-1].HasLeaf
}

// recall sets t to a key's trail through its page, if it has that. If not, it may say that it wants it.
func (s *trailSlot) recall(t *stamped.Trail, key *kt.SearchKey, page pageState) (recalled, wanted bool) {
	if s == nil {
		return false, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.key != keyStart(key) {
		mark := binary.BigEndian.Uint32(key[12:])
		wanted, s.visitor = s.visitor == mark, mark
		return false, wanted
	}
	if s.visitor = 0; s.page != page {
		return false, true
	}
	t.Ends, t.Siblings = append(t.Ends[:0], s.ends[:s.endCount]...), append(t.Siblings[:0], s.siblings[:s.siblingCount]...)
	return true, false
}

// keep passes over the few trails that are too long.
func (s *trailSlot) keep(t *stamped.Trail, key *kt.SearchKey, page pageState) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.visitor = 0
	if len(t.Ends) <= len(s.ends) && len(t.Siblings) <= len(s.siblings) && t.Ends[len(t.Ends)-1].Depth <= 64 {
		s.key, s.page = keyStart(key), page
		s.endCount, s.siblingCount = uint8(copy(s.ends[:], t.Ends)), uint8(copy(s.siblings[:], t.Siblings))
	} else if s.key == keyStart(key) {
		s.key, s.page, s.endCount = 0, pageState{}, 0
	}
}
