// Package nodehash computes the SHA-256 of the nodes of prefix trees and log trees, which is most of
// the work of making or checking a proof.
//
// A node has a fixed length. So a build with GOEXPERIMENT=simd assembles the padded message in
// registers and runs the processor's SHA instructions on it, where the processor has them.
// With AVX-512 it hashes many independent nodes sixteen at a time.
// Everywhere else the work is crypto/sha256's.
package nodehash

import "crypto/sha256"

type hash = [sha256.Size]byte

// Job asks for the hash of a prefix tree's node.
type Job struct{ A, B, Sum *[sha256.Size]byte }

func eachPrefix(tag byte, jobs []Job) {
	for _, j := range jobs {
		*j.Sum = Prefix(tag, j.A, j.B)
	}
}

func portablePrefix(tag byte, a, b *hash) hash {
	buf := [1 + 2*sha256.Size]byte{tag}
	copy(buf[1:], a[:])
	copy(buf[1+sha256.Size:], b[:])
	return sha256.Sum256(buf[:])
}

func portableLog(tagA byte, a *hash, tagB byte, b *hash) hash {
	buf := [2 + 2*sha256.Size]byte{0: tagA, 1 + sha256.Size: tagB}
	copy(buf[1:], a[:])
	copy(buf[2+sha256.Size:], b[:])
	return sha256.Sum256(buf[:])
}
