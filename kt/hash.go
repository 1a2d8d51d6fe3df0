package kt

import (
	"encoding/binary"

	"keyferry.example/keyferry/kt/internal/nodehash"
)

const leafTag, parentTag = 0x02, 0x03

// PrefixParent returns the value of a prefix-tree node with the given children.
// A missing child is all zeros.
func PrefixParent(left, right *Hash) Hash { return nodehash.Prefix(parentTag, left.raw(), right.raw()) }

// Value returns the value of the leaf in the prefix tree.
func (l *Leaf) Value() Hash {
	return nodehash.Prefix(leafTag, (*Hash)(&l.Key).raw(), l.Commitment.raw())
}

func (h *Hash) raw() *[hashSize]byte { return (*[hashSize]byte)(h) }

func (h *Hash) word(i int) uint64 { return binary.LittleEndian.Uint64(h[8*i:]) }

// PrefixBatch computes many nodes of prefix trees together, which is quicker than one by one.
// Nothing is read or written until Run. The zero value is empty.
type PrefixBatch struct {
	jobs [][]nodehash.Job // by height
	used int
}

// Leaf has Run set sum to a leaf's value.
func (b *PrefixBatch) Leaf(sum *Hash, l *Leaf) { b.add(0, sum, (*Hash)(&l.Key), &l.Commitment) }

// Parent has Run set sum to a parent's value. Its height must be positive, and greater than that of
// any child which the batch computes. A leaf's is zero. The sum may take the place of a child that no other node has.
func (b *PrefixBatch) Parent(height int, sum, left, right *Hash) { b.add(height, sum, left, right) }

func (b *PrefixBatch) add(height int, sum, left, right *Hash) {
	for len(b.jobs) <= height {
		b.jobs = append(b.jobs, nil)
	}
	b.jobs[height], b.used = append(b.jobs[height], nodehash.Job{A: left.raw(), B: right.raw(), Sum: sum.raw()}), max(b.used, height+1)
}

// Run computes the nodes, and empties the batch.
func (b *PrefixBatch) Run() {
	tag := byte(leafTag)
	for height, jobs := range b.jobs[:b.used] {
		nodehash.Prefixes(tag, jobs)
		clear(jobs)
		b.jobs[height], tag = jobs[:0], parentTag
	}
	b.used = 0
}
