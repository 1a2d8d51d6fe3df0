//go:build !(goexperiment.simd && amd64 && !go1.27)

// GOEXPERIMENT=simd replaces this file with vector code, which takes a node on a path from 125 to 78 ns. A plain build
// leaves it off, since Go's package is an experiment. Turn it on for servers, as `make build` does. See journal/vector.md.

package nodehash

// Vector reports whether the vector code is in use.
func Vector() bool { return false }

// Prefix returns the SHA-256 of tag, a and b.
func Prefix(tag byte, a, b *hash) hash { return portablePrefix(tag, a, b) }

// Log returns the SHA-256 of tagA, a, tagB and b.
func Log(tagA byte, a *hash, tagB byte, b *hash) hash { return portableLog(tagA, a, tagB, b) }

// Prefixes computes each job's Sum. None may depend on another's.
func Prefixes(tag byte, jobs []Job) { eachPrefix(tag, jobs) }
