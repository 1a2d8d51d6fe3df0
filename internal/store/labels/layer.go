package labels

import (
	"bytes"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/search"
)

// layer is the mapped records of one file, and their index.
type layer struct {
	bits                 epoch.Bits
	pasts, fronts, index []byte
	outdated, delta      bool
	published            bool // its records may have publications
	guide                *Guide
}

func (b *layer) stride() int {
	if b.outdated {
		return outdatedEntrySize
	}
	return entrySize
}

func (b *layer) len() int { return len(b.index) / b.stride() }

// entry returns the i-th label's hash and the offset of its front.
func (b *layer) entry(i int) (*epoch.LabelHash, int) {
	e := checked.Open(b.index[i*b.stride():][:b.stride()], checked.Tag(i))
	return (*epoch.LabelHash)(e), offsetAt(e, hashSize)
}

func compare(a, b *epoch.LabelHash) int { return bytes.Compare(a[:], b[:]) }

// rank returns the i-th label's rank, unverified.
func (b *layer) rank(i int) uint32 { return uint32(b.bits.Rank(*b.unverified(i))) }

func (b *layer) unverified(i int) *epoch.LabelHash { return (*epoch.LabelHash)(b.index[i*b.stride():]) }

// find returns a label's place in the index, if it has one. It verifies only the entries that prove its answer.
func (b *layer) find(hash *epoch.LabelHash) (i int, found bool) {
	n, g := b.len(), b.guide.made.Load()
	if n == 0 || g != nil && !g.mayHave(hash) {
		return 0, false
	}
	rank := b.bits.Rank(*hash)
	guess := int(uint64(rank) * uint64(n) / uint64(epoch.EndRank))
	if g != nil {
		guess = g.ranks.Guess(n, uint32(rank), b.rank)
	}
	i = search.Near(n, guess, func(i int) bool { return compare(b.unverified(i), hash) >= 0 })
	if i < n {
		next, _ := b.entry(i)
		if *next == *hash {
			return i, true
		}
		checked.Require(compare(hash, next) < 0, "the index of labels is out of order")
	}
	if i > 0 {
		before, _ := b.entry(i - 1)
		checked.Require(compare(before, hash) < 0, "the index of labels is out of order")
	}
	return 0, false
}

// front returns the i-th label's hash, and its front without the checksum.
func (b *layer) front(i int) (*epoch.LabelHash, cursor) {
	hash, sealed := b.sealedFront(i)
	return hash, checked.Open(sealed, frontTag(hash))
}

// sealedFront finds a front without reading it.
func (b *layer) sealedFront(i int) (*epoch.LabelHash, []byte) {
	hash, from := b.entry(i)
	to := len(b.fronts)
	if i+1 < b.len() {
		to = offsetAt(b.index, (i+1)*entrySize+hashSize) // if that is wrong, so is the front's checksum
	}
	return hash, checked.Cut(b.fronts, from, to)
}
