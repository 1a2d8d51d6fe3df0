// Package top holds the upper levels of a whole prefix tree, at the entries that searches read, and the formats in which
// the keepers of its partitions send them. Its size depends on its depth, and not on the log's. It does no I/O.
//
// A node of the top's lowest level, with all that is under it, is a subtree.
package top

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"keyferry.example/keyferry/kt"
)

// MaxDepth is the greatest depth of a top.
const MaxDepth = 22

// View is the top at the entries that searches read at one size of the log. It never changes, so
// it is safe for concurrent use. Views of nearby sizes share most of their memory.
type View struct {
	*grid
	full    int // see FullDepth
	entries []kt.Position
	layers  []*layer // one for each entry, with what differs from the entry before; a node that none has is empty
}

// Start returns the first 64 bits of a key.
func Start(key *kt.SearchKey) uint64 { return binary.BigEndian.Uint64(key[:]) }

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
	hash, _ := value(v.layers, v.slot(node(n)))
	return *hash
}

// Subtree returns the value of a key's subtree at one of Entries, and whether it has several leaves.
func (v *View) Subtree(start uint64, entry kt.Position) (hash *kt.Hash, many bool) {
	return value(v.upTo(entry), v.slot(nodeOf(start, v.depth)))
}

func (v *View) upTo(entry kt.Position) []*layer { return v.layers[:slices.Index(v.entries, entry)+1] }

var empty kt.Hash

// latest returns the last of some layers that has a node, or nil if the node is empty.
func latest(layers []*layer, s slot) *layer {
	for i := len(layers) - 1; i >= 0; i-- {
		if layers[i].has(s) {
			return layers[i]
		}
	}
	return nil
}

func value(layers []*layer, s slot) (hash *kt.Hash, many bool) {
	if l := latest(layers, s); l != nil {
		return l.hash(s), l.many(s)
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
			own, many := value(v.layers[:now+1], v.slot(subtree))
			if !many {
				d.subtree, below[i] = 0, kt.Hash{}
				v.end(v.layers[:now+1], &q.Key, path)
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

// roomBelow is the spare capacity for the siblings that the caller will append.
const roomBelow = 12

// end sets a path whose search ends in the top.
func (g *grid) end(layers []*layer, key *kt.SearchKey, path *kt.Path) {
	n, siblings := node(1), path.Siblings[:0]
	l := latest(layers, g.slot(n))
	for ; l != nil && l.many(g.slot(n)); l = latest(layers, g.slot(n)) {
		n += n + node(key.Bit(len(siblings)))
		sibling, _ := value(layers, g.slot(n^1))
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
	since := d.layer + 1
	if known < d.valid {
		since = 0
		clear(d.siblings[known:v.depth])
	}
	for lowest := v.depth - 1; lowest >= known; lowest -= blockLevels {
		c := v.cross(d.subtree, lowest, known)
		for i := now; i >= since && c.siblings != 0; i-- {
			l := v.layers[i]
			w := &l.words[c.block]
			for found := w.has & c.siblings; found != 0; found &= found - 1 {
				bit := uint32(bits.TrailingZeros32(found))
				d.siblings[c.above+bits.Len32(bit)-2] = l.hashes[w.index(bit)]
			}
			c.siblings &^= w.has
		}
	}
	own := v.slot(d.subtree)
	if l := latest(v.layers[d.layer+1:now+1], own); l != nil {
		d.own = l.hash(own)
	}
	d.layer, d.valid = now, known
}

// cachedLevels is how many of the upper levels are read so often that the processor keeps them.
const cachedLevels = 10

// touch starts to fetch from memory what some queries will find in their own entries' layers, so that the waits overlap:
// first the words, and then the hashes. It returns a value only so that the reads are compiled.
//
//go:noinline
func (v *View) touch(queries []kt.PathQuery) (sum uint32) {
	var room [256]struct {
		layer           *layer
		block, siblings uint32
	}
	wanted := room[:0]
	for i := 0; i < len(queries) && len(wanted) <= len(room)-MaxDepth/blockLevels; i++ {
		q := &queries[i]
		l, subtree := v.layers[slices.Index(v.entries, q.Entry)], nodeOf(Start(&q.Key), v.depth)
		for lowest := v.depth - 1; lowest >= max(q.Known, cachedLevels); lowest -= blockLevels {
			c := v.cross(subtree, lowest, q.Known)
			wanted = wanted[:len(wanted)+1]
			at := &wanted[len(wanted)-1]
			at.layer, at.block, at.siblings = l, c.block, c.siblings
		}
	}
	for i := range wanted {
		wanted[i].siblings &= wanted[i].layer.words[wanted[i].block].has
	}
	var hashes [32 * blockLevels]*kt.Hash // a larger frame would have most searches' stacks grow
	for some := range slices.Chunk(wanted, len(hashes)/blockLevels) {
		count := 0
		for _, at := range some {
			for w, found := &at.layer.words[at.block], at.siblings; found != 0; found, count = found&(found-1), count+1 {
				hashes[count] = &at.layer.hashes[w.index(uint32(bits.TrailingZeros32(found)))]
			}
		}
		for _, hash := range hashes[:count] {
			sum += uint32(hash[0])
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
		hash, _ := value(layers, v.slot(node(first+i)))
		if nodes[i] = *hash; hash == &empty { // a search may end above an empty node's level
			return false
		}
	}
	return true
}

// FullDepth returns the depth of the lowest level that has no empty node at any of Entries.
func (v *View) FullDepth() int { return v.full }

// Bytes returns the memory that the view holds.
func (v *View) Bytes() (total int64) {
	for _, l := range v.layers {
		total += l.bytes()
	}
	return total
}
