package cell

import (
	"bytes"
	"context"
	"encoding/binary"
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

// omitKnown repeats the path before in each sibling that the asker has no use for, so that a bottom leaves it out.
func (s *search) omitKnown() {
	for i := 1; i < len(s.known); i++ {
		siblings := s.paths[i].Siblings
		copy(siblings[:min(int(s.known[i]), len(siblings))], s.paths[i-1].Siblings)
	}
}

// bottom is the format of a search's paths below a depth. The path in one entry is sent as its
// difference from the path in the entry before, since the lower levels seldom change.
type bottom struct {
	paths []kt.Path
	depth int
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
	wire.Uint(c, &count)
	if c.Reading() {
		*siblings = append((*siblings)[:b.depth], make([]kt.Hash, count)...)
		copy((*siblings)[b.depth:], before)
	} else {
		for d, sibling := range (*siblings)[b.depth:] {
			if d >= len(before) || sibling != before[d] {
				changed[d/8] |= 1 << (d % 8)
			}
		}
	}
	mask, own := changed[:(int(count)+7)/8], (*siblings)[b.depth:]
	c.Fixed(mask)
	for d := range own {
		if mask[d/8]>>(d%8)&1 == 1 {
			c.Fixed(own[d][:])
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
	bits := c.Place().Log.PartitionBits
	w := workbenches.Get().(*workbench)
	defer workbenches.Put(w)
	defer clear(w.held[:]) // or an idle workbench would keep a store that has been replaced
	for i, encoded := range searches {
		s := &w.searches[i]
		if err := wire.Parse(encoded, s); err != nil {
			return err
		}
		if w.held[i], err = c.local(ctx, bits.OfKey(&s.key).Range(), s.entries[len(s.entries)-1].Size()); err != nil {
			return err
		}
		s.prefetch(w.held[i])
		turn.Yield()
	}
	for i := range searches {
		s := &w.searches[i]
		s.paths = emptyPaths(&w.buffer, len(s.entries))
		if err := w.held[i].Paths(&s.key, s.entries, s.paths); err != nil {
			return err
		}
		s.omitKnown()
		w.bottom.paths = s.paths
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
