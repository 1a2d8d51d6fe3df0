// Package checked is how the store notices damage: every piece on disk ends in a checksum that is
// verified each time the piece is read.
//
// Readers of mapped files are deep, hot recursions, so they report damage by panicking, as the
// operating system does when a mapped page cannot be read. Catch turns both into errors.
package checked

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"runtime/debug"

	"keyferry.example/keyferry/internal/platform/durable"
)

// ErrDamaged reports that a file does not hold what was written to it.
var ErrDamaged = errors.New("the store is damaged")

// Damaged returns an ErrDamaged with its cause.
func Damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// Overhead is the length of a checksum.
const Overhead = 4

// Tag says what a piece is. It seeds the checksum, so that one piece cannot pass for another.
type Tag uint32

// Seal makes a piece of buf[from:] by appending its checksum.
func Seal(buf []byte, from int, tag Tag) []byte {
	return binary.LittleEndian.AppendUint32(buf, crc32.Update(uint32(tag), durable.Castagnoli, buf[from:]))
}

// Verify returns a piece without its checksum, and whether that was right.
func Verify(piece []byte, tag Tag) (body []byte, ok bool) {
	end := len(piece) - Overhead
	if end < 0 {
		return nil, false
	}
	body = piece[:end:end]
	return body, crc32.Update(uint32(tag), durable.Castagnoli, body) == binary.LittleEndian.Uint32(piece[end:])
}

type damage string

// Require panics, for Catch, unless ok.
func Require(ok bool, otherwise string) {
	if !ok {
		panic(damage(otherwise))
	}
}

// Open is Verify for callers under Catch.
func Open(piece []byte, tag Tag) []byte {
	body, ok := Verify(piece, tag)
	Require(ok, "wrong checksum")
	return body
}

// Cut returns b[from:to], for bounds that were read from disk.
func Cut(b []byte, from, to int) []byte {
	Require(0 <= from && from <= to && to <= len(b), "offset out of range")
	return b[from:to:to]
}

// Watch makes a fault on a mapped page panic instead of ending the process. Use it as in
//
//	defer checked.Catch(checked.Watch(), &err)
func Watch() (watched bool) { return debug.SetPanicOnFault(true) }

// Catch ends a Watch, and sets *err if damage was met. Other panics pass through.
func Catch(watched bool, err *error) {
	debug.SetPanicOnFault(watched)
	switch cause := recover().(type) {
	case nil:
	case damage:
		*err = Damaged("%s", string(cause))
	case interface{ Addr() uintptr }:
		*err = Damaged("a mapped page cannot be read")
	default:
		panic(cause)
	}
}
