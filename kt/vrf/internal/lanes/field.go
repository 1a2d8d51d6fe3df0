//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"sync"
)

// number is a 256-bit integer, least significant word first.
type number [4]uint64

func littleEndian(b []byte) (n number) {
	for i := range n {
		n[i] = binary.LittleEndian.Uint64(b[8*i:])
	}
	return n
}

func bigEndian(b []byte) (n number) {
	for i := range n {
		n[3-i] = binary.BigEndian.Uint64(b[8*i:])
	}
	return n
}

func toNumber(x *big.Int) number { return bigEndian(x.FillBytes(make([]byte, 32))) }

func hex(digits string) *big.Int {
	x, _ := new(big.Int).SetString(digits, 16)
	return x
}

// field is what can be built on any arithmetic.
type field struct {
	one, plainOne, entry element // multiplying by the last two leaves and enters the arithmetic's form

	arithmetic
	offsets []uint
	p       *big.Int
	modulus limbs
	inverse *big.Int // the exponent p - 2
}

func newField(p *big.Int, a arithmetic) *field {
	offsets, divisorBits := a.shape()
	f := &field{arithmetic: a, offsets: offsets, p: p, inverse: new(big.Int).Sub(p, big.NewInt(2))}
	f.modulus = f.cut(toNumber(p))
	entry := new(big.Int).Lsh(big.NewInt(1), 2*divisorBits)
	for lane := range Width {
		f.setLane(&f.plainOne, lane, limbs{1})
		f.setLane(&f.entry, lane, f.cut(toNumber(entry.Mod(entry, p))))
	}
	f.one = f.constant(big.NewInt(1))
	return f
}

func (f *field) constant(x *big.Int) (e element) {
	var all [Width]number
	for lane := range all {
		all[lane] = toNumber(x)
	}
	f.enter(&e, &all)
	return e
}

func (f *field) set(out, a *element)    { f.combine(out, a, 0, a) }
func (f *field) sum(out, a, b *element) { f.combine(out, a, 1, b) }
func (f *field) sub(out, a, b *element) { f.combine(out, a, -1, b) }

func (f *field) copyLane(out *element, lane int, a *element, from int) {
	f.setLane(out, lane, f.lane(a, from))
}

// cut returns the limbs of a number.
func (f *field) cut(n number) (l limbs) {
	words := [len(n) + 1]uint64{n[0], n[1], n[2], n[3]}
	for i, at := range f.offsets {
		l[i] = int64(words[at/64]>>(at%64) | words[at/64+1]<<(64-at%64))
		if i > 0 {
			l[i-1] &= 1<<(at-f.offsets[i-1]) - 1
		}
	}
	return l
}

// join undoes cut.
func (f *field) join(l *limbs) number {
	var words [len(number{}) + 1]uint64
	for i, at := range f.offsets {
		words[at/64] |= uint64(l[i]) << (at % 64)
		words[at/64+1] |= uint64(l[i]) >> (64 - at%64)
	}
	return number(words[:])
}

// addModulus adds p times -1, 0 or 1, and brings all limbs but the last into range. It returns 1 if the
// result is negative, and otherwise 0.
func (f *field) addModulus(l *limbs, times int64) (negative int64) {
	last, limb := len(f.offsets)-1, l[0]+times*f.modulus[0]
	for i := range last {
		size := (f.offsets[i+1] - f.offsets[i]) % 64
		l[i], limb = limb&(1<<size-1), limb>>size+l[i+1]+times*f.modulus[i+1]
	}
	l[last] = limb
	return int64(uint64(limb) >> 63)
}

// enter sets out to eight numbers, and reports which were below p.
func (f *field) enter(out *element, all *[Width]number) (canonical mask) {
	for lane := range all {
		l := f.cut(all[lane])
		f.setLane(out, lane, l)
		canonical |= mask(f.addModulus(&l, -1)) << lane
	}
	f.mul(out, out, &f.entry)
	return canonical
}

// spares pools temporary elements, which would otherwise escape to the heap, since the arithmetic is an interface.
var spares = sync.Pool{New: func() any { return new(element) }}

// numbers returns the numbers from 0 to p - 1 that an element stands for.
func (f *field) numbers(a *element) (all [Width]number) {
	plain := spares.Get().(*element)
	defer spares.Put(plain)
	f.mul(plain, a, &f.plainOne) // above -p and below 2p
	for lane := range all {
		l := f.lane(plain, lane)
		wasNegative := f.addModulus(&l, 0)
		f.addModulus(&l, f.addModulus(&l, wasNegative-1))
		all[lane] = f.join(&l)
	}
	return all
}

func (f *field) isZero(a *element) (zero mask) {
	for lane, n := range f.numbers(a) {
		_, borrow := bits.Sub64(n[0]|n[1]|n[2]|n[3], 1, 0)
		zero |= mask(borrow) << lane
	}
	return zero
}

func (f *field) isOdd(a *element) (odd mask) {
	for lane, n := range f.numbers(a) {
		odd |= mask(n[0]&1) << lane
	}
	return odd
}

// longestRun is the logarithm of the most ones of an exponent that one multiplication covers.
const longestRun = 5

// powers is one base's working space.
type powers struct {
	// runs[k] is the base to the power whose bits are 2^k ones. So runs[0] is the base.
	runs   [longestRun + 1]element
	result element
}

// raise sets each result to its base to a public power whose leading 32 bits are ones. A squaring must
// wait for the one before it, so the bases take turns, and the processor overlaps them.
func (f *field) raise(all []powers, exponent *big.Int) {
	for i := range all {
		f.set(&all[i].result, &all[i].runs[0])
	}
	for k := range longestRun {
		f.appendOnes(all, k)
		for i := range all {
			f.set(&all[i].runs[k+1], &all[i].result)
		}
	}
	for left := exponent.BitLen() - 1<<longestRun; left > 0; {
		ones := 0
		for ones < min(left, 1<<longestRun) && exponent.Bit(left-1-ones) == 1 {
			ones++
		}
		if ones == 0 {
			f.appendZeros(all, 1)
			left--
			continue
		}
		k := bits.Len(uint(ones)) - 1
		f.appendOnes(all, k)
		left -= 1 << k
	}
}

func (f *field) appendZeros(all []powers, n int) {
	for range n {
		for i := range all {
			f.square(&all[i].result, &all[i].result)
		}
	}
}

// appendOnes appends 2^k ones to the results' exponent.
func (f *field) appendOnes(all []powers, k int) {
	f.appendZeros(all, 1<<k)
	for i := range all {
		f.mul(&all[i].result, &all[i].result, &all[i].runs[k])
	}
}
