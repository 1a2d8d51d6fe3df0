//go:build goexperiment.simd && amd64 && !go1.27

package lanes

// p256AVX2 is P-256's field in limbs of 44 bits, in Montgomery's form with the factor 2^264.
type p256AVX2 struct{ avx2 }

var (
	p256Base = newBase(44)
	// The limbs of p + 1. The other three are zero.
	p256Limb2, p256Limb4, p256Limb5 = repeat4(1 << 8), repeat4(1 << 16), repeat4(1<<36 - 1<<4)
)

func (*p256AVX2) shape() ([]uint, uint) { return []uint{0, 44, 88, 132, 176, 220}, 264 }

func (*p256AVX2) mul(out, a, b *element) { p256Base.product(out, a, b, p256Divide) }

func (*p256AVX2) square(out, a *element) { p256Base.square(out, a, p256Divide) }

// p256Divide divides twelve limbs by 2^264. Since p is -1 modulo 2^44, adding m×p clears a limb that
// holds m, and adds m×(p+1) to those above it. No sum passes 2^53. The result is within 0.6p of zero,
// and its limbs within 2^10 of half their base.
func p256Divide(out *half, l0, l1, l2, l3, l4, l5, l6, l7, l8, l9, l10, l11 floats) {
	out.store(l6, l7, l8, l9, l10, l11) // there are too few registers, and the stack is not aligned
	rounder, inverse := load4(&p256Base.rounder), load4(&p256Base.inverse)
	for i := range out {
		carry, m := split(l0, rounder)
		high4, low4 := start(rounder, m, load4(&p256Limb4))
		high5, low5 := plus(rounder, l5, m, load4(&p256Limb5))
		l0, l1, l2, l3 = carry.MulAdd(inverse, l1), m.MulAdd(load4(&p256Limb2), l2), l3, l4.Add(low4)
		l4, l5 = high4.Sub(rounder).MulAdd(inverse, low5), high5.Sub(rounder).MulAdd(inverse, load4(&out[i]))
	}
	h0, l0 := split(l0, rounder)
	h1, l1 := split(l1, rounder)
	h2, l2 := split(l2, rounder)
	h3, l3 := split(l3, rounder)
	h4, l4 := split(l4, rounder)
	out.store(l0, h0.MulAdd(inverse, l1), h1.MulAdd(inverse, l2), h2.MulAdd(inverse, l3), h3.MulAdd(inverse, l4), h4.MulAdd(inverse, l5))
}
