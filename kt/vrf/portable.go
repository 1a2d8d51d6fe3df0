//go:build !(goexperiment.simd && amd64 && !go1.27)

// GOEXPERIMENT=simd replaces this file with vector code, which takes an Ed25519 proof from 98 to 15 µs with AVX-512, and
// from 138 to 55 with AVX2. A plain build leaves it off, since Go's package is an experiment. Turn it on for servers, as
// `make build` does. See journal/vector.md.

package vrf

// VectorBuild reports whether the program has the vector code. Code that only gathers proofs for VerifyAll tests
// it, so that the compiler leaves that code out of phones' programs.
const VectorBuild = false

const instructions, batchSize = "", portableBatch

func (k *edPrivate) Prove(inputs ...[]byte) []Evaluation { return k.provePortably(inputs) }

func (k *p256Private) Prove(inputs ...[]byte) []Evaluation { return k.provePortably(inputs) }

type laneKey = struct{} //nolint:unused // as are the fields of this type

func acceptInLanes(PublicKey, []Claim, []Verdict) {}
