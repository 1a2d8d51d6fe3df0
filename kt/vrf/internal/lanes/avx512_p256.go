//go:build goexperiment.simd && amd64 && !go1.27

package lanes

// p256AVX512 is the field of p = 2^256 - 2^224 + 2^192 + 2^96 - 1, in four limbs of 52 bits and one of 48.
// An element is kept multiplied by 2^260, which is Montgomery's form.
type p256AVX512 struct{ avx512 }

func (*p256AVX512) shape() ([]uint, uint) { return []uint{0, 52, 104, 156, 208}, 260 }

const (
	p256Radix   = 52
	p256TopBits = 48
)

var (
	p256Mask    = repeat[int64](1<<p256Radix - 1)
	p256TopMask = repeat[int64](1<<p256TopBits - 1)
	p256Scale   = repeat(1.0 / (1 << p256Radix))
	p256TopLimb = repeat[int64](1<<48 - 1<<16) // of p
)

// mul takes factors whose magnitudes multiply to M, which may be up to 32. The limbs of
// the result are within 2^47 of the range from 0 to 2^52, and the last within 2^19 of that from 0 to 2^48.
//
// A column is under 5M×2^104, and each of its terms is rounded at most seven times, so the estimate leaves
// under 19M×2^52. The column below carries in under 6M×2^52, and the reduction 4×2^52. Their sum is under 2^62.
func (*p256AVX512) mul(out, a, b *element) {
	scale := loadFloats(&p256Scale)
	b0 := load(&b[0]).ConvertToFloat64().Mul(scale)
	b1 := load(&b[1]).ConvertToFloat64().Mul(scale)
	b2 := load(&b[2]).ConvertToFloat64().Mul(scale)
	b3 := load(&b[3]).ConvertToFloat64().Mul(scale)
	b4 := load(&b[4]).ConvertToFloat64().Mul(scale)
	x := load(&a[0]).ConvertToFloat64()
	c0, c1, c2, c3, c4 := x.Mul(b0), x.Mul(b1), x.Mul(b2), x.Mul(b3), x.Mul(b4)
	x = load(&a[1]).ConvertToFloat64()
	c1, c2, c3, c4, c5 := x.MulAdd(b0, c1), x.MulAdd(b1, c2), x.MulAdd(b2, c3), x.MulAdd(b3, c4), x.Mul(b4)
	x = load(&a[2]).ConvertToFloat64()
	c2, c3, c4, c5, c6 := x.MulAdd(b0, c2), x.MulAdd(b1, c3), x.MulAdd(b2, c4), x.MulAdd(b3, c5), x.Mul(b4)
	x = load(&a[3]).ConvertToFloat64()
	c3, c4, c5, c6, c7 := x.MulAdd(b0, c3), x.MulAdd(b1, c4), x.MulAdd(b2, c5), x.MulAdd(b3, c6), x.Mul(b4)
	x = load(&a[4]).ConvertToFloat64()
	c4, c5, c6, c7, c8 := x.MulAdd(b0, c4), x.MulAdd(b1, c5), x.MulAdd(b2, c6), x.MulAdd(b3, c7), x.Mul(b4)
	p256MulExactly(out, a, b, c0.ConvertToInt64(), c1.ConvertToInt64(), c2.ConvertToInt64(), c3.ConvertToInt64(),
		c4.ConvertToInt64(), c5.ConvertToInt64(), c6.ConvertToInt64(), c7.ConvertToInt64(), c8.ConvertToInt64())
}

