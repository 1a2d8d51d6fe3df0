package vrf

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"keyferry.example/keyferry/kt/internal/vectors"
)

type suite struct {
	name   string
	newKey func([32]byte) PrivateKey
	parse  func([]byte) (PublicKey, error)
}

var suites = map[string]suite{
	"ECVRF-P256-SHA256-TAI":         {"p256", func(secret [32]byte) PrivateKey { return must(NewP256(secret)) }, ParseP256},
	"ECVRF-EDWARDS25519-SHA512-TAI": {"ed25519", NewEd25519, ParseEd25519},
}

func (s suite) keys() (PrivateKey, PublicKey) {
	private := s.newKey([32]byte{1, 2, 3})
	return private, must(s.parse(private.Public()))
}

type examples struct {
	Cases []struct {
		Suite             string
		SK, PK, Alpha, Pi vectors.Hex
		Beta              vectors.Hex `json:"beta_first_32_bytes"`
	}
}

func (e *examples) check(t *testing.T) {
	for i, c := range e.Cases {
		private, want := suites[c.Suite].newKey([32]byte(c.SK)), Output(c.Beta)
		proved := private.Prove(c.Alpha)[0]
		verified, err := must(suites[c.Suite].parse(c.PK)).Verify(c.Alpha, c.Pi)
		if !bytes.Equal(private.Public(), c.PK) || !bytes.Equal(proved.Proof, c.Pi) || err != nil ||
			proved.Output != want || verified != want || private.Output(c.Alpha) != want {
			t.Errorf("example %d: proved %x, verified %x, %v", i, proved, verified, err)
		}
	}
	if t.Logf("rfc9381: ran %d cases", len(e.Cases)); len(e.Cases) == 0 {
		t.Fatal("no examples")
	}
}

func TestRFC9381(t *testing.T) {
	var e examples
	if err := json.Unmarshal(must(os.ReadFile("testdata/rfc9381.json")), &e); err != nil {
		t.Fatal(err)
	}
	e.check(t)
}

func inputs(n int) (out [][]byte) {
	for i := range n {
		out = append(out, fmt.Append(nil, "input ", i))
	}
	return out
}

func TestBatchesEqualSingleProofs(t *testing.T) {
	for _, s := range suites {
		private, public := s.keys()
		for _, batch := range [][][]byte{nil, inputs(2), inputs(100)} {
			for i, e := range private.Prove(batch...) {
				output, err := public.Verify(batch[i], e.Proof)
				if err != nil || output != e.Output || output != private.Output(batch[i]) || !bytes.Equal(e.Proof, private.Prove(batch[i])[0].Proof) {
					t.Fatalf("%s: input %d of %d: %v", s.name, i, len(batch), err)
				}
			}
		}
	}
}

func claimsOf(key PrivateKey, inputs [][]byte) (claims []Claim) {
	for i, e := range key.Prove(inputs...) {
		claims = append(claims, Claim{inputs[i], e.Proof})
	}
	return claims
}

func verifyEach(key PublicKey, claims []Claim) []Verdict {
	verdicts := make([]Verdict, len(claims))
	for i, c := range claims {
		verdicts[i].Output, verdicts[i].Err = key.Verify(c.Input, c.Proof)
	}
	return verdicts
}

func TestVerifyAllJudgesEachClaimByItself(t *testing.T) {
	for _, s := range suites {
		private, public := s.keys()
		claims := claimsOf(private, inputs(70))
		claims[1].Proof, claims[9].Input, claims[31].Proof, claims[65].Proof = nil, nil, claims[32].Proof, claims[65].Proof[1:]
		want := verifyEach(public, claims)
		for n := range len(claims) + 1 {
			if !slices.Equal(VerifyAll(public, claims[:n]), want[:n]) {
				t.Errorf("%s: a batch of %d has other verdicts", s.name, n)
			}
		}
	}
}

func TestEveryChangedByteIsRejected(t *testing.T) {
	for _, s := range suites {
		private, public := s.keys()
		proof := private.Prove(nil)[0].Proof
		for i := range proof {
			changed := slices.Clone(proof)
			changed[i] ^= 1 << (i % 8)
			for _, bad := range [][]byte{changed, proof[:i], append(changed[:0:0], append(proof, 0)...)} {
				if _, err := public.Verify(nil, bad); err == nil {
					t.Fatalf("%s: accepted %x", s.name, bad)
				}
			}
		}
	}
}

func TestWeakKeysAreRejected(t *testing.T) {
	identity, orderFour := append([]byte{1}, make([]byte, 31)...), make([]byte, 32)
	overflowing := slices.Concat([]byte{0xf0}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}) // y = p + 3, which is on the curve
	for _, s := range suites {
		for _, key := range [][]byte{nil, {0}, identity, orderFour, overflowing} {
			if _, err := s.parse(key); err == nil {
				t.Errorf("%s: accepted %x", s.name, key)
			}
		}
	}
	for _, secret := range [][32]byte{{}, [32]byte(bytes.Repeat([]byte{0xff}, 32))} {
		if _, err := NewP256(secret); err == nil {
			t.Errorf("p256: accepted the secret %x", secret)
		}
	}
}

// FuzzVerify requires that no proof gives an input another output.
func FuzzVerify(f *testing.F) {
	var checks []func(input, proof []byte) bool
	for _, s := range suites {
		private, public := s.keys()
		proof := private.Prove([]byte("input"))[0].Proof
		f.Add([]byte("input"), proof)
		f.Add([]byte("input"), append(proof[:len(proof)-challengeSize-scalarSize:len(proof)-challengeSize-scalarSize], make([]byte, challengeSize+scalarSize)...))
		checks = append(checks, func(input, proof []byte) bool {
			_, _ = s.parse(input)
			output, err := public.Verify(input, proof)
			return err != nil || output == private.Output(input)
		})
	}
	f.Fuzz(func(t *testing.T, input, proof []byte) {
		for _, holds := range checks {
			if !holds(input, proof) {
				t.Fatal("accepted a second output")
			}
		}
	})
}

// Benchmarks go through many inputs, since hashing to the curve takes a varying number of tries.
func Benchmark(b *testing.B) {
	in := inputs(256)
	for _, s := range suites {
		private, public := s.keys()
		proofs := private.Prove(in...)
		run := func(name string, each int, do func(i int)) {
			b.Run(s.name+"/"+name, func(b *testing.B) {
				for i := 0; i < b.N; i += each {
					do(i % len(in))
				}
			})
		}
		run("output", 1, func(i int) { private.Output(in[i]) })
		run("verify", 1, func(i int) { must(public.Verify(in[i], proofs[i].Proof)) })
		claims := claimsOf(private, in)
		for _, n := range []int{4, 8, 32} {
			run(fmt.Sprint("verify-", n), n, func(i int) { VerifyAll(public, claims[i:i+n]) })
		}
		for _, n := range []int{1, 2, 8, 32} {
			run(fmt.Sprint("prove-", n), n, func(i int) { private.Prove(in[i : i+n]...) })
		}
	}
}
