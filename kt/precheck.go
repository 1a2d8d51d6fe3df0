package kt

import (
	"crypto/sha256"
	"math"

	"keyferry.example/keyferry/kt/vrf"
)

// VectorBuild reports whether the program was built with the vector code. Without it, Precheck gains nothing.
const VectorBuild = vrf.VectorBuild

// VRFClaim is what is said to be the VRF proof for one version of a label.
type VRFClaim struct {
	Label   []byte
	Version Version
	Proof   []byte
}

// VerifyAll returns the search key that each claim establishes, or an error if any is wrong. With the vector code,
// proofs that are checked together cost a fraction of those checked one by one. Thirty or so get all of that gain.
func (v *VRFVerifier) VerifyAll(claims []VRFClaim) ([]SearchKey, error) {
	raw, keys := make([]vrf.Claim, len(claims)), make([]SearchKey, len(claims))
	for i, c := range claims {
		if len(c.Label) > math.MaxUint8 {
			return nil, ErrMalformed
		}
		raw[i] = vrf.Claim{Input: vrfInput(c.Label, c.Version), Proof: c.Proof}
	}
	for i, verdict := range vrf.VerifyAll(v.key, raw) {
		if verdict.Err != nil {
			return nil, badProof("wrong VRF proof")
		}
		keys[i] = SearchKey(verdict.Output)
	}
	return keys, nil
}

// fewestPrechecked is the fewest proofs that any processor checks faster together.
const fewestPrechecked = 3

// Precheck checks VRF proofs together, ahead of the responses that hold them. It returns a verifier whose Memo has
// those that passed, which is v itself if v has a Memo. That verifier judges every response just as v does, since a
// Memo holds only what has been verified, under all of its bytes. A wrong claim fails later, in its own response.
func (v *Verifier) Precheck(claims []VRFClaim) *Verifier {
	if vrf.Instructions() == "" || !v.prechecks(len(claims)) {
		return v
	}
	if v.memo == nil {
		own := *v
		own.memo = newProofMemo(len(memoBucket{}) * len(claims)) // a bucket for each, so that few overflow
		v = &own
	}
	var (
		unknown []vrf.Claim
		digests []Hash
		subject [stepSubjectSize]byte
	)
	for _, c := range claims {
		if len(c.Label) > math.MaxUint8 {
			continue
		}
		digest := Hash(sha256.Sum256(v.appendStepSubject(subject[:0], c.Label, c.Version, c.Proof)))
		if _, known := v.memo.touch(digest, nil); !known {
			unknown, digests = append(unknown, vrf.Claim{Input: vrfInput(c.Label, c.Version), Proof: c.Proof}), append(digests, digest)
		}
	}
	if v.memo.gather != nil {
		v.memo.gather(v, unknown, digests)
	} else {
		v.learn(unknown, digests)
	}
	return v
}

// prechecks reports whether so many proofs are worth a Precheck.
func (v *Verifier) prechecks(proofs int) bool {
	return proofs >= fewestPrechecked || v.memo != nil && v.memo.gather != nil
}

// learn puts each claim that is valid in the Memo, under its digest.
func (v *Verifier) learn(claims []vrf.Claim, digests []Hash) {
	for i, verdict := range vrf.VerifyAll(v.vrf.key, claims) {
		if key := SearchKey(verdict.Output); verdict.Err == nil {
			v.memo.touch(digests[i], &key)
		}
	}
}

// AppendSearchClaims appends the VRF proofs that Search would check in a response, and none if it cannot read them.
// It verifies nothing, and reads no further than the last of them. The claims share memory with its arguments.
func (v *Verifier) AppendSearchClaims(claims []VRFClaim, q SearchRequest, response []byte, absent bool) []VRFClaim {
	x := v.open(Basis{}, response)
	defer x.release()
	if absent {
		x.steps = append(x.steps, ladderStep{proof: x.readProof(&x.in)})
		return x.appendClaims(claims, q.Label, []Version{0})
	}
	target, _, _ := x.readFound(q.Version)
	return x.appendClaims(claims, q.Label, AppendLadder(make([]Version, 0, maxLadder), target))
}

// appendClaims appends the steps that have been read, if there is one for each of the versions.
func (x *exchange) appendClaims(claims []VRFClaim, label []byte, versions []Version) []VRFClaim {
	if x.in.failed || len(x.steps) != len(versions) {
		return claims
	}
	for i, version := range versions {
		claims = append(claims, VRFClaim{label, version, x.steps[i].proof})
	}
	return claims
}

// stepSubjectSize is room for what appendStepSubject appends for any valid proof.
const stepSubjectSize = 384

// appendStepSubject appends the name under which a Memo keeps the search key that a proof establishes.
func (v *Verifier) appendStepSubject(out, label []byte, version Version, proof []byte) []byte {
	return append(appendLabelVersion(append(appendHash(out, v.id), memoStep), label, version), proof...)
}
