//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import (
	"bytes"
	"crypto/elliptic"
	"crypto/sha256"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/nistec"
)

// script is a Prover with chosen nonces, whose first candidates are chosen too.
type script struct {
	first  [][32]byte
	nonces [][]byte
	salt   []byte
}

func (s *script) Candidate(input int, counter byte) [32]byte {
	if int(counter) < len(s.first) {
		return s.first[counter]
	}
	return sha256.Sum256(append([]byte{byte(input), counter}, s.salt...))
}

func (s *script) Nonce(input int, _ *Encoding) []byte { return s.nonces[input] }

// reference is a curve by way of its library.
type reference struct {
	name   string
	curve  *Curve
	order  *big.Int
	encode func(*big.Int) []byte
	// points returns false for an invalid candidate.
	points func(candidate [32]byte, secret, nonce []byte) (Points, bool)
}

func bigEndianBytes(x *big.Int) []byte { return x.FillBytes(make([]byte, 32)) }

func littleEndianBytes(x *big.Int) []byte {
	b := bigEndianBytes(x)
	slices.Reverse(b)
	return b
}

// references has one for each arithmetic.
func references(t testing.TB) (all []reference) {
	for _, l := range arithmetics(t) {
		r := reference{l.name, l.build(l.a), elliptic.P256().Params().N, bigEndianBytes, p256Points}
		if !r.isP256() {
			r.order, r.encode, r.points = hex("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed"), littleEndianBytes, edPoints
		}
		all = append(all, r)
	}
	return all
}

func (r *reference) isP256() bool { return strings.HasPrefix(r.name, "p256") }

func encoding(b []byte) (e Encoding) {
	copy(e[:], b)
	return e
}

func edPoints(candidate [32]byte, secret, nonce []byte) (Points, bool) {
	h, err := new(edwards25519.Point).SetBytes(candidate[:])
	if err != nil || !bytes.Equal(h.Bytes(), candidate[:]) || h.MultByCofactor(h).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return Points{}, false
	}
	x, _ := edwards25519.NewScalar().SetCanonicalBytes(secret)
	k, _ := edwards25519.NewScalar().SetCanonicalBytes(nonce)
	gamma, p := new(edwards25519.Point).ScalarMult(x, h), new(edwards25519.Point)
	return Points{encoding(h.Bytes()), encoding(gamma.Bytes()), encoding(p.ScalarBaseMult(k).Bytes()),
		encoding(p.ScalarMult(k, h).Bytes()), encoding(p.MultByCofactor(gamma).Bytes())}, true
}

func p256Points(candidate [32]byte, secret, nonce []byte) (Points, bool) {
	h, err := nistec.NewP256Point().SetBytes(append([]byte{2}, candidate[:]...))
	if err != nil {
		return Points{}, false
	}
	encode := func(p *nistec.P256Point, _ error) Encoding { return encoding(p.BytesCompressed()) }
	p := nistec.NewP256Point()
	gamma := encode(p.ScalarMult(h, secret))
	return Points{encode(h, nil), gamma, encode(p.ScalarBaseMult(nonce)), encode(p.ScalarMult(h, nonce)), gamma}, true
}

// check reports whether the lanes gave points, and fails if they gave wrong ones.
func (r *reference) check(t *testing.T, secret []byte, s *script) bool {
	t.Helper()
	got := make([]Points, len(s.nonces))
	if !r.curve.Prove(got, secret, s) {
		return false
	}
	for i := range got {
		want, valid := Points{}, false
		for counter := byte(0); !valid; counter++ {
			want, valid = r.points(s.Candidate(i, counter), secret, s.nonces[i])
		}
		if got[i] != want {
			t.Fatalf("%s: secret %x, nonce %x, candidates %x:\ngot  %x\nwant %x", r.name, secret, s.nonces[i], s.first, got[i], want)
		}
	}
	return true
}

// near returns the numbers that are within a distance of a centre, and fit in 256 bits.
func near(centre *big.Int, distance int64) (out []*big.Int) {
	for d := -distance; d <= distance; d++ {
		if x := new(big.Int).Add(centre, big.NewInt(d)); x.Sign() >= 0 && x.BitLen() <= 256 {
			out = append(out, x)
		}
	}
	return out
}

func power(bit int) *big.Int { return new(big.Int).Lsh(big.NewInt(1), uint(bit)) }

// Small multiples of a tooth are the scalars for which a comb can add a point to itself or its negation.
func TestEdgeScalars(t *testing.T) {
	for _, r := range references(t) {
		scalars := slices.Concat(near(new(big.Int), 4), near(r.order, 4), near(new(big.Int).Rsh(r.order, 1), 2))
		for bit := 32; bit <= 256; bit += 32 {
			scalars = slices.Concat(scalars, near(power(bit), 2), near(power(bit-1), 1), near(power(bit+1), 2))
		}
		for _, k := range scalars {
			edge, usual := r.encode(new(big.Int).Mod(k, r.order)), r.encode(hex("9e3779b97f4a7c15f39cc0605cedc8341082276bf3a27251f86c6a11d0c18e9"))
			asKey, asNonce := r.check(t, edge, &script{nonces: [][]byte{usual}}), r.check(t, usual, &script{nonces: [][]byte{usual, edge, usual}})
			exceptional := r.isP256() && new(big.Int).Mod(k, r.order).Sign() == 0
			if asKey == exceptional || asNonce == exceptional {
				t.Errorf("%s: %x gave points as a key: %v, and as a nonce: %v", r.name, k, asKey, asNonce)
			}
		}
	}
}

