package checked

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"keyferry.example/keyferry/kt"
)

// Digest is the sum, modulo 2^256, of the SHA-256 hashes of a set of facts. So it can be kept up
// as facts come and go, and recomputed from the set in any order.
// It exposes faults. It would not stop someone who could choose many of the facts freely.
type Digest kt.Hash

// Add puts a fact in the set.
func (d *Digest) Add(fact []byte) { d.combine(sha256.Sum256(fact), bits.Add64) }

// Remove takes a fact out of the set.
func (d *Digest) Remove(fact []byte) { d.combine(sha256.Sum256(fact), bits.Sub64) }

func (d *Digest) combine(term kt.Hash, op func(x, y, carry uint64) (uint64, uint64)) {
	var word, carry uint64
	for i := 0; i < len(d); i += 8 {
		word, carry = op(binary.LittleEndian.Uint64(d[i:]), binary.LittleEndian.Uint64(term[i:]), carry)
		binary.LittleEndian.PutUint64(d[i:], word)
	}
}
