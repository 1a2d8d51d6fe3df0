package vrf

import (
	"bytes"
	"crypto/elliptic"
	"crypto/sha256"
	"slices"

	"filippo.io/bigmod"
	"filippo.io/nistec"
)

const (
	p256Suite     = 0x01
	p256PointSize = 33
)

var p256Order = must(bigmod.NewModulus(elliptic.P256().Params().N.Bytes()))

type p256Private struct {
	x      *bigmod.Nat
	secret [scalarSize]byte // x, big-endian
	public []byte
}

// NewP256 returns the private key with the given big-endian scalar, which must be above zero and
// below the group's order.
func NewP256(secret [32]byte) (PrivateKey, error) {
	x, ok := p256Scalar(secret[:])
	if !ok {
		return nil, ErrKey
	}
	return &p256Private{x, secret, p256BaseMult(secret[:]).BytesCompressed()}, nil
}

func (k *p256Private) Public() []byte { return bytes.Clone(k.public) }

func (k *p256Private) Output(input []byte) Output {
	h, _ := p256HashToCurve(k.public, input)
	return p256Output(p256Mult(h, k.secret[:]).BytesCompressed())
}

func (k *p256Private) provePortably(inputs [][]byte) []Evaluation {
	out := make([]Evaluation, len(inputs))
	for i, input := range inputs {
		out[i] = k.prove(input)
	}
	return out
}

func (k *p256Private) prove(input []byte) Evaluation {
	h, hBytes := p256HashToCurve(k.public, input)
	nonce := k.nonce(hBytes)
	nonceBytes := nonce.Bytes(p256Order)
	gamma := p256Mult(h, k.secret[:]).BytesCompressed()
	u, v := p256BaseMult(nonceBytes), p256Mult(h, nonceBytes)
	return k.respond(nonce, hBytes, gamma, u.BytesCompressed(), v.BytesCompressed())
}

// respond finishes a proof whose points are encoded.
func (k *p256Private) respond(nonce *bigmod.Nat, h, gamma, u, v []byte) Evaluation {
	c := p256Challenge(k.public, h, gamma, u, v)
	s := must(bigmod.NewNat().SetBytes(c[:], p256Order)).Mul(k.x, p256Order).Add(nonce, p256Order)
	return Evaluation{p256Output(gamma), slices.Concat(gamma, c[:], s.Bytes(p256Order))}
}

// nonce runs the generator of RFC 6979, section 3.2, on the message h.
func (k *p256Private) nonce(h []byte) *bigmod.Nat {
	digest := sha256.Sum256(h)
	reduced := must(bigmod.NewNat().SetOverflowingBytes(digest[:], p256Order)).Bytes(p256Order)
	var key hmacKey
	v := [sha256.Size]byte(bytes.Repeat([]byte{1}, sha256.Size))
	for round := range byte(2) {
		key = key.sum(v[:], []byte{round}, k.secret[:], reduced)
		v = key.sum(v[:])
	}
	for {
		v = key.sum(v[:])
		if nonce, ok := p256Scalar(v[:]); ok {
			return nonce
		}
		key = key.sum(v[:], []byte{0})
		v = key.sum(v[:])
	}
}

// hmacKey is a key of HMAC-SHA-256, as in RFC 2104. A nonce takes three keys, and with crypto/hmac, which allocates
// for each, it was a fifth of a proof's time.
type hmacKey [sha256.Size]byte

func (k *hmacKey) sum(parts ...[]byte) [sha256.Size]byte {
	inner := k.hashPadded(0x36, parts...)
	return k.hashPadded(0x5c, inner[:])
}

func (k *hmacKey) hashPadded(pad byte, parts ...[]byte) [sha256.Size]byte {
	message := make([]byte, sha256.BlockSize, frameSize)
	copy(message, k[:])
	for i := range message {
		message[i] ^= pad
	}
	for _, part := range parts {
		message = append(message, part...)
	}
	return sha256.Sum256(message)
}

type p256Public struct {
	inLanes laneKey //nolint:unused,nolintlint // only the vector code reads it
	encoded []byte
	negated func() *keyTable[nistec.P256Point, *nistec.P256Point]
}

// ParseP256 decodes a public key, which is a compressed point.
func ParseP256(public []byte) (PublicKey, error) {
	y, err := nistec.NewP256Point().SetBytes(public)
	if err != nil || len(public) != p256PointSize {
		return nil, ErrKey
	}
	return &p256Public{encoded: bytes.Clone(public), negated: lazyKeyTable(y.Negate(y))}, nil
}

func (k *p256Public) Verify(input, proof []byte) (Output, error) {
	if len(proof) != P256ProofSize {
		return Output{}, ErrProof
	}
	gammaBytes, c, s := splitProof(proof)
	gamma, err := nistec.NewP256Point().SetBytes(gammaBytes)
	if err != nil {
		return Output{}, ErrProof
	}
	if _, err := bigmod.NewNat().SetBytes(s, p256Order); err != nil {
		return Output{}, ErrProof
	}
	h, hBytes := p256HashToCurve(k.encoded, input)
	u := p256BaseMult(s)
	k.negated().addMultiple(u, reversed(c))
	v := p256PublicSum(h, s, gamma.Negate(gamma), c)
	if p256Challenge(k.encoded, hBytes, gammaBytes, u.BytesCompressed(), v.BytesCompressed()) != [challengeSize]byte(c) {
		return Output{}, ErrProof
	}
	return p256Output(gammaBytes), nil
}

// p256Scalar decodes b, and reports whether it is above zero and below the group's order.
func p256Scalar(b []byte) (*bigmod.Nat, bool) {
	n, err := bigmod.NewNat().SetBytes(b, p256Order)
	return n, err == nil && n.IsZero() == 0
}

func p256Mult(p *nistec.P256Point, scalar []byte) *nistec.P256Point {
	return must(nistec.NewP256Point().ScalarMult(p, scalar))
}

func p256BaseMult(scalar []byte) *nistec.P256Point {
	return must(nistec.NewP256Point().ScalarBaseMult(scalar))
}

// p256HashToCurve returns the point for an input, and its encoding.
func p256HashToCurve(public, input []byte) (*nistec.P256Point, []byte) {
	h, encoded := nistec.NewP256Point(), [p256PointSize]byte{0x02}
	hashToCurve(p256Suite, public, input, func(message []byte) bool {
		*(*[sha256.Size]byte)(encoded[1:]) = sha256.Sum256(message)
		_, err := h.SetBytes(encoded[:])
		return err == nil
	})
	return h, encoded[:]
}

func p256Challenge(points ...[]byte) [challengeSize]byte {
	digest := sha256.Sum256(frame(make([]byte, 0, frameSize), p256Suite, domainChallenge, points...))
	return [challengeSize]byte(digest[:])
}

func p256Output(gamma []byte) Output {
	return sha256.Sum256(frame(make([]byte, 0, frameSize), p256Suite, domainOutput, gamma))
}
