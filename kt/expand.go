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
	sent     []sentPath
	proofs   []int // how many of those paths each PrefixProof has
	touched  byte  // see Top.touch
	trails   []trail
	passed   []trail // of the receiver of RestoreTops
	numbers  []int   // of the keys of the last PrefixProof
	paths    []Path
	searches []KeyPath
	sorted   []*KeyPath
	leaves   []Position
}

// sentPath is one search of a PrefixProof as it was sent. It shares memory with the response.
type sentPath struct {
	top           *Top // or nil
	number, depth int  // of its key, and of its end
	kind          uint8
	// marks has a bit for each sibling below the top, and changed has those whose bit is set.
	other, marks, changed []byte
}

var expanders = sync.Pool{New: func() any { return new(expander) }}

// ExpandSearch returns the draft's bytes for a response of SearchShort or OwnerCloseShort, given the tops that the request
// listed. It checks no proof, and its only error is ErrMalformed, also for more than limit bytes.
func ExpandSearch(short []byte, held []*Top, limit int) ([]byte, error) {
	x, _ := expanders.Get().(*expander)
	defer x.release()
	if err := x.expand(short, held, limit); err != nil {
		return nil, err
	}
	return bytes.Clone(x.out), nil
}

// AppendExpanded is ExpandSearch for a caller that has a buffer. The limit includes what that already holds.
func AppendExpanded(out, short []byte, held []*Top, limit int) ([]byte, error) {
	x, _ := expanders.Get().(*expander)
	defer x.release()
	own := x.out
	x.out = out
	err := x.expand(short, held, limit)
	out, x.out = x.out, own
	return out, err
}

func (x *expander) expand(short []byte, held []*Top, limit int) error {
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
	for range x.readPrefixProofs(proofs) {
		x.out = ProvePrefix(x.out, x.searches)
		x.in.require(len(x.out) <= limit)
	}
	if closing && short[0] == linkedForm {
		x.expandLinked()
	} else {
		x.expandRest(closing)
	}
	x.in.require(len(x.out) <= limit)
	return x.in.end()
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
	if found = len(in.rest) > 0 && (in.rest[0] == closingForm || in.rest[0] == linkedForm); found {
		in.take(1)
	}
	return found
}

func (x *expander) release() {
	clear(x.tops)
	clear(x.sent)
	x.in, x.out, x.tops, x.sent = reader{}, x.out[:0], x.tops[:0], x.sent[:0]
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

// readPrefixProofs reads some PrefixProofs. It yields with x.searches set to those of each in turn, for as long as they are well formed.
func (x *expander) readPrefixProofs(count uint8) func(yield func() bool) {
	return func(yield func() bool) {
		for x.proofs = x.proofs[:0]; count > 0 && !x.in.failed; count-- {
			x.readSentProof()
		}
		if x.in.failed {
			return
		}
		for i := range x.sent {
			if p := &x.sent[i]; p.top != nil {
				x.touched += p.top.touch(&x.keys[p.number])
			}
		}
		rest := x.sent
		for _, paths := range x.proofs {
			x.follow(rest[:paths])
			if rest = rest[paths:]; x.in.failed || !yield() {
				return
			}
		}
	}
}

func (x *expander) readSentProof() {
	var top *Top
	if number := int(readNumber[uint8](&x.in)); number > 0 {
		if number <= len(x.tops) {
			top = x.tops[number-1]
		}
		x.in.require(top != nil)
	}
	paths := int(readNumber[uint8](&x.in))
	for x.proofs = append(x.proofs, paths); paths > 0 && !x.in.failed; paths-- {
		p := sentPath{top: top, number: int(readNumber[uint8](&x.in)), kind: readNumber[uint8](&x.in)}
		x.in.require(p.number < len(x.keys) && p.kind >= resultInclusion && p.kind <= resultSameLeaf)
		if p.kind == resultOtherLeaf {
			p.other = x.in.take(uint64(2 * hashSize))
		}
		p.depth = int(readNumber[uint8](&x.in))
		below, changed := p.depth, 0
		if top != nil {
			below = max(below-int(top.shape.Depth), 0)
		}
		p.marks = x.in.take(uint64(below+7) / 8)
		for i, marks := range p.marks {
			changed += bits.OnesCount8(marks)
			x.in.require(8*i+8-bits.TrailingZeros8(marks) <= below)
		}
		p.changed = x.in.take(uint64(changed * hashSize))
		x.sent = append(x.sent, p)
	}
}

// follow sets x.searches to those of one PrefixProof.
func (x *expander) follow(sent []sentPath) {
	x.paths, x.searches, x.numbers = resize(x.paths, len(sent)), resize(x.searches, len(sent)), resize(x.numbers, len(sent))
	for i := range sent {
		number := sent[i].number
		x.trails[number].follow(&x.paths[i], &sent[i], &x.keys[number])
		x.searches[i], x.numbers[i] = KeyPath{x.keys[number], &x.paths[i]}, number
	}
	x.in.require(x.inOneTree())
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

// follow sets a path, which holds until the trail's next.
func (t *trail) follow(path *Path, sent *sentPath, key *SearchKey) {
	*path = Path{Siblings: t.reach(sent.depth)}
	switch sent.kind {
	case resultInclusion:
		path.Leaf.Key, path.HasLeaf = *key, true
	case resultOtherLeaf:
		t.other = Leaf{SearchKey(sent.other), Hash(sent.other[hashSize:])}
		fallthrough
	case resultSameLeaf:
		path.Leaf, path.HasLeaf = t.other, true
	}
	below, changed := path.Siblings, sent.changed
	if sent.top != nil {
		below = below[sent.top.descend(key, below):]
	}
	for i, marks := range sent.marks {
		for marks != 0 {
			bit := bits.LeadingZeros8(marks)
			marks &^= 0x80 >> bit
			below[8*i+bit], changed = Hash(changed), changed[hashSize:]
		}
	}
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
