//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import (
	"unsafe"

	"simd/archsimd"
)

// avx2 is what both fields share in 256-bit registers, which have no 64-bit integer multiplication.
// An element is two halves of four lanes. Each has six limbs, which are whole numbers in floating point.
// At magnitude 1 a limb is about half its base at most, either way.
//
// Every operation is exact but one: adding a large constant rounds a sum to a multiple of the base.
// A fused multiply-add then recovers exactly what that rounding lost.
type avx2 struct{}

type (
	floats = archsimd.Float64x4
	half   [maxLimbs][Width / 2]float64
)

func (e *element) halves() *[2]half { return (*[2]half)(unsafe.Pointer(e)) }

func load4(v *[4]float64) floats { return archsimd.LoadFloat64x4(v) }

func repeat4(x float64) [4]float64 { return [4]float64{x, x, x, x} }

func (h *half) store(l0, l1, l2, l3, l4, l5 floats) {
	l0.Store(&h[0])
	l1.Store(&h[1])
	l2.Store(&h[2])
	l3.Store(&h[3])
	l4.Store(&h[4])
	l5.Store(&h[5])
}

// base holds the constants for limbs of some number of bits.
type base struct {
	// Sums with rounder, which is 1.5×2^52 bases, are multiples of the base. That holds for whatever is
	// within 2^51 bases of zero.
	rounder, inverse [4]float64
}

func newBase(bits uint) base {
	size := float64(int64(1) << bits)
	return base{repeat4(0x1.8p52 * size), repeat4(1 / size)}
}

// split returns a limb as the nearest multiple of the base, and the rest.
func split(limb, rounder floats) (high, low floats) {
	high = limb.Add(rounder).Sub(rounder)
	return high, limb.Sub(high)
}

// start begins a column of products with a×b. The column is exactly high + low, less the rounder.
func start(rounder, a, b floats) (high, low floats) {
	high = a.MulAdd(b, rounder)
	return high, a.MulAdd(b, rounder.Sub(high))
}

// plus adds a×b to a column.
func plus(high, low, a, b floats) (floats, floats) {
	next := a.MulAdd(b, high)
	return next, a.MulAdd(b, high.Sub(next)).Add(low)
}

// product3 multiplies two numbers of three limbs. Each limb of the result is a column's low part, and
// the high part of the one before.
func (z *base) product3(a0, a1, a2, b0, b1, b2 floats) (l0, l1, l2, l3, l4, l5 floats) {
	rounder, inverse := load4(&z.rounder), load4(&z.inverse)
	h0, l0 := start(rounder, a0, b0)
	h1, l1 := start(rounder, a0, b1)
	h1, l1 = plus(h1, l1, a1, b0)
	l1 = h0.Sub(rounder).MulAdd(inverse, l1)
	h2, l2 := start(rounder, a0, b2)
	h2, l2 = plus(h2, l2, a2, b0)
	h2, l2 = plus(h2, l2, a1, b1)
	l2 = h1.Sub(rounder).MulAdd(inverse, l2)
	h3, l3 := start(rounder, a1, b2)
	h3, l3 = plus(h3, l3, a2, b1)
	l3 = h2.Sub(rounder).MulAdd(inverse, l3)
	h4, l4 := start(rounder, a2, b2)
	return l0, l1, l2, l3, h3.Sub(rounder).MulAdd(inverse, l4), h4.Sub(rounder).Mul(inverse)
}

