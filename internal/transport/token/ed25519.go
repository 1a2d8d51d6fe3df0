package token

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
	"github.com/golang-jwt/jwt/v5"
)

// One key signs the tokens of millions of phones. With tables of its multiples and of the generator's, checking
// a signature takes 64 additions and no doubling. Nothing here is secret, so the time may vary.

// edKey is an Ed25519 key. Its table takes 640 KiB, and is made when a token first names it.
type edKey struct {
	encoded []byte
	point   *edwards25519.Point
	prepare sync.Once
	table   *multiples
}

func newEdKey(encoded []byte, point *edwards25519.Point) *edKey {
	return &edKey{encoded: encoded, point: point}
}

func (k *edKey) negated() *multiples {
	k.prepare.Do(func() { k.table = newMultiples(new(edwards25519.Point).Negate(k.point)) })
	return k.table
}

var generator = sync.OnceValue(func() *multiples { return newMultiples(edwards25519.NewGeneratorPoint()) })

// verify accepts exactly the signatures that crypto/ed25519 does.
func (k *edKey) verify(message, signature []byte) bool {
	if len(signature) != ed25519.SignatureSize {
		return false
	}
	r, s := signature[:32], signature[32:]
	if _, err := new(edwards25519.Scalar).SetCanonicalBytes(s); err != nil {
		return false
	}
	digest := sha512.Sum512(bytes.Join([][]byte{r, k.encoded, message}, nil))
	challenge, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:]) // which fails only for another length
	sum := edwards25519.NewIdentityPoint()
	generator().add(sum, s)
	k.negated().add(sum, challenge.Bytes())
	return bytes.Equal(sum.Bytes(), r)
}

// multiples holds (j+1) × 256^i times a point at [i][j].
type multiples [32][128]edwards25519.Point

func newMultiples(point *edwards25519.Point) *multiples {
	m, unit := new(multiples), *point
	for i := range m {
		m[i][0] = unit
		for j := 1; j < len(m[i]); j++ {
			m[i][j].Add(&m[i][j-1], &unit)
		}
		unit.Add(&m[i][127], &m[i][127])
	}
	return m
}

// add adds a multiple of the point to sum. The scalar is little-endian and reduced, so its last byte never carries.
func (m *multiples) add(sum *edwards25519.Point, scalar []byte) {
	carry := 0
	for i, b := range scalar {
		digit := int(b) + carry
		carry = (digit + 127) >> 8
		if digit -= carry << 8; digit > 0 {
			sum.Add(sum, &m[i][digit-1])
		} else if digit < 0 {
			sum.Subtract(sum, &m[i][-digit-1])
		}
	}
}

// edMethod is the signing method of either name in edAlgorithms.
type edMethod struct {
	jwt.SigningMethod
	name string
}

func init() {
	for _, name := range edAlgorithms {
		jwt.RegisterSigningMethod(name, func() jwt.SigningMethod { return edMethod{jwt.SigningMethodEdDSA, name} })
	}
}

func (m edMethod) Alg() string { return m.name }

func (m edMethod) Verify(signed string, signature []byte, key any) error {
	k, own := key.(*edKey)
	if !own {
		return m.SigningMethod.Verify(signed, signature, key)
	}
	if !k.verify([]byte(signed), signature) {
		return jwt.ErrEd25519Verification
	}
	return nil
}