func p256MulExactly(out, a, b *element, h0, h1, h2, h3, h4, h5, h6, h7, h8 ints) {
	c0, c1, c2, c3, c4 := p256Move(ints{}, h0), p256Move(h0, h1), p256Move(h1, h2), p256Move(h2, h3), p256Move(h3, h4)
	c5, c6, c7, c8 := p256Move(h4, h5), p256Move(h5, h6), p256Move(h6, h7), p256Move(h7, h8)
	b0, b1, b2, b3, b4 := load(&b[0]), load(&b[1]), load(&b[2]), load(&b[3]), load(&b[4])
	x := load(&a[0])
	c0, c1, c2, c3, c4 = c0.Add(x.Mul(b0)), c1.Add(x.Mul(b1)), c2.Add(x.Mul(b2)), c3.Add(x.Mul(b3)), c4.Add(x.Mul(b4))
	x = load(&a[1])
	c1, c2, c3, c4, c5 = c1.Add(x.Mul(b0)), c2.Add(x.Mul(b1)), c3.Add(x.Mul(b2)), c4.Add(x.Mul(b3)), c5.Add(x.Mul(b4))
	x = load(&a[2])
	c2, c3, c4, c5, c6 = c2.Add(x.Mul(b0)), c3.Add(x.Mul(b1)), c4.Add(x.Mul(b2)), c5.Add(x.Mul(b3)), c6.Add(x.Mul(b4))
	x = load(&a[3])
	c3, c4, c5, c6, c7 = c3.Add(x.Mul(b0)), c4.Add(x.Mul(b1)), c5.Add(x.Mul(b2)), c6.Add(x.Mul(b3)), c7.Add(x.Mul(b4))
	x = load(&a[4])
	c4, c5, c6, c7, c8 = c4.Add(x.Mul(b0)), c5.Add(x.Mul(b1)), c6.Add(x.Mul(b2)), c7.Add(x.Mul(b3)), c8.Add(x.Mul(b4))
	p256Reduce(out, c0, c1, c2, c3, c4, c5, c6, c7, c8, h8)
}

// square is mul of a by itself, in 15 products for 25.
func (*p256AVX512) square(out, a *element) {
	scale := loadFloats(&p256Scale)
	a0 := load(&a[0]).ConvertToFloat64()
	a1 := load(&a[1]).ConvertToFloat64()
	a2 := load(&a[2]).ConvertToFloat64()
	a3 := load(&a[3]).ConvertToFloat64()
	a4 := load(&a[4]).ConvertToFloat64()
	x := a0.Mul(scale)
	twice := x.Add(x)
	c0, c1, c2, c3, c4 := x.Mul(a0), twice.Mul(a1), twice.Mul(a2), twice.Mul(a3), twice.Mul(a4)
	x = a1.Mul(scale)
	twice = x.Add(x)
	c2, c3, c4, c5 := x.MulAdd(a1, c2), twice.MulAdd(a2, c3), twice.MulAdd(a3, c4), twice.Mul(a4)
	x = a2.Mul(scale)
	twice = x.Add(x)
	c4, c5, c6 := x.MulAdd(a2, c4), twice.MulAdd(a3, c5), twice.Mul(a4)
	x = a3.Mul(scale)
	c6, c7, c8 := x.MulAdd(a3, c6), x.Add(x).Mul(a4), a4.Mul(scale).Mul(a4)
	p256SquareExactly(out, a, c0.ConvertToInt64(), c1.ConvertToInt64(), c2.ConvertToInt64(), c3.ConvertToInt64(),
		c4.ConvertToInt64(), c5.ConvertToInt64(), c6.ConvertToInt64(), c7.ConvertToInt64(), c8.ConvertToInt64())
}

func p256SquareExactly(out, a *element, h0, h1, h2, h3, h4, h5, h6, h7, h8 ints) {
	c0, c1, c2, c3, c4 := p256Move(ints{}, h0), p256Move(h0, h1), p256Move(h1, h2), p256Move(h2, h3), p256Move(h3, h4)
	c5, c6, c7, c8 := p256Move(h4, h5), p256Move(h5, h6), p256Move(h6, h7), p256Move(h7, h8)
	a0, a1, a2, a3, a4 := load(&a[0]), load(&a[1]), load(&a[2]), load(&a[3]), load(&a[4])
	twice := a0.Add(a0)
	c0, c1, c2, c3, c4 = c0.Add(a0.Mul(a0)), c1.Add(twice.Mul(a1)), c2.Add(twice.Mul(a2)), c3.Add(twice.Mul(a3)), c4.Add(twice.Mul(a4))
	twice = a1.Add(a1)
	c2, c3, c4, c5 = c2.Add(a1.Mul(a1)), c3.Add(twice.Mul(a2)), c4.Add(twice.Mul(a3)), c5.Add(twice.Mul(a4))
	twice = a2.Add(a2)
	c4, c5, c6 = c4.Add(a2.Mul(a2)), c5.Add(twice.Mul(a3)), c6.Add(twice.Mul(a4))
	c6, c7, c8 = c6.Add(a3.Mul(a3)), c7.Add(a3.Add(a3).Mul(a4)), c8.Add(a4.Mul(a4))
	p256Reduce(out, c0, c1, c2, c3, c4, c5, c6, c7, c8, h8)
}

