// Package epoch holds the data that flows through one log: writes, the epochs that order them,
// and the heads that commit to the result. It does no I/O.
package epoch

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// Partition is one fixed slice of a log. It holds the label records whose hash, and the
// prefix-tree leaves whose search key, start with its bits.
type Partition uint16

// Range returns the range that has only this partition.
func (p Partition) Range() Range { return Range{p, p + 1} }

// Bits is how many leading bits choose a partition, at most MaxBits. It is fixed for a log's life.
type Bits uint8

// MaxBits is the most partition bits that a log can have.
const MaxBits Bits = 12

// All returns every partition.
func (b Bits) All() Range { return Range{0, 1 << b} }

// OfKey returns the partition of a prefix-tree leaf.
func (b Bits) OfKey(key *kt.SearchKey) Partition { return b.of(key[:]) }

// OfLabel returns the partition of a label's record.
func (b Bits) OfLabel(hash LabelHash) Partition { return b.of(hash[:]) }

func (b Bits) of(key []byte) Partition { return Partition(binary.BigEndian.Uint16(key) >> (16 - b)) }

// Rank returns a label's place in the order of a move: the 32 bits after its partition's.
func (b Bits) Rank(hash LabelHash) Rank { return Rank(binary.BigEndian.Uint64(hash[:]) << b >> 32) }

// Rank orders labels for a move. Every label's is below EndRank.
type Rank uint64

// EndRank is a mark that has passed every label.
const EndRank Rank = 1 << 32

// Range is the partitions from First up to, but not including, End.
type Range struct {
	First Partition `json:"first"`
	End   Partition `json:"end"`
}

// Len returns the number of partitions.
func (r Range) Len() int { return int(r.End) - int(r.First) }

// Contains reports whether p is in the range.
func (r Range) Contains(p Partition) bool { return r.First <= p && p < r.End }

// Covers reports whether all of inner is in the range.
func (r Range) Covers(inner Range) bool { return r.First <= inner.First && inner.End <= r.End }

// Overlap returns the partitions in both of two ranges that meet.
func (r Range) Overlap(other Range) Range {
	return Range{max(r.First, other.First), min(r.End, other.End)}
}

// Intersect returns the partitions in both of any two ranges. It is the zero Range if there are none.
func (r Range) Intersect(other Range) Range {
	if both := r.Overlap(other); both.First < both.End {
		return both
	}
	return Range{}
}

// Span returns the least range that covers two, either of which may be empty.
func (r Range) Span(other Range) Range {
	switch {
	case r.Len() == 0:
		return other
	case other.Len() == 0:
		return r
	}
	return Range{min(r.First, other.First), max(r.End, other.End)}
}

// Cut returns the i-th of n nearly equal pieces.
func (r Range) Cut(i, n int) Range {
	return Range{r.First + Partition(r.Len()*i/n), r.First + Partition(r.Len()*(i+1)/n)}
}

// Code implements wire.Message.
func (r *Range) Code(c *wire.Codec) {
	wire.Uint(c, &r.First)
	wire.Uint(c, &r.End)
	c.Require(r.First <= r.End)
}

// LabelHash identifies a label within one log.
type LabelHash [16]byte

// Compare orders hashes by their bytes.
func (h LabelHash) Compare(other LabelHash) int { return bytes.Compare(h[:], other[:]) }

// PlacementKey keys the hash of labels, so that users cannot crowd one partition.
type PlacementKey [16]byte

// Hash returns a label's hash.
func (k *PlacementKey) Hash(label []byte) LabelHash {
	var buf [len(k) + 255]byte
	sum := sha256.Sum256(append(append(buf[:0], k[:]...), label...))
	return LabelHash(sum[:])
}
