package kt

import (
	"math/bits"
	"sync"
)

// The responses that one program verifies for many users have much in common: the upper nodes of each prefix tree, the log
// tree above the frontier and the distinguished entries, and all of each proof about the log's own records.

// mostCachedNodes take 2 MiB, for each processor that verifies.
const mostCachedNodes = 1 << 14

// nodeCache remembers the values of parents that it has hashed, so it returns just what hashing would.
// It serves one goroutine at a time. Its length is a power of two, and a nil cache hashes every time.
type nodeCache []cachedNode

type cachedNode struct {
	left, right, value Hash
	kind               nodeKind
	_                  [hashSize - 1]byte // so that it lies in two cache lines
}

// nodeKind says how a node's children were hashed. It is zero in an unused cachedNode.
type nodeKind uint8

const (
	prefixNode nodeKind = 1 + iota
	logNodeOfLeaves
	logNodeOfParents
)

// prefixParent is PrefixParent, for a node that is kept in the given slot. Any number is a slot. One that does not depend
// on the children being hashed lets the processor fetch the nodes of a whole path at once.
func (c nodeCache) prefixParent(slot uint64, left, right *Hash) Hash {
	if c == nil {
		return PrefixParent(left, right)
	}
	n := &c[slot&uint64(len(c)-1)]
	if !n.is(prefixNode, left, right) {
		n.left, n.right, n.value, n.kind = *left, *right, PrefixParent(left, right), prefixNode
	}
	return n.value
}

// logParent returns the head of a subtree whose halves have the given heads.
func (c nodeCache) logParent(s subtree, left, right *Hash) Hash {
	if c == nil {
		return LogParent(s.level-1, left, right)
	}
	const scatter = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	n, kind := &c[(s.index<<6|uint64(s.level))*scatter>>32&uint64(len(c)-1)], logNodeOfParents
	if s.level == 1 {
		kind = logNodeOfLeaves
	}
	if !n.is(kind, left, right) {
		n.left, n.right, n.value, n.kind = *left, *right, LogParent(s.level-1, left, right), kind
	}
	return n.value
}

func (n *cachedNode) is(kind nodeKind, left, right *Hash) bool {
	return n.kind == kind && n.left.equals(left) && n.right.equals(right)
}

// equals is ==, with no call.
func (h *Hash) equals(other *Hash) bool {
	return (h.word(0)^other.word(0))|(h.word(1)^other.word(1))|(h.word(2)^other.word(2))|(h.word(3)^other.word(3)) == 0
}

// nodeCaches lends caches for work that does not wait, so there is about one for each processor. A nil one lends nil caches.
type nodeCaches struct{ pool sync.Pool }

func newNodeCaches(nodes int) *nodeCaches {
	length := 1 << bits.Len(uint(min(max(nodes, 1), mostCachedNodes)-1))
	return &nodeCaches{sync.Pool{New: func() any { return new(make(nodeCache, length)) }}}
}

func (c *nodeCaches) lend(use func(nodeCache)) {
	if c == nil {
		use(nil)
		return
	}
	cache, _ := c.pool.Get().(*nodeCache)
	use(*cache)
	c.pool.Put(cache)
}
