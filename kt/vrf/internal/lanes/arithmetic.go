//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import "simd/archsimd"

// Width is the number of lanes.
const Width = 8

// Supported reports whether the processor can run this package. Nothing else may be called if not.
func Supported() bool { return archsimd.X86.AVX2() && archsimd.X86.FMA() }

// UsesAVX512 reports whether the wider and faster arithmetic is in use.
func UsesAVX512() bool { return archsimd.X86.AVX512() }

// fastest chooses between the two arithmetics of a field.
func fastest(avx512, avx2 arithmetic) arithmetic {
	if UsesAVX512() {
		return avx512
	}
	return avx2
}

// element is eight field elements, each of a few signed limbs. Their layout is the arithmetic's own.
//
// Sums and differences are not carried. The magnitude of an element counts the products that were
// added or subtracted to make it.
type element [maxLimbs][Width]int64

const maxLimbs = 6

// limbs holds the limbs of one lane, least significant first.
type limbs [maxLimbs]int64

// mask has a bit for each lane.
type mask uint8

// arithmetic is one field in one set of instructions. An operation's result may be one of its operands.
type arithmetic interface {
	// shape returns the bit at which each limb starts, and the power of two that mul divides by.
	shape() (offsets []uint, divisorBits uint)
	// mul and square give magnitude 1. The product of the factors' magnitudes must be at most 12 in
	// Ed25519's field, and 25 in P-256's.
	mul(out, a, b *element)
	square(out, a *element)
	// combine sets out to a + k×b, for a public k from -2 to 2.
	combine(out, a *element, k int64, b *element)
	negate(e *element, where mask)
	// pick sets each lane to that of the element whose index has the bits m0, m1 and m2. It loads them all.
	pick(out *element, from *[8]element, m0, m1, m2 mask)
	// shuffle sets each lane of each element to the lane, of the same element in from, whose number has the bits m0, m1 and m2.
	// It loads them all. The two lists must differ.
	shuffle(out, from *[8]element, m0, m1, m2 mask)
	lane(e *element, lane int) limbs
	setLane(e *element, lane int, l limbs)
}
