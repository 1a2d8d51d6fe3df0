// Package top holds the upper levels of a whole prefix tree, at the entries that searches read, and the formats in which
// the keepers of its partitions send them. Its size depends on its depth, and not on the log's. It does no I/O.
//
// A node of the top's lowest level, with all that is under it, is a subtree.
package top

import (
	"encoding/binary"
	"math"
	"slices"

	"keyferry.example/keyferry/kt"
)

// MaxDepth is the greatest depth of a top.
const MaxDepth = 22

// View is the top at the entries that searches read at one size of the log. It never changes, so
// it is safe for concurrent use. Views of nearby sizes share most of their memory.
type View struct {
	depth   int
	entries []kt.Position
	layers  []*layer // one for each entry, with what differs from the entry before; a node that none has is empty
}

// Start returns the first 64 bits of a key.
func Start(key *kt.SearchKey) uint64 { return binary.BigEndian.Uint64(key[:]) }

func nodeOf(start uint64, depth int) node { return 1<<depth | node(start>>(64-depth)) }

// Depth returns the depth of the subtrees' roots, which is at least that of the partitions.
func (v *View) Depth() int { return v.depth }

// Size returns the size of the log.
func (v *View) Size() kt.Size {
	if len(v.entries) == 0 {
		return 0
	}
	return v.entries[len(v.entries)-1].Size()
}

// Entries returns kt.SearchEntries for the view's size. The caller must not change them.
func (v *View) Entries() []kt.Position { return v.entries }

// Has reports whether an entry is one of Entries.
func (v *View) Has(entry kt.Position) bool { return slices.Contains(v.entries, entry) }

// Root returns the root of the last entry's prefix tree.
func (v *View) Root() kt.Hash { return v.Node(1) }

// Node returns the value of a node at the last entry. The root is node 1, and the children of n are 2n and 2n+1.
func (v *View) Node(n int) kt.Hash {
	hash, _ := value(v.layers, node(n))
	return *hash
}

// Subtree returns the value of a key's subtree at one of Entries, and whether it has several leaves.
func (v *View) Subtree(start uint64, entry kt.Position) (hash *kt.Hash, many bool) {
	return value(v.upTo(entry), nodeOf(start, v.depth))
}

func (v *View) upTo(entry kt.Position) []*layer { return v.layers[:slices.Index(v.entries, entry)+1] }

var empty kt.Hash

// latest returns the last of some layers that has a node, or nil if the node is empty.
func latest(layers []*layer, n node) *layer {
	for i := len(layers) - 1; i >= 0; i-- {
		if layers[i].has(n) {
			return layers[i]
		}
	}
	return nil
}

func value(layers []*layer, n node) (hash *kt.Hash, many bool) {
	if l := latest(layers, n); l != nil {
		return l.hash(n), l.many(n)
	}
	return &empty, false
}

// StartPaths takes each query's path through the top. It does nothing and reports false unless all are for Entries.
//
// If the search ends in the top, the path is complete and below[i] is zero. Otherwise the path has no leaf, and Depth
// siblings, of which those that the query knows may hold anything. The rest of it must then hash to below[i], the value of its subtree.
func (v *View) StartPaths(queries []kt.PathQuery, paths []kt.Path, below []kt.Hash) bool {
	for i := range queries {
		if !v.Has(queries[i].Entry) {
			return false
		}
	}
	v.touch(queries)
	var d descent
	for i := range queries {
		q, path := &queries[i], &paths[i]
		subtree, now := nodeOf(Start(&q.Key), v.depth), slices.Index(v.entries, q.Entry)
		if subtree != d.subtree || now < d.layer {
			own, many := value(v.layers[:now+1], subtree)
			if !many {
				d.subtree, below[i] = 0, kt.Hash{}
				end(v.layers[:now+1], &q.Key, path)
				continue
			}
			d.subtree, d.own, d.layer, d.valid = subtree, own, now, v.depth
		}
		known := min(q.Known, v.depth)
		v.advance(&d, now, known)
		path.Siblings = slices.Grow(path.Siblings[:0], v.depth+roomBelow)[:v.depth]
		copy(path.Siblings[known:], d.siblings[known:v.depth])
		path.Leaf, path.HasLeaf, below[i] = kt.Leaf{}, false, *d.own
	}
	return true
}

