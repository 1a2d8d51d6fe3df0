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
	"keyferry.example/keyferry/kt/chain"
)

// The base is its records and then its index.
//
//	record:      header, the end of each piece (5 bytes), versions in order, steps in order
//	header:      label length (1), versions (4), erased (4), buried (1), steps (4), label, checksum
//	version:     position (4), commitment, opening and value unless erased, checksum
//	step:        version (4), search key, proof, checksum
//	index entry: label hash, offset of its record (8), checksum
const (
	headerSize = 14
	endSize    = 5
	bareSize   = 4 + len(kt.Hash{}) // of an erased version, or of a step without its proof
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

// version is the body of a version piece.
type version []byte

func (v version) position() kt.Position { return kt.Position(le.Uint32(v)) }
func (v version) commitment() kt.Hash   { return kt.Hash(v[4:]) }

func (v version) open() (opening kt.Opening, value []byte, ok bool) {
	if len(v) <= bareSize+len(opening) {
		return opening, nil, false
	}
	return kt.Opening(v[bareSize:]), v[bareSize+len(opening):], true
}

func appendVersion(out []byte, at kt.Position, leaf *kt.Leaf, v *epoch.OpenedValue) version {
	out = append(le.AppendUint32(out, uint32(at)), leaf.Commitment[:]...)
	return append(append(out, v.Opening[:]...), v.Value...)
}

// step is the body of a step piece.
type step []byte

func (s step) version() kt.Version { return kt.Version(le.Uint32(s)) }

func (s step) decode() kt.Step {
	return kt.Step{Version: s.version(), Key: kt.SearchKey(s[4:]), Proof: s[bareSize:]}
}

func appendStep(out []byte, s *kt.Step) step {
	return append(append(le.AppendUint32(out, uint32(s.Version)), s.Key[:]...), s.Proof...)
}

// Tally is what cells compare about a set of records.
//
// Its digest leaves out values and openings, which the commitments already bind. So erasing
// them from a journal does not change what the journal's epochs add up to.
type Tally struct {
	Digest checked.Digest
	Census epoch.Census
}

const usualFact = 320

func startFact(out []byte, kind pieceKind, hash *epoch.LabelHash) []byte {
	return append(append(out, byte(kind)), hash[:]...)
}

func (t *Tally) addVersion(hash *epoch.LabelHash, number kt.Version, v version) {
	fact := startFact(make([]byte, 0, 64), versionPiece, hash)
	t.Digest.Add(append(le.AppendUint32(fact, uint32(number)), v[:bareSize]...))
	t.Census.Versions++
}

func (t *Tally) addStep(hash *epoch.LabelHash, s step) {
	t.Digest.Add(append(startFact(make([]byte, 0, usualFact), stepPiece, hash), s...))
}

// replace changes a label's summary. One with no versions stands for no record.
func (t *Tally) replace(hash *epoch.LabelHash, label []byte, before, after summary) {
	fact := append(startFact(make([]byte, 0, usualFact), headerPiece, hash), label...)
	if before.count > 0 {
		t.Digest.Remove(before.appendTo(fact))
	}
	t.Digest.Add(after.appendTo(fact))
	if chain.IsReserved(label) {
		return
	}
	if before.count == 0 {
		t.Census.Labels++
	} else if !before.buried {
		t.Census.Live--
	}
	if !after.buried {
		t.Census.Live++
	}
}

// AddLeaf covers a prefix-tree leaf's position, which the current root does not.
func (t *Tally) AddLeaf(key *kt.SearchKey, added kt.Position) {
	const leafFact = byte(headerPiece) + 1
	t.Digest.Add(le.AppendUint64(append(append(make([]byte, 0, 64), leafFact), key[:]...), uint64(added)))
}
