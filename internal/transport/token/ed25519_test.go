package token

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"filippo.io/edwards25519"
)

func TestSignaturesAreJudgedAsTheStandardLibraryDoes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	draw := func(n int) []byte {
		drawn := make([]byte, n)
		random.Read(drawn)
		return drawn
	}
	scalar := func(wide []byte) *edwards25519.Scalar {
		s, _ := new(edwards25519.Scalar).SetUniformBytes(wide)
		return s
	}
	ofOrderEight, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	torsion, _ := new(edwards25519.Point).SetBytes(ofOrderEight)
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	verdicts := map[bool]int{}
	for n := range 8 {
		secret := scalar(draw(64))
		point := new(edwards25519.Point).ScalarBaseMult(secret)
		if n%2 == 1 {
			point.Add(point, torsion)
		}
		key, err := Key{X: point.Bytes()}.ed25519()
		if err != nil {
			t.Fatal(err)
		}
		for i := range 256 {
			message, nonce := draw(i), scalar(draw(64))
			r := new(edwards25519.Point).ScalarBaseMult(nonce)
			if i%4 == 3 {
				r.Add(r, torsion)
			}
			digest := sha512.Sum512(slices.Concat(r.Bytes(), point.Bytes(), message))
			s := new(edwards25519.Scalar).MultiplyAdd(scalar(digest[:]), secret, nonce).Bytes()
			signature := slices.Concat(r.Bytes(), s)
			flipped := slices.Clone(signature)
			flipped[i/4] ^= 1 << (i%4*2 + n%2)
			slices.Reverse(s)
			unreduced := new(big.Int).Add(new(big.Int).SetBytes(s), order).FillBytes(s)
			slices.Reverse(unreduced)
			for _, tried := range [][]byte{signature, flipped, slices.Concat(r.Bytes(), unreduced), signature[:i%64], append(signature, 0), make([]byte, 64)} {
				want := ed25519.Verify(point.Bytes(), message, tried)
				if verdicts[want]++; key.verify(message, tried) != want {
					t.Fatalf("key %x, message %x, signature %x: want %v", point.Bytes(), message, tried, want)
				}
			}
		}
	}
	if verdicts[true] < 800 {
		t.Errorf("only %d signatures were valid", verdicts[true])
	}
}

func TestEveryDigitOfAScalarCounts(t *testing.T) {
	for b := range 256 {
		encoded := append(slices.Repeat([]byte{byte(b)}, 31), 0x0f)
		s, _ := new(edwards25519.Scalar).SetCanonicalBytes(encoded)
		sum := edwards25519.NewIdentityPoint()
		if generator().add(sum, encoded); sum.Equal(new(edwards25519.Point).ScalarBaseMult(s)) != 1 {
			t.Errorf("the scalar %x gives another point", encoded)
		}
	}
}

func BenchmarkNewToken(b *testing.B) {
	policy := Policy{Audience: "keyferry", Rate: 1}
	minter := NewMinter([32]byte{1}, policy)
	policy.Keys.Keys = []Key{minter.Key()}
	verifier, _ := NewVerifier(policy)
	tokens := make([][]byte, b.N)
	for i := range tokens {
		tokens[i] = []byte(minter.Owner(big.NewInt(int64(i)).Bytes(), time.Hour))
	}
	b.ReportAllocs()
	b.ResetTimer()
	for _, token := range tokens {
		if _, err := verifier.Verify(token, time.Now()); err != nil {
			b.Fatal(err)
		}
	}
}
