package phone

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"keyferry.example/keyferry/kt"
)

const (
	tombstoneStripes    = 64
	tombstoneGeneration = 1 << 15 // labels in each half of a stripe, so 2 to 4 million in all
)

// tombstoneCache remembers some labels that have left the first log.
// Forgetting one costs only another look at the old log.
type tombstoneCache [tombstoneStripes]tombstoneStripe

// tombstoneStripe maps labels' hashes to a size of the next log that has the copy. When recent is full it
// becomes older, so a label that is still asked for stays.
type tombstoneStripe struct {
	mu            sync.Mutex
	recent, older map[uint64]kt.Size
}

// lock returns a label's stripe, locked, and its key there.
func (c *tombstoneCache) lock(label []byte) (*tombstoneStripe, uint64) {
	hash := sha256.Sum256(label)
	s := &c[hash[8]%tombstoneStripes]
	s.mu.Lock()
	return s, binary.BigEndian.Uint64(hash[:])
}

func (c *tombstoneCache) put(label []byte, copiedBy kt.Size) {
	s, key := c.lock(label)
	defer s.mu.Unlock()
	s.put(key, copiedBy)
}

func (c *tombstoneCache) get(label []byte) (copiedBy kt.Size, ok bool) {
	s, key := c.lock(label)
	defer s.mu.Unlock()
	copiedBy, ok = s.recent[key]
	if ok {
		return copiedBy, true
	}
	copiedBy, ok = s.older[key]
	if ok {
		s.put(key, copiedBy)
	}
	return copiedBy, ok
}

func (s *tombstoneStripe) put(key uint64, copiedBy kt.Size) {
	if s.recent == nil || len(s.recent) == tombstoneGeneration {
		s.recent, s.older = map[uint64]kt.Size{}, s.recent
	}
	s.recent[key] = copiedBy
}
