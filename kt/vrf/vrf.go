// Package vrf implements the two try-and-increment verifiable random functions of RFC 9381,
// ECVRF-P256-SHA256-TAI and ECVRF-EDWARDS25519-SHA512-TAI.
//
// Work on the private key and on nonces takes constant time. Hashing an input to the curve does
// not, in these suites: its time depends on the input and the public key.
package vrf

import (
	"errors"
	"slices"
)

// The sizes of proofs.
const (
	P256ProofSize    = p256PointSize + challengeSize + scalarSize
	Ed25519ProofSize = edPointSize + challengeSize + scalarSize
)

const (
	challengeSize = 16
	scalarSize    = 32
)

// Every hash starts with the suite's number and one of these, and ends with a zero.
const (
	domainCurve     = 0x01
	domainChallenge = 0x02
	domainOutput    = 0x03
)

// The reasons to reject a key or a proof.
var (
	ErrKey   = errors.New("vrf: invalid key")
	ErrProof = errors.New("vrf: invalid proof")
)

// Output is the first 32 bytes of the function's value.
type Output [32]byte

// Evaluation is the function's value at one input, with its proof.
type Evaluation struct {
	Output Output
	Proof  []byte
}

// PrivateKey evaluates the function. It is safe for concurrent use.
type PrivateKey interface {
	// Public returns the encoded public key.
	Public() []byte
	// Output evaluates the function without proving it.
	Output(input []byte) Output
	// Prove evaluates the function at each input.
	Prove(inputs ...[]byte) []Evaluation
}

// BatchSize returns a good number of inputs for one call of Prove: more make a proof little cheaper, and
// these take a millisecond or two at most.
func BatchSize() int { return batchSize }

// Instructions names the vector instructions with which proofs are made, or is empty if there are none.
func Instructions() string { return instructions }

// portableBatch is enough to share most of an inversion's cost.
const portableBatch = 4

// PublicKey checks evaluations. It is safe for concurrent use.
type PublicKey interface {
	// Verify returns the output that proof establishes for input, or ErrProof.
	Verify(input, proof []byte) (Output, error)
}

// Claim is an input with what is said to be its proof.
type Claim struct{ Input, Proof []byte }

// Verdict is what PublicKey.Verify returns for a Claim.
type Verdict struct {
	Output Output
	Err    error
}

// VerifyAll returns the verdict of key.Verify on each claim. With the vector code, eight valid proofs cost about as much
// as two or three do alone, and BatchSize of them get all of the gain. An invalid proof is checked twice.
func VerifyAll(key PublicKey, claims []Claim) []Verdict {
	verdicts := slices.Repeat([]Verdict{{Err: ErrProof}}, len(claims))
	acceptInLanes(key, claims, verdicts)
	for i, c := range claims {
		if v := &verdicts[i]; v.Err != nil {
			v.Output, v.Err = key.Verify(c.Input, c.Proof)
		}
	}
	return verdicts
}

// frame appends to out what is hashed for the given parts in one domain of a suite.
func frame(out []byte, suite, domain byte, parts ...[]byte) []byte {
	out = append(out, suite, domain)
	for _, part := range parts {
		out = append(out, part...)
	}
	return append(out, 0)
}

// frameSize is room for a challenge or for a usual input, so that neither is allocated.
const frameSize = 192

// hashToCurve increments a counter until try finds a point in the hash of its message.
// Half of all tries succeed.
func hashToCurve(suite byte, public, input []byte, try func(message []byte) bool) {
	message := frame(make([]byte, 0, frameSize), suite, domainCurve, public, input, []byte{0})
	for counter := &message[len(message)-2]; !try(message); {
		*counter++
	}
}

// splitProof returns the three parts of a proof whose length is right.
func splitProof(proof []byte) (gamma, challenge, response []byte) {
	n := len(proof) - challengeSize - scalarSize
	return proof[:n], proof[n : n+challengeSize], proof[n+challengeSize:]
}

// must unwraps a call that fails only for arguments of a length or range that it is never given.
func must[T any](v T, err error) T {
	if err != nil {
		panic("vrf: " + err.Error())
	}
	return v
}
