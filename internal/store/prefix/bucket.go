package prefix

import (
	"bytes"

	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// bucket is the leaves of a small subtree, in two lists that are each in order of key.
//
// A bucket that is in a file is not copied when it gains a leaf, which would fill memory, and then
// a delta, with old leaves. It gets a patch: a record with its ref and what it has gained.
type bucket struct{ whole, patch []byte }

const refSize = 4

func (b *bucket) len() int { return (len(b.whole) + len(b.patch)) / leafSize }

// take removes and returns the leaf with the lowest key. The bucket must have one.
func (b *bucket) take() []byte {
	list := &b.whole
	if len(b.whole) == 0 || len(b.patch) > 0 && isBefore(b.patch, b.whole) {
		list = &b.patch
	}
	leaf := (*list)[:leafSize]
	*list = (*list)[leafSize:]
	return leaf
}

func isBefore(leaf, other []byte) bool { return bytes.Compare(keyOf(leaf)[:], keyOf(other)[:]) < 0 }

// appendTo appends the leaves as one list.
func (b bucket) appendTo(out []byte) []byte {
	for len(b.patch) > 0 {
		out = append(out, b.take()...)
	}
	return append(out, b.whole...)
}

// has reports whether any of the leaves has a key.
func (b bucket) has(key *kt.SearchKey) bool {
	for b.len() > 0 {
		if *keyOf(b.take()) == *key {
			return true
		}
	}
	return false
}

// split divides the leaves by one bit of their keys, which must agree in all the bits before it.
func (b *bucket) split(depth int) (left, right bucket) {
	left.whole, right.whole = splitList(b.whole, depth)
	left.patch, right.patch = splitList(b.patch, depth)
	return left, right
}

func splitList(leaves []byte, depth int) (left, right []byte) {
	middle := 0
	for middle < len(leaves) && keyOf(leaves[middle:]).Bit(depth) == 0 {
		middle += leafSize
	}
	return leaves[:middle], leaves[middle:]
}

// spanAt sets s to the span that covers an entry, for the node at a depth that has these leaves.
// It hashes the leaves first, since the processor overlaps hashes that do not depend on each other.
func (b bucket) spanAt(s *span, depth int, entry stamp) {
	present := make([]hashedLeaf, 0, bucketSize)
	for *s = (span{until: never}); b.len() > 0; {
		stored := b.take()
		if added := stampOf(stored); added > entry {
			s.until = min(s.until, added)
		} else {
			leaf := leafOf(stored)
			s.from, present = max(s.from, added), append(present, hashedLeaf{keyOf(stored), leaf.Value()})
		}
	}
	s.hash = hashOf(present, depth)
}

type hashedLeaf struct {
	key  *kt.SearchKey
	hash kt.Hash
}

// hashOf returns the hash of the node at a depth that has some leaves, which are in order.
func hashOf(leaves []hashedLeaf, depth int) kt.Hash {
	switch len(leaves) {
	case 0:
		return kt.Hash{}
	case 1:
		return leaves[0].hash
	}
	checked.Require(depth < keyBits, "two leaves have one key")
	middle := len(leaves)
	for i := range leaves {
		middle -= leaves[i].key.Bit(depth)
	}
	left, right := hashOf(leaves[:middle], depth+1), hashOf(leaves[middle:], depth+1)
	return kt.PrefixParent(&left, &right)
}

// leavesOf returns the leaves of a node that is not a fork.
func (v *view) leavesOf(n *node) bucket {
	switch {
	case !n.hasRecord():
		return n.leaves
	case n.patched == 0:
		return bucket{whole: v.record(n)}
	}
	whole, patch := v.unpatch(n)
	return bucket{v.record(&whole), patch}
}

// unpatch returns the bucket that a patch refers to, and the patch's own leaves.
func (v *view) unpatch(n *node) (whole node, patch []byte) {
	checked.Require(uint32(n.patched) < n.count, "a patch has more leaves than its bucket")
	record := v.record(n)
	return node{ref: ref(le.Uint32(record)), count: n.count - uint32(n.patched)}, record[refSize:]
}

// hold makes n the node with these leaves.
func (n *node) hold(leaves bucket) {
	n.count, n.first, n.second, n.spans, n.leaves, n.patched = uint32(leaves.len()), never, never, nil, leaves, 0
	for _, list := range [...][]byte{leaves.whole, leaves.patch} {
		for ; len(list) > 0; list = list[leafSize:] {
			added := stampOf(list)
			n.first, n.second = min(n.first, added), min(n.second, max(n.first, added))
		}
	}
}
