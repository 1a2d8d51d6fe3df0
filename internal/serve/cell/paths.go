package cell

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// pathsCall takes encoded searches, and returns the encoded bottom of each.
var pathsCall = rpc.Method[blobs, blobs]{Name: "paths", Callers: []layout.Role{layout.Replica, layout.Lookup}}

type blobs [][]byte

func (b *blobs) Code(c *wire.Codec) {
	size := binary.MaxVarintLen32
	for _, blob := range *b {
		size += binary.MaxVarintLen32 + len(blob)
	}
	c.Reserve(size)
	wire.Slice(c, (*[][]byte)(b), func(blob *[]byte, c *wire.Codec) { c.Bytes(blob) })
}

// search is one key's way down from its partition's root, in each of several entries.
type search struct {
	key     kt.SearchKey
	entries []kt.Position
	paths   []kt.Path
	// known is empty, or has for each entry the number of siblings, from the partition's root down, that the asker has no use for.
	known []uint8
}

// Code is the format of what is asked.
func (s *search) Code(c *wire.Codec) {
	c.Fixed(s.key[:])
	wire.Slice(c, &s.entries, func(e *kt.Position, c *wire.Codec) { wire.Uint(c, e) })
	wire.Slice(c, &s.known, func(n *uint8, c *wire.Codec) { wire.Uint(c, n) })
	c.Require(len(s.entries) > 0 && (len(s.known) == 0 || len(s.known) == len(s.entries)))
}

// leastKnown returns how many siblings the asker has no use for in any entry.
func (s *search) leastKnown() int {
	if len(s.known) == 0 {
		return 0
	}
	return int(slices.Min(s.known))
}

// omitKnown repeats the path before in each further sibling that the asker has no use for, so that a bottom leaves it out.
func (s *search) omitKnown() {
	least := s.leastKnown()
	for i := 1; i < len(s.known); i++ {
		if siblings := s.paths[i].Siblings; int(s.known[i]) > least {
			copy(siblings[:min(int(s.known[i]), len(siblings))], s.paths[i-1].Siblings)
		}
	}
}

// Descender is Holdings that can leave out the upper siblings.
type Descender interface {
	// PathsBelow is Paths, but the first few siblings that it appends to each path may hold anything.
	PathsBelow(key *kt.SearchKey, unread int, entries []kt.Position, paths []kt.Path) error
}

func (s *search) read(held Holdings) error {
	if disk, ok := held.(Descender); ok {
		return disk.PathsBelow(&s.key, s.leastKnown(), s.entries, s.paths)
	}
	return held.Paths(&s.key, s.entries, s.paths)
}

// bottom is the format of a search's paths below a depth. The path in one entry is sent as its
// difference from the path in the entry before, since the lower levels seldom change.
type bottom struct {
	paths []kt.Path
	depth int
	// unread is how many siblings from that depth on are of no use. They are not sent, and once read may hold anything.
	unread int
}

func (b *bottom) Code(c *wire.Codec) {
	before := &kt.Path{}
	for i := range b.paths {
		b.codeSiblings(c, &b.paths[i].Siblings, before.Siblings[min(b.depth, len(before.Siblings)):])
		codeEnd(c, &b.paths[i], before)
		before = &b.paths[i]
	}
}

// codeSiblings codes their count, a bit for each that differs from the one before, and then those.
func (b *bottom) codeSiblings(c *wire.Codec, siblings *[]kt.Hash, before []kt.Hash) {
	var changed [32]byte
	count := uint8(len(*siblings) - b.depth)
	if wire.Uint(c, &count); c.Reading() {
		*siblings = slices.Grow((*siblings)[:b.depth], int(count))[:b.depth+int(count)]
	}
	own := (*siblings)[b.depth:]
	if from := min(b.unread, len(own)); c.Reading() {
		clear(own[from+copy(own[from:], before[min(from, len(before)):]):])
	} else {
		for d := from; d < len(own); d++ {
			if d >= len(before) || own[d] != before[d] {
				changed[d/8] |= 1 << (d % 8)
			}
		}
	}
	mask := changed[:(len(own)+7)/8]
	c.Fixed(mask)
	for i, left := range mask {
		for ; left != 0 && 8*i+bits.TrailingZeros8(left) < len(own); left &= left - 1 {
			c.Fixed(own[8*i+bits.TrailingZeros8(left)][:])
		}
	}
}

func codeEnd(c *wire.Codec, path, before *kt.Path) {
	c.Bool(&path.HasLeaf)
	changed := path.Leaf != before.Leaf
	c.Bool(&changed)
	if changed {
		epoch.CodeLeaf(&path.Leaf, c)
	} else {
		path.Leaf = before.Leaf
	}
}

// workbench is the memory in which a peer's searches are answered, one after another.
type workbench struct {
	searches [searchesPerTask]search
	held     [searchesPerTask]Holdings
	bottom   bottom
	buffer   []kt.Path
	encoded  []byte
}

var workbenches = sync.Pool{New: func() any { return new(workbench) }}

// A search may wait for the disk. If a long call's searches took turns at that, the next call would be longer still.
// So they are shared among a few tasks, each of which asks the disk for all of its searches before it reads any.
const searchesPerTask, tasksPerCall = 24, 4

func (c *Cell) servePaths(ctx context.Context, lane Lane, searches *blobs) (*blobs, error) {
	shares := slices.Collect(slices.Chunk(*searches, searchesPerTask))
	return searches, c.each(ctx, lane, len(shares), tasksPerCall, func(i int, turn *admission.Turn) error {
		return c.replaceByBottoms(ctx, shares[i], turn)
	})
}

func (c *Cell) replaceByBottoms(ctx context.Context, searches blobs, turn *admission.Turn) (err error) {
	partitions := c.Place().Log.PartitionBits
	w := workbenches.Get().(*workbench)
	defer workbenches.Put(w)
	defer clear(w.held[:]) // or an idle workbench would keep a store that has been replaced
	for i, encoded := range searches {
		s := &w.searches[i]
		if err := wire.Parse(encoded, s); err != nil {
			return err
		}
		if w.held[i], err = c.local(ctx, partitions.OfKey(&s.key).Range(), s.entries[len(s.entries)-1].Size()); err != nil {
			return err
		}
		s.prefetch(w.held[i])
		turn.Yield()
	}
	for i := range searches {
		s := &w.searches[i]
		s.paths = emptyPaths(&w.buffer, len(s.entries))
		if err := s.read(w.held[i]); err != nil {
			return err
		}
		s.omitKnown()
		w.bottom.paths, w.bottom.unread = s.paths, s.leastKnown()
		w.encoded = wire.Append(w.encoded[:0], &w.bottom)
		searches[i] = bytes.Clone(w.encoded)
		turn.Yield()
	}
	return nil
}

// emptyPaths returns n empty paths that reuse the memory in buffer.
func emptyPaths(buffer *[]kt.Path, n int) []kt.Path {
	for len(*buffer) < n {
		*buffer = append(*buffer, kt.Path{})
	}
	paths := (*buffer)[:n]
	for i := range paths {
		paths[i] = kt.Path{Siblings: paths[i].Siblings[:0]}
	}
	return paths
}
