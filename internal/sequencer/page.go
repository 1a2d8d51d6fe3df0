package sequencer

import (
	"encoding/binary"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// encodedEpoch is an epoch.Epoch whose slices are in their wire format. Dozens of servers pull each
// epoch, so it is encoded once, and an answer only copies it. Nor has it pointers for the collector to follow.
type encodedEpoch struct {
	header epoch.Header
	within epoch.Range
	slices []encodedSlice
}

type encodedSlice struct {
	writes, leaves encodedList
	reserved       []epoch.Write // those of the writes that a share may name, every erasure among them
}

// encodedList is what wire.Slice writes, in a form that can grow.
type encodedList struct {
	count int
	items []byte
	room  int // to allocate for the first item
}

func (l *encodedList) add(item wire.Message) {
	if l.count++; l.count == 1 {
		l.items = make([]byte, 0, l.room)
	}
	l.items = wire.Append(l.items, item)
}

// next returns an empty list with room for a quarter more than this one holds. A partition's share varies by an eighth.
func (l *encodedList) next() encodedList { return encodedList{room: len(l.items) * 5 / 4} }

func (l *encodedList) write(c *wire.Codec) {
	wire.Uint(c, &l.count)
	c.Fixed(l.items)
}

type leaf kt.Leaf

func (l *leaf) Code(c *wire.Codec) { epoch.CodeLeaf((*kt.Leaf)(l), c) }

// encoder encodes the open epoch as it fills. Doing it all at the end would take tens of milliseconds,
// for which every lease and the next head would wait.
type encoder struct{ slices []encodedSlice }

// add encodes what the open epoch has gained since the last call.
func (e *encoder) add(open []epoch.Slice) {
	if e.slices == nil {
		e.slices = make([]encodedSlice, len(open))
	}
	for p := range open {
		slice, into := &open[p], &e.slices[p]
		for i := range slice.Writes {
			w := &slice.Writes[i]
			if into.writes.add(w); w.Kind != epoch.Value && w.Kind != epoch.Tombstone {
				into.reserved = append(into.reserved, *w)
			}
		}
		for i := range slice.Leaves {
			into.leaves.add((*leaf)(&slice.Leaves[i]))
		}
	}
}

// finish adds the rest of the epoch that has just ended. It returns the whole, and starts on the next.
func (e *encoder) finish(ended *epoch.Epoch) *encodedEpoch {
	e.add(ended.Slices)
	encoded := &encodedEpoch{ended.Header, ended.Range, e.slices}
	e.slices = make([]encodedSlice, len(encoded.slices))
	for p, last := range encoded.slices {
		e.slices[p] = encodedSlice{writes: last.writes.next(), leaves: last.leaves.next()}
	}
	return encoded
}

// part returns what was asked for of the epoch, as protocol.PullRequest.Select does.
func (e *encodedEpoch) part(q *protocol.PullRequest) encodedEpoch {
	part := encodedEpoch{e.header, q.Range, slices.Clone(e.slices[q.Range.First:q.Range.End])}
	for i := range part.slices {
		if slice := &part.slices[i]; q.Share != nil && !q.Share.HasAll(q.Range.First+epoch.Partition(i)) {
			slice.writes = encodedList{}
			for j := range slice.reserved {
				if w := &slice.reserved[j]; slices.Contains(q.Share.Labels, w.Hash) {
					slice.writes.add(w)
				}
			}
		}
	}
	return part
}

func (e *encodedEpoch) size() (bytes int) {
	for i := range e.slices {
		bytes += e.slices[i].size()
	}
	return bytes
}

// size allows for the two counts.
func (s *encodedSlice) size() int {
	return len(s.writes.items) + len(s.leaves.items) + 2*binary.MaxVarintLen32
}

// copiedPiece takes about a quarter of a millisecond to copy into new memory.
const copiedPiece = 256 << 10

// page is the answer to a Pull. It is only written, and is read as an epoch.Feed.
type page struct {
	epochs []encodedEpoch
	heads  []epoch.Head
	bytes  int // of the epochs' slices
	// yield lets other calls go first. All pulls are answered in the same instant, and each copies megabytes.
	yield func()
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
	copied := 0
	wire.Slice(c, &p.epochs, func(e *encodedEpoch, c *wire.Codec) {
		e.header.Code(c)
		e.within.Code(c)
		wire.Slice(c, &e.slices, func(slice *encodedSlice, c *wire.Codec) {
			if copied >= copiedPiece {
				p.yield()
				copied = 0
			}
			slice.writes.write(c)
			slice.leaves.write(c)
			copied += slice.size()
		})
	})
	wire.Slice(c, &p.heads, (*epoch.Head).Code)
}
