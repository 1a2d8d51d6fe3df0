// Package labels stores one partition's label records: each version's position, commitment,
// opening and value, and the VRF evaluations kept for the label.
//
// A mapped base holds the records in order of hash. What they gained since is in memory.
// Each version and step is a piece with its own checksum, so reading one costs the same however
// many the label has.
package labels

import (
	"encoding/binary"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// The base is its records and then its index.
//
//	record:      header, the end of each piece (5 bytes), versions in order, steps in order
//	header:      label length (1), versions (4), erased (4), buried (1), steps (4), label, checksum
//	version:     position (4), committed (1), commitment if so, opening and value unless erased, checksum
//	step:        version (4), search key, proof, checksum
//	index entry: label hash, offset of its record (8), checksum
const (
	headerSize = 14
	endSize    = 5
	partsAt    = 5                       // in a version
	proofAt    = 4 + len(kt.SearchKey{}) // in a step
	hashSize   = len(epoch.LabelHash{})
	entrySize  = hashSize + 8 + checked.Overhead
)

var le = binary.LittleEndian

type pieceKind uint8

const (
	versionPiece pieceKind = iota
	stepPiece
	headerPiece
)

// tag binds a piece to its label and kind, and a version to its number.
func tag(hash *epoch.LabelHash, kind pieceKind, number kt.Version) checked.Tag {
	return checked.Tag(le.Uint32(hash[hashSize-4:]) + uint32(number)<<2 + uint32(kind))
}

// summary is what a label's writes change, other than by adding pieces.
type summary struct {
	count  kt.Version // of its versions
	erased kt.Version // the versions below it have no value
	buried bool
}

func (s summary) appendTo(out []byte) []byte {
	out = le.AppendUint32(le.AppendUint32(out, uint32(s.count)), uint32(s.erased))
	if s.buried {
		return append(out, 1)
	}
	return append(out, 0)
}

type header struct {
	summary
	steps int
	label []byte
}

func (h *header) appendTo(out []byte) []byte {
	out = h.summary.appendTo(append(out, byte(len(h.label))))
	return append(le.AppendUint32(out, uint32(h.steps)), h.label...)
}

func (h *header) decode(b []byte) {
	h.summary = summary{kt.Version(le.Uint32(b[1:])), kt.Version(le.Uint32(b[5:])), b[9] == 1}
	h.steps, h.label = int(le.Uint32(b[10:])), b[headerSize:]
}

// version is a version piece. It has its commitment, its value, or both.
type version struct {
	position   kt.Position
	committed  bool
	commitment kt.Hash
	opening    kt.Opening
	value      []byte // empty only if erased, since even an empty value has its envelope
}

func decodeVersion(b []byte) (v version) {
	v.position, v.committed, b = kt.Position(le.Uint32(b)), b[partsAt-1] == 1, b[partsAt:]
	if v.committed {
		b = b[copy(v.commitment[:], b):]
	}
	if len(b) > len(v.opening) {
		v.opening, v.value = kt.Opening(b), b[len(v.opening):]
	}
	return v
}

func (v *version) appendTo(out []byte) []byte {
	if out = append(le.AppendUint32(out, uint32(v.position)), 0); v.committed {
		out[len(out)-1] = 1
		out = append(out, v.commitment[:]...)
	}
	if len(v.value) == 0 {
		return out
	}
	return append(append(out, v.opening[:]...), v.value...)
}

func (v *version) size() int {
	size := partsAt
	if v.committed {
		size += len(v.commitment)
	}
	if len(v.value) > 0 {
		size += len(v.opening) + len(v.value)
	}
	return size
}

// commit returns the commitment, kept or not.
func (v *version) commit(label []byte, number kt.Version) kt.Hash {
	if v.committed {
		return v.commitment
	}
	return kt.Commit(v.opening, label, number, v.value)
}

// step is the body of a step piece.
type step []byte

func (s step) version() kt.Version { return kt.Version(le.Uint32(s)) }

func (s step) decode() kt.Step {
	return kt.Step{Version: s.version(), Key: kt.SearchKey(s[4:]), Proof: s[proofAt:]}
}

func appendStep(out []byte, s *kt.Step) step {
	return append(append(le.AppendUint32(out, uint32(s.Version)), s.Key[:]...), s.Proof...)
}
