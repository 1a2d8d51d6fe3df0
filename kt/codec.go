package kt

import (
	"encoding/binary"
	"math/bits"
)

// Optional is a value that may be absent (section 2.1.1). The zero value is absent.
type Optional[T any] struct {
	Value T
	Set   bool
}

// Some returns an Optional that holds v.
func Some[T any](v T) Optional[T] { return Optional[T]{v, true} }

// number is an integer that is encoded big-endian, in as many bytes as its type has.
type number interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64
}

func width[T number]() int { return bits.Len64(uint64(^T(0))) / 8 }

func appendNumber[T number](out []byte, v T) []byte {
	var buf [8]byte
	binary.BigEndian.PutUint64(buf[:], uint64(v))
	return append(out, buf[8-width[T]():]...)
}

func appendOptional[T number](out []byte, o Optional[T]) []byte {
	if !o.Set {
		return append(out, 0)
	}
	return appendNumber(append(out, 1), o.Value)
}

// appendCount appends the length of a vector, which callers have checked against its ceiling.
func appendCount[Count number](out []byte, n int) []byte {
	if uint64(Count(n)) != uint64(n) {
		panic("kt: more elements than the field can hold")
	}
	return appendNumber(out, Count(n))
}

func appendOpaque[Count number](out, b []byte) []byte {
	return append(appendCount[Count](out, len(b)), b...)
}

// reader decodes the draft's presentation language, in which a vector's prefix counts elements.
// After its first failure it returns zeros, so a decoder checks once, with end.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) require(ok bool) {
	if !ok {
		r.rest, r.failed = nil, true
	}
}

// take returns the next n bytes without copying them.
func (r *reader) take(n uint64) (taken []byte) {
	r.require(n <= uint64(len(r.rest)))
	if !r.failed {
		taken, r.rest = r.rest[:n:n], r.rest[n:]
	}
	return taken
}

func (r *reader) fill(b []byte) { copy(b, r.take(uint64(len(b)))) }

func (r *reader) flag() bool {
	b := readNumber[uint8](r)
	r.require(b <= 1)
	return b == 1
}

// end reports whether all of the input was read, and was well formed.
func (r *reader) end() error {
	if r.failed || len(r.rest) > 0 {
		return ErrMalformed
	}
	return nil
}

func readNumber[T number](r *reader) T {
	var n uint64
	for _, b := range r.take(uint64(width[T]())) {
		n = n<<8 | uint64(b)
	}
	return T(n)
}

func readOptional[T number](r *reader) Optional[T] {
	if !r.flag() {
		return Optional[T]{}
	}
	return Some(readNumber[T](r))
}

func readOpaque[Count number](r *reader) []byte { return r.take(uint64(readNumber[Count](r))) }

// readVector appends a vector's elements to dst. Each must take at least a byte.
func readVector[Count number, T any](r *reader, dst []T, read func(*reader) T) []T {
	for n := readNumber[Count](r); n > 0 && !r.failed; n-- {
		dst = append(dst, read(r))
	}
	return dst
}

func appendVector[Count number, T any](out []byte, elements []T, write func([]byte, T) []byte) []byte {
	out = appendCount[Count](out, len(elements))
	for _, e := range elements {
		out = write(out, e)
	}
	return out
}

func readHash(r *reader) (h Hash) {
	r.fill(h[:])
	return h
}

func appendHash(out []byte, h Hash) []byte { return append(out, h[:]...) }
