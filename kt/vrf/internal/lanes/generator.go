//go:build goexperiment.simd && amd64 && !go1.27

package lanes

// The generator is the same in every lane, so its table has a different multiple in each. A scalar's signs are
// read seven at a time, and each such window has its own multiples. A multiplication then needs no doubling.
const (
	windowSigns = 7
	windows     = (scalarSigns + windowSigns - 1) / windowSigns
	scalarSigns = 256
)

// window holds the generator's odd multiples up to 127, times the weight of the window's first sign.
// Multiple 2j + 1 is in lane j%8 of element j/8.
type window struct{ x, y, t [combEntries]element }

// tabulate makes the windows of the point that is in every lane of w.h[0].
func (c *Curve) tabulate(w *workspace) *[windows]window {
	s, multiples, affine := &w.scratch, &w.combs[0][0], &w.combs[0][1]
	c.setPoint(&w.twice[0], &w.h[0])
	c.double(&w.twice[0], 1, s)
	for j := range combEntries * Width {
		c.copyPointLane(&multiples[j/Width], j%Width, &w.h[0], 0)
		c.add(&w.h[0], &w.twice[0], s)
	}
	all, points := new([windows]window), make([]*point, combEntries)
	for i := range all {
		for e := range points {
			points[e] = &affine[e]
			c.setPoint(&affine[e], &multiples[e])
			c.double(&multiples[e], windowSigns, s)
		}
		c.normalize(w, points) // none is the identity, since the order is a large prime
		for e, p := range points {
			all[i].x[e], all[i].y[e], all[i].t[e] = p.x, p.y, p.t
		}
	}
	return all
}

// multiplyGenerator sets out to the generator times each lane's scalar.
func (c *Curve) multiplyGenerator(w *workspace, out *point, k *signs) {
	c.readWindow(w, out, 0, k)
	c.fromAffine(out)
	c.addWindows(w, out, 1, k)
}

// addWindows adds to p the multiples of the generator that the scalars' windows stand for, from one on.
func (c *Curve) addWindows(w *workspace, p *point, first int, k *signs) {
	for i := first; i < windows; i++ {
		c.readWindow(w, &w.term, i, k)
		c.addAffine(p, &w.term, &w.scratch)
	}
}

// readWindow sets term to the multiple that the scalars' signs ask of one window. It loads every entry.
// With a plus as the last sign, 64 ± 32 ± … ± 1 is 2j + 1 for the j that has a bit for each other plus.
func (c *Curve) readWindow(w *workspace, term *point, i int, k *signs) {
	first := i * windowSigns
	last := min(first+windowSigns, scalarSigns) - 1
	negative := ^k.plus(last)
	var j [windowSigns - 1]mask
	for bit := range last - first {
		j[bit] = k.plus(first+bit) ^ negative
	}
	choose := func(out *element, from *[combEntries]element) {
		c.shuffle(&w.shuffled, from, j[0], j[1], j[2])
		c.pick(out, &w.shuffled, j[3], j[4], j[5])
	}
	choose(&term.x, &c.generator[i].x)
	choose(&term.y, &c.generator[i].y)
	if c.usesT {
		choose(&term.t, &c.generator[i].t)
	}
	c.negateWhere(negative, term)
}
