//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import (
	"crypto/elliptic"
	"encoding/binary"
	"math/big"
	"sync"
)

// P256 returns NIST P-256. A candidate is the x of a point whose y is even, and a scalar is big-endian.
var P256 = sync.OnceValue(func() *Curve { return newP256(fastest(&p256AVX512{}, &p256AVX2{})) })

func newP256(a arithmetic) *Curve {
	params := elliptic.P256().Params()
	f := newField(params.P, a)
	c := &jacobian{field: f, b: f.constant(params.B), three: f.constant(big.NewInt(3))}
	c.root = new(big.Int).Rsh(new(big.Int).Add(params.P, big.NewInt(1)), 2)
	return newCurve(Curve{field: f, formulas: c, scalar: bigEndian, order: toNumber(params.N)}, params.Gx, params.Gy)
}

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

func (c *jacobian) double(p *point, times int, s *scratch) {
	for range times {
		c.square(&s.a, &p.z)
		c.square(&s.b, &p.y)
		c.sum(&s.c, &p.y, &p.y)
		c.sub(&s.d, &p.x, &s.a)
		c.sum(&s.e, &p.x, &s.a)
		c.sum(&s.f, &s.b, &s.b)
		c.sum(&s.g, &s.f, &s.f)
		c.mul(&s.d, &s.d, &s.e)
		c.mul(&s.g, &s.g, &p.x)        // 4XY²
		c.combine(&s.d, &s.d, 2, &s.d) // the slope, 3(X² - Z⁴)
		c.square(&p.x, &s.d)
		c.square(&s.f, &s.f) // 4Y⁴
		c.combine(&p.x, &p.x, -2, &s.g)
		c.sub(&s.g, &s.g, &p.x)
		c.mul(&p.y, &s.d, &s.g)
		c.mul(&p.z, &p.z, &s.c)
		c.combine(&p.y, &p.y, -2, &s.f)
	}
}

func (c *jacobian) add(p, q *point, s *scratch) {
	c.scale(&s.a, &s.b, q, &p.z, s)
	c.scale(&p.x, &p.y, p, &q.z, s)
	c.mul(&p.z, &p.z, &q.z)
	c.addAlike(p, s)
}

func (c *jacobian) addAffine(p, q *point, s *scratch) {
	c.scale(&s.a, &s.b, q, &p.z, s)
	c.addAlike(p, s)
}

// scale sets x and y to p's X×z² and Y×z³.
func (c *jacobian) scale(x, y *element, p *point, z *element, s *scratch) {
	c.square(&s.h, z)
	c.mul(y, &p.y, z)
	c.mul(x, &p.x, &s.h)
	c.mul(y, y, &s.h)
}

// addAlike adds to p the point with the same Z whose X and Y are s.a and s.b.
func (c *jacobian) addAlike(p *point, s *scratch) {
	run, rise := &s.a, &s.b
	c.sub(run, run, &p.x)
	c.sub(rise, rise, &p.y)
	c.square(&s.c, run)
	c.square(&s.e, rise)
	c.mul(&s.d, &s.c, run)
	c.mul(&s.c, &s.c, &p.x)
	c.mul(&s.f, &s.d, &p.y)
	c.sub(&p.x, &s.e, &s.d)
	c.combine(&p.x, &p.x, -2, &s.c)
	c.sub(&s.c, &s.c, &p.x)
	c.mul(&p.y, rise, &s.c)
	c.mul(&p.z, &p.z, run)
	c.sub(&p.y, &p.y, &s.f)
}

func (c *jacobian) negateWhere(m mask, p *point) { c.negate(&p.y, m) }

func (c *jacobian) toAffine(p *point, zInverse *element, s *scratch) {
	c.scale(&p.x, &p.y, p, zInverse, s)
}

func (c *jacobian) fromAffine(p *point) { c.set(&p.z, &c.one) }

func (c *jacobian) encode(out *[Width]Encoding, p *point) {
	odd := c.isOdd(&p.y)
	for lane, x := range c.numbers(&p.x) {
		out[lane][0] = 2 | byte(odd>>lane&1)
		for i, word := range x {
			binary.BigEndian.PutUint64(out[lane][1+8*(3-i):], word)
		}
	}
}

func (*jacobian) candidate(e *Encoding) ([32]byte, bool) { return [32]byte(e[1:]), e[0]&1 == 1 }

// decode takes y to be (x³ - 3x + b)^((p+1)/4), which is the root if there is one.
func (c *jacobian) decode(tries []try, roots []powers, s *scratch) {
	for i := range tries {
		t, p := &tries[i], &tries[i].point
		var xs [Width]number
		for lane := range xs {
			xs[lane] = bigEndian(t.candidates[lane][:])
		}
		t.valid = c.enter(&p.x, &xs)
		c.square(&s.a, &p.x)
		c.sub(&s.a, &s.a, &c.three)
		c.mul(&s.a, &s.a, &p.x)
		c.sum(&roots[i].runs[0], &s.a, &c.b)
	}
	c.raise(roots, c.root)
	for i := range tries {
		t, p := &tries[i], &tries[i].point
		c.set(&p.y, &roots[i].result)
		c.square(&s.c, &p.y)
		c.sub(&s.c, &s.c, &roots[i].runs[0])
		t.valid &= c.isZero(&s.c)
		c.negate(&p.y, c.isOdd(&p.y))
		c.fromAffine(p)
	}
}
