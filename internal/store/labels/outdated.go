package labels

import (
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// A base in the format of 0.1.0 is read in place, until a merge replaces it. It is its records and
// then its index.
//
//	record:      header, the end of each piece (5 bytes), versions in order, steps in order
//	header:      label length (1), versions (4), erased (4), tombstoned (1), steps (4), label, checksum
//	version:     position (4), committed (1), commitment if so, opening and value unless erased, checksum
//	step:        version (4), search key, proof, checksum
//	index entry: label hash, offset of its record (8), checksum
const (
	outdatedHeaderSize = 14
	outdatedEntrySize  = hashSize + 8 + checked.Overhead
)

// outdatedRecord is what follows a header.
type outdatedRecord struct {
	tag             checked.Tag // the label's, to which a piece adds its kind and four times its number
	versions, steps int
	ends, pieces    []byte
}

// loadOutdated reads the header of the i-th record. It has no front, so all of it counts as past.
func (s *stored) loadOutdated(b *layer, i int) {
	hash, at := b.entry(i)
	rest := cursor(checked.Cut(b.fronts, at, len(b.fronts)))
	size := outdatedHeaderSize + int(checked.Cut(rest, 0, 1)[0]) + checked.Overhead
	header := checked.Open(rest.take(size), frontTag(hash)+checked.Tag(summaryFact))
	s.summary = summary{count: kt.Version(le.Uint32(header[1:])), erased: kt.Version(le.Uint32(header[5:])), tombstoned: header[9] == 1}
	o := &outdatedRecord{tag: frontTag(hash), versions: int(s.count), steps: int(le.Uint32(header[10:]))}
	o.ends = rest.take((o.versions + o.steps) * offsetSize)
	o.pieces, s.label, s.outdated = rest, header[outdatedHeaderSize:], o
}

// piece returns all that the record has of a version, in today's format.
func (o *outdatedRecord) piece(v kt.Version) piece {
	var position, commitment, value []byte
	if int(v) < o.versions {
		rest := o.open(int(v), versionFact, int(v))
		position = rest.take(positionSize)
		if rest.take(1)[0] == 1 {
			commitment = rest.take(len(kt.Hash{}))
		}
		if len(rest) > 0 {
			value = rest
		}
	}
	p := startPiece(make([]byte, usualFact)).with(positionPart, position).with(commitmentPart, commitment)
	if step, ok := o.step(v); ok {
		p = p.withStep(&step)
	}
	return p.with(valuePart, value)
}

// step finds a version's step. One that exists has it at its own number, and the few for later
// versions come last.
func (o *outdatedRecord) step(v kt.Version) (kt.Step, bool) {
	for i := min(int(v), o.steps-1); i >= 0; i-- {
		rest := o.open(o.versions+i, stepFact, i)
		if version := kt.Version(le.Uint32(rest.take(4))); version <= v {
			key := kt.SearchKey(rest.take(len(kt.SearchKey{})))
			return kt.Step{Version: v, Key: key, Proof: rest}, version == v
		}
	}
	return kt.Step{}, false
}

// open returns the i-th piece, which is the given number of its kind.
func (o *outdatedRecord) open(i int, kind factKind, number int) cursor {
	from := 0
	if i > 0 {
		from = offsetAt(o.ends, (i-1)*offsetSize)
	}
	return checked.Open(checked.Cut(o.pieces, from, offsetAt(o.ends, i*offsetSize)), o.tag+checked.Tag(number)<<2+checked.Tag(kind))
}
