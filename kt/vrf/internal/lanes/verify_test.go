//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/nistec"
)

// These tests compare points and not verdicts. A verdict on a made-up proof is "no" however wrong the arithmetic is.

// recompute is Recompute for one proof, by way of the curve's library.
func (r *reference) recompute(key Encoding, p Proof, inputs Hasher, input int) (Points, bool) {
	var hashed Points
	for counter, valid := byte(0), false; !valid; counter++ {
		hashed, valid = r.points(inputs.Candidate(input, counter), r.encode(big.NewInt(1)), r.encode(big.NewInt(1)))
	}
	if r.isP256() {
		points, valid := p256Recompute(key, hashed.H, p)
		return points, valid && new(big.Int).SetBytes(p.Response[:]).Cmp(r.order) < 0
	}
	return edRecompute(key, hashed.H, p)
}

// edPoint returns nil for all but a canonical encoding.
func edPoint(e Encoding) *edwards25519.Point {
	if p, err := new(edwards25519.Point).SetBytes(e[:32]); err == nil && encoding(p.Bytes()) == e {
		return p
	}
	return nil
}

func edRecompute(key, h Encoding, p Proof) (Points, bool) {
	gamma := edPoint(p.Gamma)
	c, _ := edwards25519.NewScalar().SetCanonicalBytes(p.Challenge[:])
	s, err := edwards25519.NewScalar().SetCanonicalBytes(p.Response[:])
	if gamma == nil || err != nil {
		return Points{}, false
	}
	var u, v, term edwards25519.Point
	u.Subtract(u.ScalarBaseMult(s), term.ScalarMult(c, edPoint(key)))
	v.Subtract(v.ScalarMult(s, edPoint(h)), term.ScalarMult(c, gamma))
	return Points{h, p.Gamma, encoding(u.Bytes()), encoding(v.Bytes()), encoding(term.MultByCofactor(gamma).Bytes())}, true
}

func p256Recompute(key, h Encoding, p Proof) (Points, bool) {
	if _, err := nistec.NewP256Point().SetBytes(p.Gamma[:]); err != nil {
		return Points{}, false
	}
	times := func(e Encoding, k [32]byte) *nistec.P256Point {
		q, _ := nistec.NewP256Point().SetBytes(e[:])
		q, _ = q.ScalarMult(q, k[:])
		return q
	}
	difference := func(a, b Encoding) Encoding {
		q := times(b, p.Challenge)
		return encoding(q.Add(q.Negate(q), times(a, p.Response)).BytesCompressed())
	}
	generator := encoding(nistec.NewP256Point().SetGenerator().BytesCompressed())
	return Points{h, p.Gamma, difference(generator, key), difference(h, p.Gamma), p.Gamma}, true
}

// compare fails if the lanes give wrong points, or any for an invalid proof. It returns how many valid proofs they left out.
func (r *reference) compare(t *testing.T, key Encoding, proofs []Proof, inputs Hasher) (declined int) {
	t.Helper()
	got := make([]Points, len(proofs))
	done := r.curve.Recompute(got, proofs, r.curve.NewKey(key), inputs)
	for i, p := range proofs {
		switch want, valid := r.recompute(key, p, inputs, i); {
		case done[i] && (!valid || got[i] != want):
			t.Fatalf("%s: key %x, proof %d is %x, valid %t:\ngot  %x\nwant %x", r.name, key, i, p, valid, got[i], want)
		case !done[i] && valid:
			declined++
		}
	}
	return declined
}

// multiples returns inputs that all hash to one H, with k×B and k×H.
func (r *reference) multiples(k *big.Int) (inputs *script, ofGenerator, ofH Encoding) {
	scalar := r.encode(new(big.Int).Mod(k, r.order))
	for counter := byte(0); ; counter++ {
		candidate := new(script).Candidate(0, counter)
		if p, valid := r.points(candidate, scalar, scalar); valid {
			return &script{first: [][32]byte{candidate}}, p.U, p.Gamma
		}
	}
}

func (r *reference) proof(gamma Encoding, challenge, response *big.Int) Proof {
	return Proof{gamma, [32]byte(r.encode(challenge)), [32]byte(r.encode(response))}
}

func randomBits(random *rand.ChaCha8, bits int) *big.Int {
	b := make([]byte, bits/8)
	random.Read(b)
	return new(big.Int).SetBytes(b)
}

func (r *reference) randomProof(random *rand.ChaCha8) Proof {
	_, gamma, _ := r.multiples(randomBits(random, 256))
	return r.proof(gamma, randomBits(random, challengeBits), new(big.Int).Mod(randomBits(random, 512), r.order))
}

