package vrf

import (
	"bytes"
	"crypto/sha512"
	"slices"

	"filippo.io/edwards25519"
)

const (
	edSuite     = 0x03
	edPointSize = 32
)

var edIdentity = edwards25519.NewIdentityPoint()

type edPrivate struct {
	x        edwards25519.Scalar
	nonceKey [32]byte
	public   []byte
}

// NewEd25519 returns the private key with the given RFC 8032 seed.
func NewEd25519(seed [32]byte) PrivateKey {
	digest := sha512.Sum512(seed[:])
	k := &edPrivate{nonceKey: [32]byte(digest[32:])}
	must(k.x.SetBytesWithClamping(digest[:32]))
	k.public = new(edwards25519.Point).ScalarBaseMult(&k.x).Bytes()
	return k
}

func (k *edPrivate) Public() []byte { return bytes.Clone(k.public) }

func (k *edPrivate) Output(input []byte) Output {
	p := edHashToCurve(k.public, input)
	return edOutput(p.MultByCofactor(p.ScalarMult(&k.x, p)).Bytes())
}

func (k *edPrivate) Prove(inputs ...[]byte) []Evaluation {
	out := make([]Evaluation, len(inputs))
	for i, input := range inputs {
		h := edHashToCurve(k.public, input)
		hBytes := h.Bytes()
		nonce := k.nonce(hBytes)
		var gamma, u, v edwards25519.Point
		gammaBytes := gamma.ScalarMult(&k.x, h).Bytes()
		c := edChallenge(k.public, hBytes, gammaBytes, u.ScalarBaseMult(nonce).Bytes(), v.ScalarMult(nonce, h).Bytes())
		s := new(edwards25519.Scalar).MultiplyAdd(edChallengeScalar(c[:]), &k.x, nonce)
		out[i] = Evaluation{edOutput(gamma.MultByCofactor(&gamma).Bytes()), slices.Concat(gammaBytes, c[:], s.Bytes())}
	}
	return out
}

func (k *edPrivate) nonce(h []byte) *edwards25519.Scalar {
	digest := sha512.Sum512(append(append(make([]byte, 0, 64), k.nonceKey[:]...), h...))
	return must(new(edwards25519.Scalar).SetUniformBytes(digest[:]))
}

type edPublic struct {
	encoded []byte
	y       edwards25519.Point
}

// ParseEd25519 decodes a public key. It rejects points of small order, under which an input
// could have several outputs.
func ParseEd25519(public []byte) (PublicKey, error) {
	k := &edPublic{encoded: bytes.Clone(public)}
	if !edDecode(&k.y, public) || new(edwards25519.Point).MultByCofactor(&k.y).Equal(edIdentity) == 1 {
		return nil, ErrKey
	}
	return k, nil
}

func (k *edPublic) Verify(input, proof []byte) (Output, error) {
	if len(proof) != Ed25519ProofSize {
		return Output{}, ErrProof
	}
	gammaBytes, cBytes, sBytes := splitProof(proof)
	var gamma, u, v edwards25519.Point
	s, err := new(edwards25519.Scalar).SetCanonicalBytes(sBytes)
	if err != nil || !edDecode(&gamma, gammaBytes) {
		return Output{}, ErrProof
	}
	h, c := edHashToCurve(k.encoded, input), edChallengeScalar(cBytes)
	u.VarTimeDoubleScalarBaseMult(c, u.Negate(&k.y), s)
	v.VarTimeMultiScalarMult([]*edwards25519.Scalar{s, c}, []*edwards25519.Point{h, v.Negate(&gamma)})
	if edChallenge(k.encoded, h.Bytes(), gammaBytes, u.Bytes(), v.Bytes()) != [challengeSize]byte(cBytes) {
		return Output{}, ErrProof
	}
	return edOutput(gamma.MultByCofactor(&gamma).Bytes()), nil
}

func edDecode(p *edwards25519.Point, encoded []byte) bool {
	_, err := p.SetBytes(encoded)
	return err == nil && bytes.Equal(p.Bytes(), encoded)
}

func edHashToCurve(public, input []byte) *edwards25519.Point {
	h := new(edwards25519.Point)
	hashToCurve(edSuite, public, input, func(message []byte) bool {
		digest := sha512.Sum512(message)
		return edDecode(h, digest[:edPointSize]) && h.MultByCofactor(h).Equal(edIdentity) == 0
	})
	return h
}

func edChallenge(points ...[]byte) [challengeSize]byte {
	digest := sha512.Sum512(frame(make([]byte, 0, frameSize), edSuite, domainChallenge, points...))
	return [challengeSize]byte(digest[:])
}

func edChallengeScalar(c []byte) *edwards25519.Scalar {
	var wide [scalarSize]byte
	copy(wide[:], c)
	return must(new(edwards25519.Scalar).SetCanonicalBytes(wide[:]))
}

// edOutput hashes the encoding of gamma times the cofactor.
func edOutput(cleared []byte) Output {
	digest := sha512.Sum512(frame(make([]byte, 0, frameSize), edSuite, domainOutput, cleared))
	return Output(digest[:])
}
