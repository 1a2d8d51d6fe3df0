package vrf

import (
	"bytes"
	"crypto/sha512"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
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

// provePortably takes two field inversions, however many inputs there are.
func (k *edPrivate) provePortably(inputs [][]byte) []Evaluation {
	bases := make([]edwards25519.Point, len(inputs))
	for i, input := range inputs {
		bases[i].Set(edHashToCurve(k.public, input))
	}
	var (
		hs     = edEncode(bases)
		nonces = make([]*edwards25519.Scalar, len(inputs))
		points = make([]edwards25519.Point, 4*len(inputs))
		byH    comb
	)
	for i := range inputs {
		gamma, u, v, cleared := &points[4*i], &points[4*i+1], &points[4*i+2], &points[4*i+3]
		nonces[i] = k.nonce(hs[i][:])
		byH.init(&bases[i])
		byH.multiply(gamma, &k.x)
		byH.multiply(v, nonces[i])
		u.ScalarBaseMult(nonces[i])
		cleared.MultByCofactor(gamma)
	}
	out, encoded := make([]Evaluation, len(inputs)), edEncode(points)
	for i := range out {
		out[i] = k.respond(nonces[i], hs[i][:], encoded[4*i][:], encoded[4*i+1][:], encoded[4*i+2][:], encoded[4*i+3][:])
	}
	return out
}

// respond finishes a proof whose points are encoded.
func (k *edPrivate) respond(nonce *edwards25519.Scalar, h, gamma, u, v, cleared []byte) Evaluation {
	c := edChallenge(k.public, h, gamma, u, v)
	s := new(edwards25519.Scalar).MultiplyAdd(edScalar(c[:]), &k.x, nonce)
	return Evaluation{edOutput(cleared), slices.Concat(gamma, c[:], s.Bytes())}
}

func (k *edPrivate) nonce(h []byte) *edwards25519.Scalar {
	digest := sha512.Sum512(append(append(make([]byte, 0, 64), k.nonceKey[:]...), h...))
	return must(new(edwards25519.Scalar).SetUniformBytes(digest[:]))
}

type edPublic struct {
	inLanes laneKey //nolint:unused,nolintlint // only the vector code reads it
	encoded []byte
	negated func() *keyTable[edwards25519.Point, *edwards25519.Point]
}

// ParseEd25519 decodes a public key. It rejects points of small order, under which an input
// could have several outputs.
func ParseEd25519(public []byte) (PublicKey, error) {
	var y edwards25519.Point
	if !edDecode(&y, public) || new(edwards25519.Point).MultByCofactor(&y).Equal(edIdentity) == 1 {
		return nil, ErrKey
	}
	return &edPublic{encoded: bytes.Clone(public), negated: lazyKeyTable(y.Negate(&y))}, nil
}

func (k *edPublic) Verify(input, proof []byte) (Output, error) {
	if len(proof) != Ed25519ProofSize {
		return Output{}, ErrProof
	}
	gammaBytes, cBytes, sBytes := splitProof(proof)
	var gamma edwards25519.Point
	s, err := new(edwards25519.Scalar).SetCanonicalBytes(sBytes)
	if err != nil || !edDecode(&gamma, gammaBytes) {
		return Output{}, ErrProof
	}
	points := []edwards25519.Point{*edHashToCurve(k.encoded, input), {}, {}, {}}
	h, u, v, cleared := &points[0], &points[1], &points[2], &points[3]
	cleared.MultByCofactor(&gamma)
	k.negated().addMultiple(u.ScalarBaseMult(s), cBytes)
	v.VarTimeMultiScalarMult([]*edwards25519.Scalar{s, edScalar(cBytes)}, []*edwards25519.Point{h, gamma.Negate(&gamma)})
	encoded := edEncode(points)
	if edChallenge(k.encoded, encoded[0][:], gammaBytes, encoded[1][:], encoded[2][:]) != [challengeSize]byte(cBytes) {
		return Output{}, ErrProof
	}
	return edOutput(encoded[3][:]), nil
}

// edDecode accepts only canonical encodings. A decoded point has Z = 1, so it is encoded again
// without an inversion.
func edDecode(p *edwards25519.Point, encoded []byte) bool {
	if _, err := p.SetBytes(encoded); err != nil {
		return false
	}
	x, y, _, _ := p.ExtendedCoordinates()
	return edEncodeAffine(x, y) == [edPointSize]byte(encoded)
}

// edEncode encodes points with one inversion for all (Montgomery's trick).
func edEncode(points []edwards25519.Point) [][edPointSize]byte {
	before, product := make([]field.Element, len(points)), new(field.Element).One()
	for i := range points {
		_, _, z, _ := points[i].ExtendedCoordinates()
		product.Multiply(before[i].Set(product), z)
	}
	out, inverse := make([][edPointSize]byte, len(points)), product.Invert(product)
	for i := len(points) - 1; i >= 0; i-- {
		x, y, z, _ := points[i].ExtendedCoordinates()
		zInverse := before[i].Multiply(&before[i], inverse)
		out[i] = edEncodeAffine(x.Multiply(x, zInverse), y.Multiply(y, zInverse))
		inverse.Multiply(inverse, z)
	}
	return out
}

func edEncodeAffine(x, y *field.Element) [edPointSize]byte {
	out := [edPointSize]byte(y.Bytes())
	out[edPointSize-1] |= byte(x.IsNegative() << 7)
	return out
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

// edScalar widens a short little-endian number.
func edScalar(c []byte) *edwards25519.Scalar {
	var wide [scalarSize]byte
	copy(wide[:], c)
	return must(new(edwards25519.Scalar).SetCanonicalBytes(wide[:]))
}

// edOutput hashes the encoding of gamma times the cofactor.
func edOutput(cleared []byte) Output {
	digest := sha512.Sum512(frame(make([]byte, 0, frameSize), edSuite, domainOutput, cleared))
	return Output(digest[:])
}
