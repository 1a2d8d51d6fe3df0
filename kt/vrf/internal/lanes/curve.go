//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import "math/big"

// Encoding is a compressed point. That of Ed25519 leaves the last byte unused.
type Encoding [33]byte

// point is eight points. What the coordinates mean is up to the curve's formulas.
type point struct{ x, y, z, t element }

func (f *field) setPoint(p, q *point) {
	f.set(&p.x, &q.x)
	f.set(&p.y, &q.y)
	f.set(&p.z, &q.z)
	f.set(&p.t, &q.t)
}

func (f *field) copyPointLane(p *point, lane int, q *point, from int) {
	f.copyLane(&p.x, lane, &q.x, from)
	f.copyLane(&p.y, lane, &q.y, from)
	f.copyLane(&p.z, lane, &q.z, from)
	f.copyLane(&p.t, lane, &q.t, from)
}

// scratch holds the formulas' temporaries, since Go does not align the stack to a register's size.
type scratch struct{ a, b, c, d, e, f, g, h element }

// try is eight candidates for a point, and the points that the valid ones give.
type try struct {
	point      point
	candidates [Width][32]byte
	valid      mask
	_          [63]byte // so that the next starts on a cache line
}

// formulas are one curve's operations. Each leaves its result in p. An affine point's z is not read.
type formulas interface {
	double(p *point, times int, s *scratch)
	add(p, q *point, s *scratch)
	addAffine(p, q *point, s *scratch) // q is affine
	negateWhere(m mask, p *point)
	toAffine(p *point, zInverse *element, s *scratch)
	fromAffine(p *point)
	encode(out *[Width]Encoding, p *point) // p is affine
	// decode sets the point of each valid candidate, with Z = 1. Other lanes get coordinates that mean nothing.
	decode(tries []try, roots []powers, s *scratch)
	// candidate returns what decode takes for an encoded point, and whether decode then gives the point's negation.
	candidate(e *Encoding) (_ [32]byte, negated bool)
}

// Curve is a group of prime order. It is safe for concurrent use.
type Curve struct {
	*field
	formulas
	scalar       func([]byte) number
	order        number
	cofactorBits int
	usesT        bool
	generator    *[windows]window
}

func newCurve(c Curve, x, y *big.Int) *Curve {
	w := new(workspace)
	w.h[0] = point{x: c.constant(x), y: c.constant(y)}
	c.fromAffine(&w.h[0])
	c.generator = c.tabulate(w)
	return &c
}

// normalize makes points affine with one inversion for all (Montgomery's trick). It fails if any
// lane of any of them has Z = 0.
func (c *Curve) normalize(w *workspace, points []*point) bool {
	product, s := &w.roots[0].runs[0], &w.scratch
	c.set(product, &c.one)
	for i, p := range points {
		c.set(&w.before[i], product)
		c.mul(product, product, &p.z)
	}
	zero := c.isZero(product)
	c.raise(w.roots[:1], c.inverse)
	inverse := &w.roots[0].result
	for i := len(points) - 1; i >= 0; i-- {
		c.mul(&w.before[i], &w.before[i], inverse)
		c.mul(inverse, inverse, &points[i].z)
		c.toAffine(points[i], &w.before[i], s)
	}
	return zero == 0
}
