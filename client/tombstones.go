package client

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

const (
	tombstoneStripes    = 64
	tombstoneGeneration = 1 << 15 // labels in each half of a stripe, so 2 to 4 million in all
)

// tombstoneCache remembers some labels that have left a log, for clients that keep no contacts.
// Forgetting one costs only another look at the old log.
type tombstoneCache [tombstoneStripes]tombstoneStripe

// tombstoneStripe maps labels' hashes to CopiedBy. When recent is full it becomes older, so a label
// that is still asked for stays.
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

// cachedHeir returns the successor that a log's cached tombstones name. It reports false if this
// client does not use the cache, or cannot yet.
func (c *Client) cachedHeir(l *logState) (kt.Hash, bool) {
	if !c.options.SkipContacts || c.options.SkipTombstones || len(c.logs) == l.Index+1 {
		return kt.Hash{}, false
	}
	return c.logs[l.Index+1].ID, true
}

// contact returns what the client remembers of a label that it looks up.
func (c *Client) contact(l *logState, label []byte) contact {
	if heir, ok := c.cachedHeir(l); ok {
		if copiedBy, moved := l.tombstones.get(label); moved {
			return contact{tombstone: chain.Tombstone{Successor: heir, CopiedBy: copiedBy}}
		}
	}
	return l.contacts[string(label)]
}

func (c *Client) cacheTombstone(l *logState, label []byte, tombstone chain.Tombstone) {
	if heir, ok := c.cachedHeir(l); ok && heir == tombstone.Successor {
		l.tombstones.put(label, tombstone.CopiedBy)
	}
}
