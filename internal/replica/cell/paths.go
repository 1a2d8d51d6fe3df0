package cell

import (
	"context"
	"sync"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/internal/wire"
	"keyferry.example/keyferry/kt"
)

var pathsCall = rpc.Method[pathsRequest, pathsAnswer]{Name: "paths", Callers: []layout.Role{layout.Replica}}

type pathsRequest []search

func (q *pathsRequest) Code(c *wire.Codec) {
	wire.Slice(c, (*[]search)(q), func(s *search, c *wire.Codec) {
		c.Fixed(s.key[:])
		wire.Slice(c, &s.entries, func(e *kt.Position, c *wire.Codec) { wire.Uint(c, e) })
		c.Require(len(s.entries) > 0)
	})
}

// pathsAnswer is the bottom of each path asked for, encoded by bottoms.
type pathsAnswer []byte

func (a *pathsAnswer) Code(c *wire.Codec) { c.Bytes((*[]byte)(a)) }

// extend finishes the paths of the searches, each of which starts with depth siblings.
func (a pathsAnswer) extend(searches []search, depth int) error {
	return wire.Parse(a, &bottoms{searches, depth})
}

// bottoms is the format of paths below a depth. A key's path in one entry is sent as its
// difference from the path in the entry before, since the lower levels seldom change.
type bottoms struct {
	searches []search
	depth    int
}

func (b *bottoms) Code(c *wire.Codec) {
	for _, s := range b.searches {
		before := &kt.Path{}
		for i := range s.paths {
			b.codeSiblings(c, &s.paths[i].Siblings, before.Siblings)
			codeEnd(c, &s.paths[i], before)
			before = &s.paths[i]
		}
	}
}

func (b *bottoms) codeSiblings(c *wire.Codec, siblings *[]kt.Hash, before []kt.Hash) {
	count := uint8(len(*siblings) - b.depth)
	if wire.Uint(c, &count); c.Reading() {
		*siblings = append((*siblings)[:b.depth], make([]kt.Hash, count)...)
	}
	for d := b.depth; d < len(*siblings); d++ {
		var expected kt.Hash
		if d < len(before) {
			expected = before[d]
		}
		sibling := &(*siblings)[d]
		changed := *sibling != expected
		if c.Bool(&changed); changed {
			c.Fixed(sibling[:])
		} else {
			*sibling = expected
		}
	}
}

func codeEnd(c *wire.Codec, path, before *kt.Path) {
	c.Bool(&path.HasLeaf)
	changed := path.Leaf != before.Leaf
	if c.Bool(&changed); changed {
		epoch.CodeLeaf(&path.Leaf, c)
	} else {
		path.Leaf = before.Leaf
	}
}

var pathBuffers = sync.Pool{New: func() any { return new([]kt.Path) }}

func (c *Cell) servePaths(ctx context.Context, q *pathsRequest) (*pathsAnswer, error) {
	bits := c.Place().Log.PartitionBits
	buffer := pathBuffers.Get().(*[]kt.Path)
	defer pathBuffers.Put(buffer)
	var answer pathsAnswer
	for _, s := range *q {
		held, err := c.local(ctx, bits.OfKey(&s.key).Range(), s.entries[len(s.entries)-1].Size())
		if err != nil {
			return nil, err
		}
		s.paths = emptyPaths(buffer, len(s.entries))
		if err := held.Paths(&s.key, s.entries, s.paths); err != nil {
			return nil, err
		}
		answer = wire.Append(answer, &bottoms{searches: []search{s}})
	}
	return &answer, nil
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
