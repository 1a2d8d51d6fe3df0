package kt

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"
)

// The responses that one program verifies for many users have much in common: the log tree above the frontier and the
// distinguished entries, and the prefix proofs about the log's own records and about popular labels.

const (
	// mostCachedNodes take 2 MiB. A cache has room for one proof for every nodesPerProof.
	mostCachedNodes, nodesPerProof = 1 << 14, 16
	// longestCachedProof has about eight paths in a large tree.
	longestCachedProof = 8 << 10
)

// hashCache remembers what hashing gave, under all of its input, so it returns just what hashing again would.
// It serves one goroutine at a time. A nil cache hashes every time.
type hashCache struct {
	nodes  []cachedNode // the length of each is a power of two
	proofs []cachedProof
	// seen has the fingerprint of the last proof that missed each slot. Most never return, so one is kept only when it does.
	seen []uint64
	seed maphash.Seed
}

// cachedNode is a parent in a log tree.
type cachedNode struct {
	left, right, value Hash
	level              int // zero if it is unused
	_                  [hashSize - 8]byte
}

// cachedProof is a valid PrefixProof.
type cachedProof struct {
	fingerprint       uint64
	results, elements []byte
	lookups           []PrefixLookup // none if it is unused
	root              Hash
}

// logParent returns the head of a subtree whose halves have the given heads.
func (c *hashCache) logParent(s subtree, left, right *Hash) Hash {
	if c == nil {
		return LogParent(s.level-1, left, right)
	}
	const scatter = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	n := &c.nodes[(s.index<<6|uint64(s.level))*scatter>>32&uint64(len(c.nodes)-1)]
	if n.level != s.level || n.left != *left || n.right != *right {
		n.left, n.right, n.value, n.level = *left, *right, LogParent(s.level-1, left, right), s.level
	}
	return n.value
}

// prefixRoot is PrefixProof.Root.
func (c *hashCache) prefixRoot(p PrefixProof, lookups []PrefixLookup) (Hash, error) {
	if c == nil || len(lookups) == 0 || len(p.elements) > longestCachedProof {
		return p.Root(lookups)
	}
	fingerprint := maphash.Bytes(c.seed, p.elements)
	slot := fingerprint & uint64(len(c.proofs)-1)
	kept := &c.proofs[slot]
	if kept.fingerprint == fingerprint && slices.Equal(kept.lookups, lookups) &&
		bytes.Equal(kept.results, p.results.rest) && bytes.Equal(kept.elements, p.elements) {
		return kept.root, nil
	}
	root, err := p.Root(lookups)
	if err == nil && c.seen[slot] == fingerprint {
		*kept = cachedProof{
			fingerprint, append(kept.results[:0], p.results.rest...), append(kept.elements[:0], p.elements...),
			append(kept.lookups[:0], lookups...), root,
		}
	}
	c.seen[slot] = fingerprint
	return root, err
}

// hashCaches lends caches for work that does not wait, so there is about one for each processor. A nil one lends nil caches.
type hashCaches struct{ pool sync.Pool }

func newHashCaches(nodes int) *hashCaches {
	nodes = 1 << bits.Len(uint(min(max(nodes, nodesPerProof), mostCachedNodes)-1))
	proofs := nodes / nodesPerProof
	return &hashCaches{sync.Pool{New: func() any {
		return &hashCache{make([]cachedNode, nodes), make([]cachedProof, proofs), make([]uint64, proofs), maphash.MakeSeed()}
	}}}
}

func (c *hashCaches) borrow() (cache *hashCache) {
	if c != nil {
		cache, _ = c.pool.Get().(*hashCache)
	}
	return cache
}

func (c *hashCaches) giveBack(cache *hashCache) {
	if c != nil {
		c.pool.Put(cache)
	}
}
