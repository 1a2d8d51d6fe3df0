//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import "simd/archsimd"

// The field of p = 2^256 - 2^224 + 2^192 + 2^96 - 1 has four limbs of 52 bits and one of 48. An element
// is kept multiplied by 2^260, which is Montgomery's form.
const (
	p256Radix   = 52
	p256TopBits = 48
)

var (
	p256Mask    = repeat[int64](1<<p256Radix - 1)
	p256TopMask = repeat[int64](1<<p256TopBits - 1)
	p256Scale   = repeat(1.0 / (1 << p256Radix))

	// The limbs of p + 1. The other two are zero.
	p256Limb1 = newConstant(1<<44, 1.0/(1<<p256Radix))
	p256Limb3 = newConstant(1<<36, 1.0/(1<<p256Radix))
	p256Limb4 = newConstant(1<<48-1<<16, 1.0/(1<<p256Radix))
)

// p256Mul sets out to a×b/2^260. The product of their magnitudes, M, must be at most 32. The limbs of
// the result are within 2^47 of the range from 0 to 2^52, and the last within 2^19 of that from 0 to 2^48.
//
// A column is under 6M×2^104, and is rounded at most ten times, so its rest is under 30M×2^52. What
// the column below carries into it is under 7M×2^52. Their sum is under 2^63.
func p256Mul(out, a, b *element) {
	scale := archsimd.LoadFloat64x8(&p256Scale)
	a0, b0 := widen(load(&a[0])), widen(load(&b[0])).scaled(scale)
	a1, b1 := widen(load(&a[1])), widen(load(&b[1])).scaled(scale)
	a2, b2 := widen(load(&a[2])), widen(load(&b[2])).scaled(scale)
	a3, b3 := widen(load(&a[3])), widen(load(&b[3])).scaled(scale)
	a4, b4 := widen(load(&a[4])), widen(load(&b[4])).scaled(scale)
	c0 := a0.times(b0)
	c1 := a0.times(b1).plus(a1, b0)
	c2 := a0.times(b2).plus(a1, b1).plus(a2, b0)
	c3 := a0.times(b3).plus(a1, b2).plus(a2, b1).plus(a3, b0)
	c4 := a0.times(b4).plus(a1, b3).plus(a2, b2).plus(a3, b1).plus(a4, b0)
	c5 := a1.times(b4).plus(a2, b3).plus(a3, b2).plus(a4, b1)
	c6 := a2.times(b4).plus(a3, b3).plus(a4, b2)
	c7 := a3.times(b4).plus(a4, b3)
	c8 := a4.times(b4)

	// Since p is -1 modulo 2^52, adding m×p clears a limb that holds m, and adds m×(p+1) to those above.
	p1, p3, p4 := p256Limb1.load(), p256Limb3.load(), p256Limb4.load()
	m, carry := p256Limb(c0, ints{})
	c1, c3, c4 = c1.plus(m, p1), c3.plus(m, p3), c4.plus(m, p4)
	m, carry = p256Limb(c1, carry)
	c2, c4, c5 = c2.plus(m, p1), c4.plus(m, p3), c5.plus(m, p4)
	m, carry = p256Limb(c2, carry)
	c3, c5, c6 = c3.plus(m, p1), c5.plus(m, p3), c6.plus(m, p4)
	m, carry = p256Limb(c3, carry)
	c4, c6, c7 = c4.plus(m, p1), c6.plus(m, p3), c7.plus(m, p4)
	m, carry = p256Limb(c4, carry)
	c5, c7, c8 = c5.plus(m, p1), c7.plus(m, p3), c8.plus(m, p4)

	l0, carry := p256Limb(c5, carry)
	l1, carry := p256Limb(c6, carry)
	l2, carry := p256Limb(c7, carry)
	l3, l4 := p256Limb(c8, carry)

	// The result is under 4×2^256 in size, and 2^256 is 2^224 - 2^192 - 2^96 + 1.
	over := l4.ShiftAllRight(p256TopBits)
	out.store(l0.low.Add(over), l1.low.Sub(over.ShiftAllLeft(44)), l2.low, l3.low.Sub(over.ShiftAllLeft(36)),
		l4.And(load(&p256TopMask)).Add(over.ShiftAllLeft(16)))
}

// p256Limb returns the low 52 bits of a column and a carry, and the carry into the next column.
func p256Limb(column wide, carry ints) (wide, ints) {
	high := column.near.ConvertToInt64()
	sum := column.low.Add(carry)
	return widen(sum.And(load(&p256Mask))), high.Add(sum.Sub(high.ShiftAllLeft(p256Radix)).ShiftAllRight(p256Radix))
}

func p256Square(out, a *element) { p256Mul(out, a, a) }
