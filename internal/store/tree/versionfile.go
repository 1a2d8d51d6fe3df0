package tree

// A shard of fronts has one more file, with a record for each earlier version of its labels. A sweep appends to it, so a
// record is written once. The file is replaced only when the shard splits, is backfilled, or has an erasure.
//
// Each label's records are the leaves of a tree with sixteen children to a node. Full nodes are in the file too. The
// pointers that no full node has yet are the label's index, which lies beside its front. So reaching any of 3,550
// versions takes at most three reads, and the index is under 400 bytes.
//
//	file      a header, and then records and nodes in any order
//	record    its bytes, checksum
//	node      16 pointers, checksum
//	index     a varint with the number of versions, and then pointers in order of version
//	pointer   uint64 with an offset in its high 40 bits and a length in the others, or zero for a record that is lacking

import (
	"encoding/binary"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

const (
	versionsFormat checked.Format = "KFFRVER\x01"

	fanBits     = 4
	fan         = 1 << fanBits
	pointerSize = 8
	lengthBits  = 24

	// MostRecordBytes is the length of the longest record of a version.
	MostRecordBytes = 1<<lengthBits - 1 - checked.Overhead
)

// versionTag returns the tag of the record or node that covers 1<<shift versions of a label, among which is v.
func versionTag(salt checked.Tag, hash *epoch.LabelHash, v kt.Version, shift int) checked.Tag {
	return salt + checked.Tag(le.Uint32(hash[labelHashSize-4:])) + checked.Tag(v>>shift) + checked.Tag(shift)<<27
}

// cutNumber takes a varint from the start of some bytes. It must run under checked.Catch.
func cutNumber(b []byte) (number int, rest []byte) {
	value, size := binary.Uvarint(b)
	checked.Require(size > 0 && value < 1<<32, "a number is cut short")
	return int(value), b[size:]
}

// versionFile is an open file of versions. Its methods must run under checked.Catch.
type versionFile struct {
	file   host.File // nil if the shard has none
	mapped []byte
	salt   checked.Tag
}

// versionIndex is a label's index. Its zero value has no versions.
type versionIndex struct {
	count    kt.Version
	pointers []byte
}

func parseIndex(encoded []byte) versionIndex {
	if len(encoded) == 0 {
		return versionIndex{}
	}
	count, pointers := cutNumber(encoded)
	return versionIndex{kt.Version(count), pointers}
}

// record returns one of a label's records, if the file has it.
func (f *versionFile) record(hash *epoch.LabelHash, index versionIndex, v kt.Version) (_ []byte, held bool) {
	if v >= index.count {
		return nil, false
	}
	pointers, shift := index.pointers, 32-fanBits
	for ; v>>shift == index.count>>shift; shift -= fanBits {
		pointers = checked.Cut(pointers, int(index.count>>shift%fan)*pointerSize, len(pointers))
	}
	for ; ; shift -= fanBits {
		at := int(v>>shift%fan) * pointerSize
		pointer := le.Uint64(checked.Cut(pointers, at, at+pointerSize))
		if pointer == 0 {
			return nil, false
		}
		piece := host.Resident(checked.Cut(f.mapped, int(pointer>>lengthBits), int(pointer>>lengthBits+pointer%(1<<lengthBits))))
		if pointers = checked.Open(piece, versionTag(f.salt, hash, v, shift)); shift == 0 {
			return pointers, true
		}
	}
}

// versionWriter appends the records of one label after another.
type versionWriter struct {
	*coldWriter
	salt checked.Tag

	hash epoch.LabelHash
	versionIndex
	piece []byte
}

// start goes on to a label, of which the file already has the records that an index leads to.
func (w *versionWriter) start(hash epoch.LabelHash, index versionIndex) {
	w.hash, w.count, w.pointers = hash, index.count, append(w.pointers[:0], index.pointers...)
}

// push adds the label's next version, whose record may be lacking.
func (w *versionWriter) push(record []byte, held bool) {
	var pointer uint64
	if held {
		pointer = w.addPiece(record, 0)
	}
	w.pointers = le.AppendUint64(w.pointers, pointer)
	for shift := 0; w.count>>shift%fan == fan-1; shift += fanBits {
		first := len(w.pointers) - fan*pointerSize
		w.pointers = le.AppendUint64(w.pointers[:first], w.addPiece(w.pointers[first:], shift+fanBits))
	}
	w.count++
}

func (w *versionWriter) addPiece(body []byte, shift int) (pointer uint64) {
	w.piece = checked.Seal(append(w.piece[:0], body...), 0, versionTag(w.salt, &w.hash, w.count, shift))
	return uint64(w.add(0, 0, w.piece))<<lengthBits | uint64(len(w.piece))
}

// index returns the label's encoded index, which holds until the next call of any method.
func (w *versionWriter) index() []byte {
	if w.count == 0 {
		return nil
	}
	w.piece = append(binary.AppendUvarint(w.piece[:0], uint64(w.count)), w.pointers...)
	return w.piece
}
