package api

import (
	"slices"

	"github.com/klauspost/compress/s2"
)

// AppendCompact appends the compact encoding of body to out.
func AppendCompact(out, body []byte) []byte {
	out = slices.Grow(out, s2.MaxEncodedLen(len(body)))
	return out[:len(out)+len(s2.EncodeSnappy(out[len(out):cap(out)], body))]
}

// Expand returns the body that compact encodes, unless it is longer than limit.
func Expand(compact []byte, limit int) ([]byte, error) {
	if size, err := s2.DecodedLen(compact); err == nil && size > limit {
		return nil, Errorf(TooLarge, "compact body expands to more than %d bytes", limit)
	}
	body, err := s2.Decode(nil, compact)
	if err != nil {
		return nil, Errorf(Invalid, "malformed compact body")
	}
	return body, nil
}
