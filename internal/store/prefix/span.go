package prefix

import (
	"sort"

	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// span is a node's hash from the entry that set it up to, but not including, the next that changed it.
type span struct {
	from, until stamp
	hash        kt.Hash
}

func (s *span) covers(entry stamp) bool { return s.from <= entry && entry < s.until }

func fromOf(encoded []byte) stamp  { return stamp(le.Uint32(encoded)) }
func untilOf(encoded []byte) stamp { return stamp(le.Uint32(encoded[4:])) }

func (s *span) decode(encoded []byte) {
	s.from, s.until, s.hash = fromOf(encoded), untilOf(encoded), kt.Hash(encoded[8:])
}

func (s *span) appendTo(out []byte) []byte {
	return append(le.AppendUint32(le.AppendUint32(out, uint32(s.from)), uint32(s.until)), s.hash[:]...)
}

// join makes s the span of a node with at least two leaves, given its children's.
func (s *span) join(left, right *span) {
	*s = span{max(left.from, right.from), min(left.until, right.until), kt.PrefixParent(&left.hash, &right.hash)}
}

// findRecent looks among a node's own spans.
func (s *span) findRecent(spans []byte, entry stamp) bool {
	for ; len(spans) >= spanSize; spans = spans[spanSize:] {
		if entry < untilOf(spans) {
			s.decode(spans)
			return s.from <= entry
		}
	}
	return false
}

// A history is a list of one node's ended spans, in order, apart from the tree's records.
// Each span has its own checksum, so a search need verify only the one that it finds.
const listedSize = spanSize + checked.Overhead

// listID names a history: twice the node's ID, plus its kind.
type listID uint32

type listKind uint8

const (
	complete    listKind = iota // every span
	checkpoints                 // those that cover a checkpoint
)

func (n *node) list(kind listKind) listID { return listID(2*n.id) + listID(kind) }
func (id listID) kind() listKind          { return listKind(id % 2) }

// stored returns the part of a history that is in the base. The directory has a number for each
// listID: how many spans come before that list.
func (v *view) stored(id listID) []byte {
	at := 4 * int(id)
	if at+8 > len(v.directory) {
		return nil
	}
	return checked.Cut(v.lists, int(le.Uint32(v.directory[at:]))*listedSize, int(le.Uint32(v.directory[at+4:]))*listedSize)
}

// findListed looks in a history. Damage may hide a span, which only costs time.
func (s *span) findListed(v *view, id listID, entry stamp) bool {
	list := v.histories[id]
	if len(list) == 0 || entry < fromOf(list) {
		list = v.stored(id)
	}
	at := listedSize * sort.Search(len(list)/listedSize, func(i int) bool { return entry < untilOf(list[i*listedSize:]) })
	if at == len(list) {
		return false
	}
	s.decode(checked.Open(list[at:at+listedSize], checked.Tag(id)))
	return s.covers(entry)
}
