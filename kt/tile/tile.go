// Package tile cuts a finished log tree into small pieces from which any proof can be made.
//
// A tile of level L holds up to 256 neighbouring heads of subtrees with 256^L leaves each, so the
// tiles of level 0 hold the leaves. Hashing is that of package kt's log tree.
package tile

import (
	"fmt"
	"math/bits"

	"keyferry.example/keyferry/kt"
)

// The shape of a full tile.
const (
	Height = 8
	Width  = 1 << Height
)

// Place names a tile. Index counts from the left within a level.
type Place struct {
	Level int
	Index uint64
}

// Len returns how many hashes the tile has in a tree of the given size, which must reach it.
func (p Place) Len(size kt.Size) int {
	return int(min(uint64(size)>>(Height*p.Level)-p.Index*Width, Width))
}

// fold returns the head over a power of two of neighbouring subtrees, each of 2^level leaves.
func fold(level int, heads []kt.Hash) kt.Hash {
	if len(heads) == 1 {
		return heads[0]
	}
	half := len(heads) / 2
	left, right := fold(level, heads[:half]), fold(level, heads[half:])
	return kt.LogParent(level+bits.TrailingZeros(uint(half)), &left, &right)
}

// Builder makes a tree from its leaves, holding one tile of each level. Its zero value is ready.
type Builder struct {
	// Emit, unless it is nil, is given each tile once. It may keep the hashes.
	Emit func(Place, []kt.Hash)

	size kt.Size
	open [][]kt.Hash // by level
}

// Append adds the next leaf.
func (b *Builder) Append(leaf kt.Hash) {
	b.size++
	for level, head := 0, leaf; ; level++ {
		if level == len(b.open) {
			b.open = append(b.open, nil)
		}
		b.open[level] = append(b.open[level], head)
		if len(b.open[level]) < Width {
			return
		}
		head = fold(level*Height, b.open[level])
		b.emit(level)
		b.open[level] = make([]kt.Hash, 0, Width)
	}
}

// Finish emits the tiles that are not full, and returns the root.
func (b *Builder) Finish() kt.Hash {
	for level := range b.open {
		b.emit(level)
	}
	edge := NewReader(b.size, func(p Place) ([]kt.Hash, error) { return b.open[p.Level], nil })
	return kt.LogRoot(edge, b.size)
}

func (b *Builder) emit(level int) {
	if b.Emit != nil && len(b.open[level]) > 0 {
		last := uint64(b.size)>>(Height*level) - 1
		b.Emit(Place{level, last / Width}, b.open[level])
	}
}

// Reader is a kt.LogReader over tiles, for one proof: it keeps each tile that it loads.
// Once a load has failed it returns zeros, so check Err before using a result.
type Reader struct {
	size   kt.Size
	load   func(Place) ([]kt.Hash, error)
	loaded map[Place][]kt.Hash
	err    error
}

// NewReader returns a reader of a tree with size leaves.
func NewReader(size kt.Size, load func(Place) ([]kt.Hash, error)) *Reader {
	return &Reader{size: size, load: load, loaded: make(map[Place][]kt.Hash)}
}

// Err returns the first failure to load a tile.
func (r *Reader) Err() error { return r.err }

// Entry panics: tiles hold only hashes, which is all that proofs about the log tree need.
func (r *Reader) Entry(kt.Position) kt.LogEntry { panic("tile: tiles hold no entries") }

// Subtree implements kt.LogReader.
func (r *Reader) Subtree(level int, index uint64) kt.Hash {
	above := level % Height
	first := index << above
	hashes := r.tile(Place{level / Height, first / Width})
	if r.err != nil {
		return kt.Hash{}
	}
	return fold(level-above, hashes[first%Width:][:1<<above])
}

func (r *Reader) tile(p Place) []kt.Hash {
	if r.err != nil || r.loaded[p] != nil {
		return r.loaded[p]
	}
	r.loaded[p], r.err = r.load(p)
	if r.err == nil && len(r.loaded[p]) != p.Len(r.size) {
		r.err = fmt.Errorf("tile %d of level %d has %d hashes, not %d", p.Index, p.Level, len(r.loaded[p]), p.Len(r.size))
	}
	return r.loaded[p]
}
