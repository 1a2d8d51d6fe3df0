// Package wire is the binary encoding between nodes and on their disks. A type describes its
// format once, in a Code method that serves for both writing and reading.
package wire

import (
	"encoding/binary"
	"errors"
	"slices"
)

// ErrMalformed reports bytes that no Code method would have written.
var ErrMalformed = errors.New("malformed message")

// Message is a type with a binary format.
type Message interface{ Code(c *Codec) }

// Codec writes the fields that it is shown, or fills them in.
// After a failed read, it leaves the remaining fields alone.
type Codec struct {
	buf     []byte
	reading bool
	failed  bool
}

// Append appends the encoding of m to out.
func Append(out []byte, m Message) []byte {
	c := Codec{buf: out}
	m.Code(&c)
	return c.buf
}

// Parse fills in m from all of in. The byte slices in m share memory with in.
func Parse(in []byte, m Message) error {
	c := Codec{buf: in, reading: true}
	m.Code(&c)
	if c.failed || len(c.buf) > 0 {
		return ErrMalformed
	}
	return nil
}

// ParseStart is Parse for a message that other bytes may follow.
func ParseStart(in []byte, m Message) error {
	c := Codec{buf: in, reading: true}
	m.Code(&c)
	if c.failed {
		return ErrMalformed
	}
	return nil
}

// Reading reports whether c fills fields in.
func (c *Codec) Reading() bool { return c.reading }

// Reserve makes room for n more bytes, so that writing a long message copies it only once.
func (c *Codec) Reserve(n int) {
	if !c.reading {
		c.buf = slices.Grow(c.buf, n)
	}
}

// Require fails a read unless ok.
func (c *Codec) Require(ok bool) {
	if c.reading && !ok {
		c.failed, c.buf = true, nil
	}
}

// Unread returns how many bytes are left to read.
func (c *Codec) Unread() int { return len(c.buf) }

// Take reads n bytes without copying them.
func (c *Codec) Take(n int) []byte {
	c.Require(n <= len(c.buf))
	if c.failed {
		return nil
	}
	taken := c.buf[:n:n]
	c.buf = c.buf[n:]
	return taken
}

// Fixed codes exactly len(b) bytes, such as an array's.
func (c *Codec) Fixed(b []byte) {
	if c.reading {
		copy(b, c.Take(len(b)))
	} else {
		c.buf = append(c.buf, b...)
	}
}

// Bytes codes a byte string with its length.
func (c *Codec) Bytes(b *[]byte) {
	if n := c.length(len(*b)); c.reading {
		*b = c.Take(n)
	} else {
		c.buf = append(c.buf, *b...)
	}
}

// Bool codes a flag.
func (c *Codec) Bool(b *bool) {
	var n uint8
	if *b {
		n = 1
	}
	Uint(c, &n)
	if c.reading {
		c.Require(n <= 1)
		*b = n == 1
	}
}

// length codes a count of things that take at least a byte each, which bounds what a read allocates.
func (c *Codec) length(n int) int {
	Uint(c, &n)
	c.Require(n <= len(c.buf))
	if c.failed {
		return 0
	}
	return n
}

// Uint codes an integer that is not negative, as a varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64](c *Codec, v *T) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	n, size := binary.Uvarint(c.buf)
	c.Require(size > 0 && T(n) >= 0 && uint64(T(n)) == n)
	if !c.failed {
		*v, c.buf = T(n), c.buf[size:]
	}
}

// String codes text with its length.
func String[T ~string](c *Codec, s *T) {
	if n := c.length(len(*s)); c.reading {
		*s = T(c.Take(n))
	} else {
		c.buf = append(c.buf, *s...)
	}
}

// Slice codes a count and then each element, which must take at least one byte.
func Slice[T any](c *Codec, s *[]T, code func(*T, *Codec)) {
	if n := c.length(len(*s)); c.reading {
		*s = nil
		if n > 0 {
			*s = make([]T, n)
		}
	}
	for i := range *s {
		code(&(*s)[i], c)
	}
}
