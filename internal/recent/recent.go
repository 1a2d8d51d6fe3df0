// Package recent shortens a connection's messages by the hashes that it has lately carried.
//
// Proofs are nearly all hashes, and no compressor shrinks one that it has not seen. But the upper
// levels of a tree recur from one proof to the next, and so does all of a popular label's. Each end
// keeps a table of them, and one that is in it travels as its place there.
package recent

import (
	"encoding/binary"
	"errors"
	"slices"
)

const (
	cellSize = 32
	// A tag of two bits is 0 for a cell that is sent whole, or else names one of three banks.
	bankSlots   = 1 << 16
	slots       = 3 * bankSlots
	tagsPerByte = 4

	// TableBytes is the memory of a Table.
	TableBytes = slots * cellSize
)

// ErrMalformed reports bytes that Pack did not make.
var ErrMalformed = errors.New("malformed packed message")

type cell = [cellSize]byte

// slotOf needs no hash, as a cell mostly is one.
func slotOf(c []byte) int { return int(uint64(binary.BigEndian.Uint32(c)) * slots >> 32) }

// Table is one end's memory. Messages must be unpacked in the order that they were packed, and
// none left out. The sender may take a new table at any time, and need not say so.
type Table struct {
	cells   *[slots]cell
	touched byte
}

// NewTable returns a table that holds nothing.
func NewTable() *Table {
	t := &Table{cells: new([slots]cell)}
	t.cells[0][0] = 0xff // or it would seem to hold the cell of zeros
	return t
}

// Run is a stretch of a message that is cut into cells from its start. Runs only say where
// repeats are likely: with any that are in order, the message arrives the same.
type Run struct{ From, To int }

// Pack appends the packed message.
func (t *Table) Pack(out, message []byte, runs []Run) []byte {
	t.touch(message, runs)
	out = binary.AppendUvarint(slices.Grow(out, len(message)), uint64(len(message)))
	done := 0
	for _, run := range runs {
		if count := (run.To - run.From) / cellSize; count > 0 {
			out = binary.AppendUvarint(appendPlain(out, message[done:run.From]), uint64(count))
			done = run.From + count*cellSize
			out = t.packCells(out, message[run.From:done])
		}
	}
	if done < len(message) {
		out = append(appendPlain(out, message[done:]), 0)
	}
	return out
}

func appendPlain(out, plain []byte) []byte {
	return append(binary.AppendUvarint(out, uint64(len(plain))), plain...)
}

// touch reads each slot in a loop with no branch to guess, so that the waits for memory overlap.
func (t *Table) touch(message []byte, runs []Run) {
	var sum byte
	for _, run := range runs {
		for at := run.From; at+cellSize <= run.To; at += cellSize {
			sum += t.cells[slotOf(message[at:])][0]
		}
	}
	t.touched = sum
}

func (t *Table) packCells(out, cells []byte) []byte {
	for i, tags := 0, 0; len(cells) > 0; i, cells = i+1, cells[cellSize:] {
		if i%tagsPerByte == 0 {
			tags, out = len(out), append(out, 0)
		}
		if c, slot := (*cell)(cells), slotOf(cells); t.cells[slot] == *c {
			out[tags] |= byte(1+slot/bankSlots) << (i % tagsPerByte * 2)
			out = append(out, byte(slot>>8), byte(slot))
		} else {
			t.cells[slot], out = *c, append(out, c[:]...)
		}
	}
	return out
}

// Unpack returns a message of at most limit bytes. After an error the table is of no use.
func (t *Table) Unpack(packed []byte, limit int) ([]byte, error) {
	in := input{rest: packed}
	length := in.number(min(limit, cellSize/2*len(packed)))
	out := make([]byte, 0, length)
	for len(in.rest) > 0 {
		out = append(out, in.take(in.number(length-len(out)))...)
		out = t.unpackCells(out, &in, in.number((length-len(out))/cellSize))
	}
	if in.failed || len(out) != length {
		return nil, ErrMalformed
	}
	return out, nil
}

func (t *Table) unpackCells(out []byte, in *input, count int) []byte {
	var tags byte
	for i := 0; i < count && !in.failed; i, tags = i+1, tags>>2 {
		if i%tagsPerByte == 0 {
			tags = in.fixed(1)[0]
		}
		end := len(out)
		out = out[:end+cellSize]
		if bank := int(tags & 3); bank > 0 {
			*(*cell)(out[end:]) = t.cells[(bank-1)*bankSlots+int(binary.BigEndian.Uint16(in.fixed(2)))]
		} else {
			c := (*cell)(in.fixed(cellSize))
			t.cells[slotOf(c[:])], *(*cell)(out[end:]) = *c, *c
		}
	}
	return out
}

// input is a packed message being read. After its first failure it is empty.
type input struct {
	rest   []byte
	failed bool
}

func (in *input) take(n int) (taken []byte) {
	if n > len(in.rest) {
		in.rest, in.failed = nil, true
		return nil
	}
	taken, in.rest = in.rest[:n], in.rest[n:]
	return taken
}

var zeros cell

// fixed is take for a cell's length at most, and gives zeros if it fails.
func (in *input) fixed(n int) []byte {
	if taken := in.take(n); taken != nil {
		return taken
	}
	return zeros[:n]
}

func (in *input) number(most int) int {
	n, width := binary.Uvarint(in.rest)
	if width <= 0 || n > uint64(most) {
		in.rest, in.failed = nil, true
		return 0
	}
	in.rest = in.rest[width:]
	return int(n)
}
