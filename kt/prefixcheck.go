package kt

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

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
func (p PrefixProof) Root(lookups []PrefixLookup) (Hash, error) {
	if p.count == 0 || p.count != len(lookups) {
		return Hash{}, badProof("prefix proof has the wrong number of results")
	}
	c, _ := prefixCheckers.Get().(*prefixChecker)
	defer prefixCheckers.Put(c)
	c.elementReader, c.ends, c.deepest = elementReader{elements: p.elements}, c.ends[:0], 0
	for i := range lookups {
		end, err := newSearchEnd(&lookups[i], p.results.take())
		if err != nil {
			return Hash{}, err
		}
		c.ends, c.deepest = append(c.ends, end), max(c.deepest, end.depth)
	}
	slices.SortFunc(c.ends, func(a, b searchEnd) int { return bytes.Compare(a.key[:], b.key[:]) })
	root := c.visit(c.ends, 0)
	c.batch.Run() // after a failure too, which empties it
	if c.err != nil {
		return Hash{}, c.err
	}
	if len(c.elements) > 0 {
		return Hash{}, badProof("prefix proof has surplus elements")
	}
	return *root, nil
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

// prefixChecker plans all of a proof's hashing before it does any, so that the searches are hashed side by side.
// A node's value takes the place of that of the first search under it, which only the node itself still needed.
type prefixChecker struct {
	elementReader
	ends    []searchEnd
	deepest int // of those
	batch   PrefixBatch
}

var prefixCheckers = sync.Pool{New: func() any { return new(prefixChecker) }}

// visit returns where the batch will put the value of the node, at the given depth, that all the sorted searches reach.
func (c *prefixChecker) visit(ends []searchEnd, depth int) *Hash {
	if len(ends) == 0 {
		return c.element()
	}
	value := &ends[0].value
	if len(ends) == 1 {
		c.climb(&ends[0], depth)
		return value
	}
	onLeft := 0
	for i := range ends {
		if ends[i].depth == depth {
			c.shareEnd(ends)
			return value
		}
		onLeft += 1 - ends[i].key.Bit(depth)
	}
	left, right := c.visit(ends[:onLeft], depth+1), c.visit(ends[onLeft:], depth+1)
	c.batch.Parent(c.deepest-depth, value, left, right)
	return value
}

// shareEnd checks a node where one search ends, so that all which reach it must.
func (c *prefixChecker) shareEnd(ends []searchEnd) {
	for i := 1; i < len(ends); i++ {
		if a, b := &ends[i-1], &ends[i]; a.key == b.key || a.depth != b.depth || a.value != b.value {
			c.err = badProof("prefix proof has repeated or conflicting results")
		}
	}
}

// climb plans the way from the end of a lone search up to the given depth. Its siblings lie together, with
// the deepest in the middle, between those on its left and those on its right.
func (c *prefixChecker) climb(end *searchEnd, depth int) {
	siblings := c.take(end.depth - depth)
	if c.err != nil {
		return
	}
	for low, high := 0, len(siblings)-hashSize; depth < end.depth; depth++ {
		bit := end.key.Bit(depth) // which is random, so it selects by arithmetic: a branch would be mispredicted half the time
		var children [2]*Hash
		children[bit], children[1-bit] = &end.value, (*Hash)(siblings[low*bit+high*(1-bit):])
		low, high = low+hashSize*bit, high-hashSize*(1-bit)
		c.batch.Parent(c.deepest-depth, &end.value, children[0], children[1])
	}
}

// elementReader hands out the elements of a PrefixProof.
type elementReader struct {
	elements []byte
	err      error
}

// element returns the next, which must not be changed.
func (r *elementReader) element() *Hash {
	if element := r.take(1); element != nil {
		return (*Hash)(element)
	}
	return new(Hash)
}

func (r *elementReader) take(count int) (elements []byte) {
	if size := count * hashSize; size <= len(r.elements) {
		elements, r.elements = r.elements[:size], r.elements[size:]
	} else {
		r.err = badProof("prefix proof lacks elements")
	}
	return elements
}
