package vrf

import (
	"bytes"
	"crypto/elliptic"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/nistec"
)

// FuzzMultiplications compares each of our multiplications with the curve library's.
func FuzzMultiplications(f *testing.F) {
	edMinusOne := new(edwards25519.Scalar).Negate(edScalar([]byte{1})).Bytes()
	for _, seed := range [][]byte{nil, {1}, {2}, edMinusOne, reversed(elliptic.P256().Params().N.Bytes())} {
		f.Add(seed)
	}
	for _, b := range []byte{0x0f, 0x10, 0x55, 0x80, 0xf0, 0xff} {
		f.Add(bytes.Repeat([]byte{b}, scalarSize))
	}
	edBase := edHashToCurve(nil, nil)
	p256Base, _ := p256HashToCurve(nil, nil)
	edTable, p256Table := newKeyTable(edBase), newKeyTable(p256Base)
	f.Fuzz(func(t *testing.T, in []byte) {
		var wide [64]byte
		copy(wide[:scalarSize], in)
		s, c := must(new(edwards25519.Scalar).SetUniformBytes(wide[:])), wide[:challengeSize]
		var (
			byBase    comb
			got, want edwards25519.Point
		)
		byBase.init(edBase)
		if byBase.multiply(&got, s); got.Equal(want.ScalarMult(s, edBase)) != 1 {
			t.Error("comb")
		}
		if edTable.addMultiple(got.Set(edIdentity), c); got.Equal(want.ScalarMult(edScalar(c), edBase)) != 1 {
			t.Error("ed25519 key table")
		}
		long, short := reversed(wide[:scalarSize]), append(make([]byte, scalarSize-challengeSize), reversed(c)...)
		sum := p256Mult(p256Base, long)
		p256Table.addMultiple(sum, c)
		expected := nistec.NewP256Point().Add(p256Mult(p256Base, long), p256Mult(p256Base, short))
		if sum.Equal(expected) != 1 || p256PublicSum(p256Base, long, p256Base, reversed(c)).Equal(expected) != 1 {
			t.Error("p256 key table or sum")
		}
	})
}
