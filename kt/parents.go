package kt

import "encoding/binary"

// parentCache remembers recent results of PrefixParent. A response climbs from the same leaf in
// one entry after another, and all responses meet at the top of the same few trees. Children are
// compared in full, so a hit is the very hash that would have been computed.
type parentCache [1 << 12]struct{ left, right, parent Hash }

// parent is PrefixParent. A nil cache always hashes.
func (c *parentCache) parent(left, right *Hash) Hash {
	if c == nil {
		return PrefixParent(left, right)
	}
	slot := &c[(binary.LittleEndian.Uint32(left[:])^binary.LittleEndian.Uint32(right[4:]))%uint32(len(c))]
	if slot.left != *left || slot.right != *right || slot.parent == (Hash{}) { // an unused slot is all zeros
		slot.left, slot.right, slot.parent = *left, *right, PrefixParent(left, right)
	}
	return slot.parent
}
