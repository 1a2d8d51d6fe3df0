package kt

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
)

// keptExpansion bounds the buffer that an idle expander keeps.
const keptExpansion = 256 << 10

// expander reads one response in the short form.
type expander struct {
	in   reader
	out  []byte
	size Size
	tops []*Top // by full subtree; nil for one that is not held

	keys     []SearchKey
	trails   []trail
	passed   []trail // of the receiver of RestoreTops
	numbers  []int   // of the keys of the last PrefixProof
	paths    []Path
	searches []KeyPath
	sorted   []*KeyPath
	leaves   []Position
}

var expanders = sync.Pool{New: func() any { return new(expander) }}

// ExpandSearch returns the draft's bytes for a response of SearchShort or OwnerCloseShort, given the tops that the request
// listed. It checks no proof, and its only error is ErrMalformed, also for more than limit bytes.
func ExpandSearch(short []byte, held []*Top, limit int) ([]byte, error) {
	x, _ := expanders.Get().(*expander)
	defer x.release()
	x.in = reader{rest: short}
	closing := skipClosingForm(&x.in)
	if !closing {
		x.readNames(held)
	}
	x.out = append(x.out, readOpaque[uint32](&x.in)...)
	if closing {
		x.readNames(held)
	}
	proofs := readNumber[uint8](&x.in)
	x.out = append(x.out, proofs)
	x.readKeys()
	for ; proofs > 0 && x.readPrefixProof(); proofs-- {
		x.out = ProvePrefix(x.out, x.searches)
		x.in.require(len(x.out) <= limit)
	}
	x.expandRest(closing)
	x.in.require(len(x.out) <= limit)
	if err := x.in.end(); err != nil {
		return nil, err
	}
	return bytes.Clone(x.out), nil
}

// TopNames appends the names of the frontier's tops, from a short response that expands.
func TopNames(names []TopName, short []byte) []TopName {
	return readVector[uint8](&reader{rest: short}, names, readTopName)
}

// LandmarkNames is TopNames for a response of OwnerCloseShort. It appends none for any other.
func LandmarkNames(names []TopName, short []byte) []TopName {
	in := reader{rest: short}
	if !skipClosingForm(&in) {
		return names
	}
	readOpaque[uint32](&in)
	return readVector[uint8](&in, names, readTopName)
}

func skipClosingForm(in *reader) (found bool) {
	in.rest, found = bytes.CutPrefix(in.rest, []byte{closingForm})
	return found
}

func (x *expander) release() {
	clear(x.tops)
	x.in, x.out, x.tops = reader{}, x.out[:0], x.tops[:0]
	if cap(x.out) <= keptExpansion {
		expanders.Put(x)
	}
}

func (x *expander) readNames(held []*Top) {
	for n := readNumber[uint8](&x.in); n > 0 && !x.in.failed; n-- {
		name := readTopName(&x.in)
		var top *Top
		if i := slices.IndexFunc(held, func(t *Top) bool { return t.name == name }); i >= 0 {
			top = held[i]
		}
		x.tops = append(x.tops, top)
	}
}

func (x *expander) readKeys() {
	count, length := int(readNumber[uint8](&x.in)), readNumber[uint8](&x.in)
	x.in.require(int(length) <= hashSize)
	x.keys, x.trails = resize(x.keys, count), resetTrails(x.trails, count)
	for i := range x.keys {
		x.keys[i] = SearchKey{}
		copy(x.keys[i][:], x.in.take(uint64(length)))
	}
}

// readPrefixProof sets x.searches to those of the next PrefixProof, and reports whether they are well formed.
func (x *expander) readPrefixProof() bool {
	var top *Top
	if number := int(readNumber[uint8](&x.in)); number > 0 {
		if number <= len(x.tops) {
			top = x.tops[number-1]
		}
		x.in.require(top != nil)
	}
	x.paths, x.searches, x.numbers = resize(x.paths, int(readNumber[uint8](&x.in))), x.searches[:0], x.numbers[:0]
	for i := range x.paths {
		number := int(readNumber[uint8](&x.in))
		x.in.require(number < len(x.keys))
		if x.in.failed {
			return false
		}
		x.paths[i] = x.trails[number].readPath(&x.in, &x.keys[number], top)
		x.searches, x.numbers = append(x.searches, KeyPath{x.keys[number], &x.paths[i]}), append(x.numbers, number)
	}
	x.in.require(x.inOneTree())
	return !x.in.failed
}

