//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import (
	"encoding/binary"
	"math/big"
	"sync"
)

// Ed25519 returns edwards25519. A candidate is a point's encoding, and a scalar is little-endian.
var Ed25519 = sync.OnceValue(func() *Curve { return newEd25519(fastest(&edAVX512{}, &edAVX2{})) })

func newEd25519(a arithmetic) *Curve {
	p := hex("7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed")
	d := hex("52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3")
	f := newField(p, a)
	c := &edwards{field: f, d: f.constant(d), twiceD: f.constant(new(big.Int).Lsh(d, 1)), root: new(big.Int).Rsh(p, 3)}
	c.rootOfMinusOne = f.constant(new(big.Int).Exp(big.NewInt(2), new(big.Int).Rsh(p, 2), p))
	return newCurve(Curve{
		field: f, formulas: c, scalar: littleEndian, cofactorBits: edCofactorBits, usesT: true,
		order: toNumber(hex("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed")),
	}, hex("216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),
		hex("6666666666666666666666666666666666666666666666666666666666666658"))
}

const edCofactorBits = 3

// edwards has the complete formulas of RFC 8032, section 5.1.4. Every coordinate has magnitude 1, and
// the greatest factors have 3 and 4. A point is (X/Z, Y/Z), with T = XY/Z. An affine point has t = 2dxy.
type edwards struct {
	d, twiceD, rootOfMinusOne element
	*field
	root *big.Int // the exponent (p - 5)/8
}

func (c *edwards) double(p *point, times int, s *scratch) {
	for range times {
		c.sum(&s.e, &p.x, &p.y)
		c.square(&s.a, &p.x)
		c.square(&s.b, &p.y)
		c.square(&s.c, &p.z)
		c.square(&s.e, &s.e)
		c.sub(&s.g, &s.a, &s.b)
		c.sum(&s.h, &s.a, &s.b)
		c.combine(&s.f, &s.g, 2, &s.c)
		c.sub(&s.e, &s.h, &s.e)
		c.mul(&p.y, &s.g, &s.h)
		c.mul(&p.x, &s.e, &s.f)
		c.mul(&p.z, &s.f, &s.g)
	}
	c.mul(&p.t, &s.e, &s.h) // only an addition reads it
}

func (c *edwards) add(p, q *point, s *scratch) {
	c.mul(&p.t, &p.t, &c.twiceD)
	c.mul(&p.z, &p.z, &q.z)
	c.addAffine(p, q, s)
}

func (c *edwards) addAffine(p, q *point, s *scratch) {
	c.sub(&s.a, &p.y, &p.x)
	c.sum(&s.b, &p.y, &p.x)
	c.sub(&s.e, &q.y, &q.x)
	c.sum(&s.f, &q.y, &q.x)
	c.sum(&s.d, &p.z, &p.z)
	c.mul(&s.c, &p.t, &q.t)
	c.mul(&s.a, &s.a, &s.e)
	c.mul(&s.b, &s.b, &s.f)
	c.sub(&s.f, &s.d, &s.c)
	c.sum(&s.g, &s.d, &s.c)
	c.sub(&s.e, &s.b, &s.a)
	c.sum(&s.h, &s.b, &s.a)
	c.mul(&p.z, &s.f, &s.g)
	c.mul(&p.x, &s.e, &s.f)
	c.mul(&p.y, &s.g, &s.h)
	c.mul(&p.t, &s.e, &s.h)
}

func (c *edwards) negateWhere(m mask, p *point) {
	c.negate(&p.x, m)
	c.negate(&p.t, m)
}

func (c *edwards) toAffine(p *point, zInverse *element, _ *scratch) {
	c.mul(&p.t, &p.t, &c.twiceD)
	c.mul(&p.x, &p.x, zInverse)
	c.mul(&p.y, &p.y, zInverse)
	c.mul(&p.t, &p.t, zInverse)
}

func (c *edwards) fromAffine(p *point) {
	c.set(&p.z, &c.one)
	c.mul(&p.t, &p.x, &p.y)
}

func (c *edwards) encode(out *[Width]Encoding, p *point) {
	xs := c.numbers(&p.x)
	for lane, y := range c.numbers(&p.y) {
		y[3] |= xs[lane][0] << 63
		for i, word := range y {
			binary.LittleEndian.PutUint64(out[lane][8*i:], word)
		}
	}
}

func (*edwards) candidate(e *Encoding) ([32]byte, bool) { return [32]byte(e[:]), false }

// decode follows RFC 8032, section 5.1.3, but lets an x of zero have either sign. With u = y² - 1 and v = dy² + 1,
// x is u(uv)^((p-5)/8), or that times the root of -1. Until x is known, z and t hold u and v.
func (c *edwards) decode(tries []try, roots []powers, s *scratch) {
	for i := range tries {
		t, p := &tries[i], &tries[i].point
		var ys [Width]number
		for lane := range ys {
			ys[lane] = littleEndian(t.candidates[lane][:])
			ys[lane][3] &^= 1 << 63
		}
		t.valid = c.enter(&p.y, &ys)
		c.square(&s.a, &p.y)
		c.sub(&p.z, &s.a, &c.one)
		c.mul(&s.a, &s.a, &c.d)
		c.sum(&p.t, &s.a, &c.one)
		c.mul(&roots[i].runs[0], &p.z, &p.t)
	}
	c.raise(roots, c.root)
	for i := range tries {
		c.solve(&tries[i], &roots[i].result, s)
	}
}

func (c *edwards) solve(t *try, power *element, s *scratch) {
	p := &t.point
	c.mul(&p.x, &p.z, power)
	c.square(&s.c, &p.x)
	c.mul(&s.c, &s.c, &p.t)
	c.sub(&s.d, &s.c, &p.z)
	c.sum(&s.e, &s.c, &p.z)
	right, negated := c.isZero(&s.d), c.isZero(&s.e)
	c.mul(&s.c, &p.x, &c.rootOfMinusOne)
	var odd mask
	for lane := range Width {
		if negated>>lane&1 == 1 {
			c.copyLane(&p.x, lane, &s.c, lane)
		}
		odd |= mask(t.candidates[lane][31]>>7) << lane
	}
	c.negate(&p.x, c.isOdd(&p.x)^odd)
	c.fromAffine(p)
	t.valid &= right | negated
}
