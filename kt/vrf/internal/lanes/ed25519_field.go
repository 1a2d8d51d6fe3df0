//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import "simd/archsimd"

// The field of 2^255 - 19 has limbs of 51 bits.
const edRadix = 51

var (
	edMask     = repeat[int64](1<<edRadix - 1)
	edScale    = repeat(1.0 / (1 << edRadix))
	edNineteen = newConstant(19, 1)
)

// edMul sets out to a×b. The product of their magnitudes, M, must be at most 16. The limbs of the
// result are within 2^17 of the range from 0 to 2^51.
//
// A column is at most 77M×2^102, and is rounded at most eight times, so its rest is at most 154M×2^51.
// What the column below carries into it is at most 95M×2^51. Their sum is under 2^63.
func edMul(out, a, b *element) {
	scale, nineteen := archsimd.LoadFloat64x8(&edScale), edNineteen.load()
	a0, b0 := widen(load(&a[0])), widen(load(&b[0])).scaled(scale)
	a1, b1 := widen(load(&a[1])), widen(load(&b[1])).scaled(scale)
	a2, b2 := widen(load(&a[2])), widen(load(&b[2])).scaled(scale)
	a3, b3 := widen(load(&a[3])), widen(load(&b[3])).scaled(scale)
	a4, b4 := widen(load(&a[4])), widen(load(&b[4])).scaled(scale)

	// A limb of b is multiplied by 19 from the column on in which it wraps around.
	r4, h4 := a0.times(b4).plus(a1, b3).plus(a2, b2).plus(a3, b1).plus(a4, b0).split(edRadix)
	b4 = b4.times(nineteen)
	r3, h3 := a0.times(b3).plus(a1, b2).plus(a2, b1).plus(a3, b0).plus(a4, b4).split(edRadix)
	r4, b3 = r4.Add(h3), b3.times(nineteen)
	r2, h2 := a0.times(b2).plus(a1, b1).plus(a2, b0).plus(a3, b4).plus(a4, b3).split(edRadix)
	r3, b2 = r3.Add(h2), b2.times(nineteen)
	r1, h1 := a0.times(b1).plus(a1, b0).plus(a2, b4).plus(a3, b3).plus(a4, b2).split(edRadix)
	r2, b1 = r2.Add(h1), b1.times(nineteen)
	r0, h0 := a0.times(b0).plus(a1, b4).plus(a2, b3).plus(a3, b2).plus(a4, b1).split(edRadix)
	edCarry(out, r0.Add(h4.Mul(nineteen.low)), r1.Add(h0), r2, r3, r4)
}

// edSquare is edMul of a by itself, in 15 products for 25.
func edSquare(out, a *element) {
	scale, nineteen := archsimd.LoadFloat64x8(&edScale), edNineteen.load()
	a0, a1, a2, a3, a4 := widen(load(&a[0])), widen(load(&a[1])), widen(load(&a[2])), widen(load(&a[3])), widen(load(&a[4]))
	s0, s1, s2 := a0.scaled(scale), a1.scaled(scale), a2.scaled(scale)
	twice0, twice1, wrap := s0.twice(), s1.twice(), nineteen.scaled(scale)
	wrapped3, wrapped4 := a3.times(wrap), a4.times(wrap)
	twiceWrapped4 := wrapped4.twice()

	r4, h4 := s2.times(a2).plus(twice0, a4).plus(twice1, a3).split(edRadix)
	r3, h3 := twice0.times(a3).plus(twice1, a2).plus(wrapped4, a4).split(edRadix)
	r2, h2 := s1.times(a1).plus(twice0, a2).plus(twiceWrapped4, a3).split(edRadix)
	r1, h1 := twice0.times(a1).plus(wrapped3, a3).plus(twiceWrapped4, a2).split(edRadix)
	r0, h0 := s0.times(a0).plus(wrapped3.twice(), a2).plus(twiceWrapped4, a1).split(edRadix)
	edCarry(out, r0.Add(h4.Mul(nineteen.low)), r1.Add(h0), r2.Add(h1), r3.Add(h2), r4.Add(h3))
}

func edCarry(out *element, l0, l1, l2, l3, l4 ints) {
	m := load(&edMask)
	out.store(
		l0.And(m).Add(l4.ShiftAllRight(edRadix).Mul(load(&edNineteen.low))),
		l1.And(m).Add(l0.ShiftAllRight(edRadix)),
		l2.And(m).Add(l1.ShiftAllRight(edRadix)),
		l3.And(m).Add(l2.ShiftAllRight(edRadix)),
		l4.And(m).Add(l3.ShiftAllRight(edRadix)))
}