// For some scalars the comb's last addition is a doubling, which the formulas cannot do.
func TestP256ReportsAnAdditionOfEqualPoints(t *testing.T) {
	for _, r := range references(t) {
		if r.isP256() && r.refusedDoublings(t) == 0 {
			t.Errorf("%s: no scalar met the exceptional case", r.name)
		}
	}
}

func (r *reference) refusedDoublings(t *testing.T) (refused int) {
	for signs := range 1 << combTeeth {
		lastTerm := new(big.Int)
		for tooth := range combTeeth {
			sign := big.NewInt(int64(signs>>tooth&1*2 - 1))
			lastTerm.Add(lastTerm, sign.Mul(sign, power((combTeeth+tooth)*combSpacing)))
		}
		k := r.encode(lastTerm.Mod(lastTerm.Lsh(lastTerm, 1), r.order))
		if !r.check(t, k, &script{nonces: [][]byte{k}}) {
			refused++
		}
	}
	return refused
}

// A scalar of one bit, or just under, takes an end of each window's table. Random ones seldom do.
func TestEveryWindowOfTheGenerator(t *testing.T) {
	for _, r := range references(t) {
		var nonces [][]byte
		for bit := range scalarSigns {
			for _, k := range near(power(bit+1), 1) {
				nonces = append(nonces, r.encode(k.Mod(k, r.order)))
			}
		}
		for some := range slices.Chunk(nonces, MaxBatch) {
			if !r.check(t, r.encode(big.NewInt(0x123456789)), &script{nonces: some}) {
				t.Errorf("%s: no points for the nonces %x", r.name, some)
			}
		}
	}
}

// With this nonce the last window adds 15×2^252 times the generator to itself.
func TestP256ReportsEqualPointsInTheLastWindow(t *testing.T) {
	for _, r := range references(t) {
		k := new(big.Int).Lsh(big.NewInt(30), 252)
		if gave := r.check(t, r.encode(big.NewInt(0x123456789)), &script{nonces: [][]byte{r.encode(k.Mod(k, r.order))}}); gave == r.isP256() {
			t.Errorf("%s: it gave points: %v", r.name, gave)
		}
	}
}

// These are the candidates that no hash will give: numbers next to 0, to p and to powers of two,
// which include encodings that are not canonical and points of small order.
func TestEdgeCandidates(t *testing.T) {
	orderEight := hex("7a03ac9277fdc74ec6cc392cfa53202a0f67100d760b3cba4fd84d3d706a17c7")
	for _, r := range references(t) {
		p, scalar := r.curve.p, r.encode(big.NewInt(0x123456789))
		for _, centre := range []*big.Int{new(big.Int), p, power(255), new(big.Int).Add(p, power(255)), power(256), orderEight} {
			for _, x := range near(centre, 20) {
				if !r.check(t, scalar, &script{first: [][32]byte{[32]byte(r.encode(x))}, nonces: [][]byte{scalar}}) {
					t.Errorf("%s: no points for the candidate %x", r.name, x)
				}
			}
		}
	}
}

func TestManyFailedTries(t *testing.T) {
	for _, r := range references(t) {
		invalid, scalar := [32]byte(bytes.Repeat([]byte{0xff}, 32)), r.encode(big.NewInt(0x123456789))
		for _, n := range []int{1, 3, 9, MaxBatch} {
			if !r.check(t, scalar, &script{first: slices.Repeat([][32]byte{invalid}, 41), nonces: slices.Repeat([][]byte{scalar}, n)}) {
				t.Errorf("%s: no points for %d inputs", r.name, n)
			}
		}
	}
}

func randomScript(r *reference, random *rand.ChaCha8, n int) (secret []byte, s *script) {
	scalar := func() []byte {
		var wide [48]byte
		random.Read(wide[:])
		return r.encode(new(big.Int).Mod(new(big.Int).SetBytes(wide[:]), r.order))
	}
	s = &script{salt: scalar()}
	for range n {
		s.nonces = append(s.nonces, scalar())
	}
	return scalar(), s
}

func TestRandomBatches(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, r := range references(t) {
		for n := 1; n <= MaxBatch; n++ {
			secret, s := randomScript(&r, random, n)
			if !r.check(t, secret, s) {
				t.Errorf("%s: no points for %d inputs", r.name, n)
			}
		}
	}
}

// Each is the curve arithmetic of one proof in a full batch.
func BenchmarkProve(b *testing.B) {
	for _, r := range references(b) {
		secret, s := randomScript(&r, rand.NewChaCha8([32]byte{}), MaxBatch)
		b.Run(r.name, func(b *testing.B) {
			out := make([]Points, MaxBatch)
			for i := 0; i < b.N; i += MaxBatch {
				s.salt[0]++
				r.curve.Prove(out, secret, s)
			}
		})
	}
}
