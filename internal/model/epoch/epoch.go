package epoch

import (
	"crypto/sha256"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// Marks are the state of a move. They only rise, and Announced ≥ Fenced ≥ Swept.
type Marks struct {
	// Successor is the hash of the next log's configuration, or zero if no move is declared.
	Successor kt.Hash
	Announced Rank // below it, leases promise nothing
	Fenced    Rank // below it, no later epoch admits a user's value
	Swept     Rank // below it, every label with a value has its tombstone
}

// Code implements wire.Message.
func (m *Marks) Code(c *wire.Codec) {
	c.Fixed(m.Successor[:])
	wire.Uint(c, &m.Announced)
	wire.Uint(c, &m.Fenced)
	wire.Uint(c, &m.Swept)
}

// Header describes an epoch, which becomes one log entry.
type Header struct {
	Position  kt.Position
	Timestamp kt.Timestamp
	Previous  kt.Hash // the Chain of the epoch before
	Writes    kt.Hash // a digest of the admitted writes
	Marks     Marks   // as they stand when the epoch ends
	Final     bool    // the epoch seals the log
}

// Code implements wire.Message.
func (h *Header) Code(c *wire.Codec) {
	wire.Uint(c, &h.Position)
	wire.Uint(c, &h.Timestamp)
	c.Fixed(h.Previous[:])
	c.Fixed(h.Writes[:])
	h.Marks.Code(c)
	c.Bool(&h.Final)
}

// Chain returns the hash that identifies this epoch and all before it.
func (h *Header) Chain() kt.Hash { return sha256.Sum256(wire.Append(nil, h)) }

// IsEmpty reports whether the epoch admitted no write, in any partition.
func (h *Header) IsEmpty() bool { return h.Writes == sha256.Sum256(nil) }

// Slice is what one epoch adds to one partition.
type Slice struct {
	Writes []Write   // to the labels of the partition, at most one for each
	Leaves []kt.Leaf // whose keys are in the partition, from whichever label
}

// Code implements wire.Message.
func (s *Slice) Code(c *wire.Codec) {
	wire.Slice(c, &s.Writes, (*Write).Code)
	wire.Slice(c, &s.Leaves, CodeLeaf)
}

// Epoch is a committed epoch, or the part of it that falls in a range of partitions.
type Epoch struct {
	Header
	Range  Range
	Slices []Slice // one for each partition of Range
}

// Code implements wire.Message.
func (e *Epoch) Code(c *wire.Codec) {
	e.Header.Code(c)
	e.Range.Code(c)
	wire.Slice(c, &e.Slices, (*Slice).Code)
	c.Require(len(e.Slices) == e.Range.Len())
}

// Within returns the part of the epoch in a range that it covers.
func (e *Epoch) Within(r Range) Epoch {
	return Epoch{e.Header, r, e.Slices[r.First-e.Range.First : r.End-e.Range.First]}
}
