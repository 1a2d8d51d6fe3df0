package prefix

import (
	"encoding/binary"

	"keyferry.example/keyferry/internal/store/arena"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// A subtree of up to bucketSize leaves is stored as a bucket, and a larger one as a fork.
// A fork holds its children's hashes, so a path reads one record for each level.
//
//	bucket: leaves in order of key, checksum
//	patch:  the ref of a bucket in a lower layer, further leaves in order of key, checksum
//	fork:   left edge, right edge, left spans, right spans, checksum
//	leaf:   key, commitment, stamp
//	edge:   ref, count, first, second, number of spans (3), leaves in the patch or zero (1)
//	span:   from, until, hash
//
// Other numbers take four bytes, little-endian. Records in memory have no checksum, and a base has no patch.
const (
	bucketSize = 8
	leafSize   = 68
	edgeSize   = 20
	spanSize   = 40

	patchedShift = 24
)

const keyBits = 8 * len(kt.SearchKey{})

var le = binary.LittleEndian

// ref locates a record: a region in the top bits, and a place within it.
type ref uint32

// region is the top three bits of a ref. All but the deltas' leave the third to the place.
type region uint8

const (
	// The few large nodes lie together, so they take few pages of the cache.
	// Each small subtree is contiguous, so a path touches one or two pages that might not be.
	lower  region = 0b000
	upper  region = 0b010
	memory region = 0b100
	// These are the same regions of all the deltas, as if they lay end to end.
	deltaLower region = 0b110
	deltaUpper region = 0b111

	regionShift = 29
	alignment   = 4
)

func (in region) ref(place int) ref { return ref(in)<<regionShift | ref(place) }

// bytes returns how far a ref can reach into the region.
func (in region) bytes() int64 {
	if in >= deltaLower {
		return alignment << regionShift
	}
	return 2 * alignment << regionShift
}

func (r ref) region() region {
	in := region(r >> regionShift)
	if in < deltaLower {
		in &^= 1
	}
	return in
}

func (r ref) place() int { return int(r - r.region().ref(0)) }

// nodeID is 1 for the root, and 2i and 2i+1 for the children of i. It is 0 where that overflows.
type nodeID uint64

// node is a subtree with every leaf that it has by now.
type node struct {
	ref           ref
	count         uint32
	first, second stamp  // of its two earliest leaves
	spans         []byte // recent ones, in order; the last is current
	patched       uint8  // how many leaves its record has, if that is a patch
	leaves        bucket // set instead of ref and spans for part of a bucket
	id            nodeID
	depth         int
}

func (n *node) isFork() bool { return n.count > bucketSize }

func (n *node) hasRecord() bool { return n.count > 0 && n.leaves.len() == 0 }

func spanBytes(edge []byte) int { return int(le.Uint32(edge[16:])%(1<<patchedShift)) * spanSize }

func (n *node) decode(edge, spans []byte) {
	n.ref, n.count = ref(le.Uint32(edge)), le.Uint32(edge[4:])
	n.first, n.second = stamp(le.Uint32(edge[8:])), stamp(le.Uint32(edge[12:]))
	n.spans, n.leaves, n.patched = spans, bucket{}, edge[edgeSize-1]
}

func (n *node) appendEdge(out []byte) []byte {
	out = le.AppendUint32(le.AppendUint32(out, uint32(n.ref)), n.count)
	out = le.AppendUint32(le.AppendUint32(out, uint32(n.first)), uint32(n.second))
	return le.AppendUint32(out, uint32(len(n.spans)/spanSize)|uint32(n.patched)<<patchedShift)
}

func appendFork(out []byte, children *[2]node) []byte {
	out = children[1].appendEdge(children[0].appendEdge(out))
	return append(append(out, children[0].spans...), children[1].spans...)
}

// unverified returns a record and what follows it, or nothing if there is no such place.
func (v *view) unverified(r ref) []byte {
	if r.region() == memory {
		return v.blocks.From(arena.Ref(r.place()))
	}
	nodes, at := v.section(r)
	return nodes[at:]
}

// section returns the part of a file that has a record, and the record's offset there.
func (v *view) section(r ref) (nodes []byte, at int) {
	at = r.place() * alignment
	for _, nodes := range v.regions[r.region()] {
		if at < len(nodes) {
			return nodes, at
		}
		at -= len(nodes)
	}
	return nil, 0
}

// record returns the bucket, patch or fork of a node that has one.
func (v *view) record(n *node) []byte {
	from, size := v.unverified(n.ref), int(n.count)*leafSize
	if n.isFork() {
		edges := checked.Cut(from, 0, 2*edgeSize)
		size = len(edges) + spanBytes(edges) + spanBytes(edges[edgeSize:])
	} else if n.patched > 0 {
		size = refSize + int(n.patched)*leafSize
	}
	if n.ref.region() == memory {
		return checked.Cut(from, 0, size)
	}
	return checked.Open(checked.Cut(from, 0, size+checked.Overhead), checked.Tag(n.ref))
}

// split fills in the children of a node.
func (v *view) split(n *node, children *[2]node) {
	checked.Require(n.depth < keyBits, "two leaves have one key")
	for side := range children {
		children[side].id, children[side].depth = 0, n.depth+1
		if n.id != 0 && n.id < 1<<63 {
			children[side].id = 2*n.id + nodeID(side)
		}
	}
	if n.isFork() {
		fork := v.record(n)
		middle := 2*edgeSize + spanBytes(fork)
		children[0].decode(fork, fork[2*edgeSize:middle])
		children[1].decode(fork[edgeSize:], fork[middle:])
		return
	}
	leaves := v.leavesOf(n)
	left, right := leaves.split(n.depth)
	children[0].hold(left)
	children[1].hold(right)
}

// join makes n the parent of two nodes.
func (n *node) join(children *[2]node) {
	left, right := &children[0], &children[1]
	n.count, n.leaves, n.patched = left.count+right.count, bucket{}, 0
	n.first, n.second = min(left.first, right.first), min(left.second, right.second, max(left.first, right.first))
}

func keyOf(leaf []byte) *kt.SearchKey { return (*kt.SearchKey)(leaf) }
func stampOf(leaf []byte) stamp       { return stamp(le.Uint32(leaf[64:])) }
func leafOf(leaf []byte) kt.Leaf {
	return kt.Leaf{Key: *keyOf(leaf), Commitment: kt.Hash(leaf[32:])}
}

func appendLeaf(out []byte, leaf *kt.Leaf, added stamp) []byte {
	return le.AppendUint32(append(append(out, leaf.Key[:]...), leaf.Commitment[:]...), uint32(added))
}

// firstLeaf returns the earliest leaf of a node that is not empty.
func (v *view) firstLeaf(n node) kt.Leaf {
	for n.isFork() {
		var children [2]node
		v.split(&n, &children)
		n = children[0]
		if children[1].first < n.first {
			n = children[1]
		}
	}
	for leaves := v.leavesOf(&n); ; {
		checked.Require(leaves.len() > 0, "a node misdates its leaves")
		leaf := leaves.take()
		if stampOf(leaf) == n.first {
			return leafOf(leaf)
		}
	}
}
