package kt

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// The short form of a search's response leaves out each hash that its receiver has already: from an
// earlier path in the same response, or from a Top. ExpandSearch restores the draft's bytes.
// Nothing but the request and the log decides what is left out. api/README.md has the format.

// resultSameLeaf is resultOtherLeaf, with the leaf that was last sent for the same key.
const resultSameLeaf = 4

// trail is what the receiver of a short response has for one search key. It starts as zeros.
type trail struct {
	siblings []Hash // by depth, as far as the longest path has gone
	other    Leaf
}

func (t *trail) reach(depth int) []Hash {
	if known := len(t.siblings); known < depth {
		t.siblings = slices.Grow(t.siblings, depth-known)[:depth]
		clear(t.siblings[known:])
	}
	return t.siblings[:depth]
}

func resetTrails(trails []trail, n int) []trail {
	trails = resize(trails, n)
	for i := range trails {
		trails[i] = trail{siblings: trails[i].siblings[:0]}
	}
	return trails
}

// shortener is the part of a recorder that writes the short form.
type shortener struct {
	on     bool
	lead   int        // where the draft's first bytes start
	tops   []TopShape // by full subtree, if the response names them; zero for a top that is not held
	trails []trail    // by planned version

	closing   HeldTops   // if the response names landmarks in place of the frontier
	landmarks []Position // those, as tops has them
	elements  elementList
}

// SearchShort is Search, with the response in the short form.
func (p *Prover) SearchShort(out []byte, source *Source, q SearchRequest, label LabelReader, held HeldTops) (response []byte, absent bool, err error) {
	s := &p.recorder.short
	response = append(s.appendNames(out, source, held), 0, 0, 0, 0)
	s.on, s.lead = true, len(response)
	response, absent, err = p.Search(response, source, q, label)
	s.on = false
	if err != nil {
		return out, false, err
	}
	return response, absent, nil
}

// appendNames lists the tops of the frontier, and notes which of them are held.
func (s *shortener) appendNames(out []byte, source *Source, held HeldTops) []byte {
	s.tops = s.tops[:0]
	if len(held) == 0 {
		return append(out, 0)
	}
	out = append(out, byte(countFullSubtrees(source.Head.Size)))
	for full := range fullSubtrees(source.Head.Size) {
		name := nameOf(source.Log.Subtree(full.level, full.index))
		out, s.tops = append(out, name[:]...), append(s.tops, held.find(name))
	}
	return out
}

// topAt returns one more than the index of an entry's top, and its depth, or zeros if it is not held.
func (s *shortener) topAt(size Size, p Position) (number, depth int) {
	if s.closing != nil {
		number = slices.Index(s.landmarks, p) + 1
	} else if len(s.tops) > 0 && size.onFrontier(p) {
		number = bits.OnesCount64(uint64(p.Size()))
	}
	if number == 0 || s.tops[number-1].Depth == 0 {
		return 0, 0
	}
	return number, int(s.tops[number-1].Depth)
}

// markKnown spares the reader the siblings that are in a held top. Those that the key's next lookup
// finds in no top are still read, since its own are compared with them.
func (r *recorder) markKnown() {
	for i := range r.queries {
		r.queries[i].Known = MaxTopDepth
	}
	for i := range r.versions {
		r.versions[i].nextTop = MaxTopDepth
	}
	for _, l := range slices.Backward(r.lookups) {
		_, depth := r.short.topAt(r.source.Head.Size, l.entry)
		q, v := &r.queries[l.query], &r.versions[l.version]
		q.Known, v.nextTop = min(q.Known, depth, v.nextTop), depth
	}
}

func (r *recorder) shortenPrefixes(out []byte) []byte {
	out, parted := r.appendKeys(out)
	r.short.trails = resetTrails(r.short.trails, len(r.versions))
	start := 0
	for _, end := range r.proofEnds {
		lookups := r.lookups[start:end]
		top, known := r.short.topAt(r.source.Head.Size, lookups[0].entry)
		out, start = append(out, byte(top), byte(len(lookups))), end
		for _, l := range lookups {
			key, path, t := &r.versions[l.version].Key, &r.paths[l.query], &r.short.trails[l.version]
			out = t.appendEnd(append(out, byte(l.version)), key, path)
			var needs depthSet
			if known < parted {
				needs = r.needs(key, lookups)
			}
			out = t.appendChanges(out, path.Siblings, r.queries[l.query].Known, min(known, len(path.Siblings)), &needs)
		}
	}
	return out
}

