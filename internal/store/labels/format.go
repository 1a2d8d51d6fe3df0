// Package labels stores one partition's label records: each version's position, commitment,
// opening and value, and the VRF evaluations kept for the label.
//
// A mapped base holds the records in order of hash. What they gained since is in mapped deltas,
// and the latest of it in memory.
// A record has a front, which is all that a lookup reads, and a past, which is the rest.
// The fronts lie together, so old versions take no room in the system's cache.
package labels

import (
	"encoding/binary"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// The base is its pasts, its fronts and then its index.
//
//	past:        a piece and a checksum for each version but the last, then a table of how far
//	             before the table each of them starts
//	front:       label length (1), label, summary,
//	             a length and a piece for each rung of the last version's ladder,
//	             the offset of the past's table if there is one, checksum
//	summary:     versions, twice those erased plus one if tombstoned; if publishedFlag is added to
//	             that, then the publication's two numbers and the size at which it was written
//	index entry: label hash, offset of its front, checksum
//
// Offsets and distances take five bytes, and the other numbers are varints. Reading a version
// costs the same however many the label has.
const (
	offsetSize = 5
	hashSize   = len(epoch.LabelHash{})
	entrySize  = hashSize + offsetSize + checked.Overhead
	mostRungs  = 64

	publishedFlag = 1 << 33
)

var le = binary.LittleEndian

func offsetAt(b []byte, at int) int {
	b = checked.Cut(b, at, at+offsetSize)
	return int(le.Uint32(b)) | int(b[4])<<32
}

func appendOffset(out []byte, offset int64) []byte {
	return append(le.AppendUint32(out, uint32(offset)), byte(offset>>32))
}

// cursor reads a front from its start.
type cursor []byte

func (c *cursor) take(n int) []byte {
	taken := checked.Cut(*c, 0, n)
	*c = (*c)[n:]
	return taken
}

func (c *cursor) number() int {
	number, size := binary.Uvarint(*c)
	checked.Require(size > 0, "a label's record is cut short")
	*c = (*c)[size:]
	return int(number)
}

func frontTag(hash *epoch.LabelHash) checked.Tag { return checked.Tag(le.Uint32(hash[hashSize-4:])) }

func pastTag(hash *epoch.LabelHash, v kt.Version) checked.Tag {
	return frontTag(hash) + 1 + checked.Tag(v)
}

// summary is what a label's writes change, other than by adding pieces.
type summary struct {
	count      kt.Version // of its versions
	erased     kt.Version // the versions below it have no value
	tombstoned bool
	// withheld is like erased, for an erasure after the seal. The final head has fixed the digest,
	// so neither that nor a base has it: a base just lacks the values.
	withheld kt.Version

	publishedAt kt.Size // the first that shows the publication
	published   epoch.Publication
}

func (s summary) appendTo(out []byte) []byte {
	state := uint64(s.erased) << 1
	if s.tombstoned {
		state++
	}
	out = binary.AppendUvarint(out, uint64(s.count))
	if s.published.IsZero() {
		return binary.AppendUvarint(out, state)
	}
	return s.appendPublication(binary.AppendUvarint(out, state|publishedFlag))
}

func (s summary) appendPublication(out []byte) []byte {
	out = binary.AppendUvarint(binary.AppendUvarint(out, s.published.Next), uint64(s.published.Versions))
	return binary.AppendUvarint(out, uint64(s.publishedAt))
}

func (c *cursor) summary() summary {
	count, state := c.number(), c.number()
	s := summary{count: kt.Version(count), erased: kt.Version(state >> 1), tombstoned: state%2 == 1}
	if state&publishedFlag != 0 {
		s.published = epoch.Publication{Next: uint64(c.number()), Versions: kt.Version(c.number())}
		s.publishedAt = kt.Size(c.number())
	}
	return s
}

// hasPast reports whether the label has versions from the given one on, other than its last.
func (s summary) hasPast(from kt.Version) bool { return uint64(s.count) > uint64(from)+1 }

// ladder returns the versions whose steps a lookup sends. The label must have a version.
func (s summary) ladder(room *[mostRungs]kt.Version) []kt.Version {
	return kt.AppendLadder(room[:0], s.count-1)
}
