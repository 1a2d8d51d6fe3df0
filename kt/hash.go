package kt

import "keyferry.example/keyferry/kt/internal/nodehash"

// PrefixParent returns the value of a prefix-tree node with the given children.
// A missing child is all zeros.
func PrefixParent(left, right *Hash) Hash { return hashPair(0x03, left, right) }

// Value returns the value of the leaf in the prefix tree.
func (l *Leaf) Value() Hash { return hashPair(0x02, (*Hash)(&l.Key), &l.Commitment) }

func hashPair(tag byte, a, b *Hash) Hash {
	return nodehash.Prefix(tag, (*[hashSize]byte)(a), (*[hashSize]byte)(b))
}
