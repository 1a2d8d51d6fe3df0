package nodehash

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestNodesHashAsTheirBytesDo(t *testing.T) {
	t.Log("vector code:", Vector())
	random := rand.NewChaCha8([32]byte{})
	for i := range 1 << 16 {
		var a, b hash
		if i%3 != 0 {
			random.Read(a[:])
		}
		if i%5 != 0 {
			random.Read(b[:])
		}
		tagA, tagB := byte(i), byte(i>>8)
		if got, want := Prefix(tagA, &a, &b), sha256.Sum256(slices.Concat([]byte{tagA}, a[:], b[:])); got != want {
			t.Fatalf("Prefix(%d, %x, %x) = %x, want %x", tagA, a, b, got, want)
		}
		if got, want := Log(tagA, &a, tagB, &b), sha256.Sum256(slices.Concat([]byte{tagA}, a[:], []byte{tagB}, b[:])); got != want {
			t.Fatalf("Log(%d, %x, %d, %x) = %x, want %x", tagA, a, tagB, b, got, want)
		}
	}
}

func TestJobsHashAsSingleNodesDo(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	for i := range 2000 {
		jobs, want := make([]Job, i%51), make([]hash, i%51)
		for k := range jobs {
			a, b := new(hash), new(hash)
			random.Read(a[:])
			random.Read(b[:])
			jobs[k], want[k] = Job{a, b, [...]*hash{new(hash), a, b}[random.Uint64()%3]}, portablePrefix(byte(i), a, b)
		}
		Prefixes(byte(i), jobs)
		for k, j := range jobs {
			if *j.Sum != want[k] {
				t.Fatalf("job %d of %d, with tag %d, gave %x, want %x", k, len(jobs), byte(i), *j.Sum, want[k])
			}
		}
	}
}

func BenchmarkPrefixes(b *testing.B) {
	nodes, jobs := make([]hash, 128), make([]Job, 64)
	for i := range jobs {
		jobs[i] = Job{&nodes[i], &nodes[i+64], &nodes[i+64]}
	}
	for b.Loop() {
		Prefixes(3, jobs)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(jobs)), "ns/node")
}

// Each node of a path waits for the one below it. The nodes of a level wait for nothing.
func BenchmarkPrefix(b *testing.B) {
	for name, prefix := range map[string]func(byte, *hash, *hash) hash{"portable": portablePrefix, "built": Prefix} {
		var node, sibling hash
		b.Run("path/"+name, func(b *testing.B) {
			for b.Loop() {
				node = prefix(3, &node, &sibling)
			}
		})
		b.Run("level/"+name, func(b *testing.B) {
			for b.Loop() {
				node = prefix(3, &sibling, &sibling)
			}
		})
	}
}
