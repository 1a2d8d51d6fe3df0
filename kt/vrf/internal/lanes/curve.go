//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import (
	"math/big"

	"simd/archsimd"
)

// Supported reports whether the processor can run this package. Nothing else may be called if not.
func Supported() bool { return archsimd.X86.AVX512() }

// Encoding is a compressed point. That of Ed25519 leaves the last byte unused.
type Encoding [33]byte

// point is eight points. What the coordinates mean is up to the curve's formulas.
type point struct{ x, y, z, t element }

func (p *point) set(q *point) {
	p.x.set(&q.x)
	p.y.set(&q.y)
	p.z.set(&q.z)
	p.t.set(&q.t)
}

func (p *point) setLane(lane int, q *point, from int) {
	p.x.setLane(lane, &q.x, from)
	p.y.setLane(lane, &q.y, from)
	p.z.setLane(lane, &q.z, from)
	p.t.setLane(lane, &q.t, from)
}

// scratch holds the formulas' temporaries, since Go does not align the stack to a register's size.
type scratch struct{ a, b, c, d, e, f, g, h element }

// try is eight candidates for a point, and the points that the valid ones give.
type try struct {
	point      point
	valid      [Width]int64 // a mask
	candidates [Width][32]byte
}

func (t *try) require(m mask) { load(&t.valid).And(m).Store(&t.valid) }

// formulas are one curve's operations. Each leaves its result in p. An affine point's z is not read.
type formulas interface {
	double(p *point, times int, s *scratch)
	add(p, q *point, s *scratch)
	addAffine(p, q *point, s *scratch) // q is affine
	negateWhere(m mask, p *point)
	toAffine(p *point, zInverse *element, s *scratch)
	fromAffine(p *point)
	encode(out *[Width]Encoding, p *point, s *scratch) // p is affine
	decode(tries []try, roots []powers, s *scratch)
}

// Curve is a group of prime order. It is safe for concurrent use.
type Curve struct {
	*field
	formulas
	scalar       func([]byte) number
	order        number
	cofactorBits int
	usesT        bool
	generator    *comb
}

func newCurve(c Curve, x, y *big.Int) *Curve {
	w := new(workspace)
	w.h[0] = point{x: c.constant(x), y: c.constant(y)}
	c.fromAffine(&w.h[0])
	c.prepareCombs(w, 1)
	c.generator = new(w.combs[0])
	return &c
}

// normalize makes points affine with one inversion for all (Montgomery's trick). It fails if any
// lane of any of them has Z = 0.
func (c *Curve) normalize(w *workspace, points []*point) bool {
	product, s := &w.roots[0].runs[0], &w.scratch
	product.set(&c.one)
	for i, p := range points {
		w.before[i].set(product)
		c.mul(product, product, &p.z)
	}
	var zero [Width]int64
	c.isZero(product, s).Store(&zero)
	c.raise(w.roots[:1], c.inverse)
	inverse := &w.roots[0].result
	for i := len(points) - 1; i >= 0; i-- {
		c.mul(&w.before[i], &w.before[i], inverse)
		c.mul(inverse, inverse, &points[i].z)
		c.toAffine(points[i], &w.before[i], s)
	}
	return zero == [Width]int64{}
}
