//go:build goexperiment.simd && amd64 && !go1.27

package vrf

import (
	"encoding/hex"
	"encoding/json"
	"math/big"
	"os"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"keyferry.example/keyferry/kt/vrf/internal/lanes"
)

// compareVerdicts requires the lanes alone, with no portable code to fall back on, to accept just what that accepts.
func compareVerdicts(t *testing.T, key PublicKey, claims []Claim) (accepted int) {
	t.Helper()
	got := slices.Repeat([]Verdict{{Err: ErrProof}}, len(claims))
	acceptBatch(key.(laneChecker), claims, got)
	for i, want := range verifyEach(key, claims) {
		if got[i] != want {
			t.Fatalf("claim %d is %x:\nin lanes %v\nportably %v", i, claims[i], got[i], want)
		} else if want.Err == nil {
			accepted++
		}
	}
	return accepted
}

func TestRFC9381IsAcceptedInEveryLane(t *testing.T) {
	needVector(t)
	var e examples
	if err := json.Unmarshal(must(os.ReadFile("testdata/rfc9381.json")), &e); err != nil {
		t.Fatal(err)
	}
	for n, c := range e.Cases {
		claims := slices.Repeat([]Claim{{c.Alpha, c.Pi}}, lanes.MaxBatch)
		if compareVerdicts(t, must(suites[c.Suite].parse(c.PK)), claims) != len(claims) {
			t.Errorf("example %d was refused", n)
		}
	}
}

func TestLanesAcceptNoChangedProof(t *testing.T) {
	needVector(t)
	for _, s := range suites {
		private, public := s.keys()
		proof := private.Prove(nil)[0].Proof
		claims := []Claim{{[]byte{0}, proof}, {nil, nil}, {nil, proof[1:]}, {nil, append(slices.Clone(proof), 0)}}
		for bit := range 8 * len(proof) {
			changed := slices.Clone(proof)
			changed[bit/8] ^= 1 << (bit % 8)
			claims = append(claims, Claim{nil, changed})
		}
		if s.name == "ed25519" { // the response plus the group's order gives the same points
			order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
			gamma, c, response := splitProof(proof)
			order.Add(order, new(big.Int).SetBytes(reversed(response)))
			claims = append(claims, Claim{nil, slices.Concat(gamma, c, reversed(order.Bytes()))})
		}
		for batch := range slices.Chunk(claims, 3) {
			if compareVerdicts(t, public, batch) > 0 {
				t.Fatalf("%s: accepted one of %x", s.name, batch)
			}
		}
	}
}

// The key's holder can add a point of order 8 to gamma, or to the key. A proof then holds just if 8 divides its challenge.
func TestLanesAgreeOnPartsOfSmallOrder(t *testing.T) {
	needVector(t)
	eighth := must(new(edwards25519.Point).SetBytes(must(hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))))
	for _, added := range [][2]*edwards25519.Point{{eighth, edIdentity}, {edIdentity, eighth}} {
		k, accepted := NewEd25519([32]byte{1}).(*edPrivate), 0
		var p edwards25519.Point
		k.public = p.Add(p.ScalarBaseMult(&k.x), added[0]).Bytes()
		for batch := range slices.Chunk(inputs(128), lanes.MaxBatch) {
			var claims []Claim
			for _, input := range batch {
				h := edHashToCurve(k.public, input)
				nonce, gamma := k.nonce(h.Bytes()), p.Add(p.ScalarMult(&k.x, h), added[1]).Bytes()
				claims = append(claims, Claim{input, k.respond(nonce, h.Bytes(), gamma, p.ScalarBaseMult(nonce).Bytes(), p.ScalarMult(nonce, h).Bytes(), nil).Proof})
			}
			accepted += compareVerdicts(t, must(ParseEd25519(k.public)), claims)
		}
		if accepted == 0 || accepted > 32 {
			t.Errorf("%d of 128 were accepted, and not about an eighth", accepted)
		}
	}
}

// A nonce of zero makes U and V the identity. The proof holds, but P-256's lanes cannot express that point.
func TestAProofThatLanesDeclineIsCheckedPortably(t *testing.T) {
	needVector(t)
	k := must(NewP256([32]byte{1})).(*p256Private)
	public, claims := must(ParseP256(k.public)), claimsOf(k, inputs(lanes.MaxBatch))
	_, h := p256HashToCurve(k.public, claims[5].Input)
	zero, _ := p256Scalar(make([]byte, scalarSize))
	claims[5].Proof = k.respond(zero, h, claims[5].Proof[:p256PointSize], []byte{0}, []byte{0}).Proof
	// The points of a declined batch are left zero, and a forger could hash those.
	blank, _ := public.(laneChecker).conclude(new(lanes.Points))
	copy(claims[6].Proof[p256PointSize:], blank[:])
	inLanes := slices.Repeat([]Verdict{{Err: ErrProof}}, len(claims))
	acceptInLanes(public, claims, inLanes)
	if got := VerifyAll(public, claims); inLanes[5].Err == nil || got[5].Err != nil || !slices.Equal(got, verifyEach(public, claims)) {
		t.Errorf("the lanes said %v, and the verdicts are %v", inLanes[5], got)
	}
}

// FuzzVerifyAll changes one of some valid proofs.
func FuzzVerifyAll(f *testing.F) {
	needVector(f)
	f.Add([]byte{1}, []byte("input"), []byte{}, uint8(0))
	f.Add([]byte{2}, []byte{}, []byte{1}, uint8(8))
	f.Fuzz(func(t *testing.T, seed, input, change []byte, place uint8) {
		secret := [32]byte{1}
		copy(secret[1:], seed)
		for _, s := range suites {
			batch, private := inputs(lanes.Width+1), s.newKey(secret)
			at := int(place) % len(batch)
			batch[at] = input
			public, claims := must(s.parse(private.Public())), claimsOf(private, batch)
			for i, b := range change {
				claims[at].Proof[(i+int(place))%len(claims[at].Proof)] ^= b
			}
			if !slices.Equal(VerifyAll(public, claims), verifyEach(public, claims)) {
				t.Fatalf("%s: the verdicts differ", s.name)
			}
		}
	})
}
