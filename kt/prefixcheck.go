package kt

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// PrefixProof is the proof of section 12.2 for some searches in one prefix tree.
// It shares memory with the bytes that it was read from.
type PrefixProof struct {
	count    int
	results  PrefixResults
	elements []byte
}

// PrefixResults is the encoded results of a PrefixProof that have not yet been looked at.
type PrefixResults struct{ rest []byte }

// ReadPrefixProof decodes the proof at the start of in, without copying it.
func ReadPrefixProof(in []byte) (proof PrefixProof, rest []byte, err error) {
	var results, elements uint32
	s := cryptobyte.String(in)
	if !s.ReadUint32(&results) {
		return proof, nil, ErrMalformed
	}
	start := s
	for range results {
		if s.Empty() || s[0] < resultInclusion || s[0] > resultMissingChild || !s.Skip(resultSize(s[0])) {
			return proof, nil, ErrMalformed
		}
	}
	encoded := start[:len(start)-len(s)]
	if !s.ReadUint32(&elements) || uint64(elements) > uint64(len(s)/hashSize) {
		return proof, nil, ErrMalformed
	}
	size := int(elements) * hashSize
	return PrefixProof{int(results), PrefixResults{encoded}, s[:size]}, s[size:], nil
}

func resultSize(kind byte) int {
	if kind == resultOtherLeaf {
		return 2 + 2*hashSize
	}
	return 2
}

// Len returns the number of searches that the proof answers.
func (p PrefixProof) Len() int { return p.count }

// Results returns what the proof claims about each search. Only Root checks the claims.
func (p PrefixProof) Results() PrefixResults { return p.results }

// Next reports whether the next search found its key. It reports !ok after the last.
func (r *PrefixResults) Next() (included, ok bool) {
	if len(r.rest) == 0 {
		return false, false
	}
	return r.take()[0] == resultInclusion, true
}

func (r *PrefixResults) take() (result []byte) {
	size := resultSize(r.rest[0])
	result, r.rest = r.rest[:size], r.rest[size:]
	return result
}

// PrefixLookup says that a prefix tree holds a leaf, or else that it holds no leaf with that key.
type PrefixLookup struct {
	Leaf
	Included bool
}

// Root returns the root of the one prefix tree in which the proof establishes the lookups,
// which are in the order of its results.
func (p PrefixProof) Root(lookups []PrefixLookup) (Hash, error) { return p.root(lookups, nil) }

func (p PrefixProof) root(lookups []PrefixLookup, nodes nodeCache) (Hash, error) {
	if p.count == 0 || p.count != len(lookups) {
		return Hash{}, badProof("prefix proof has the wrong number of results")
	}
	ends := make([]searchEnd, 0, 8)
	for i := range lookups {
		end, err := newSearchEnd(&lookups[i], p.results.take())
		if err != nil {
			return Hash{}, err
		}
		ends = append(ends, end)
	}
	slices.SortFunc(ends, func(a, b searchEnd) int { return bytes.Compare(a.key[:], b.key[:]) })
	c := prefixChecker{elements: p.elements, nodes: nodes}
	root := c.visit(ends, 0)
	if c.err != nil {
		return Hash{}, c.err
	}
	if len(c.elements) > 0 {
		return Hash{}, badProof("prefix proof has surplus elements")
	}
	return root, nil
}

// searchEnd is the node where a search is said to end.
type searchEnd struct {
	key   SearchKey
	value Hash
	depth int
}

func newSearchEnd(lookup *PrefixLookup, result []byte) (searchEnd, error) {
	end := searchEnd{key: lookup.Key, depth: int(result[len(result)-1])}
	switch kind := result[0]; {
	case lookup.Included != (kind == resultInclusion):
		return end, badProof("prefix proof contradicts a lookup")
	case kind == resultInclusion:
		end.value = lookup.Value()
	case kind == resultOtherLeaf:
		leaf := Leaf{SearchKey(result[1:]), Hash(result[1+hashSize:])}
		if leaf.Key == lookup.Key || SharedBits(&leaf.Key, &lookup.Key) < end.depth {
			return end, badProof("search cannot end at the leaf given")
		}
		end.value = leaf.Value()
	}
	return end, nil
}

// SharedBits returns the length of the longest prefix of both keys.
func SharedBits(a, b *SearchKey) int {
	for i := 0; i < len(a); i += 8 {
		if diff := binary.BigEndian.Uint64(a[i:]) ^ binary.BigEndian.Uint64(b[i:]); diff != 0 {
			return 8*i + bits.LeadingZeros64(diff)
		}
	}
	return 8 * len(a)
}

type prefixChecker struct {
	elements []byte
	nodes    nodeCache
	err      error
}

// visit returns the value of the node, at the given depth, that all the sorted searches reach.
func (c *prefixChecker) visit(ends []searchEnd, depth int) Hash {
	if len(ends) == 0 {
		return c.element()
	}
	if len(ends) == 1 {
		return c.climb(&ends[0], depth)
	}
	onLeft := 0
	for i := range ends {
		if ends[i].depth == depth {
			return c.sharedEnd(ends)
		}
		onLeft += 1 - ends[i].key.Bit(depth)
	}
	left, right := c.visit(ends[:onLeft], depth+1), c.visit(ends[onLeft:], depth+1)
	return c.nodes.prefixParent(left.word(0)^right.word(0), &left, &right)
}

// sharedEnd returns the value of a node where one search ends, so that all which reach it must.
func (c *prefixChecker) sharedEnd(ends []searchEnd) Hash {
	for i := 1; i < len(ends); i++ {
		if a, b := &ends[i-1], &ends[i]; a.key == b.key || a.depth != b.depth || a.value != b.value {
			c.err = badProof("prefix proof has repeated or conflicting results")
		}
	}
	return ends[0].value
}

// climb hashes from the end of a lone search up to the given depth. Its siblings lie together, with
// the deepest in the middle, between those on its left and those on its right.
func (c *prefixChecker) climb(end *searchEnd, depth int) Hash {
	siblings, middle := c.take(end.depth-depth), 0
	if c.err != nil {
		return Hash{}
	}
	for d := depth; d < end.depth; d++ {
		middle += end.key.Bit(d) * hashSize
	}
	value, left, right := end.value, siblings[:middle], siblings[middle:]
	for d := end.depth - 1; d >= depth; d-- {
		if end.key.Bit(d) == 1 {
			sibling := (*Hash)(left[len(left)-hashSize:])
			value, left = c.nodes.prefixParent(sibling.word(0), sibling, &value), left[:len(left)-hashSize]
		} else {
			sibling := (*Hash)(right)
			value, right = c.nodes.prefixParent(sibling.word(0), &value, sibling), right[hashSize:]
		}
	}
	return value
}

func (c *prefixChecker) element() (value Hash) {
	copy(value[:], c.take(1))
	return value
}

func (c *prefixChecker) take(count int) (elements []byte) {
	if size := count * hashSize; size <= len(c.elements) {
		elements, c.elements = c.elements[:size], c.elements[size:]
	} else {
		c.err = badProof("prefix proof lacks elements")
	}
	return elements
}
