package prefix

import "keyferry.example/keyferry/kt"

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
