//go:build goexperiment.simd && amd64 && !go1.27

package lanes

// edAVX2 is the field of 2^255 - 19, in five limbs of 43 bits and one of 40.
type edAVX2 struct{ avx2 }

var (
	edBase, edTopBase = newBase(43), newBase(40)
	edWrap, edTopWrap = repeat4(19 << 3), repeat4(19.0 / (1 << 40)) // for 2^258, and for what passes 2^255
)

func (*edAVX2) shape() ([]uint, uint) { return []uint{0, 43, 86, 129, 172, 215}, 0 }

func (*edAVX2) mul(out, a, b *element) { edBase.product(out, a, b, edFold) }

func (*edAVX2) square(out, a *element) { edBase.square(out, a, edFold) }

// edFold carries the upper limbs, so that they can wrap around exactly, and then the lower ones. No sum
// passes 2^52, and the limbs of the result are within 2^17 of half their base.
func edFold(out *half, l0, l1, l2, l3, l4, l5, l6, l7, l8, l9, l10, l11 floats) {
	rounder, wrap := load4(&edBase.rounder), load4(&edWrap)
	carry := wrap.Mul(load4(&edBase.inverse))
	high, low := split(l6, rounder)
	l0, l1 = low.MulAdd(wrap, l0), high.MulAdd(carry, l1)
	high, low = split(l7, rounder)
	l1, l2 = low.MulAdd(wrap, l1), high.MulAdd(carry, l2)
	high, low = split(l8, rounder)
	l2, l3 = low.MulAdd(wrap, l2), high.MulAdd(carry, l3)
	high, low = split(l9, rounder)
	l3, l4 = low.MulAdd(wrap, l3), high.MulAdd(carry, l4)
	high, low = split(l10, rounder)
	l4, l5 = low.MulAdd(wrap, l4), high.MulAdd(carry, l11.MulAdd(wrap, l5)) // l11 is the product of two short limbs

	inverse := load4(&edBase.inverse)
	h0, l0 := split(l0, rounder)
	h1, l1 := split(l1, rounder)
	h2, l2 := split(l2, rounder)
	h3, l3 := split(l3, rounder)
	h4, l4 := split(l4, rounder)
	h5, l5 := split(l5, load4(&edTopBase.rounder))
	out.store(h5.MulAdd(load4(&edTopWrap), l0), h0.MulAdd(inverse, l1), h1.MulAdd(inverse, l2),
		h2.MulAdd(inverse, l3), h3.MulAdd(inverse, l4), h4.MulAdd(inverse, l5))
}
