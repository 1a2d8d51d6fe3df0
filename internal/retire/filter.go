package retire

import (
	"encoding/binary"

	"keyferry.example/keyferry/kt/receipt"
)

// filter is a Bloom filter of a roster's keys. A statement names no cohort, so without it each
// would cost a read of every roster. A key's bits share one word, so a test is one access to memory.
//
// Keys are points of a curve, whose bytes serve as their own hash. A key that is made to collide
// costs only the read that the filter would have saved.
type filter []uint64

// keysPerWord gives each key 16 bits, with which about one absent key in 250 passes.
const keysPerWord = 4

func newFilter(keys uint32) filter { return make(filter, keys/keysPerWord+1) }

func (f filter) place(key *receipt.DeviceKey) (word, bits uint64) {
	for _, b := range key[16:22] {
		bits |= 1 << (b % 64)
	}
	// The key's first bytes choose the word, so a sorted roster fills the filter from front to back.
	return uint64(binary.BigEndian.Uint32(key[:])) * uint64(len(f)) >> 32, bits
}

func (f filter) add(key *receipt.DeviceKey) {
	word, bits := f.place(key)
	f[word] |= bits
}

func (f filter) mayHave(key *receipt.DeviceKey) bool {
	word, bits := f.place(key)
	return f[word]&bits == bits
}
