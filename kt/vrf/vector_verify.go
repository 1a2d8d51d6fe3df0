//go:build goexperiment.simd && amd64 && !go1.27

package vrf

import (
	"sync"

	"keyferry.example/keyferry/kt/vrf/internal/lanes"
)

// laneKey holds a public key's comb. That is built for the first batch, since many keys never check one.
type laneKey struct {
	once sync.Once
	key  *lanes.Key
}

func (k *laneKey) get(curve *lanes.Curve, public []byte) *lanes.Key {
	k.once.Do(func() {
		var encoded lanes.Encoding
		copy(encoded[:], public)
		k.key = curve.NewKey(encoded)
	})
	return k.key
}

// laneChecker is a public key with its suite's part in checking proofs in lanes.
type laneChecker interface {
	// fewest returns the size of the smallest batch for which lanes beat the portable code.
	fewest() int
	prepared() (*lanes.Curve, *lanes.Key)
	candidate(input []byte, counter byte) [32]byte
	// split returns false for a proof of the wrong length.
	split(proof []byte) (lanes.Proof, bool)
	// conclude returns the challenge and the output that follow from a proof's points.
	conclude(p *lanes.Points) ([challengeSize]byte, Output)
}

// acceptInLanes sets the verdict on each claim that the lanes find valid. They refuse nothing: other verdicts stay as they are.
func acceptInLanes(key PublicKey, claims []Claim, verdicts []Verdict) {
	k, ok := key.(laneChecker)
	for ok && lanes.Supported() && len(claims) >= k.fewest() {
		n := min(len(claims), lanes.MaxBatch)
		acceptBatch(k, claims[:n], verdicts[:n])
		claims, verdicts = claims[n:], verdicts[n:]
	}
}

// claimHasher is a lanes.Hasher.
type claimHasher struct {
	key    laneChecker
	claims []Claim
}

func (h *claimHasher) Candidate(input int, counter byte) [32]byte {
	return h.key.candidate(h.claims[input].Input, counter)
}

// acceptBatch is acceptInLanes for 1 to lanes.MaxBatch claims.
func acceptBatch(k laneChecker, claims []Claim, verdicts []Verdict) {
	curve, key := k.prepared()
	if key == nil {
		return
	}
	var whole [lanes.MaxBatch]bool
	proofs, points := make([]lanes.Proof, len(claims)), make([]lanes.Points, len(claims))
	for i, c := range claims {
		proofs[i], whole[i] = k.split(c.Proof)
	}
	done := curve.Recompute(points, proofs, key, &claimHasher{k, claims})
	for i, c := range claims {
		if !whole[i] || !done[i] {
			continue
		}
		_, claimed, _ := splitProof(c.Proof)
		if challenge, output := k.conclude(&points[i]); challenge == [challengeSize]byte(claimed) {
			verdicts[i] = Verdict{Output: output}
		}
	}
}

func (*edPublic) fewest() int { return edFewestChecked }

func (k *edPublic) prepared() (*lanes.Curve, *lanes.Key) {
	return lanes.Ed25519(), k.inLanes.get(lanes.Ed25519(), k.encoded)
}

func (k *edPublic) candidate(input []byte, counter byte) [32]byte {
	return edCandidate(k.encoded, input, counter)
}

func (*edPublic) split(proof []byte) (p lanes.Proof, ok bool) {
	if len(proof) != Ed25519ProofSize {
		return p, false
	}
	gamma, challenge, response := splitProof(proof)
	copy(p.Gamma[:], gamma)
	copy(p.Challenge[:], challenge)
	copy(p.Response[:], response)
	return p, true
}

func (k *edPublic) conclude(p *lanes.Points) ([challengeSize]byte, Output) {
	const n = edPointSize
	return edChallenge(k.encoded, p.H[:n], p.Gamma[:n], p.U[:n], p.V[:n]), edOutput(p.Cleared[:n])
}

func (*p256Public) fewest() int { return p256FewestChecked }

func (k *p256Public) prepared() (*lanes.Curve, *lanes.Key) {
	return lanes.P256(), k.inLanes.get(lanes.P256(), k.encoded)
}

func (k *p256Public) candidate(input []byte, counter byte) [32]byte {
	return p256Candidate(k.encoded, input, counter)
}

func (*p256Public) split(proof []byte) (p lanes.Proof, ok bool) {
	if len(proof) != P256ProofSize {
		return p, false
	}
	gamma, challenge, response := splitProof(proof)
	copy(p.Gamma[:], gamma)
	copy(p.Challenge[scalarSize-challengeSize:], challenge)
	copy(p.Response[:], response)
	return p, true
}

func (k *p256Public) conclude(p *lanes.Points) ([challengeSize]byte, Output) {
	return p256Challenge(k.encoded, p.H[:], p.Gamma[:], p.U[:], p.V[:]), p256Output(p.Gamma[:])
}

// The smallest batches that are checked in lanes.
var edFewestChecked, p256FewestChecked = func() (int, int) {
	if lanes.UsesAVX512() {
		return 3, 3
	}
	return 6, 7
}()
