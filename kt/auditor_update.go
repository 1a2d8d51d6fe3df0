package kt

import "encoding/binary"

const leafSize = 2 * hashSize

// UpdatePart is the share of an AuditorUpdate's proof that belongs to some consecutive added leaves.
// An entry may add tens of thousands, so their paths are read a few at a time and not kept.
type UpdatePart struct{ results, elements []byte }

// ProveAdded returns the part for added[first:first+len(paths)], given their paths in the entry
// before. The leaves must be in ascending order of key.
func ProveAdded(added []Leaf, first int, paths []Path) (part UpdatePart) {
	for i := range paths {
		at, siblings := first+i, paths[i].Siblings
		key := &added[at].Key
		part.results = (&KeyPath{*key, &paths[i]}).appendResult(part.results)
		// Of the searches that pass a sibling, the first gives it if it is on the left, and the last if on the right.
		for depth := partsFrom(added, at, at-1); depth < len(siblings); depth++ {
			if key.Bit(depth) == 1 {
				part.elements = appendHash(part.elements, siblings[depth])
			}
		}
		for depth, alone := len(siblings)-1, partsFrom(added, at, at+1); depth >= alone; depth-- {
			if key.Bit(depth) == 0 {
				part.elements = appendHash(part.elements, siblings[depth])
			}
		}
	}
	return part
}

// partsFrom returns the first depth at which one leaf's search has left another's, or 0 if there is no other.
func partsFrom(leaves []Leaf, i, other int) int {
	if other < 0 || other == len(leaves) {
		return 0
	}
	return SharedBits(&leaves[i].Key, &leaves[other].Key) + 1
}

// EncodeAuditorUpdate returns the AuditorUpdate (section 15.2) for an entry that removes nothing.
// The parts must cover the added leaves in order. Previous is the prefix root of the entry before.
func EncodeAuditorUpdate(at Timestamp, previous Hash, added []Leaf, parts []UpdatePart) []byte {
	if len(added) == 0 {
		parts = []UpdatePart{{elements: previous[:]}}
	}
	var results, elements int
	for _, part := range parts {
		results, elements = results+len(part.results), elements+len(part.elements)
	}
	out := appendNumber(make([]byte, 0, 32+len(added)*leafSize+results+elements), at)
	out = appendVector[uint32](out, added, func(out []byte, leaf Leaf) []byte {
		return appendHash(appendHash(out, Hash(leaf.Key)), leaf.Commitment)
	})
	out = binary.BigEndian.AppendUint64(out, 0) // none removed, and none moved up
	out = appendCount[uint32](out, len(added))
	for _, part := range parts {
		out = append(out, part.results...)
	}
	out = appendCount[uint32](out, elements/hashSize)
	for _, part := range parts {
		out = append(out, part.elements...)
	}
	return out
}

// auditorUpdate is a decoded AuditorUpdate. It shares memory with the encoding.
type auditorUpdate struct {
	timestamp             Timestamp
	added, removed, moved leafList
	proof                 PrefixProof
}

// leafList is encoded PrefixLeaf structures.
type leafList []byte

func (l leafList) len() int             { return len(l) / leafSize }
func (l leafList) key(i int) *SearchKey { return (*SearchKey)(l[i*leafSize:]) }
func (l leafList) leaf(i int) Leaf      { return Leaf{*l.key(i), Hash(l[i*leafSize+hashSize:])} }

func parseAuditorUpdate(in []byte) (u auditorUpdate, err error) {
	r := reader{rest: in}
	u.timestamp = readNumber[Timestamp](&r)
	for _, list := range []*leafList{&u.added, &u.removed, &u.moved} {
		*list = r.take(uint64(leafSize) * uint64(readNumber[uint32](&r)))
	}
	u.proof, r.rest, err = ReadPrefixProof(r.rest)
	r.require(err == nil)
	return u, r.end()
}
