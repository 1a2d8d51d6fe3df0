package state

import (
	"math/bits"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// The versions of a snapshot. The first format has no number.
const (
	reservingVersion = 2 // adds the panel
	clearingVersion  = 3 // adds the leaseholders
	foretoldVersion  = 4 // adds the root that a reseeded log is bound to
)

// Code implements wire.Message.
func (s *Snapshot) Code(c *wire.Codec) {
	codeHash(&s.Log, c)
	wire.Uint(c, &s.Bits)
	codeOptional(c, &s.Head, (*epoch.Head).Code)
	codeOptional(c, &s.Pending, (*epoch.Header).Code)
	wire.Uint(c, &s.Frontier.Size)
	wire.Slice(c, &s.Frontier.Heads, codeHash)
	(*Steer)(&s.Plan).Code(c)
	wire.Slice(c, &s.Swept, func(r *epoch.Rank, c *wire.Codec) { wire.Uint(c, r) })
	s.Leases.Code(c)
	wire.Slice(c, &s.roots, codeHash)
	wire.Slice(c, &s.written, func(labels *[]epoch.LabelHash, c *wire.Codec) {
		wire.Slice(c, labels, func(label *epoch.LabelHash, c *wire.Codec) { c.Fixed(label[:]) })
	})
	// A snapshot is written in the earliest version that can hold it, since a sequencer of release 0.6.1 may have to read it.
	if s.Panel.Reserving || s.Clearing.Started || c.Reading() && c.Unread() > 0 {
		version := uint8(reservingVersion)
		if s.Foretold != (kt.Hash{}) { // a reseeded log starts with its leaseholders
			version = foretoldVersion
		} else if s.Clearing.Started {
			version = clearingVersion
		}
		wire.Uint(c, &version)
		c.Bool(&s.Panel.Reserving)
		c.Require(version == reservingVersion && s.Panel.Reserving || version == clearingVersion || version == foretoldVersion)
		codeSeats(c, &s.Panel.Seats)
		codeSeats(c, &s.Panel.Outgoing)
		wire.Uint(c, &s.Panel.Until)
		wire.Uint(c, &s.Padded)
		if version >= clearingVersion {
			if c.Reading() {
				s.Clearing.Started = true
			}
			s.Clearing.Code(c)
		}
		if version == foretoldVersion {
			codeHash(&s.Foretold, c)
			c.Require(s.Foretold != kt.Hash{} && s.Inherits())
		}
	}
	c.Require(!c.Reading() || s.Coherent())
}

// Coherent reports whether the snapshot's parts describe one log.
func (s *Snapshot) Coherent() bool {
	size, partitions := s.Frontier.Size, s.Bits.All().Len()
	switch {
	case s.Bits > epoch.MaxBits, len(s.Swept) != partitions,
		len(s.Frontier.Heads) != bits.OnesCount64(uint64(size)),
		len(s.written) > window+protocol.MaxPadding, kt.Position(len(s.written)) > s.Open(),
		s.Pending != nil && s.Pending.Position != kt.Position(size):
		return false
	case s.Head == nil:
		return size == 0
	default:
		return s.Head.Size() == size && s.Head.Root == s.Frontier.Root() && len(s.Head.States) == partitions
	}
}

// Code implements wire.Message.
func (l *Leases) Code(c *wire.Codec) {
	wire.Uint(c, &l.Idle)
	wire.Uint(c, &l.Move)
}

func codeHash(h *kt.Hash, c *wire.Codec) { c.Fixed(h[:]) }

func codeOptional[T any](c *wire.Codec, v **T, code func(*T, *wire.Codec)) {
	present := *v != nil
	c.Bool(&present)
	if !present {
		return
	}
	if c.Reading() {
		*v = new(T)
	}
	code(*v, c)
}
