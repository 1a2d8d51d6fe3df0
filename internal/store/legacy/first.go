package legacy

// The label records of release 0.1.0 are followed by their index, and have no pasts.
//
//	record        header, the end of each piece (5 bytes), versions in order, steps in order
//	header        label length (1), versions (4), erased (4), tombstoned (1), steps (4), label, checksum
//	version       position (4), committed (1), commitment if so, opening and value unless erased, checksum
//	step          version (4), search key, proof, checksum
//	index entry   label hash, offset of its record (8), checksum

import (
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

const firstHeaderSize = 14

// A piece's tag is its label's, plus its kind and four times its number.
const (
	versionKind checked.Tag = iota
	stepKind
	headerKind
)

// addFirstFormat reads the i-th record of such a base.
func (r *Labels) addFirstFormat(l *layer, i int) {
	_, at := l.entry(i)
	record := cursor(checked.Cut(l.mapped, at, l.labels.index))
	length := firstHeaderSize + int(checked.Cut(record, 0, 1)[0]) + checked.Overhead
	header := cursor(checked.Open(record.take(length), r.tag()+headerKind)[1:])
	r.grow(header.uint32())
	r.label.Erased = kt.Version(header.uint32())
	r.label.Tombstoned = header.byte() == 1
	steps := header.uint32()
	r.label.Label = header

	ends, end := cursor(record.take((len(r.found)+steps)*offsetSize)), 0
	next := func(kind checked.Tag, number int) cursor {
		start := end
		end = offsetAt(ends.take(offsetSize), 0)
		return checked.Open(checked.Cut(record, start, end), r.tag()+checked.Tag(number)<<2+kind)
	}
	for number := range r.found {
		piece, v := next(versionKind, number), &r.label.Versions[number]
		v.Position, r.found[number] = kt.Position(piece.uint32()), positionPart
		if piece.byte() == 1 {
			v.Commitment = piece.hash()
			r.found[number] |= commitmentPart
		}
		if len(piece) > 0 {
			v.Opening, v.Value = piece.value()
			r.found[number] |= valuePart
		}
	}
	for number := range steps {
		piece := next(stepKind, number)
		step := kt.Step{Version: kt.Version(piece.uint32()), Key: kt.SearchKey(piece.hash())}
		step.Proof = piece
		r.label.Steps = append(r.label.Steps, step)
	}
}
