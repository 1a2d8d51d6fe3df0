package replica

import (
	"bytes"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/write"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// eraseAndSpare is put.eraseAndBar, but the write that adds the mark also saves the label's current value again.
// So no head shows the label without a value, and no update can come between the two.
func (p put) eraseAndSpare(s *standing) *write.Draft {
	if s.Count() == 0 || s.Tombstoned() || s.endsErased() {
		return p.eraseAndBar(s)
	}
	count := kt.Version(s.Count())
	for v := count; v > 0 && s.opens(v-1); v-- {
		if opening, _, _ := s.Value(v - 1); opening == p.opening {
			return p.end(s, protocol.Saved)
		}
	}
	_, current, opens := s.Value(count - 1)
	if s.frozen || !opens { // its tombstone, or the head of another erasure, is on its way
		return nil
	}
	mark := epoch.OpenedValue{Opening: p.opening, Value: erasedMark}
	return &write.Draft{Kind: epoch.Erase, Label: s.label, First: count, Values: append([]epoch.OpenedValue{mark}, write.Open(bytes.Clone(current))...)}
}