// torsion returns Ed25519's eight points of small order, the identity first.
func torsion() []*edwards25519.Point {
	eighth := edPoint(encoding(hex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a").Bytes()))
	all := []*edwards25519.Point{edwards25519.NewIdentityPoint()}
	for i := range 7 {
		all = append(all, new(edwards25519.Point).Add(all[i], eighth))
	}
	return all
}

func TestRecomputeAtEverySize(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	for _, r := range references(t) {
		var proofs []Proof
		for n := range MaxBatch {
			proofs = slices.Insert(proofs, 0, r.randomProof(random))
			if r.compare(t, r.randomProof(random).Gamma, proofs, &script{salt: []byte{byte(n)}}) > 0 {
				t.Errorf("%s: declined a random batch of %d", r.name, len(proofs))
			}
		}
	}
}

// A gamma or a key with a part of small order shows a challenge that was taken modulo the prime order.
func TestRecomputeKeepsPartsOfSmallOrder(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	plus := func(e Encoding, small *edwards25519.Point) Encoding {
		return encoding(new(edwards25519.Point).Add(edPoint(e), small).Bytes())
	}
	for _, r := range slices.DeleteFunc(references(t), func(r reference) bool { return r.isP256() }) {
		for _, ofKey := range torsion() {
			var proofs []Proof
			for _, ofGamma := range slices.Repeat(torsion(), 2) {
				mixed, pure := r.randomProof(random), r.randomProof(random)
				mixed.Gamma, pure.Gamma = plus(mixed.Gamma, ofGamma), encoding(ofGamma.Bytes())
				proofs = append(proofs, mixed, pure)
			}
			if r.compare(t, plus(r.randomProof(random).Gamma, ofKey), proofs, new(script)) > 0 {
				t.Errorf("%s: complete formulas declined a batch", r.name)
			}
		}
	}
}

// Small multiples and scalars make a running sum meet a table's entry, its negation, or the identity.
func TestRecomputeOnRelatedPointsAndEdgeScalars(t *testing.T) {
	n, top := big.NewInt, new(big.Int).Lsh(big.NewInt(1), challengeBits)
	for _, r := range references(t) {
		tried, declined := 0, 0
		for _, k := range []*big.Int{n(1), n(-1), n(2), n(-3), n(16), top} {
			inputs, key, gamma := r.multiples(k)
			for _, c := range []*big.Int{n(0), n(1), n(2), n(15), new(big.Int).Rsh(top, 1), new(big.Int).Sub(top, n(2)), new(big.Int).Sub(top, n(1))} {
				for _, near := range []*big.Int{n(0), new(big.Int).Mul(c, k)} { // the second makes U and V the identity
					for offset := range int64(5) {
						s := new(big.Int).Add(near, n(offset-2))
						tried++
						declined += r.compare(t, key, []Proof{r.proof(gamma, c, s.Mod(s, r.order))}, inputs)
					}
				}
			}
		}
		if r.isP256() != (declined > 0) || declined > tried/2 {
			t.Errorf("%s: declined %d of %d", r.name, declined, tried)
		}
	}
}

// malformed returns variants of a proof that stand at the edges of its encoding. A few of them are valid.
func (r *reference) malformed(p Proof) (all []Proof) {
	withGamma := func(b []byte) { all = append(all, Proof{encoding(b), p.Challenge, p.Response}) }
	for offset := range int64(19) {
		for _, near := range []*big.Int{big.NewInt(0), new(big.Int).Sub(r.curve.p, big.NewInt(1))} {
			if coordinate := r.encode(new(big.Int).Add(near, big.NewInt(offset))); r.isP256() {
				withGamma(append([]byte{2}, coordinate...))
				withGamma(append([]byte{3}, coordinate...))
			} else {
				withGamma(coordinate)
				coordinate[31] |= 0x80 // for y = ±1, this asks for a negative zero
				withGamma(coordinate)
			}
		}
	}
	for _, first := range []byte{0, 1, 4, 5, 6, 7, 0x82, 0xff} {
		withGamma(append([]byte{first}, p.Gamma[1:]...))
	}
	withGamma(nil)
	for _, s := range [][]byte{r.encode(r.order), r.encode(new(big.Int).Add(r.order, big.NewInt(1))), bytes.Repeat([]byte{0xff}, 32)} {
		all = append(all, Proof{p.Gamma, p.Challenge, [32]byte(s)})
	}
	return all
}

func TestAMalformedProofIsLeftOutAndSpoilsNoOther(t *testing.T) {
	random := rand.NewChaCha8([32]byte{3})
	for _, r := range references(t) {
		for bad := range slices.Chunk(r.malformed(r.randomProof(random)), MaxBatch-Width) {
			for range Width { // so that a sound proof shares each lane's inversion with them
				bad = append(bad, r.randomProof(random))
			}
			r.compare(t, r.randomProof(random).Gamma, bad, new(script))
			for i := range bad { // alone, no other proof can make the lanes decline it
				if r.compare(t, bad[len(bad)-1].Gamma, bad[i:i+1], new(script)) > 0 {
					t.Errorf("%s: declined %x", r.name, bad[i])
				}
			}
		}
	}
}

func FuzzRecompute(f *testing.F) {
	all, random := references(f), rand.NewChaCha8([32]byte{4})
	keys, neighbours := make([]Encoding, len(all)), make([]Proof, len(all))
	for i, r := range all {
		keys[i], neighbours[i] = r.randomProof(random).Gamma, r.randomProof(random)
		for j, p := range append(r.malformed(neighbours[i])[:8], neighbours[i]) {
			f.Add(p.Gamma[:], bytes.Trim(p.Challenge[:], "\x00"), p.Response[:], uint8(j))
		}
	}
	f.Fuzz(func(t *testing.T, gamma, challenge, response []byte, place uint8) {
		for i, r := range all {
			p := r.proof(encoding(gamma), new(big.Int).SetBytes(challenge[:min(len(challenge), challengeBits/8)]), new(big.Int))
			copy(p.Response[:], response)
			r.compare(t, keys[i], append(slices.Repeat(neighbours[i:i+1], int(place%(Width+2))), p), &script{salt: challenge})
		}
	})
}
