package kt

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
)

// ProofCache keeps the prefix proofs of the labels that are in demand. Whatever head a user holds,
// a search at one head makes the same lookups, and the most wanted labels have the most of them.
// It is safe for concurrent use.
type ProofCache struct {
	slots []proofSlot
	// visitors has a mark of each label that was lately proved. Only one that comes back while its
	// mark is there gets a slot, so the many that are asked for once displace nothing.
	visitors []atomic.Uint32
	room     atomic.Int64 // bytes that the slots may yet take
}

type proofSlot struct {
	mu         sync.Mutex
	kept       []byte // a plan, and then its proofs
	planLength int
}

const (
	usualProofBytes, mostProofBytes = 16 << 10, 64 << 10
	mostProofSlots                  = 1 << 12
	visitorsPerSlot                 = 16
)

// NewProofCache returns a cache that grows to about the given number of bytes at most.
func NewProofCache(budget int64) *ProofCache {
	slots := min(max(budget/usualProofBytes, 1), mostProofSlots)
	c := &ProofCache{slots: make([]proofSlot, slots), visitors: make([]atomic.Uint32, slots*visitorsPerSlot)}
	c.room.Store(max(budget, mostProofBytes))
	return c
}

// regular notes a visit by the label with this key, and returns its slot if it has been here lately.
// Each form of its proofs has another slot, so that phones and edge servers do not displace each other's.
func (c *ProofCache) regular(key *SearchKey, form uint32) *proofSlot {
	if c == nil {
		return nil
	}
	index, mark := binary.BigEndian.Uint32(key[8:]), binary.BigEndian.Uint32(key[12:]) // a key is random
	if c.visitors[index%uint32(len(c.visitors))].Swap(mark) != mark {
		return nil
	}
	return &c.slots[(index+form)%uint32(len(c.slots))]
}

// recall appends the proofs that were kept for this very plan, if any were.
func (s *proofSlot) recall(out, plan []byte) ([]byte, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !bytes.Equal(s.kept[:s.planLength], plan) {
		return out, false
	}
	return append(out, s.kept[s.planLength:]...), true
}

// keep empties the slot if the cache has no room, so that long proofs cannot hold on to it.
func (c *ProofCache) keep(s *proofSlot, plan, proofs []byte) {
	length := len(plan) + len(proofs)
	if length > mostProofBytes {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if length > cap(s.kept) || length < cap(s.kept)/4 {
		c.room.Add(int64(cap(s.kept)))
		s.kept, s.planLength = nil, 0
		size := min(length+length/4, mostProofBytes)
		if c.room.Add(-int64(size)) < 0 {
			c.room.Add(int64(size))
			return
		}
		s.kept = make([]byte, 0, size)
	}
	s.kept, s.planLength = append(append(s.kept[:0], plan...), proofs...), len(plan)
}

// form numbers the ways to write prefix proofs: the draft's, short, and short for a keeper of tops.
func (r *recorder) form() uint32 {
	if !r.short.on {
		return 0
	}
	return 1 + uint32(min(len(r.short.tops), 1))
}

// appendPlan appends all that the prefix proofs depend on. It names each tree by its root, so
// what is kept can never be out of date.
func (r *recorder) appendPlan(out []byte) []byte {
	out = appendNumber(append(out, byte(r.form())), uint32(len(r.versions)))
	for i := range r.versions {
		out = append(out, r.versions[i].Key[:]...)
	}
	start := 0
	for _, end := range r.proofEnds {
		out = appendNumber(appendHash(out, r.entry(r.lookups[start].entry).PrefixRoot), uint32(end-start))
		if r.short.on {
			top, depth := r.short.topAt(r.source.Head.Size, r.lookups[start].entry)
			out = append(out, byte(top), byte(depth))
		}
		for _, l := range r.lookups[start:end] {
			expected := uint32(l.version) << 1
			if r.versions[l.version].in(l.entry) {
				expected++
			}
			out = appendNumber(out, expected)
		}
		start = end
	}
	return out
}
