package vrf

import (
	"encoding/binary"
	"slices"
	"sync"

	"filippo.io/nistec"
)

// Multiplications for checking a proof. All their inputs are public, and none is constant-time.

// point is what the two curve libraries share.
type point[P any] interface {
	*P
	Set(p *P) *P
	Add(p, q *P) *P
	Double(p *P) *P
}

// keyTable multiplies a public key by challenges, with no doubling.
// Entry [i][d-1] is the key times d·16^i.
type keyTable[P any, G point[P]] [2 * challengeSize][15]P

func newKeyTable[P any, G point[P]](key *P) *keyTable[P, G] {
	t, unit := new(keyTable[P, G]), G(new(P)).Set(key)
	for i := range t {
		G(&t[i][0]).Set(unit)
		for d := 1; d < len(t[i]); d++ {
			G(&t[i][d]).Add(&t[i][d-1], unit)
		}
		G(unit).Double(&t[i][7])
	}
	return t
}

// lazyKeyTable builds the table for the first proof, since many keys are parsed only to be validated.
func lazyKeyTable[P any, G point[P]](key *P) func() *keyTable[P, G] {
	return sync.OnceValue(func() *keyTable[P, G] { return newKeyTable[P, G](key) })
}

// addMultiple adds the key times a little-endian challenge to sum.
func (t *keyTable[P, G]) addMultiple(sum *P, c []byte) {
	for i := range t {
		if d := c[i/2] >> (i % 2 * 4) & 15; d != 0 {
			G(sum).Add(sum, &t[i][d-1])
		}
	}
}

// p256PublicSum returns a·p + b·q for big-endian scalars, with one run of doublings for both.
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
