//go:build goexperiment.simd && amd64 && !go1.27

package vrf

import (
	"crypto/sha256"
	"crypto/sha512"
	"slices"

	"filippo.io/bigmod"
	"filippo.io/edwards25519"

	"keyferry.example/keyferry/kt/vrf/internal/lanes"
)

// VectorBuild reports whether the program has the vector code. Code that only gathers proofs for VerifyAll tests
// it, so that the compiler leaves that code out of phones' programs.
const VectorBuild = true

// Eight proofs in lanes take as long as one. The last two are the fewest for which that beats the portable code.
var instructions, batchSize, edFewest, p256Fewest = func() (string, int, int, int) {
	switch {
	case !lanes.Supported():
		return "", portableBatch, 0, 0
	case lanes.UsesAVX512():
		return "AVX-512", lanes.MaxBatch, 2, 3
	default:
		return "AVX2", 2 * lanes.Width, 4, 6
	}
}()

func (k *edPrivate) Prove(inputs ...[]byte) []Evaluation {
	return proveInBatches(inputs, edFewest, k.proveInLanes, k.provePortably)
}

func (k *p256Private) Prove(inputs ...[]byte) []Evaluation {
	return proveInBatches(inputs, p256Fewest, k.proveInLanes, k.provePortably)
}

// proveInBatches leaves to the portable code whatever inLanes returns nil for.
func proveInBatches(inputs [][]byte, fewest int, inLanes, portably func([][]byte) []Evaluation) []Evaluation {
	if !lanes.Supported() {
		return portably(inputs)
	}
	out := make([]Evaluation, 0, len(inputs))
	for batch := range slices.Chunk(inputs, lanes.MaxBatch) {
		var proved []Evaluation
		if len(batch) >= fewest {
			proved = inLanes(batch)
		}
		if proved == nil {
			proved = portably(batch)
		}
		out = append(out, proved...)
	}
	return out
}

// edBatch is a lanes.Prover.
type edBatch struct {
	*edPrivate
	inputs [][]byte
	nonces []*edwards25519.Scalar
}

func (b *edBatch) Candidate(input int, counter byte) [32]byte {
	return edCandidate(b.public, b.inputs[input], counter)
}

func edCandidate(public, input []byte, counter byte) [32]byte {
	digest := sha512.Sum512(frame(make([]byte, 0, frameSize), edSuite, domainCurve, public, input, []byte{counter}))
	return [32]byte(digest[:])
}

func (b *edBatch) Nonce(input int, h *lanes.Encoding) []byte {
	b.nonces[input] = b.nonce(h[:edPointSize])
	return b.nonces[input].Bytes()
}

func (k *edPrivate) proveInLanes(inputs [][]byte) []Evaluation {
	b, points := &edBatch{k, inputs, make([]*edwards25519.Scalar, len(inputs))}, make([]lanes.Points, len(inputs))
	if !lanes.Ed25519().Prove(points, k.x.Bytes(), b) {
		return nil
	}
	out := make([]Evaluation, len(inputs))
	for i := range points {
		const n = edPointSize
		p := &points[i]
		out[i] = k.respond(b.nonces[i], p.H[:n], p.Gamma[:n], p.U[:n], p.V[:n], p.Cleared[:n])
	}
	return out
}

// p256Batch is a lanes.Prover.
type p256Batch struct {
	*p256Private
	inputs [][]byte
	nonces []*bigmod.Nat
}

func (b *p256Batch) Candidate(input int, counter byte) [32]byte {
	return p256Candidate(b.public, b.inputs[input], counter)
}

func p256Candidate(public, input []byte, counter byte) [32]byte {
	return sha256.Sum256(frame(make([]byte, 0, frameSize), p256Suite, domainCurve, public, input, []byte{counter}))
}

func (b *p256Batch) Nonce(input int, h *lanes.Encoding) []byte {
	b.nonces[input] = b.nonce(h[:])
	return b.nonces[input].Bytes(p256Order)
}

func (k *p256Private) proveInLanes(inputs [][]byte) []Evaluation {
	b, points := &p256Batch{k, inputs, make([]*bigmod.Nat, len(inputs))}, make([]lanes.Points, len(inputs))
	if !lanes.P256().Prove(points, k.secret[:], b) {
		return nil
	}
	out := make([]Evaluation, len(inputs))
	for i := range points {
		p := &points[i]
		out[i] = k.respond(b.nonces[i], p.H[:], p.Gamma[:], p.U[:], p.V[:])
	}
	return out
}