// square3 is product3 of a number by itself.
func (z *base) square3(a0, a1, a2 floats) (l0, l1, l2, l3, l4, l5 floats) {
	rounder, inverse, twice0 := load4(&z.rounder), load4(&z.inverse), a0.Add(a0)
	h0, l0 := start(rounder, a0, a0)
	h1, l1 := start(rounder, twice0, a1)
	l1 = h0.Sub(rounder).MulAdd(inverse, l1)
	h2, l2 := start(rounder, a1, a1)
	h2, l2 = plus(h2, l2, twice0, a2)
	l2 = h1.Sub(rounder).MulAdd(inverse, l2)
	h3, l3 := start(rounder, a1.Add(a1), a2)
	l3 = h2.Sub(rounder).MulAdd(inverse, l3)
	h4, l4 := start(rounder, a2, a2)
	return l0, l1, l2, l3, h3.Sub(rounder).MulAdd(inverse, l4), h4.Sub(rounder).Mul(inverse)
}

// reduction stores twelve limbs as six.
type reduction func(out *half, l0, l1, l2, l3, l4, l5, l6, l7, l8, l9, l10, l11 floats)

// product is Karatsuba's. If the factors' magnitudes multiply to M, a column of the middle product is
// about 3M bases squared at most, and a limb of the result under 6M + 8 bases.
func (z *base) product(out, x, y *element, reduce reduction) {
	for i := range 2 {
		a, b := &x.halves()[i], &y.halves()[i]
		l0, l1, l2, l3, l4, l5 := z.product3(load4(&a[0]), load4(&a[1]), load4(&a[2]), load4(&b[0]), load4(&b[1]), load4(&b[2]))
		h0, h1, h2, h3, h4, h5 := z.product3(load4(&a[3]), load4(&a[4]), load4(&a[5]), load4(&b[3]), load4(&b[4]), load4(&b[5]))
		d0, d1, d2 := l3.Sub(h0), l4.Sub(h1), l5.Sub(h2)
		m0, m1, m2, m3, m4, m5 := z.product3(
			load4(&a[0]).Add(load4(&a[3])), load4(&a[1]).Add(load4(&a[4])), load4(&a[2]).Add(load4(&a[5])),
			load4(&b[0]).Add(load4(&b[3])), load4(&b[1]).Add(load4(&b[4])), load4(&b[2]).Add(load4(&b[5])))
		reduce(&out.halves()[i], l0, l1, l2, m0.Sub(l0).Add(d0), m1.Sub(l1).Add(d1), m2.Sub(l2).Add(d2),
			m3.Sub(h3).Sub(d0), m4.Sub(h4).Sub(d1), m5.Sub(h5).Sub(d2), h3, h4, h5)
	}
}

// square is product of x by itself.
func (z *base) square(out, x *element, reduce reduction) {
	for i := range 2 {
		a := &x.halves()[i]
		l0, l1, l2, l3, l4, l5 := z.square3(load4(&a[0]), load4(&a[1]), load4(&a[2]))
		h0, h1, h2, h3, h4, h5 := z.square3(load4(&a[3]), load4(&a[4]), load4(&a[5]))
		d0, d1, d2 := l3.Sub(h0), l4.Sub(h1), l5.Sub(h2)
		m0, m1, m2, m3, m4, m5 := z.square3(load4(&a[0]).Add(load4(&a[3])), load4(&a[1]).Add(load4(&a[4])), load4(&a[2]).Add(load4(&a[5])))
		reduce(&out.halves()[i], l0, l1, l2, m0.Sub(l0).Add(d0), m1.Sub(l1).Add(d1), m2.Sub(l2).Add(d2),
			m3.Sub(h3).Sub(d0), m4.Sub(h4).Sub(d1), m5.Sub(h5).Sub(d2), h3, h4, h5)
	}
}

// multipliers spares combine a scalar conversion. Go compiles that to SSE, and on Zen 3 each switch between
// SSE and 256-bit instructions costs more than a multiplication.
var multipliers = [...][4]float64{repeat4(-2), repeat4(-1), repeat4(0), repeat4(1), repeat4(2)}

