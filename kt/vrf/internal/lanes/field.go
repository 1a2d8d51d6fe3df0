//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import (
	"encoding/binary"
	"math/big"
	"math/bits"

	"simd/archsimd"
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

// field holds what is the same in both fields, given their multiplications.
type field struct {
	// Each of these is in every lane. Only one is in the field's own form.
	modulus, plainOne, entry, one element

	radix   uint64
	mul     func(out, a, b *element)
	square  func(out, a *element)
	p       *big.Int
	factor  *big.Int // by which an element is kept multiplied
	inverse *big.Int // the exponent p - 2
}

func newField(p *big.Int, radix uint64, factorBits uint, mul func(out, a, b *element), square func(out, a *element)) *field {
	f := &field{radix: radix, mul: mul, square: square, p: p}
	f.factor, f.inverse = new(big.Int).Lsh(big.NewInt(1), factorBits), new(big.Int).Sub(p, big.NewInt(2))
	f.modulus, f.plainOne = f.plain(p), f.plain(big.NewInt(1))
	f.entry, f.one = f.constant(f.factor), f.constant(big.NewInt(1))
	return f
}

func (f *field) plain(x *big.Int) (e element) {
	for lane := range Width {
		f.pack(&e, lane, toNumber(x))
	}
	return e
}

func (f *field) constant(x *big.Int) element {
	kept := new(big.Int).Mul(x, f.factor)
	return f.plain(kept.Mod(kept, f.p))
}

// pack cuts n into the limbs of one lane.
func (f *field) pack(e *element, lane int, n number) {
	r, m := f.radix, uint64(1)<<f.radix-1
	e[0][lane] = int64(n[0] & m)
	e[1][lane] = int64((n[0]>>r | n[1]<<(64-r)) & m)
	e[2][lane] = int64((n[1]>>(2*r-64) | n[2]<<(128-2*r)) & m)
	e[3][lane] = int64((n[2]>>(3*r-128) | n[3]<<(192-3*r)) & m)
	e[4][lane] = int64(n[3] >> (4*r - 192))
}

// unpack joins the limbs of one lane of a canonical element.
func (f *field) unpack(e *element, lane int) number {
	r := f.radix
	l0, l1, l2, l3, l4 := uint64(e[0][lane]), uint64(e[1][lane]), uint64(e[2][lane]), uint64(e[3][lane]), uint64(e[4][lane])
	return number{l0 | l1<<r, l1>>(64-r) | l2<<(2*r-64), l2>>(128-2*r) | l3<<(3*r-128), l3>>(192-3*r) | l4<<(4*r-192)}
}

// enter turns packed numbers into the field's form, and reports which were below p.
func (f *field) enter(e *element) mask {
	var excess element
	excess.sub(e, &f.modulus)
	f.mul(e, e, &f.entry)
	return f.carry(&excess)
}

// carry brings all limbs but the last into range, and reports which lanes are negative.
func (f *field) carry(e *element) mask {
	m, limb := archsimd.BroadcastInt64x8(1<<f.radix-1), load(&e[0])
	for i := range len(e) - 1 {
		limb.And(m).Store(&e[i])
		limb = load(&e[i+1]).Add(limb.ShiftAllRight(f.radix))
	}
	limb.Store(&e[len(e)-1])
	return isNegative(limb)
}

// canonical sets out to the plain numbers from 0 to p - 1 that a stands for. The scratch element
// must be neither of them.
func (f *field) canonical(out, a, scratch *element) {
	f.mul(out, a, &f.plainOne) // above -p and below 2p
	scratch.add(out, &f.modulus)
	out.setWhere(f.carry(out), scratch)
	scratch.sub(out, &f.modulus)
	out.setWhere(not(f.carry(scratch)), scratch)
	f.carry(out)
}

func (f *field) isZero(a *element, s *scratch) mask {
	f.canonical(&s.a, a, &s.b)
	all := load(&s.a[0]).Add(load(&s.a[1])).Add(load(&s.a[2])).Add(load(&s.a[3])).Add(load(&s.a[4]))
	return isNegative(all.Sub(load(&f.plainOne[0])))
}

func (f *field) isOdd(a *element, s *scratch) mask {
	f.canonical(&s.a, a, &s.b)
	return isSet(load(&s.a[0]), 0)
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
		all[i].result.set(&all[i].runs[0])
	}
	for k := range longestRun {
		f.appendOnes(all, k)
		for i := range all {
			all[i].runs[k+1].set(&all[i].result)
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
