//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"simd/archsimd"
)

// limits are what one arithmetic's multiplication promises, and asks.
type limits struct {
	name      string
	build     func(arithmetic) *Curve
	a         arithmetic
	magnitude int64 // the greatest product of two
	most      limbs // at magnitude 1, either way
}

// arithmetics returns those that the processor can run.
func arithmetics(t testing.TB) []limits {
	if !Supported() {
		t.Skip("the processor lacks AVX2 or FMA")
	}
	const ed2, p2, ed512, p512 = 1<<42 + 1<<17, 1<<43 + 1<<10, 1<<51 + 1<<17, 1<<52 + 1<<47
	all := []limits{
		{"ed25519/avx2", newEd25519, &edAVX2{}, 12, limbs{ed2, ed2, ed2, ed2, ed2, 1<<39 + 1<<17}},
		{"p256/avx2", newP256, &p256AVX2{}, 25, limbs{p2, p2, p2, p2, p2, 3 << 36 / 5}},
		{"ed25519/avx512", newEd25519, &edAVX512{}, 16, limbs{ed512, ed512, ed512, ed512, ed512}},
		{"p256/avx512", newP256, &p256AVX512{}, 32, limbs{p512, p512, p512, p512, 1<<48 + 1<<19}},
	}
	if !archsimd.X86.AVX512() {
		return all[:2]
	}
	return all
}

// draw returns an element of a magnitude. Most of its limbs are at an extreme, or next to one.
func (l *limits) draw(r *rand.Rand, magnitude int64) (e element) {
	offsets, _ := l.a.shape()
	for lane := range Width {
		style, drawn := r.IntN(8), limbs{}
		for i := range offsets {
			most := magnitude * l.most[i]
			choices := [...]int64{most, -most, most - r.Int64N(1<<12), r.Int64N(2*most) - most, r.Int64N(3) - 1}
			drawn[i] = choices[r.IntN(len(choices))]
			if style < len(choices) {
				drawn[i] = choices[style]
			}
		}
		l.a.setLane(&e, lane, drawn)
	}
	return e
}

// value returns the number from 0 to p - 1 that a lane stands for.
func (f *field) value(e *element, lane int) *big.Int {
	offsets, divisorBits := f.shape()
	x := new(big.Int)
	for i, at := range offsets {
		x.Add(x, new(big.Int).Lsh(big.NewInt(f.lane(e, lane)[i]), at))
	}
	x.Mul(x, new(big.Int).ModInverse(power(int(divisorBits)), f.p))
	return x.Mod(x, f.p)
}

func (l *limits) checkProduct(t *testing.T, f *field, got, a, b *element) {
	for lane := range Width {
		want := f.value(a, lane)
		if want.Mul(want, f.value(b, lane)).Mod(want, f.p); f.value(got, lane).Cmp(want) != 0 {
			t.Fatalf("%s: %v × %v = %v", l.name, f.lane(a, lane), f.lane(b, lane), f.lane(got, lane))
		}
		for i, limb := range f.lane(got, lane) {
			if max(limb, -limb) > l.most[i] {
				t.Fatalf("%s: limb %d of %v × %v is %d", l.name, i, f.lane(a, lane), f.lane(b, lane), limb)
			}
		}
	}
}

func TestProductsAtTheGreatestMagnitudes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, l := range arithmetics(t) {
		f := l.build(l.a).field
		for range 2000 {
			m := 1 + r.Int64N(l.magnitude)
			a, b, got := l.draw(r, m), l.draw(r, l.magnitude/m), element{}
			f.mul(&got, &a, &b)
			l.checkProduct(t, f, &got, &a, &b)
			if m*m <= l.magnitude {
				f.square(&got, &a)
				l.checkProduct(t, f, &got, &a, &a)
			}
		}
	}
}

func TestCanonicalNumbers(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	for _, l := range arithmetics(t) {
		f := l.build(l.a).field
		var (
			cases     []element
			multiples element // of p
		)
		for range 500 {
			cases = append(cases, l.draw(r, 8))
		}
		for lane := range Width {
			var multiple limbs
			f.addModulus(&multiple, int64(lane-4))
			f.setLane(&multiples, lane, multiple)
		}
		for small := int64(-20); small <= 20; small++ {
			e := f.constant(new(big.Int).Mod(big.NewInt(small), f.p))
			f.sum(&e, &e, &multiples)
			cases = append(cases, e)
		}
		for _, e := range cases {
			zero, odd := f.isZero(&e), f.isOdd(&e)
			for lane, got := range f.numbers(&e) {
				want := f.value(&e, lane)
				if got != toNumber(want) || int(zero>>lane&1) != 1-want.Sign() || uint(odd>>lane&1) != want.Bit(0) {
					t.Fatalf("%s, lane %d of %v: got %x, zero %b, odd %b, want %x", l.name, lane, f.lane(&e, lane), got, zero, odd, want)
				}
			}
		}
	}
}

// Each is eight multiplications. Four independent ones take turns, as in the curves' formulas.
func BenchmarkField(b *testing.B) {
	for _, l := range arithmetics(b) {
		f, s := l.build(l.a).field, &new(workspace).scratch
		s.a, s.b, s.c, s.d, s.e = f.one, f.one, f.one, f.one, l.draw(rand.New(rand.NewPCG(3, 3)), 1)
		turns := [...]*element{&s.a, &s.b, &s.c, &s.d}
		b.Run(l.name+"/mul", func(b *testing.B) {
			for i := range b.N {
				f.mul(turns[i&3], turns[i&3], &s.e)
			}
		})
		b.Run(l.name+"/square", func(b *testing.B) {
			for i := range b.N {
				f.square(turns[i&3], turns[i&3])
			}
		})
		b.Run(l.name+"/square-in-series", func(b *testing.B) {
			for range b.N {
				f.square(&s.a, &s.a)
			}
		})
	}
}