// inOneTree reports whether the searches have distinct keys, and none goes on past another's end.
func (x *expander) inOneTree() bool {
	x.sorted = sortedSearches(x.sorted[:0], x.searches)
	for i := 1; i < len(x.sorted); i++ {
		a, b := x.sorted[i-1], x.sorted[i]
		depthA, depthB := len(a.Path.Siblings), len(b.Path.Siblings)
		if a.Key == b.Key || depthA != depthB && min(depthA, depthB) <= SharedBits(&a.Key, &b.Key) {
			return false
		}
	}
	return true
}

// readPath returns a path that holds until the trail's next.
func (t *trail) readPath(in *reader, key *SearchKey, top *Top) (path Path) {
	switch kind := readNumber[uint8](in); kind {
	case resultInclusion:
		path.Leaf.Key, path.HasLeaf = *key, true
	case resultOtherLeaf:
		t.other = Leaf{SearchKey(readHash(in)), readHash(in)}
		fallthrough
	case resultSameLeaf:
		path.Leaf, path.HasLeaf = t.other, true
	default:
		in.require(kind == resultMissingChild)
	}
	path.Siblings = t.reach(int(readNumber[uint8](in)))
	below := path.Siblings
	if top != nil {
		below = below[top.descend(key, below):]
	}
	for i, marks := range in.take(uint64(len(below)+7) / 8) {
		for marks != 0 && !in.failed {
			bit := bits.LeadingZeros8(marks)
			marks &^= 0x80 >> bit
			in.require(8*i+bit < len(below))
			if !in.failed {
				in.fill(below[8*i+bit][:])
			}
		}
	}
	return path
}

// expandRest restores the prefix roots and the InclusionProof.
func (x *expander) expandRest(closing bool) {
	if len(x.tops) == 0 || closing {
		x.out = append(x.out, x.in.take(uint64(len(x.in.rest)))...)
		return
	}
	roots := readNumber[uint8](&x.in)
	x.out = append(append(x.out, roots), x.in.take(uint64(int(roots)*hashSize))...)
	x.size = Size(x.readUvarint(1 << 62))
	var audited Size
	if x.size == 0 { // the response has an auditor's head
		audited = Size(x.readUvarint(1 << 62))
		x.size = Size(x.readUvarint(1 << 62))
		x.in.require(audited > 0 && audited <= x.size)
	}
	x.in.require(countFullSubtrees(x.size) == len(x.tops))
	retained := x.size - Size(x.readUvarint(uint64(x.size)))
	x.leaves = x.leaves[:0]
	for n := readNumber[uint8](&x.in); n > 0 && !x.in.failed; n-- {
		leaf := x.size.Last() - Position(x.readUvarint(uint64(x.size.Last())))
		x.in.require(len(x.leaves) == 0 || leaf > x.leaves[len(x.leaves)-1])
		x.leaves = append(x.leaves, leaf)
	}
	if !x.in.failed {
		x.out = proveLog(x.out, (*sentLog)(x), retained, audited, x.size, x.leaves)
	}
}

func (x *expander) readUvarint(most uint64) uint64 {
	v, n := binary.Uvarint(x.in.rest)
	x.in.require(n > 0 && v <= most)
	if x.in.failed {
		return 0
	}
	x.in.take(uint64(n))
	return v
}

// sentLog is a LogReader for ProveLog alone. A head comes from a top if one has it, or else from the response.
type sentLog expander

func (*sentLog) Entry(Position) LogEntry { return LogEntry{} }

func (x *sentLog) Subtree(level int, index uint64) Hash {
	s := subtree{level, index}
	// The highest bit in which a position differs from the size gives the level of its full subtree.
	fullLevel := bits.Len64(uint64(x.size)^uint64(s.start())) - 1
	full := subtree{fullLevel, uint64(s.start()) >> fullLevel}
	if top := x.tops[bits.OnesCount64(full.index)]; top != nil && (heldSubtree{full, top.shape}).has(s) {
		x.in.require(len(top.log) == fullLevel+1)
		if !x.in.failed {
			return top.subtree(full, s)
		}
	}
	return readHash(&x.in)
}
