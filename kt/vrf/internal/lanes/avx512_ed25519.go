//go:build goexperiment.simd && amd64 && !go1.27

package lanes

// edAVX512 is the field of 2^255 - 19, in limbs of 51 bits. A product that passes the last limb wraps
// around, times 19.
type edAVX512 struct{ avx512 }

const edRadix = 51

func (*edAVX512) shape() ([]uint, uint) { return []uint{0, 51, 102, 153, 204}, 0 }

var (
	edMask          = repeat[int64](1<<edRadix - 1)
	edScale         = repeat(1.0 / (1 << edRadix))
	edNineteen      = repeat[int64](19)
	edFloatNineteen = repeat(19.0)
)

// mul takes factors whose magnitudes multiply to M, which may be up to 16. The limbs of the
// result are within 2^17 of the range from 0 to 2^51.
//
// A column is at most 77M×2^102, and each of its terms is rounded at most eight times, so the estimate
// leaves at most 155M×2^51. The column below carries in at most 95M×2^51. Their sum is under 2^63.
func (*edAVX512) mul(out, a, b *element) {
	scale, nineteen := loadFloats(&edScale), loadFloats(&edFloatNineteen)
	b0 := load(&b[0]).ConvertToFloat64().Mul(scale)
	b1 := load(&b[1]).ConvertToFloat64().Mul(scale)
	b2 := load(&b[2]).ConvertToFloat64().Mul(scale)
	b3 := load(&b[3]).ConvertToFloat64().Mul(scale)
	b4 := load(&b[4]).ConvertToFloat64().Mul(scale)
	x := load(&a[0]).ConvertToFloat64()
	c0, c1, c2, c3, c4 := x.Mul(b0), x.Mul(b1), x.Mul(b2), x.Mul(b3), x.Mul(b4)
	x, b4 = load(&a[1]).ConvertToFloat64(), b4.Mul(nineteen)
	c0, c1, c2, c3, c4 = x.MulAdd(b4, c0), x.MulAdd(b0, c1), x.MulAdd(b1, c2), x.MulAdd(b2, c3), x.MulAdd(b3, c4)
	x, b3 = load(&a[2]).ConvertToFloat64(), b3.Mul(nineteen)
	c0, c1, c2, c3, c4 = x.MulAdd(b3, c0), x.MulAdd(b4, c1), x.MulAdd(b0, c2), x.MulAdd(b1, c3), x.MulAdd(b2, c4)
	x, b2 = load(&a[3]).ConvertToFloat64(), b2.Mul(nineteen)
	c0, c1, c2, c3, c4 = x.MulAdd(b2, c0), x.MulAdd(b3, c1), x.MulAdd(b4, c2), x.MulAdd(b0, c3), x.MulAdd(b1, c4)
	x, b1 = load(&a[4]).ConvertToFloat64(), b1.Mul(nineteen)
	c0, c1, c2, c3, c4 = x.MulAdd(b1, c0), x.MulAdd(b2, c1), x.MulAdd(b3, c2), x.MulAdd(b4, c3), x.MulAdd(b0, c4)
	edMulExactly(out, a, b, c0.ConvertToInt64(), c1.ConvertToInt64(), c2.ConvertToInt64(), c3.ConvertToInt64(), c4.ConvertToInt64())
}

