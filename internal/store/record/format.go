// Package record encodes what a replica keeps of a label: each version's position, commitment, opening and value,
// the VRF evaluations that writes have brought, and the label's latest publication. Package tree stores the bytes.
//
// A label has a front, which is all that a search for its greatest version reads, and a record for each version before
// the last. A replica holds only some partitions of leaves, so unlike a lookup server it cannot leave positions and
// commitments to them.
//
//	front    label length (1), label, summary, and some versions in order, each as: number, length, piece
//	summary  versions, twice those erased plus one if tombstoned; if publishedFlag is added to that,
//	         then the publication's two numbers and the size at which it was written
//	record   a piece
//
// The numbers are varints. A front has the versions on the ladder of the greatest, and any with a late step. Only the
// greatest has its value there. Versions 0, 1, 3, 7 and so on are on every later ladder, so their records have only their values.
package record

import (
	"encoding/binary"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

const (
	mostRungs     = 64
	publishedFlag = 1 << 33
)

var le = binary.LittleEndian

// staysOnLadder reports whether a version is on the ladder of every greater one.
func staysOnLadder(v kt.Version) bool { return v&(v+1) == 0 }

// cursor reads a front from its start. Its methods must run under checked.Catch.
type cursor []byte

func (c *cursor) take(n int) []byte {
	taken := checked.Cut(*c, 0, n)
	*c = (*c)[n:]
	return taken
}

func (c *cursor) number() uint64 {
	number, size := binary.Uvarint(*c)
	checked.Require(size > 0, "a label's record is cut short")
	*c = (*c)[size:]
	return number
}

func (c *cursor) label() []byte { return c.take(int(c.take(1)[0])) }

func (c *cursor) piece() (kt.Version, piece) {
	v := kt.Version(c.number())
	return v, c.take(int(c.number()))
}

// appendPiece adds a version to a front, unless nothing is known of it.
func appendPiece(front []byte, v kt.Version, p piece) []byte {
	if len(p) <= 1 {
		return front
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(front, uint64(v)), uint64(len(p))), p...)
}

// Summary is what a label's writes change, other than by adding versions and steps.
type Summary struct {
	Count      kt.Version // of its versions
	Erased     kt.Version // an epoch has erased the values below it
	Tombstoned bool

	Published   epoch.Publication
	PublishedAt kt.Size // the first that shows the publication
}

// startFront returns a front with no versions yet, in the given buffer.
func (s Summary) startFront(room, label []byte) []byte {
	state := uint64(s.Erased) << 1
	if s.Tombstoned {
		state++
	}
	out := binary.AppendUvarint(append(append(room[:0], byte(len(label))), label...), uint64(s.Count))
	if s.Published.IsZero() {
		return binary.AppendUvarint(out, state)
	}
	return s.appendPublication(binary.AppendUvarint(out, state|publishedFlag))
}

func (s Summary) appendPublication(out []byte) []byte {
	out = binary.AppendUvarint(binary.AppendUvarint(out, s.Published.Next), uint64(s.Published.Versions))
	return binary.AppendUvarint(out, uint64(s.PublishedAt))
}

func (c *cursor) summary() Summary {
	count, state := c.number(), c.number()
	s := Summary{Count: kt.Version(count), Erased: kt.Version(state >> 1), Tombstoned: state%2 == 1}
	if state&publishedFlag != 0 {
		s.Published = epoch.Publication{Next: c.number(), Versions: kt.Version(c.number())}
		s.PublishedAt = kt.Size(c.number())
	}
	return s
}

// Redact implements tree.Config.Redact.
func Redact(front []byte, v kt.Version, record []byte) []byte {
	if !piece(record).has(valuePart) {
		return record
	}
	return piece(record).closed(nil, (*cursor)(&front).label(), v)
}
