// Package prefix stores one partition's part of the prefix tree, as it was at every log entry.
//
// Leaves are only ever added, so the tree at an entry is the leaves stamped with it or an earlier
// one. Every stored hash is a cache: a span, which says from when until when a node had that hash.
// A read that finds no span for its entry computes one from the node's children. Which spans are
// worth keeping is decided in keep.go, and cannot change an answer.
//
// The tree is a stack of mapped layers: a base, and deltas that each have the nodes that changed
// since the layer below. The nodes that changed since the top one are in memory, in the same format.
package prefix

import (
	"maps"
	"math"
	"sync"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/arena"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// stamp is a position, in half the space.
type stamp uint32

const never stamp = math.MaxUint32

// MaxSize is the most entries that a tree can tell apart.
const MaxSize = kt.Size(never)

// Tree has one writer and any number of readers.
// Its methods must run under checked.Catch.
type Tree struct {
	mu sync.RWMutex // held by readers, so that the writer knows when it may reuse memory
	view

	arena        arena.Arena
	historyBytes int64
	shared       bool // with a snapshot
	touched      byte // see touch
}

// view is all that a reader needs.
type view struct {
	// Lean makes writes cheaper and lookups dearer. Set it before the tree is in use.
	Lean bool

	root    node
	size    kt.Size                  // at least that of the last entry with a leaf
	regions [deltaUpper + 1][][]byte // a section of each layer that has the region
	blocks  arena.Blocks

	stored    []historyFile        // each layer's histories, from the base up
	histories map[historyID][]byte // what they have gained since
	paces     *paces               // of the base's
}

// New returns an empty tree whose root is at the given depth of the whole.
func New(depth int) *Tree {
	return &Tree{view: view{
		root:      node{first: never, second: never, id: 1, depth: depth},
		histories: map[historyID][]byte{},
		paces:     new(paces),
	}}
}

// Layout locates a tree in its file.
type Layout struct {
	// Each section ends where the next starts.
	lists, directory, lower, upper, end int64
	root                                []byte // an edge and its spans
}

// Code implements wire.Message.
func (l *Layout) Code(c *wire.Codec) {
	for _, offset := range []*int64{&l.lists, &l.directory, &l.lower, &l.upper, &l.end} {
		wire.Uint(c, offset)
	}
	c.Bytes(&l.root)
}

// Offsets returns where the histories start, where the rest starts, and where that ends.
func (l *Layout) Offsets() (histories, nodes, end int64) { return l.lists, l.directory, l.end }

// Stack adds the layer that Snapshot.Write put in a file at the given size. The first is the base.
// The tree must not be in use yet.
func (t *Tree) Stack(file []byte, l *Layout, size kt.Size) {
	section := func(from, to int64) []byte { return checked.Cut(file, int(from), int(to)) }
	small, large := regionsAt(len(t.stored))
	t.regions[small] = append(t.regions[small], section(l.lower, l.upper))
	t.regions[large] = append(t.regions[large], section(l.upper, l.end))
	t.size, t.stored = size, append(t.stored, l.histories(file))
	t.root.decode(checked.Cut(l.root, 0, edgeSize), l.root[edgeSize:])
}

// regionsAt returns the regions of the layer that has so many below it.
func regionsAt(depth int) (small, large region) {
	if depth == 0 {
		return lower, upper
	}
	return deltaLower, deltaUpper
}

// Memory returns the bytes held for changes since the top layer. Only the writer may call it.
func (t *Tree) Memory() int64 { return t.arena.Bytes() + t.historyBytes }

// Snapshot is a tree that no longer changes.
type Snapshot struct{ view }

// Snapshot lets the tree be written while it goes on growing. From then on the tree reuses no
// memory that the snapshot may refer to, so it should soon be replaced. Only the writer may call it.
func (t *Tree) Snapshot() *Snapshot {
	s := &Snapshot{t.view}
	s.histories, t.shared = maps.Clone(t.histories), true
	return s
}