// roomBelow is for the siblings that the caller will append.
const roomBelow = 12

// end sets a path whose search ends in the top.
func end(layers []*layer, key *kt.SearchKey, path *kt.Path) {
	n, siblings := node(1), path.Siblings[:0]
	l := latest(layers, n)
	for ; l != nil && l.many(n); l = latest(layers, n) {
		n += n + node(key.Bit(len(siblings)))
		sibling, _ := value(layers, n^1)
		siblings = append(siblings, *sibling)
	}
	if *path = (kt.Path{Siblings: siblings, HasLeaf: l != nil}); path.HasLeaf {
		path.Leaf = *l.loneUnder(n)
	}
}

// descent is the siblings above one subtree, as of one layer.
type descent struct {
	subtree  node
	own      *kt.Hash
	layer    int
	valid    int // the first sibling that is set
	siblings [MaxDepth]kt.Hash
}

// advance brings a descent to a later layer, from one sibling down.
func (v *View) advance(d *descent, now, known int) {
	for depth := known; depth < d.valid; depth++ {
		sibling, _ := value(v.layers[:now+1], d.subtree>>(v.depth-1-depth)^1)
		d.siblings[depth] = *sibling
	}
	for _, l := range v.layers[d.layer+1 : now+1] {
		if l.has(d.subtree) {
			d.own = l.hash(d.subtree)
		}
		for depth := max(known, d.valid); depth < v.depth; depth++ {
			own := d.subtree >> (v.depth - 1 - depth)
			if l.has(own ^ 1) {
				d.siblings[depth] = *l.hash(own ^ 1)
			}
			if !l.has(own) { // so nothing under it has changed
				break
			}
		}
	}
	d.layer, d.valid = now, known
}

// cachedLevels is how many of the upper levels are read so often that the processor keeps them.
const cachedLevels = 10

// touch starts to fetch from memory the siblings that some queries will find in their own entries' layers, so that
// the waits overlap. No branch depends on what it reads, and it returns a value only so that the reads are compiled.
//
//go:noinline
func (v *View) touch(queries []kt.PathQuery) (sum byte) {
	for i := range queries {
		q := &queries[i]
		l, n := v.layers[slices.Index(v.entries, q.Entry)], nodeOf(Start(&q.Key), v.depth)
		for depth := v.depth; depth > max(q.Known, cachedLevels); depth, n = depth-1, n/2 {
			w := &l.words[n/32]
			sum += l.hashes[w.index(n^1)&-(w.has>>((n^1)%32)&1)][0]
		}
	}
	return sum
}

// ReadLevel implements kt.LevelReader.
func (v *View) ReadLevel(entry kt.Position, under int, nodes []kt.Hash) bool {
	first, layers := under*len(nodes), v.upTo(entry)
	if first >= 2<<v.depth {
		return false
	}
	for i := range nodes {
		hash, _ := value(layers, node(first+i))
		if nodes[i] = *hash; hash == &empty { // a search may end above an empty node's level
			return false
		}
	}
	return true
}

// FullDepth returns the depth of the lowest level that has no empty node at any of Entries.
func (v *View) FullDepth() (depth int) {
	for n := node(2); n < 2<<v.depth && v.layers[0].has(n); n++ {
		if n%32 == 0 && v.layers[0].words[n/32].has == math.MaxUint32 {
			n += 31
		}
		if n&(n+1) == 0 {
			depth++
		}
	}
	return depth
}

// Bytes returns the memory that the view holds.
func (v *View) Bytes() (total int64) {
	for _, l := range v.layers {
		total += l.bytes()
	}
	return total
}