// p256Move returns what a column gains from the estimate of the one below, less what it gives to the next.
func p256Move(below, own ints) ints { return below.Sub(own.ShiftAllLeft(p256Radix)) }

// p256Reduce divides ten limbs by 2^260. Since p is -1 modulo 2^52, adding m×p clears a limb that holds m,
// and adds m×(p+1) to those above it. The limbs of p + 1 are 0, 2^44, 0, 2^36 and 2^48 - 2^16.
func p256Reduce(out *element, c0, c1, c2, c3, c4, c5, c6, c7, c8, c9 ints) {
	low, top := load(&p256Mask), load(&p256TopLimb)
	m := c0.And(low)
	c1, c2 = p256AddShifted(c1.Add(c0.ShiftAllRight(p256Radix)), c2, m, 44, low)
	c3, c4 = p256AddShifted(c3, c4, m, 36, low)
	c4, c5 = p256AddTop(c4, c5, m, top)
	m = c1.And(low)
	c2, c3 = p256AddShifted(c2.Add(c1.ShiftAllRight(p256Radix)), c3, m, 44, low)
	c4, c5 = p256AddShifted(c4, c5, m, 36, low)
	c5, c6 = p256AddTop(c5, c6, m, top)
	m = c2.And(low)
	c3, c4 = p256AddShifted(c3.Add(c2.ShiftAllRight(p256Radix)), c4, m, 44, low)
	c5, c6 = p256AddShifted(c5, c6, m, 36, low)
	c6, c7 = p256AddTop(c6, c7, m, top)
	m = c3.And(low)
	c4, c5 = p256AddShifted(c4.Add(c3.ShiftAllRight(p256Radix)), c5, m, 44, low)
	c6, c7 = p256AddShifted(c6, c7, m, 36, low)
	c7, c8 = p256AddTop(c7, c8, m, top)
	m = c4.And(low)
	c5, c6 = p256AddShifted(c5.Add(c4.ShiftAllRight(p256Radix)), c6, m, 44, low)
	c7, c8 = p256AddShifted(c7, c8, m, 36, low)
	c8, c9 = p256AddTop(c8, c9, m, top)

	// The result is under 4×2^256 in size, and 2^256 is 2^224 - 2^192 - 2^96 + 1.
	c9 = c9.Add(c8.ShiftAllRight(p256Radix))
	over := c9.ShiftAllRight(p256TopBits)
	out.store(
		c5.And(low).Add(over),
		c6.And(low).Add(c5.ShiftAllRight(p256Radix)).Sub(over.ShiftAllLeft(44)),
		c7.And(low).Add(c6.ShiftAllRight(p256Radix)),
		c8.And(low).Add(c7.ShiftAllRight(p256Radix)).Sub(over.ShiftAllLeft(36)),
		c9.And(load(&p256TopMask)).Add(over.ShiftAllLeft(16)))
}

// p256AddShifted adds m×2^shift to two neighbouring limbs.
func p256AddShifted(c0, c1, m ints, shift uint64, low ints) (ints, ints) {
	return c0.Add(m.ShiftAllLeft(shift).And(low)), c1.Add(m.ShiftAllRight(p256Radix - shift))
}

// p256AddTop adds m×(2^48 - 2^16) to two neighbouring limbs.
func p256AddTop(c0, c1, m, top ints) (ints, ints) {
	high := m.ShiftAllRight(p256Radix - 48).Sub(m.ShiftAllRight(p256Radix - 16))
	return c0.Add(m.Mul(top)).Sub(high.ShiftAllLeft(p256Radix)), c1.Add(high)
}
