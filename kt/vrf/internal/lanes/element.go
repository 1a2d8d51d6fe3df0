//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import "simd/archsimd"

// Width is the number of lanes.
const Width = 8

type (
	ints   = archsimd.Int64x8
	floats = archsimd.Float64x8
)

// element is eight field elements of five signed limbs each, least significant first.
//
// Sums and differences are not carried. The magnitude of an element counts the products that were
// added or subtracted to make it, and each field's multiplication says what magnitudes it takes.
//
// The vector package has no widening multiplication for these registers, so both fields multiply in two
// passes. The first estimates each column of products in floating point, divided by the limbs' base. The
// second computes the columns in integers, modulo 2^64, and moves each estimate to the next column. What
// stays behind is only the estimate's error, which fits in 64 bits and so is exact. The passes are
// separate functions because Go allocates only 15 vector registers, and would spill if it saw both at once.
type element [5][Width]int64

func load(v *[Width]int64) ints { return archsimd.LoadInt64x8(v) }

func loadFloats(v *[Width]float64) floats { return archsimd.LoadFloat64x8(v) }

func repeat[T int64 | float64](x T) [Width]T { return [Width]T{x, x, x, x, x, x, x, x} }

func (e *element) store(l0, l1, l2, l3, l4 ints) {
	l0.Store(&e[0])
	l1.Store(&e[1])
	l2.Store(&e[2])
	l3.Store(&e[3])
	l4.Store(&e[4])
}

func (e *element) set(a *element) {
	e.store(load(&a[0]), load(&a[1]), load(&a[2]), load(&a[3]), load(&a[4]))
}

func (e *element) add(a, b *element) {
	for i := range e {
		load(&a[i]).Add(load(&b[i])).Store(&e[i])
	}
}

func (e *element) sub(a, b *element) {
	for i := range e {
		load(&a[i]).Sub(load(&b[i])).Store(&e[i])
	}
}

// A mask has all bits set in the lanes where something holds, and none in the others. It is not one
// of the processor's own masks, under which a load may be skipped.
//
// Go 1.26 fuses two bitwise operations into one instruction, which it then fails to assemble if an
// operand is in memory. So sums stand in for some of them.
type mask = ints

func not(m mask) mask { return archsimd.BroadcastInt64x8(-1).Sub(m) }

func isNegative(v ints) mask { return v.ShiftAllRight(63) }

// isSet tests one bit of each lane.
func isSet(v ints, bit int) mask { return isNegative(v.ShiftAllLeft(uint64(63 - bit))) }

func (e *element) setWhere(m mask, a *element) {
	for i := range e {
		load(&a[i]).Sub(load(&e[i])).And(m).Add(load(&e[i])).Store(&e[i])
	}
}

func (e *element) negateWhere(m mask) {
	for i := range e {
		load(&e[i]).Xor(m).Sub(m).Store(&e[i])
	}
}

func (e *element) setLane(lane int, a *element, from int) {
	for i := range e {
		e[i][lane] = a[i][from]
	}
}
