//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import (
	"math/big"
	"math/rand/v2"
	"testing"
)

func needProcessor(t testing.TB) {
	if !Supported() {
		t.Skip("the processor lacks AVX-512")
	}
}

// limits are what a field's multiplication promises, and asks.
type limits struct {
	name      string
	curve     func() *Curve
	magnitude int64 // the greatest product of two
	low, high [5]int64
}

var fields = []limits{
	{"ed25519", Ed25519, 16,
		[5]int64{-1 << 17, -1 << 17, -1 << 17, -1 << 17, -1 << 17},
		[5]int64{1<<51 + 1<<17, 1<<51 + 1<<17, 1<<51 + 1<<17, 1<<51 + 1<<17, 1<<51 + 1<<17}},
	{"p256", P256, 32,
		[5]int64{-1 << 47, -1 << 47, -1 << 47, -1 << 47, -1 << 19},
		[5]int64{1<<52 + 1<<47, 1<<52 + 1<<47, 1<<52 + 1<<47, 1<<52 + 1<<47, 1<<48 + 1<<19}},
}

// draw returns an element of a magnitude. Most of its limbs are at an extreme, or next to one.
func (l *limits) draw(r *rand.Rand, magnitude int64) (e element) {
	for lane := range Width {
		style := r.IntN(8)
		for i := range e {
			most := magnitude * l.high[i]
			choices := [...]int64{most, -most, most - r.Int64N(1<<12), r.Int64N(2*most) - most, r.Int64N(3) - 1}
			e[i][lane] = choices[r.IntN(len(choices))]
			if style < len(choices) {
				e[i][lane] = choices[style]
			}
		}
	}
	return e
}

// value returns the number from 0 to p - 1 that a lane stands for.
func (f *field) value(e *element, lane int) *big.Int {
	x := new(big.Int)
	for i := len(e) - 1; i >= 0; i-- {
		x.Lsh(x, uint(f.radix)).Add(x, big.NewInt(e[i][lane]))
	}
	x.Mul(x, new(big.Int).ModInverse(f.factor, f.p))
	return x.Mod(x, f.p)
}

func (l *limits) checkProduct(t *testing.T, got, a, b *element) {
	f := l.curve().field
	for lane := range Width {
		want := f.value(a, lane)
		if want.Mul(want, f.value(b, lane)).Mod(want, f.p); f.value(got, lane).Cmp(want) != 0 {
			t.Fatalf("%s, lane %d: %v × %v = %v", l.name, lane, a, b, got)
		}
		for i := range got {
			if got[i][lane] < l.low[i] || got[i][lane] > l.high[i] {
				t.Fatalf("%s, lane %d: limb %d of %v × %v is %d", l.name, lane, i, a, b, got[i][lane])
			}
		}
	}
}

func TestProductsAtTheGreatestMagnitudes(t *testing.T) {
	needProcessor(t)
	r := rand.New(rand.NewPCG(1, 1))
	for _, l := range fields {
		for range 2000 {
			m := 1 + r.Int64N(l.magnitude)
			a, b, got := l.draw(r, m), l.draw(r, l.magnitude/m), element{}
			l.curve().mul(&got, &a, &b)
			l.checkProduct(t, &got, &a, &b)
			if m*m <= l.magnitude {
				l.curve().square(&got, &a)
				l.checkProduct(t, &got, &a, &a)
			}
		}
	}
}

func TestCanonicalNumbers(t *testing.T) {
	needProcessor(t)
	r := rand.New(rand.NewPCG(2, 2))
	for _, l := range fields {
		f := l.curve().field
		var cases []element
		for range 500 {
			cases = append(cases, l.draw(r, 8))
		}
		for small := int64(-20); small <= 20; small++ { // next to each of a few multiples of p
			e := f.constant(big.NewInt(small))
			for lane := range Width {
				for i := range e {
					e[i][lane] += int64(lane-4) * f.modulus[i][lane]
				}
			}
			cases = append(cases, e)
		}
		for _, e := range cases {
			var (
				got       element
				zero, odd [Width]int64
				s         scratch
			)
			f.canonical(&got, &e, &s.a)
			f.isZero(&e, &s).Store(&zero)
			f.isOdd(&e, &s).Store(&odd)
			for lane := range Width {
				want := f.value(&e, lane)
				if f.unpack(&got, lane) != toNumber(want) || zero[lane] != int64(want.Sign()-1) || odd[lane] != -int64(want.Bit(0)) {
					t.Fatalf("%s, lane %d of %v: got %v, zero %d, odd %d, want %x", l.name, lane, e, got, zero[lane], odd[lane], want)
				}
			}
		}
	}
}

// Each is eight multiplications. Four independent ones take turns, as in the curves' formulas.
func BenchmarkField(b *testing.B) {
	needProcessor(b)
	for _, l := range fields {
		f, s := l.curve().field, &new(workspace).scratch
		s.a, s.b, s.c, s.d, s.e = f.entry, f.entry, f.entry, f.entry, l.draw(rand.New(rand.NewPCG(3, 3)), 1)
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