// appendKeys appends as much of the search keys as steers their paths and tells them apart.
// It also returns the depth by which all their paths have parted.
func (r *recorder) appendKeys(out []byte) (_ []byte, parted int) {
	for i := range r.versions {
		for j := range i {
			parted = max(parted, SharedBits(&r.versions[i].Key, &r.versions[j].Key)+1)
		}
	}
	length := parted
	for i := range r.paths {
		length = max(length, len(r.paths[i].Siblings))
	}
	length = min((length+7)/8, hashSize)
	out = append(out, byte(len(r.versions)), byte(length))
	for i := range r.versions {
		out = append(out, r.versions[i].Key[:length]...)
	}
	return out, parted
}

// depthSet is a set of depths in a prefix tree.
type depthSet struct {
	from   int
	except [8*hashSize/64 + 1]uint64
}

func (s *depthSet) excepts(depth int) bool { return s.except[uint(depth)/64]>>(uint(depth)%64)&1 != 0 }

// needs returns the depths at which a PrefixProof takes its element from this key's path. Where paths
// run together the lowest key's serves, and where they part there is no element.
func (r *recorder) needs(key *SearchKey, lookups []plannedLookup) (depths depthSet) {
	for _, l := range lookups {
		depths.beside(key, &r.versions[l.version].Key)
	}
	return depths
}

// beside removes the depths at which a key's path gives no element, because another key is in the same PrefixProof.
func (s *depthSet) beside(key, other *SearchKey) {
	if fork := SharedBits(key, other); bytes.Compare(other[:], key[:]) < 0 {
		s.from = max(s.from, fork+1)
	} else {
		s.except[fork/64] |= 1 << (fork % 64)
	}
}

// appendEnd appends how a search ends, as the draft does, unless that would repeat a leaf.
func (t *trail) appendEnd(out []byte, key *SearchKey, path *Path) []byte {
	if path.HasLeaf && !path.Includes(key) {
		if path.Leaf == t.other {
			return append(out, resultSameLeaf, byte(len(path.Siblings)))
		}
		t.other = path.Leaf
	}
	return (&KeyPath{*key, path}).appendResult(out)
}

// appendChanges appends a bit for each sibling past the known ones, and then those whose bit is set.
func (t *trail) appendChanges(out []byte, siblings []Hash, unread, known int, needs *depthSet) []byte {
	had := t.reach(len(siblings))
	unread = min(unread, known)
	copy(had[unread:], siblings[unread:known])
	marks, end := len(out), len(out)+(len(siblings)-known+7)/8
	out = slices.Grow(out, end-marks+(len(siblings)-known)*hashSize)
	out = out[:cap(out)]
	clear(out[marks:end])
	// No branch could guess which differ. So each is written, and only those are not written over.
	for depth := max(known, needs.from); depth < len(siblings); depth++ {
		if !needs.excepts(depth) {
			was, is, at := &had[depth], &siblings[depth], uint(depth-known)
			bits := was.word(0) ^ is.word(0) | (was.word(1) ^ is.word(1)) | (was.word(2) ^ is.word(2)) | (was.word(3) ^ is.word(3))
			differs := int((bits | -bits) >> 63)
			*was = *is
			*(*Hash)(out[end:]) = *is
			out[marks+int(at/8)] |= byte(differs << 7 >> (at % 8))
			end += differs * hashSize
		}
	}
	return out[:end]
}

// shortenLog appends what the InclusionProof is about, and then the elements that no held top has.
func (r *recorder) shortenLog(out []byte) []byte {
	size := r.source.Head.Size
	if r.audited > 0 {
		out = binary.AppendUvarint(append(out, 0), uint64(r.audited))
	}
	out = binary.AppendUvarint(binary.AppendUvarint(out, uint64(size)), uint64(size-r.subtrees))
	out = append(out, byte(len(r.leaves)))
	for _, leaf := range r.leaves {
		out = binary.AppendUvarint(out, uint64(size.Last()-leaf))
	}
	p := logProver{out: out, log: r.source.Log, retained: r.subtrees, audited: r.audited, leaves: r.leaves}
	for full := range fullSubtrees(size) {
		p.top = heldSubtree{full, r.short.tops[bits.OnesCount64(full.index)]}
		p.visit(full)
	}
	return p.out
}
