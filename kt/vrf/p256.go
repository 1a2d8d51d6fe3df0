package vrf

import (
	"bytes"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/big"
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

func (k *p256Private) Prove(inputs ...[]byte) []Evaluation {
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
	var byH comb[nistec.P256Point, *nistec.P256Point]
	u, v := p256BaseMult(nonceBytes), nistec.NewP256Point()
	byH.init(h)
	byH.multiply(h, p256Signs(k.x))
	byH.multiply(v, p256Signs(nonce))
	gamma := h.BytesCompressed()
	c := p256Challenge(k.public, hBytes, gamma, u.BytesCompressed(), v.BytesCompressed())
	s := must(bigmod.NewNat().SetBytes(c[:], p256Order)).Mul(k.x, p256Order).Add(nonce, p256Order)
	return Evaluation{p256Output(gamma), slices.Concat(gamma, c[:], s.Bytes(p256Order))}
}

var (
	p256Half    = must(bigmod.NewNat().SetBytes(new(big.Int).ModInverse(big.NewInt(2), elliptic.P256().Params().N).Bytes(), p256Order))
	p256AllOnes = must(bigmod.NewNat().SetOverflowingBytes(allOnes(scalarSize), p256Order))
)

// p256Signs recodes a scalar for a comb.
func p256Signs(s *bigmod.Nat) []byte {
	return reversed(bigmod.NewNat().ExpandFor(p256Order).Add(s, p256Order).Add(p256AllOnes, p256Order).Mul(p256Half, p256Order).Bytes(p256Order))
}

// nonce runs the generator of RFC 6979, section 3.2, on the message h.
func (k *p256Private) nonce(h []byte) *bigmod.Nat {
	digest := sha256.Sum256(h)
	reduced := must(bigmod.NewNat().SetOverflowingBytes(digest[:], p256Order)).Bytes(p256Order)
	key, v := make([]byte, sha256.Size), bytes.Repeat([]byte{1}, sha256.Size)
	for round := range byte(2) {
		key = mac(key, v, []byte{round}, k.secret[:], reduced)
		v = mac(key, v)
	}
	for {
		v = mac(key, v)
		if nonce, ok := p256Scalar(v); ok {
			return nonce
		}
		key = mac(key, v, []byte{0})
		v = mac(key, v)
	}
}

func mac(key []byte, parts ...[]byte) []byte {
	m := hmac.New(sha256.New, key)
	for _, part := range parts {
		m.Write(part)
	}
	return m.Sum(nil)
}

type p256Public struct {
	encoded []byte
	negated *keyTable[nistec.P256Point, *nistec.P256Point]
}

// ParseP256 decodes a public key, which is a compressed point.
func ParseP256(public []byte) (PublicKey, error) {
	y, err := nistec.NewP256Point().SetBytes(public)
	if err != nil || len(public) != p256PointSize {
		return nil, ErrKey
	}
	return &p256Public{bytes.Clone(public), newKeyTable(y.Negate(y))}, nil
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
	k.negated.addMultiple(u, reversed(c))
	v := p256PublicSum(h, s, gamma.Negate(gamma), c)
	if p256Challenge(k.encoded, hBytes, gammaBytes, u.BytesCompressed(), v.BytesCompressed()) != [challengeSize]byte(c) {
		return Output{}, ErrProof
	}
	return p256Output(gammaBytes), nil
}

// p256PublicSum returns a·p + b·q for big-endian scalars, with one run of doublings for both.
// It is not constant-time.
func p256PublicSum(p *nistec.P256Point, a []byte, q *nistec.P256Point, b []byte) *nistec.P256Point {
	var (
		odd    [2][8]nistec.P256Point // the points times 1, 3, ..., 15
		digits = [2][257]int8{sparseDigits(a), sparseDigits(b)}
		term   nistec.P256Point
	)
	for i, base := range []*nistec.P256Point{p, q} {
		odd[i][0].Set(base)
		term.Double(base)
		for j := 1; j < len(odd[i]); j++ {
			odd[i][j].Add(&odd[i][j-1], &term)
		}
	}
	sum := nistec.NewP256Point()
	for bit := len(digits[0]) - 1; bit >= 0; bit-- {
		sum.Double(sum)
		for i := range digits {
			if d := digits[i][bit]; d > 0 {
				sum.Add(sum, &odd[i][d/2])
			} else if d < 0 {
				sum.Add(sum, term.Negate(&odd[i][-d/2]))
			}
		}
	}
	return sum
}

// sparseDigits writes a big-endian number of up to 256 bits as a sum of digits[i]·2^i, in which each
// digit is zero, or odd and between -15 and 15, and about one in six is not zero.
func sparseDigits(n []byte) (digits [257]int8) {
	var little [scalarSize + 2]byte
	copy(little[:], reversed(n))
	for bit, carry := 0, 0; bit < len(digits); bit++ {
		if window := int(binary.LittleEndian.Uint16(little[bit/8:])>>(bit%8)&31) + carry; window%2 == 1 {
			carry = window / 16
			digits[bit] = int8(window - 32*carry)
			bit += 4
		}
	}
	return digits
}

func reversed(b []byte) []byte {
	b = slices.Clone(b)
	slices.Reverse(b)
	return b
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
