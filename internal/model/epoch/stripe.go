package epoch

import (
	"encoding/binary"
	"math/bits"

	"keyferry.example/keyferry/kt"
)

// Stripe is one of Count equal ranges into which the search keys of every partition are cut.
type Stripe struct{ Index, Count int }

// StripeOf returns the index of a key's stripe, among so many.
func (b Bits) StripeOf(key *kt.SearchKey, count int) int {
	index, _ := bits.Mul64(binary.BigEndian.Uint64(key[:])<<b, uint64(count))
	return int(index)
}

// Span returns the first of the nodes of one level of a partition that have keys of the stripe, and the one after the last.
func (s Stripe) Span(nodes int) (first, end int) {
	return nodes * s.Index / s.Count, (nodes*(s.Index+1) + s.Count - 1) / s.Count
}
