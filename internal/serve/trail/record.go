package trail

import (
	"encoding/binary"
	"math/bits"

	"keyferry.example/keyferry/internal/serve/top"
	"keyferry.example/keyferry/kt"
)

// A trail's record is a list of states in order of entry. A state is the key's path below the top, written as its
// difference from the state before: a header, each sibling that differs in order of depth, and then any new leaf.
//
// Only the mark decides whether a state may be used. Its entry merely says which state is worth trying.
type state []byte

// The fields of a state's header.
const (
	markAt     = 0  // 8 bytes: see markOf. It is zero until the state has been hashed.
	changedAt  = 8  // 8 bytes: a bit for the depth of each sibling that follows
	entryAt    = 16 // 4 bytes: the earliest entry at which the state is known to hold
	lengthAt   = 20 // 1 byte: the depth at which the path ends
	endAt      = 21 // 1 byte: one of the ends below
	headerSize = 24
)

// How a state's path ends.
const (
	sameEnd = iota
	noLeaf
	otherLeaf
	ownLeaf // one whose key starts as the trail's does
)

const (
	hashSize = 32
	// mostDepth bounds the paths that are kept, so that the start of a key steers its whole trail.
	mostDepth = 64
)

// markOf returns 63 bits of a node's hash, which are never zero.
func markOf(node *kt.Hash) uint64 { return binary.LittleEndian.Uint64(node[:]) | 1 }

func (s state) mark() uint64        { return binary.LittleEndian.Uint64(s[markAt:]) }
func (s state) setMark(mark uint64) { binary.LittleEndian.PutUint64(s[markAt:], mark) }
func (s state) changed() uint64     { return binary.LittleEndian.Uint64(s[changedAt:]) }
func (s state) entry() kt.Position  { return kt.Position(binary.LittleEndian.Uint32(s[entryAt:])) }
func (s state) length() int         { return int(s[lengthAt]) }

// size returns the bytes that a record's first state takes.
func (s state) size() int {
	return headerSize + hashSize*(bits.OnesCount64(s.changed())+int(s[endAt]&otherLeaf))
}

func appendHeader(out []byte, changed uint64, entry kt.Position, length int, end byte) []byte {
	out = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(out, 0), changed)
	return append(binary.LittleEndian.AppendUint32(out, uint32(entry)), byte(length), end, 0, 0)
}

// lastState returns the last state of a record that is not empty.
func lastState(record []byte) state {
	for {
		size := state(record).size()
		if size == len(record) {
			return record
		}
		record = record[size:]
	}
}

// cursor steps through a record. Its path's siblings are right from the top's depth down.
type cursor struct {
	rest     []byte
	state    state // the last one read
	depth    int
	length   int
	hasLeaf  bool
	leaf     kt.Leaf
	siblings [mostDepth]kt.Hash
}

func (c *cursor) reset(record []byte, depth int) {
	c.rest, c.state, c.depth, c.length, c.hasLeaf, c.leaf = record, nil, depth, 0, false, kt.Leaf{}
}

// next reads a state. There must be one left.
func (c *cursor) next() {
	s := state(c.rest)
	if from := max(c.length, c.depth); from < s.length() {
		clear(c.siblings[from:s.length()])
	}
	rest := c.rest[headerSize:]
	for changed := s.changed(); changed != 0; changed &= changed - 1 {
		c.siblings[bits.TrailingZeros64(changed)%mostDepth], rest = kt.Hash(rest), rest[hashSize:]
	}
	switch s[endAt] {
	case noLeaf:
		c.hasLeaf, c.leaf = false, kt.Leaf{}
	case otherLeaf, ownLeaf:
		c.hasLeaf, c.leaf.Key, c.leaf.Commitment, rest = true, kt.SearchKey(rest), kt.Hash(rest[hashSize:]), rest[2*hashSize:]
	}
	c.rest, c.state, c.length = rest, s, s.length()
}

// seek goes on to the last state that starts by an entry, or else to the first. It reports whether it moved.
func (c *cursor) seek(entry kt.Position) (moved bool) {
	for c.state == nil || len(c.rest) > 0 && state(c.rest).entry() <= entry {
		c.next()
		moved = true
	}
	return moved
}

// path returns the cursor's state, until its next step.
func (c *cursor) path() kt.Path {
	return kt.Path{Siblings: c.siblings[:c.length], Leaf: c.leaf, HasLeaf: c.hasLeaf}
}

// append writes a path that is no shorter than the cursor's as the next state of a record, unless it is the same.
// The cursor must have been reset at the start of that record, and is left at the new state.
func (c *cursor) append(record []byte, start uint64, entry kt.Position, path *kt.Path) []byte {
	length, changed, end := len(path.Siblings), uint64(0), byte(sameEnd)
	clear(c.siblings[max(c.length, c.depth):length])
	for depth := c.depth; depth < length; depth++ {
		if path.Siblings[depth] != c.siblings[depth] {
			c.siblings[depth], changed = path.Siblings[depth], changed|1<<depth
		}
	}
	switch {
	case path.HasLeaf == c.hasLeaf && path.Leaf == c.leaf:
	case !path.HasLeaf:
		end = noLeaf
	case top.Start(&path.Leaf.Key) == start:
		end = ownLeaf
	default:
		end = otherLeaf
	}
	if changed == 0 && end == sameEnd && length == c.length {
		return record
	}
	c.length, c.hasLeaf, c.leaf = length, path.HasLeaf, path.Leaf
	for record = appendHeader(record, changed, entry, length, end); changed != 0; changed &= changed - 1 {
		record = append(record, c.siblings[bits.TrailingZeros64(changed)][:]...)
	}
	if end >= otherLeaf {
		record = append(append(record, path.Leaf.Key[:]...), path.Leaf.Commitment[:]...)
	}
	return record
}

// Leads reports whether a key's path goes on below a depth, and hashes up to a node there. If that node is in a
// tree, the path's end and its siblings from that depth down are then the tree's own.
func Leads(key *kt.SearchKey, path *kt.Path, depth int, node *kt.Hash) bool {
	var sum kt.Hash
	if path.HasLeaf {
		sum = path.Leaf.Value()
	}
	for d := len(path.Siblings) - 1; d >= depth; d-- {
		pair := [2]*kt.Hash{&sum, &path.Siblings[d]}
		side := key.Bit(d)
		sum = kt.PrefixParent(pair[side], pair[1-side])
	}
	return len(path.Siblings) > depth && sum == *node
}
