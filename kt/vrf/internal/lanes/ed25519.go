//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import (
	"encoding/binary"
	"math/big"
	"sync"
)

// Ed25519 returns edwards25519. A candidate is a point's encoding, and a scalar is little-endian.
var Ed25519 = sync.OnceValue(func() *Curve {
	p := hex("7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed")
	d := hex("52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3")
	f := newField(p, edRadix, 0, edMul, edSquare)
	c := &edwards{field: f, d: f.constant(d), twiceD: f.constant(new(big.Int).Lsh(d, 1)), root: new(big.Int).Rsh(p, 3)}
	c.rootOfMinusOne = f.constant(new(big.Int).Exp(big.NewInt(2), new(big.Int).Rsh(p, 2), p))
	return newCurve(Curve{
		field: f, formulas: c, scalar: littleEndian, cofactorBits: edCofactorBits, usesT: true,
		order: toNumber(hex("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed")),
	}, hex("216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),
		hex("6666666666666666666666666666666666666666666666666666666666666658"))
})

const edCofactorBits = 3

// edwards has the complete formulas of RFC 8032, section 5.1.4. Every coordinate has magnitude 1, and
// no factor has more than 4. A point is (X/Z, Y/Z), with T = XY/Z. An affine point has t = 2dxy.
type edwards struct {
	d, twiceD, rootOfMinusOne element
	*field
	root *big.Int // the exponent (p - 5)/8
}

func (*edwards) double(p *point, times int, s *scratch) {
	for range times {
		s.e.add(&p.x, &p.y)
		edSquare(&s.a, &p.x)
		edSquare(&s.b, &p.y)
		edSquare(&s.c, &p.z)
		edSquare(&s.e, &s.e)
		for i := range s.a {
			a, b, c := load(&s.a[i]), load(&s.b[i]), load(&s.c[i])
			g, h := a.Sub(b), a.Add(b)
			g.Store(&s.g[i])
			h.Store(&s.h[i])
			g.Add(c).Add(c).Store(&s.f[i])
			h.Sub(load(&s.e[i])).Store(&s.e[i])
		}
		edMul(&p.y, &s.g, &s.h)
		edMul(&p.x, &s.e, &s.f)
		edMul(&p.z, &s.f, &s.g)
	}
	edMul(&p.t, &s.e, &s.h) // only an addition reads it
}

func (c *edwards) add(p, q *point, s *scratch) {
	edMul(&p.t, &p.t, &c.twiceD)
	edMul(&p.z, &p.z, &q.z)
	c.addAffine(p, q, s)
}

func (*edwards) addAffine(p, q *point, s *scratch) {
	for i := range s.a {
		x1, y1, x2, y2 := load(&p.x[i]), load(&p.y[i]), load(&q.x[i]), load(&q.y[i])
		y1.Sub(x1).Store(&s.a[i])
		y1.Add(x1).Store(&s.b[i])
		y2.Sub(x2).Store(&s.e[i])
		y2.Add(x2).Store(&s.f[i])
	}
	edMul(&s.c, &p.t, &q.t)
	edMul(&s.a, &s.a, &s.e)
	edMul(&s.b, &s.b, &s.f)
	for i := range s.a {
		a, b, c, z := load(&s.a[i]), load(&s.b[i]), load(&s.c[i]), load(&p.z[i])
		z.Add(z).Sub(c).Store(&s.f[i])
		z.Add(z).Add(c).Store(&s.g[i])
		b.Sub(a).Store(&s.e[i])
		b.Add(a).Store(&s.h[i])
	}
	edMul(&p.z, &s.f, &s.g)
	edMul(&p.x, &s.e, &s.f)
	edMul(&p.y, &s.g, &s.h)
	edMul(&p.t, &s.e, &s.h)
}

func (*edwards) negateWhere(m mask, p *point) {
	p.x.negateWhere(m)
	p.t.negateWhere(m)
}

func (c *edwards) toAffine(p *point, zInverse *element, _ *scratch) {
	edMul(&p.t, &p.t, &c.twiceD)
	edMul(&p.x, &p.x, zInverse)
	edMul(&p.y, &p.y, zInverse)
	edMul(&p.t, &p.t, zInverse)
}

func (c *edwards) fromAffine(p *point) {
	p.z.set(&c.one)
	edMul(&p.t, &p.x, &p.y)
}

func (c *edwards) encode(out *[Width]Encoding, p *point, s *scratch) {
	c.canonical(&s.c, &p.x, &s.a)
	c.canonical(&s.d, &p.y, &s.a)
	for lane := range out {
		y := c.unpack(&s.d, lane)
		y[3] |= uint64(s.c[0][lane]) << 63
		for i, word := range y {
			binary.LittleEndian.PutUint64(out[lane][8*i:], word)
		}
	}
}

// decode follows RFC 8032, section 5.1.3, and clears the cofactor. With u = y² - 1 and v = dy² + 1,
// x is u(uv)^((p-5)/8), or that times the root of -1. Until x is known, z and t hold u and v.
func (c *edwards) decode(tries []try, roots []powers, s *scratch) {
	for i := range tries {
		t, p := &tries[i], &tries[i].point
		for lane := range Width {
			y := littleEndian(t.candidates[lane][:])
			y[3] &^= 1 << 63
			c.pack(&p.y, lane, y)
		}
		c.enter(&p.y).Store(&t.valid)
		edSquare(&s.a, &p.y)
		p.z.sub(&s.a, &c.one)
		edMul(&s.a, &s.a, &c.d)
		p.t.add(&s.a, &c.one)
		edMul(&roots[i].runs[0], &p.z, &p.t)
	}
	c.raise(roots, c.root)
	for i := range tries {
		c.solve(&tries[i], &roots[i].result, s)
	}
}

func (c *edwards) solve(t *try, power *element, s *scratch) {
	p := &t.point
	edMul(&p.x, &p.z, power)
	edSquare(&s.c, &p.x)
	edMul(&s.c, &s.c, &p.t)
	s.d.sub(&s.c, &p.z)
	s.e.add(&s.c, &p.z)
	right, negated := c.isZero(&s.d, s), c.isZero(&s.e, s)
	edMul(&s.c, &p.x, &c.rootOfMinusOne)
	p.x.setWhere(negated, &s.c)

	var odd [Width]int64
	for lane := range odd {
		odd[lane] = -int64(t.candidates[lane][31] >> 7)
	}
	p.x.negateWhere(c.isOdd(&p.x, s).Xor(load(&odd)))
	p.z.set(&c.one)
	c.double(p, edCofactorBits, s)
	t.require(right.Add(negated)) // both hold only if x is 0
	t.require(not(c.isZero(&p.x, s)))
}
