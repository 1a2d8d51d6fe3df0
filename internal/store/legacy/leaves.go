package legacy

// A subtree of up to bucketSize leaves is stored as a bucket, and a larger one as a fork. A delta has the
// nodes that changed, and refers to the others in the layers below.
//
//	bucket   leaves in order of key, checksum
//	patch    the ref of a bucket in a lower layer, further leaves in order of key, checksum
//	fork     left edge, right edge, left spans, right spans, checksum
//	leaf     key, commitment, the entry that added it
//	edge     ref, count, two entries, number of spans (3 bytes), leaves in the patch or zero (1)
//	span     two entries, hash
//
// Other numbers take four bytes, little-endian. A record's ref seeds its checksum.

import (
	"bytes"
	"slices"

	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

const (
	bucketSize = 8
	leafSize   = 68
	edgeSize   = 20
	spanSize   = 40
	refSize    = 4
	keyBits    = 8 * len(kt.SearchKey{})
)

// edge leads to a subtree.
type edge []byte

func (e edge) ref() uint32    { return le.Uint32(e) }
func (e edge) count() int     { return int(le.Uint32(e[4:])) }
func (e edge) spanBytes() int { return int(le.Uint32(e[16:])%(1<<24)) * spanSize }
func (e edge) patched() int   { return int(e[edgeSize-1]) }

// root returns the edge in the top layer's footer, whose length Open has checked.
func (p *Partition) root() edge {
	if len(p.layers) == 0 {
		return make(edge, edgeSize)
	}
	return checked.Cut(p.layers[len(p.layers)-1].root, 0, edgeSize)
}

// Leaves reads a partition's leaves in order of key.
type Leaves struct {
	partition *Partition
	subtrees  []edge         // that are yet to be read, with the next one last
	bucket    []stamped.Leaf // what is left of the last one
	room      [bucketSize]stamped.Leaf
}

// Leaves returns a reader that starts at the first leaf.
func (p *Partition) Leaves() *Leaves { return &Leaves{partition: p, subtrees: []edge{p.root()}} }

// Next returns the next leaf, or nil after the last. The leaf holds until the next call.
func (r *Leaves) Next() (*stamped.Leaf, error) {
	for len(r.bucket) == 0 {
		if len(r.subtrees) == 0 {
			return nil, nil
		}
		if err := guard(r.descend); err != nil {
			return nil, err
		}
	}
	leaf := &r.bucket[0]
	r.bucket = r.bucket[1:]
	return leaf, nil
}

// descend replaces the next subtree by its children, or by its leaves if it is a bucket.
func (r *Leaves) descend() error {
	p, e := r.partition, r.subtrees[len(r.subtrees)-1]
	r.subtrees = r.subtrees[:len(r.subtrees)-1]
	switch {
	case e.count() > bucketSize:
		checked.Require(len(r.subtrees) < keyBits, "two leaves have one key")
		children := p.children(e)
		r.subtrees = append(r.subtrees, children[1], children[0])
	case e.patched() > 0:
		patch := p.record(e.ref(), refSize+e.patched()*leafSize)
		r.bucket = appendBucket(appendBucket(r.room[:0], patch[refSize:]), p.record(le.Uint32(patch), (e.count()-e.patched())*leafSize))
		slices.SortFunc(r.bucket, func(a, b stamped.Leaf) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	case e.count() > 0:
		r.bucket = appendBucket(r.room[:0], p.record(e.ref(), e.count()*leafSize))
	}
	return nil
}

func appendBucket(to []stamped.Leaf, bucket []byte) []stamped.Leaf {
	for l := range slices.Chunk(bucket, leafSize) {
		to = append(to, stamped.Leaf{Leaf: kt.Leaf{Key: kt.SearchKey(l), Commitment: kt.Hash(l[32:])}, Added: le.Uint32(l[64:])})
	}
	return to
}

func (p *Partition) children(fork edge) [2]edge {
	unverified := checked.Cut(p.from(fork.ref()), 0, 2*edgeSize)
	record := p.record(fork.ref(), 2*edgeSize+edge(unverified).spanBytes()+edge(unverified[edgeSize:]).spanBytes())
	return [2]edge{record[:edgeSize], record[edgeSize : 2*edgeSize]}
}

// record returns the verified record, of some length, that a ref leads to.
func (p *Partition) record(ref uint32, length int) []byte {
	return checked.Open(checked.Cut(p.from(ref), 0, length+checked.Overhead), checked.Tag(ref))
}

// from returns the bytes from a record's start on, or nothing if there is no such place.
//
// Each layer has a lower and an upper section of nodes. A ref starts with the bit 0 for the base, or the bits 11 for
// the deltas, whose sections count as if they lay end to end. The next bit is 1 for an upper section, and the rest is
// the offset in units of four bytes.
func (p *Partition) from(ref uint32) []byte {
	layers, offsetBits := p.layers[:1], 30
	if ref>>31 == 1 {
		layers, offsetBits = p.layers[1:], 29
	}
	at := 4 * int(ref%(1<<offsetBits))
	for _, l := range layers {
		section := checked.Cut(l.mapped, l.tree.lower, l.tree.upper)
		if ref>>offsetBits&1 == 1 {
			section = checked.Cut(l.mapped, l.tree.upper, l.tree.end)
		}
		if at < len(section) {
			return section[at:]
		}
		at -= len(section)
	}
	return nil
}
