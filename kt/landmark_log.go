package kt

import (
	"encoding/binary"
	"math"
	"slices"
)

// Most of a closing's InclusionProof is the left siblings on the way down to each landmark, about 600 bytes for each.
// A landmark's top can hold those, as a frontier's does. The linked form then sends runs in place of the elements:
//
//	run   uint8 top, uint8 count, and then
//	      if top is zero   count hashes
//	      otherwise        uint8 level: the run is that top's left siblings at count levels, from that one down

// linkedMark ends the list of a receiver that reads the linked form. Provers before release 0.7.0 ignore it.
const linkedMark = 1

// ListLandmarks is ListTops for a receiver that reads the linked form of a closing.
func ListLandmarks(tops []*Top) HeldTops { return append(ListTops(tops), linkedMark) }

func (h HeldTops) linked() bool { return len(h)%topRequestSize == 2 && h[len(h)-1] == linkedMark }

// endedBy returns the largest balanced subtree whose last leaf is an entry.
func endedBy(p Position) subtree {
	s := subtree{0, uint64(p)}
	for s.index%2 == 1 {
		s = subtree{s.level + 1, s.index / 2}
	}
	return s
}

// landmarkOf returns the subtree whose head names a landmark.
func landmarkOf(p Position, linked bool) subtree {
	if linked {
		return endedBy(p)
	}
	return subtree{0, uint64(p)}
}

func (s subtree) nameIn(log LogReader) TopName { return nameOf(log.Subtree(s.level, s.index)) }

// elementList is a LogReader for proveLog alone. It lists the elements, and reads none.
type elementList []subtree

func (*elementList) Entry(Position) LogEntry { return LogEntry{} }

func (l *elementList) Subtree(level int, index uint64) Hash {
	*l = append(*l, subtree{level, index})
	return Hash{}
}

// linkLog appends the InclusionProof in the linked form.
func (r *recorder) linkLog(out []byte) []byte {
	s := &r.short
	s.elements = s.elements[:0]
	proveLog(out, &s.elements, r.subtrees, r.audited, r.source.Head.Size, r.leaves)
	out = appendCount[uint16](out, len(s.elements))
	for rest := s.elements; len(rest) > 0; {
		top, count := s.topBeside(rest[0]), 1
		if top == 0 {
			for count < min(len(rest), math.MaxUint8) && s.topBeside(rest[count]) == 0 {
				count++
			}
			out = append(out, 0, byte(count))
			for _, element := range rest[:count] {
				out = appendHash(out, r.source.Log.Subtree(element.level, element.index))
			}
		} else {
			for count < len(rest) && rest[count-1].level > 0 && rest[count] == (subtree{rest[count-1].level, rest[count-1].index + 1}).left() {
				count++
			}
			out = append(out, byte(top), byte(count), byte(rest[0].level))
		}
		rest = rest[count:]
	}
	return out
}

// topBeside returns one more than the index of the held landmark that has a subtree as a left sibling, or zero.
func (s *shortener) topBeside(element subtree) int {
	i := slices.Index(s.landmarks, subtree{element.level, element.index + 1}.end().Last())
	if element.index%2 == 1 || i < 0 || !s.tops[i].held {
		return 0
	}
	return i + 1
}

// expandLinked restores the prefix roots and the InclusionProof of the linked form.
func (x *expander) expandLinked() {
	roots := readNumber[uint8](&x.in)
	x.out = append(append(x.out, roots), x.in.take(uint64(int(roots)*hashSize))...)
	left := int(readNumber[uint16](&x.in))
	x.out = binary.BigEndian.AppendUint16(x.out, uint16(left))
	for left > 0 && !x.in.failed {
		number, count := int(readNumber[uint8](&x.in)), int(readNumber[uint8](&x.in))
		left -= count
		x.in.require(count > 0 && left >= 0)
		if number == 0 {
			x.out = append(x.out, x.in.take(uint64(count*hashSize))...)
			continue
		}
		level := int(readNumber[uint8](&x.in))
		x.in.require(number <= len(x.tops) && x.tops[number-1] != nil && level+1 < len(x.tops[number-1].log) && count <= level+1)
		for ; count > 0 && !x.in.failed; count, level = count-1, level-1 {
			heads := x.tops[number-1].log[level]
			x.out = appendHash(x.out, heads[len(heads)-2])
		}
	}
}
