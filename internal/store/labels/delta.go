package labels

import (
	"encoding/binary"

	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// A delta has what labels gained since the layer below, and repeats nothing of that layer. Its
// sections are those of a base, but a past starts at the first version that gained anything, and:
//
//	front: label length (1) and label if the label is new, or else a zero; summary;
//	       the past's first version; a version, a length and a piece
//	       for each rung that gained anything; the offset of the past's table if there is one; checksum
//
// Every version has its commitment, since computing it would take the label.

// MostDeltas is how many deltas a table may have.
const MostDeltas = 7

// added is one record of a delta. Its front is only the rungs.
type added struct{ portion }

// load reads the front of the i-th record.
func (a *added) load(b *layer, i int) {
	hash, rest := b.front(i)
	a.hash, a.label = *hash, rest.take(int(rest.take(1)[0]))
	a.summary = rest.summary()
	a.first = kt.Version(rest.number())
	a.front, a.pasts = rest, nil
	if a.hasPast(a.first) {
		a.front = checked.Cut(rest, 0, len(rest)-offsetSize)
		a.pasts, a.table = b.pasts, offsetAt(rest, len(a.front))
	}
}

// rung returns the piece that the front has for a version, or nil.
func (a *added) rung(v kt.Version) piece {
	for rest := cursor(a.front); len(rest) > 0; {
		version := kt.Version(rest.number())
		p := rest.take(rest.number())
		if version == v {
			return p
		}
	}
	return nil
}

// appendAdded appends the front of a delta's record.
func (w *tableWriter) appendAdded(out []byte, r *Record) []byte {
	out = r.appendTo(append(append(out, byte(len(r.label))), r.label...))
	out = binary.AppendUvarint(out, uint64(r.first))
	for _, v := range r.ladder(new([mostRungs]kt.Version)) {
		if v < r.first {
			continue
		}
		p := w.rungPiece(r, v)
		if p.has(positionPart | stepParts) {
			out = append(binary.AppendUvarint(binary.AppendUvarint(out, uint64(v)), uint64(len(p))), p...)
		}
	}
	return out
}

// describeAdded adds to an empty piece all that a record has of a version but its value.
func (r *Record) describeAdded(p piece, v kt.Version) piece {
	own := r.find(v, positionPart)
	p = p.with(positionPart, own.get(positionPart)).with(commitmentPart, own.get(commitmentPart))
	return p.withStepOf(r.find(v, proofPart))
}
