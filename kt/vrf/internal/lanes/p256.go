//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import (
	"crypto/elliptic"
	"encoding/binary"
	"math/big"
	"sync"
)

// P256 returns NIST P-256. A candidate is the x of a point whose y is even, and a scalar is big-endian.
var P256 = sync.OnceValue(func() *Curve {
	params := elliptic.P256().Params()
	f := newField(params.P, p256Radix, 5*p256Radix, p256Mul, p256Square)
	c := &jacobian{field: f, b: f.constant(params.B), three: f.constant(big.NewInt(3))}
	c.root = new(big.Int).Rsh(new(big.Int).Add(params.P, big.NewInt(1)), 2)
	return newCurve(Curve{field: f, formulas: c, scalar: bigEndian, order: toNumber(params.N)}, params.Gx, params.Gy)
})

// jacobian has the usual formulas for a curve whose a is -3. A point is (X/Z², Y/Z³). The magnitudes of
// X, Y and Z are at most 4, 3 and 1, and that of a factor at most 5.
//
// The addition is wrong for two points with the same x. But it then gives Z = 0, which every later
// step keeps, so that the error cannot go unnoticed.
type jacobian struct {
	b, three element
	*field
	root *big.Int // the exponent (p + 1)/4
}

func (*jacobian) double(p *point, times int, s *scratch) {
	for range times {
		p256Square(&s.a, &p.z)
		p256Square(&s.b, &p.y)
		for i := range s.a {
			x, y, zz, yy := load(&p.x[i]), load(&p.y[i]), load(&s.a[i]), load(&s.b[i])
			y.Add(y).Store(&s.c[i])
			x.Sub(zz).Store(&s.d[i])
			x.Add(zz).Store(&s.e[i])
			yy.ShiftAllLeft(1).Store(&s.f[i])
			yy.ShiftAllLeft(2).Store(&s.g[i])
		}
		p256Mul(&s.d, &s.d, &s.e)
		p256Mul(&s.g, &s.g, &p.x) // 4XY²
		for i := range s.d {
			d := load(&s.d[i])
			d.Add(d).Add(d).Store(&s.d[i]) // the slope, 3(X² - Z⁴)
		}
		p256Square(&p.x, &s.d)
		p256Square(&s.f, &s.f) // 4Y⁴
		for i := range s.g {
			g := load(&s.g[i])
			x := load(&p.x[i]).Sub(g.Add(g))
			x.Store(&p.x[i])
			g.Sub(x).Store(&s.g[i])
		}
		p256Mul(&p.y, &s.d, &s.g)
		p256Mul(&p.z, &p.z, &s.c)
		for i := range s.f {
			load(&p.y[i]).Sub(load(&s.f[i]).ShiftAllLeft(1)).Store(&p.y[i])
		}
	}
}

func (c *jacobian) add(p, q *point, s *scratch) {
	c.scale(&s.a, &s.b, q, &p.z, s)
	c.scale(&p.x, &p.y, p, &q.z, s)
	p256Mul(&p.z, &p.z, &q.z)
	c.addAlike(p, s)
}

func (c *jacobian) addAffine(p, q *point, s *scratch) {
	c.scale(&s.a, &s.b, q, &p.z, s)
	c.addAlike(p, s)
}

// scale sets x and y to p's X×z² and Y×z³.
func (*jacobian) scale(x, y *element, p *point, z *element, s *scratch) {
	p256Square(&s.h, z)
	p256Mul(y, &p.y, z)
	p256Mul(x, &p.x, &s.h)
	p256Mul(y, y, &s.h)
}

// addAlike adds to p the point with the same Z whose X and Y are s.a and s.b.
func (*jacobian) addAlike(p *point, s *scratch) {
	run, rise := &s.a, &s.b
	run.sub(run, &p.x)
	rise.sub(rise, &p.y)
	p256Square(&s.c, run)
	p256Square(&s.e, rise)
	p256Mul(&s.d, &s.c, run)
	p256Mul(&s.c, &s.c, &p.x)
	p256Mul(&s.f, &s.d, &p.y)
	for i := range s.c {
		c := load(&s.c[i])
		x := load(&s.e[i]).Sub(load(&s.d[i])).Sub(c.Add(c))
		x.Store(&p.x[i])
		c.Sub(x).Store(&s.c[i])
	}
	p256Mul(&p.y, rise, &s.c)
	p256Mul(&p.z, &p.z, run)
	p.y.sub(&p.y, &s.f)
}

func (*jacobian) negateWhere(m mask, p *point) { p.y.negateWhere(m) }

func (c *jacobian) toAffine(p *point, zInverse *element, s *scratch) {
	c.scale(&p.x, &p.y, p, zInverse, s)
}

func (c *jacobian) fromAffine(p *point) { p.z.set(&c.one) }

func (c *jacobian) encode(out *[Width]Encoding, p *point, s *scratch) {
	c.canonical(&s.c, &p.x, &s.a)
	c.canonical(&s.d, &p.y, &s.a)
	for lane := range out {
		out[lane][0] = 2 | byte(s.d[0][lane]&1)
		for i, word := range c.unpack(&s.c, lane) {
			binary.BigEndian.PutUint64(out[lane][1+8*(3-i):], word)
		}
	}
}

// decode takes y to be (x³ - 3x + b)^((p+1)/4), which is the root if there is one.
func (c *jacobian) decode(tries []try, roots []powers, s *scratch) {
	for i := range tries {
		t, p := &tries[i], &tries[i].point
		for lane := range Width {
			c.pack(&p.x, lane, bigEndian(t.candidates[lane][:]))
		}
		c.enter(&p.x).Store(&t.valid)
		p256Square(&s.a, &p.x)
		s.a.sub(&s.a, &c.three)
		p256Mul(&s.a, &s.a, &p.x)
		roots[i].runs[0].add(&s.a, &c.b)
	}
	c.raise(roots, c.root)
	for i := range tries {
		t, p := &tries[i], &tries[i].point
		p.y.set(&roots[i].result)
		p256Square(&s.c, &p.y)
		s.c.sub(&s.c, &roots[i].runs[0])
		t.require(c.isZero(&s.c, s))
		p.y.negateWhere(c.isOdd(&p.y, s))
		c.fromAffine(p)
	}
}