func (*avx2) combine(out, x *element, k int64, y *element) {
	times := load4(&multipliers[k+2])
	for i := range 2 {
		a, b := &x.halves()[i], &y.halves()[i]
		out.halves()[i].store(
			load4(&b[0]).MulAdd(times, load4(&a[0])),
			load4(&b[1]).MulAdd(times, load4(&a[1])),
			load4(&b[2]).MulAdd(times, load4(&a[2])),
			load4(&b[3]).MulAdd(times, load4(&a[3])),
			load4(&b[4]).MulAdd(times, load4(&a[4])),
			load4(&b[5]).MulAdd(times, load4(&a[5])))
	}
}

var laneBits = [2][4]int64{{1, 2, 4, 8}, {16, 32, 64, 128}}

// spreadHalf sets all bits of a mask's lanes in one half.
func spreadHalf(m mask, i int) archsimd.Int64x4 {
	bits := archsimd.LoadInt64x4(&laneBits[i])
	return archsimd.BroadcastInt64x4(int64(m)).And(bits).Equal(bits).ToInt64x4()
}

func (*avx2) negate(e *element, where mask) {
	for i := range 2 {
		sign, h := spreadHalf(where, i).ShiftAllLeft(63), &e.halves()[i]
		for j := range h {
			load4(&h[j]).AsInt64x4().Xor(sign).AsFloat64x4().Store(&h[j])
		}
	}
}

func (*avx2) pick(out *element, from *[8]element, m0, m1, m2 mask) {
	for i := range 2 {
		var l0, l1, l2, l3, l4, l5 archsimd.Int64x4
		for index := range from {
			bit := mask(index)
			m, h := spreadHalf((m0^(bit&1-1))&(m1^(bit>>1&1-1))&(m2^(bit>>2-1)), i), &from[index].halves()[i]
			l0, l1, l2 = l0.Add(load4(&h[0]).AsInt64x4().And(m)), l1.Add(load4(&h[1]).AsInt64x4().And(m)), l2.Add(load4(&h[2]).AsInt64x4().And(m))
			l3, l4, l5 = l3.Add(load4(&h[3]).AsInt64x4().And(m)), l4.Add(load4(&h[4]).AsInt64x4().And(m)), l5.Add(load4(&h[5]).AsInt64x4().And(m))
		}
		out.halves()[i].store(l0.AsFloat64x4(), l1.AsFloat64x4(), l2.AsFloat64x4(), l3.AsFloat64x4(), l4.AsFloat64x4(), l5.AsFloat64x4())
	}
}

// These registers permute only words of 32 bits. firstLane takes both of the first lane, and each bit of a lane's number adds a step.
var (
	firstLane = [4]int64{1 << 32, 1 << 32, 1 << 32, 1 << 32}
	laneStep  = [4]int64{2<<32 | 2, 2<<32 | 2, 2<<32 | 2, 2<<32 | 2}
)

func (*avx2) shuffle(out, from *[8]element, m0, m1, m2 mask) {
	for i := range 2 {
		step := archsimd.LoadInt64x4(&laneStep)
		by := archsimd.LoadInt64x4(&firstLane).Add(spreadHalf(m0, i).And(step)).Add(spreadHalf(m1, i).And(step.Add(step))).AsUint32x8()
		lower, upper := spreadHalf(^m2, i), spreadHalf(m2, i)
		for e := range from {
			in, h := from[e].halves(), &out[e].halves()[i]
			for j := range h {
				a, b := load4(&in[0][j]).AsUint32x8().Permute(by).AsInt64x4(), load4(&in[1][j]).AsUint32x8().Permute(by).AsInt64x4()
				a.And(lower).Add(b.And(upper)).AsFloat64x4().Store(&h[j])
			}
		}
	}
}

func (*avx2) lane(e *element, lane int) (l limbs) {
	for i := range l {
		l[i] = int64(e.halves()[lane/4][i][lane%4])
	}
	return l
}

func (*avx2) setLane(e *element, lane int, l limbs) {
	for i := range l {
		e.halves()[lane/4][i][lane%4] = float64(l[i])
	}
}
