package sequencer

import (
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// encodedEpoch is an epoch.Epoch whose slices are in their wire format. Dozens of servers pull each
// epoch, so it is encoded once, and an answer only copies it. Nor has it pointers for the collector to follow.
type encodedEpoch struct {
	header epoch.Header
	within epoch.Range
	slices []encodedSlice
}

type encodedSlice struct {
	writes, leaves []byte
	reserved       []epoch.Write // those of the writes that a share may name
}

var noWrites = wire.Append(nil, new(protocol.Writes))

func encodeEpoch(e *epoch.Epoch) *encodedEpoch {
	encoded := &encodedEpoch{e.Header, e.Range, make([]encodedSlice, len(e.Slices))}
	var scratch []byte
	for p, slice := range e.Slices {
		into := &encoded.slices[p]
		scratch = wire.Append(scratch[:0], (*protocol.Writes)(&slice.Writes))
		into.writes = slices.Clone(scratch)
		scratch = wire.Append(scratch[:0], &epoch.Slice{Leaves: slice.Leaves})
		into.leaves = slices.Clone(scratch[len(noWrites):])
		for i := range slice.Writes {
			if w := &slice.Writes[i]; w.Kind != epoch.Value && w.Kind != epoch.Tombstone {
				into.reserved = append(into.reserved, *w)
			}
		}
	}
	return encoded
}

// part returns what was asked for of the epoch, as protocol.PullRequest.Select does.
func (e *encodedEpoch) part(q *protocol.PullRequest) encodedEpoch {
	part := encodedEpoch{e.header, q.Range, slices.Clone(e.slices[q.Range.First:q.Range.End])}
	for i := range part.slices {
		if slice := &part.slices[i]; q.Share != nil && !q.Share.HasAll(q.Range.First+epoch.Partition(i)) {
			named := slices.DeleteFunc(slices.Clone(slice.reserved), func(w epoch.Write) bool { return !slices.Contains(q.Share.Labels, w.Hash) })
			slice.writes = wire.Append(nil, (*protocol.Writes)(&named))
		}
	}
	return part
}

func (e *encodedEpoch) size() (bytes int) {
	for _, slice := range e.slices {
		bytes += len(slice.writes) + len(slice.leaves)
	}
	return bytes
}

func (e *encodedEpoch) write(c *wire.Codec) {
	e.header.Code(c)
	e.within.Code(c)
	wire.Slice(c, &e.slices, func(slice *encodedSlice, c *wire.Codec) {
		c.Fixed(slice.writes)
		c.Fixed(slice.leaves)
	})
}

// page is the answer to a Pull. It is only written, and is read as an epoch.Feed.
type page struct {
	epochs []encodedEpoch
	heads  []epoch.Head
	bytes  int // of the epochs' slices
}

func (p *page) empty() bool { return len(p.epochs)+len(p.heads) == 0 }

// Code implements wire.Message.
func (p *page) Code(c *wire.Codec) {
	const headerRoom, stateRoom = 256, 128
	room := p.bytes + headerRoom*len(p.epochs)
	for i := range p.heads {
		room += headerRoom + stateRoom*len(p.heads[i].States)
	}
	c.Reserve(room)
	wire.Slice(c, &p.epochs, (*encodedEpoch).write)
	wire.Slice(c, &p.heads, (*epoch.Head).Code)
}
