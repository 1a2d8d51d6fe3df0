package state

import (
	"crypto/sha256"
	"encoding/binary"
)

// A device keeps no contact for a label that is absent, since most of an address book is. But the repeat of its first Update
// must not write over a version that came after that absence. So it notes such labels, and those that it disowns or
// reads only by version, in a Bloom filter of at most 2 KiB. A false positive costs that repeat one conflict.
// After 1,000 labels, one in 200 is false.
const (
	sightedBlocks = 32 // each is a record, so that a label costs one small write
	sightedProbes = 3
)

type sightedBlock [64]byte

// withSighted returns the name of a label's block, and that block as it is with the label.
func withSighted(s *State, label []byte) (name string, block sightedBlock) {
	digest := sha256.Sum256(label)
	name = string([]byte{digest[0] % sightedBlocks})
	block = s.sighted[name]
	for i := range sightedProbes {
		bit := int(binary.BigEndian.Uint16(digest[1+2*i:])) % (8 * len(block))
		block[bit/8] |= 1 << (bit % 8)
	}
	return name, block
}

// NoteSighted notes that the device has seen a label of which it may keep nothing else.
func NoteSighted(s *State, label []byte) {
	if name, block := withSighted(s, label); block != s.sighted[name] {
		put(&s.sighted, name, block)
		s.touch(kindSighted, 0, name)
	}
}

func maybeSighted(s *State, label []byte) bool {
	name, block := withSighted(s, label)
	return block == s.sighted[name]
}
