//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import "simd/archsimd"

// avx512 is what both fields share in 512-bit registers. An element is five integer limbs.
//
// The vector package has no widening multiplication for these registers, so both fields multiply in two
// passes. The first estimates each column of products in floating point, divided by the limbs' base. The
// second computes the columns in integers, modulo 2^64, and moves each estimate to the next column. What
// stays behind is only the estimate's error, which fits in 64 bits and so is exact. The passes are
// separate functions because Go allocates only 15 vector registers, and would spill if it saw both at once.
type avx512 struct{}

const intLimbs = 5

type ints = archsimd.Int64x8

func load(v *[Width]int64) ints { return archsimd.LoadInt64x8(v) }

func loadFloats(v *[Width]float64) archsimd.Float64x8 { return archsimd.LoadFloat64x8(v) }

func repeat[T int64 | float64](x T) [Width]T { return [Width]T{x, x, x, x, x, x, x, x} }

func (e *element) store(l0, l1, l2, l3, l4 ints) {
	l0.Store(&e[0])
	l1.Store(&e[1])
	l2.Store(&e[2])
	l3.Store(&e[3])
	l4.Store(&e[4])
}

// combine does not multiply, which on Intel takes three times the work of an addition, and fifteen times as long.
func (*avx512) combine(out, a *element, k int64, b *element) {
	a0, a1, a2, a3, a4 := load(&a[0]), load(&a[1]), load(&a[2]), load(&a[3]), load(&a[4])
	b0, b1, b2, b3, b4 := load(&b[0]), load(&b[1]), load(&b[2]), load(&b[3]), load(&b[4])
	switch k {
	case 0:
		out.store(a0, a1, a2, a3, a4)
	case 1:
		out.store(a0.Add(b0), a1.Add(b1), a2.Add(b2), a3.Add(b3), a4.Add(b4))
	case -1:
		out.store(a0.Sub(b0), a1.Sub(b1), a2.Sub(b2), a3.Sub(b3), a4.Sub(b4))
	case 2:
		out.store(a0.Add(b0.Add(b0)), a1.Add(b1.Add(b1)), a2.Add(b2.Add(b2)), a3.Add(b3.Add(b3)), a4.Add(b4.Add(b4)))
	default:
		out.store(a0.Sub(b0.Add(b0)), a1.Sub(b1.Add(b1)), a2.Sub(b2.Add(b2)), a3.Sub(b3.Add(b3)), a4.Sub(b4.Add(b4)))
	}
}

var (
	laneNumbers  = [Width]int64{0, 1, 2, 3, 4, 5, 6, 7}
	laneToSign   = [Width]int64{63, 62, 61, 60, 59, 58, 57, 56}
	secondVector = repeat[int64](Width)
)

// spread sets all bits of a mask's lanes. The processor's own masks are not used, since it may skip a
// load under one.
func spread(m mask) ints {
	return archsimd.BroadcastInt64x8(int64(m)).ShiftLeft(load(&laneToSign)).ShiftAllRight(63)
}

func (*avx512) negate(e *element, where mask) {
	m := spread(where)
	for i := range intLimbs {
		load(&e[i]).Xor(m).Sub(m).Store(&e[i])
	}
}

// permutation takes each lane from the second of two vectors where m holds, and from the first elsewhere.
func permutation(m ints) archsimd.Uint64x8 {
	return m.And(load(&secondVector)).Add(load(&laneNumbers)).AsUint64x8()
}

func (*avx512) pick(out *element, from *[8]element, m0, m1, m2 mask) {
	by0, by1, by2 := permutation(spread(m0)), permutation(spread(m1)), permutation(spread(m2))
	for i := range intLimbs {
		e01, e23 := load(&from[0][i]).ConcatPermute(load(&from[1][i]), by0), load(&from[2][i]).ConcatPermute(load(&from[3][i]), by0)
		e45, e67 := load(&from[4][i]).ConcatPermute(load(&from[5][i]), by0), load(&from[6][i]).ConcatPermute(load(&from[7][i]), by0)
		e01.ConcatPermute(e23, by1).ConcatPermute(e45.ConcatPermute(e67, by1), by2).Store(&out[i])
	}
}

func (*avx512) shuffle(out, from *[8]element, m0, m1, m2 mask) {
	by := ints{}.Sub(spread(m0)).Sub(spread(m1).ShiftAllLeft(1)).Sub(spread(m2).ShiftAllLeft(2)).AsUint64x8()
	for i := range from {
		e := &from[i]
		out[i].store(load(&e[0]).Permute(by), load(&e[1]).Permute(by), load(&e[2]).Permute(by), load(&e[3]).Permute(by), load(&e[4]).Permute(by))
	}
}

func (*avx512) lane(e *element, lane int) (l limbs) {
	for i := range intLimbs {
		l[i] = e[i][lane]
	}
	return l
}

func (*avx512) setLane(e *element, lane int, l limbs) {
	for i := range intLimbs {
		e[i][lane] = l[i]
	}
}
