package replica

import (
	"bytes"
	"encoding/binary"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/write"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// overtaken reports whether an EraseSince is to leave a label alone, since it has got a value after the starting size.
// Another attempt may have completed before that, or the erasure may have been withdrawn, and only the record of erasures shows either.
func (p put) overtaken(s *labelAtHead) (protocol.Outcome, bool) {
	if p.intent != protocol.EraseSince {
		return 0, false
	}
	since, saved := kt.Size(binary.BigEndian.Uint64(p.value)), false
	for next := kt.Version(s.Count()); next > 0 && s.Position(next-1).Size() > since; next-- {
		opening, stored, opens := s.Value(next - 1)
		value, _ := chain.ParseValue(stored)
		if opens && value.Kind == chain.KindErased && opening == p.opening { // this very attempt has destroyed all that came before
			return protocol.Saved, saved
		}
		saved = saved || value.Kind == chain.KindUser
	}
	return protocol.Differs, saved
}

// spares returns the version that an EraseAgain keeps: the label's last, or if that is a tombstone, the one that was moved.
func (p put) spares(s *labelAtHead) (kept kt.Version, _ bool) {
	last := s.Count() - 1
	if s.Tombstoned() {
		last--
	}
	if p.intent != protocol.EraseAgain || last < 0 {
		return 0, false
	}
	opening, value, opens := s.Value(kt.Version(last))
	return kt.Version(last), opens && !bytes.Equal(value, erasedMark) && !p.givesUp(opening)
}

// givesUp reports whether an EraseAgain lists an opening.
func (p put) givesUp(opening kt.Opening) bool {
	for listed := range slices.Chunk(p.value, len(opening)) {
		if bytes.Equal(listed, opening[:]) {
			return true
		}
	}
	return false
}

// spare destroys the values before a label's last one, in two writes. The first adds a mark of erasure and the kept value
// together, so no head shows the label as erased, and no phone meets a destroyed value before its mark. The second destroys.
// The version in which the kept value was saved stays, since a recovery to a head before the mark needs it.
// A label that has moved gets its mark in the next log.
func (p put) spare(s *labelAtHead, kept kt.Version) *write.Draft {
	marked, first := kept > 0 && s.isMark(kept-1), kept // first is the earliest version that stays
	if marked {
		if first--; first > 0 && s.Position(first) == s.Position(kept) { // so the first write added both
			first--
		}
	}
	switch {
	case s.head.Final && first > 0:
		return p.end(s, protocol.Refused)
	case !marked && !s.head.Final && !s.Tombstoned() && (kept > 0 || p.opening != kt.Opening{}):
		return s.markAndRestate(kept)
	case first > 0 && s.opens(first-1):
		return &write.Draft{Kind: epoch.Erase, Label: s.label, First: first}
	default:
		return p.end(s, protocol.Present)
	}
}

// markAndRestate adds a mark of erasure, and then the label's last value again. A label that is in step with its source stays so.
// Any other is marked as erased, since the version that stays may be its first in this log.
func (s *labelAtHead) markAndRestate(last kt.Version) *write.Draft {
	if last == 0 { // a first version may be the copy of a label that has not left the previous log
		s.onlyBars, s.cleared = true, false
	}
	_, value, _ := s.Value(last)
	published, _ := s.Published()
	if published.Versions == last+1 {
		published.Versions += 2
	} else {
		published.Versions = epoch.ErasedSince
	}
	return s.publish(write.Open(erasedMark, bytes.Clone(value)), published)
}