func edMulExactly(out, a, b *element, h0, h1, h2, h3, h4 ints) {
	nineteen := load(&edNineteen)
	c0, c1, c2, c3, c4 := edMove(h4.Mul(nineteen), h0), edMove(h0, h1), edMove(h1, h2), edMove(h2, h3), edMove(h3, h4)
	b0, b1, b2, b3, b4 := load(&b[0]), load(&b[1]), load(&b[2]), load(&b[3]), load(&b[4])
	x := load(&a[0])
	c0, c1, c2, c3, c4 = c0.Add(x.Mul(b0)), c1.Add(x.Mul(b1)), c2.Add(x.Mul(b2)), c3.Add(x.Mul(b3)), c4.Add(x.Mul(b4))
	x, b4 = load(&a[1]), b4.Mul(nineteen)
	c0, c1, c2, c3, c4 = c0.Add(x.Mul(b4)), c1.Add(x.Mul(b0)), c2.Add(x.Mul(b1)), c3.Add(x.Mul(b2)), c4.Add(x.Mul(b3))
	x, b3 = load(&a[2]), b3.Mul(nineteen)
	c0, c1, c2, c3, c4 = c0.Add(x.Mul(b3)), c1.Add(x.Mul(b4)), c2.Add(x.Mul(b0)), c3.Add(x.Mul(b1)), c4.Add(x.Mul(b2))
	x, b2 = load(&a[3]), b2.Mul(nineteen)
	c0, c1, c2, c3, c4 = c0.Add(x.Mul(b2)), c1.Add(x.Mul(b3)), c2.Add(x.Mul(b4)), c3.Add(x.Mul(b0)), c4.Add(x.Mul(b1))
	x, b1 = load(&a[4]), b1.Mul(nineteen)
	c0, c1, c2, c3, c4 = c0.Add(x.Mul(b1)), c1.Add(x.Mul(b2)), c2.Add(x.Mul(b3)), c3.Add(x.Mul(b4)), c4.Add(x.Mul(b0))
	edCarry(out, c0, c1, c2, c3, c4)
}

// square is mul of a by itself, in 15 products for 25.
func (*edAVX512) square(out, a *element) {
	scale := loadFloats(&edScale)
	wrap := scale.Mul(loadFloats(&edFloatNineteen))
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
	c2, c3, c4 = x.MulAdd(a1, c2), twice.MulAdd(a2, c3), twice.MulAdd(a3, c4)
	c4 = a2.Mul(scale).MulAdd(a2, c4)
	x = a3.Mul(wrap)
	c0, c1 = x.Add(x).MulAdd(a2, c0), x.MulAdd(a3, c1)
	x = a4.Mul(wrap)
	twice = x.Add(x)
	c0, c1, c2, c3 = twice.MulAdd(a1, c0), twice.MulAdd(a2, c1), twice.MulAdd(a3, c2), x.MulAdd(a4, c3)
	edSquareExactly(out, a, c0.ConvertToInt64(), c1.ConvertToInt64(), c2.ConvertToInt64(), c3.ConvertToInt64(), c4.ConvertToInt64())
}

func edSquareExactly(out, a *element, h0, h1, h2, h3, h4 ints) {
	nineteen := load(&edNineteen)
	c0, c1, c2, c3, c4 := edMove(h4.Mul(nineteen), h0), edMove(h0, h1), edMove(h1, h2), edMove(h2, h3), edMove(h3, h4)
	a0, a1, a2, a3, a4 := load(&a[0]), load(&a[1]), load(&a[2]), load(&a[3]), load(&a[4])
	twice := a0.Add(a0)
	c0, c1, c2, c3, c4 = c0.Add(a0.Mul(a0)), c1.Add(twice.Mul(a1)), c2.Add(twice.Mul(a2)), c3.Add(twice.Mul(a3)), c4.Add(twice.Mul(a4))
	twice = a1.Add(a1)
	c2, c3, c4 = c2.Add(a1.Mul(a1)), c3.Add(twice.Mul(a2)), c4.Add(twice.Mul(a3)).Add(a2.Mul(a2))
	x := a3.Mul(nineteen)
	c0, c1 = c0.Add(x.Add(x).Mul(a2)), c1.Add(x.Mul(a3))
	x = a4.Mul(nineteen)
	twice = x.Add(x)
	c0, c1, c2, c3 = c0.Add(twice.Mul(a1)), c1.Add(twice.Mul(a2)), c2.Add(twice.Mul(a3)), c3.Add(x.Mul(a4))
	edCarry(out, c0, c1, c2, c3, c4)
}

// edMove returns what a column gains from the estimate of the one below, less what it gives to the next.
func edMove(below, own ints) ints { return below.Sub(own.ShiftAllLeft(edRadix)) }

func edCarry(out *element, c0, c1, c2, c3, c4 ints) {
	m := load(&edMask)
	out.store(
		c0.And(m).Add(c4.ShiftAllRight(edRadix).Mul(load(&edNineteen))),
		c1.And(m).Add(c0.ShiftAllRight(edRadix)),
		c2.And(m).Add(c1.ShiftAllRight(edRadix)),
		c3.And(m).Add(c2.ShiftAllRight(edRadix)),
		c4.And(m).Add(c3.ShiftAllRight(edRadix)))
}
