package api

import (
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

// AppendCompact appends the compact encoding of body to out.
func AppendCompact(out, body []byte) []byte {
	room := borrow(s2.MaxEncodedLen(len(body)))
	defer giveBack(room)
	return append(out, s2.EncodeSnappy((*room)[:cap(*room)], body)...)
}

// scratch has the buffers that are needed only while a reply is encoded or expanded, and so stay in the processor's cache.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

func borrow(size int) *[]byte {
	room, _ := scratch.Get().(*[]byte)
	*room = slices.Grow((*room)[:0], size)
	return room
}

func giveBack(room *[]byte) {
	const longest = 1 << 20
	if cap(*room) <= longest {
		scratch.Put(room)
	}
}

// Expand returns the body that compact encodes, unless it is longer than limit.
func Expand(compact []byte, limit int) ([]byte, error) { return expandIn(nil, compact, limit) }

// expandIn is Expand, into room if the body fits.
func expandIn(room, compact []byte, limit int) ([]byte, error) {
	if size, err := s2.DecodedLen(compact); err == nil && size > limit {
		return nil, Errorf(TooLarge, "compact body expands to more than %d bytes", limit)
	}
	body, err := s2.Decode(room[:cap(room)], compact)
	if err != nil {
		return nil, Errorf(Invalid, "malformed compact body")
	}
	return body, nil
}
