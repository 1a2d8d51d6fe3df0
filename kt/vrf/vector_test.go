//go:build goexperiment.simd && amd64 && !go1.27

package vrf

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"

	"keyferry.example/keyferry/kt/vrf/internal/lanes"
)

// bothPaths is a private key, without the choice between its two ways to prove.
type bothPaths interface {
	proveInLanes(inputs [][]byte) []Evaluation
	provePortably(inputs [][]byte) []Evaluation
}

func needVector(t testing.TB) {
	if !lanes.Supported() {
		t.Skip("the processor lacks AVX2 or FMA")
	}
}

func comparePaths(t *testing.T, key PrivateKey, batch [][]byte) {
	t.Helper()
	got, want := key.(bothPaths).proveInLanes(batch), key.(bothPaths).provePortably(batch)
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("key %x, inputs %x:\nin lanes %x\nportably %x", key.Public(), batch, got, want)
	}
}

func TestLanesEqualThePortablePath(t *testing.T) {
	needVector(t)
	random := rand.NewChaCha8([32]byte{})
	for _, s := range suites {
		for round := range 2 * lanes.MaxBatch {
			var secret [32]byte
			random.Read(secret[:])
			batch := make([][]byte, 1+round%lanes.MaxBatch)
			for i := range batch {
				batch[i] = make([]byte, random.Uint64()%300)
				random.Read(batch[i])
			}
			comparePaths(t, s.newKey(secret), batch)
		}
		private, _ := s.keys()
		comparePaths(t, private, slices.Repeat([][]byte{nil}, lanes.MaxBatch))
	}
}

func TestRFC9381InEveryLane(t *testing.T) {
	needVector(t)
	var e examples
	if err := json.Unmarshal(must(os.ReadFile("testdata/rfc9381.json")), &e); err != nil {
		t.Fatal(err)
	}
	for n, c := range e.Cases {
		private := suites[c.Suite].newKey([32]byte(c.SK)).(bothPaths)
		for lane := range lanes.MaxBatch {
			batch := inputs(lanes.MaxBatch)
			batch[lane] = c.Alpha
			if got := private.proveInLanes(batch)[lane]; !bytes.Equal(got.Proof, c.Pi) || got.Output != Output(c.Beta) {
				t.Fatalf("example %d in lane %d: %x", n, lane, got)
			}
		}
	}
}

func TestBatchesThatLanesRefuseAreProvedPortably(t *testing.T) {
	for _, s := range suites {
		private, _ := s.keys()
		paths, batch, calls := private.(bothPaths), inputs(2*lanes.MaxBatch+3), 0
		got := proveInBatches(batch, 1, func(batch [][]byte) []Evaluation {
			if calls++; calls == 2 {
				return nil
			}
			return paths.proveInLanes(batch)
		}, paths.provePortably)
		if !reflect.DeepEqual(got, paths.provePortably(batch)) {
			t.Errorf("%s: the proofs differ", s.name)
		}
	}
}

func FuzzLanes(f *testing.F) {
	needVector(f)
	f.Add([]byte{1}, []byte("one,two,,three"))
	f.Fuzz(func(t *testing.T, seed, joined []byte) {
		var secret [32]byte
		copy(secret[:], seed)
		batch := bytes.SplitN(joined, []byte(","), lanes.MaxBatch)
		comparePaths(t, NewEd25519(secret), batch)
		if key, err := NewP256(secret); err == nil && !reflect.DeepEqual(key.Prove(batch...), key.(bothPaths).provePortably(batch)) {
			t.Fatal("P-256's proofs differ")
		}
	})
}
