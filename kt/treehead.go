package kt

import "slices"

// The types of FullTreeHead (section 11.4).
const (
	headSame    = 1
	headUpdated = 2
)

func appendTreeHead(out []byte, head TreeHead) []byte {
	return appendOpaque[uint16](appendNumber(out, head.Size), head.Signature)
}

func readTreeHead(r *reader) TreeHead {
	head := TreeHead{readNumber[Size](r), slices.Clone(readOpaque[uint16](r))}
	r.require(head.Size > 0)
	return head
}
