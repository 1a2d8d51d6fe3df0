package kt

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// How a search through a prefix tree ends (section 12.2).
const (
	resultInclusion    = 1
	resultOtherLeaf    = 2
	resultMissingChild = 3
)

// usualSearches is how many searches in one proof are handled without allocating.
// No ladder is longer.
const usualSearches = 64

// KeyPath is a search key and the path that it takes through a prefix tree.
type KeyPath struct {
	Key  SearchKey
	Path *Path
}

// Includes reports whether the path ends at the leaf with the given key.
func (p *Path) Includes(key *SearchKey) bool { return p.HasLeaf && p.Leaf.Key == *key }

// ProvePrefix appends the encoded PrefixProof for one or more searches, with distinct keys, in
// one prefix tree. Paths from different trees give a proof that does not verify.
func ProvePrefix(out []byte, searches []KeyPath) []byte {
	out = binary.BigEndian.AppendUint32(out, uint32(len(searches)))
	for i := range searches {
		out = searches[i].appendResult(out)
	}
	out = append(out, 0, 0, 0, 0)
	start := len(out)
	if len(searches) > 1 {
		out = appendCopaths(out, sortedSearches(make([]*KeyPath, 0, usualSearches), searches), 0)
	} else if len(searches) == 1 {
		out = searches[0].appendCopath(out, 0)
	}
	binary.BigEndian.PutUint32(out[start-4:], uint32((len(out)-start)/hashSize))
	return out
}

func sortedSearches(sorted []*KeyPath, searches []KeyPath) []*KeyPath {
	for i := range searches {
		sorted = append(sorted, &searches[i])
	}
	slices.SortFunc(sorted, func(a, b *KeyPath) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	return sorted
}

func (s *KeyPath) appendResult(out []byte) []byte {
	switch p := s.Path; {
	case p.Includes(&s.Key):
		out = append(out, resultInclusion)
	case p.HasLeaf:
		out = append(append(append(out, resultOtherLeaf), p.Leaf.Key[:]...), p.Leaf.Commitment[:]...)
	default:
		out = append(out, resultMissingChild)
	}
	return append(out, byte(len(s.Path.Siblings)))
}

// appendCopaths appends the elements below the node, at the given depth, that all the sorted searches reach.
func appendCopaths(out []byte, sorted []*KeyPath, depth int) []byte {
	first := sorted[0]
	if len(sorted) == 1 || depth >= len(first.Path.Siblings) {
		return first.appendCopath(out, depth)
	}
	left := slices.IndexFunc(sorted, func(s *KeyPath) bool { return s.Key.Bit(depth) == 1 })
	switch sibling := first.Path.Siblings[depth][:]; left {
	case -1:
		return append(appendCopaths(out, sorted, depth+1), sibling...)
	case 0:
		return appendCopaths(append(out, sibling...), sorted, depth+1)
	default:
		return appendCopaths(appendCopaths(out, sorted[:left], depth+1), sorted[left:], depth+1)
	}
}

// appendCopath appends the siblings of one search from the given depth down. Left siblings fill the
// space from its start and right siblings from its end. The key's bits are random, so they select
// the place by arithmetic: a branch would be mispredicted half the time.
func (s *KeyPath) appendCopath(out []byte, depth int) []byte {
	siblings := s.Path.Siblings
	size := (len(siblings) - depth) * hashSize
	low, high := len(out), len(out)+size-hashSize
	out = slices.Grow(out, size)[:len(out)+size]
	for ; depth < len(siblings); depth++ {
		isLeft := -s.Key.Bit(depth) // all ones or all zeros
		*(*Hash)(out[low&isLeft|high&^isLeft:]) = siblings[depth]
		low += hashSize & isLeft
		high -= hashSize &^ isLeft
	}
	return out
}
