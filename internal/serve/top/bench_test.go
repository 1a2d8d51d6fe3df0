package top_test

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"testing"

	"keyferry.example/keyferry/internal/serve/top"
	"keyferry.example/keyferry/kt"
)

var benchDepth = flag.Int("depth", 14, "of the benchmarks' top; a replica with 16 GiB has 20")

// busySize has a frontier of average length in its last week.
const busySize = 0b1010_1101_0011_0101_0100

// changed returns the subtrees that some new leaves fall in, with made-up hashes.
func changed(r *rand.Rand, leaves int) []top.Delta {
	var d top.Delta
	count := 1 << *benchDepth
	hit := make([]bool, count)
	for range min(leaves, 16*count) {
		hit[r.IntN(count)] = true
	}
	for i := range hit {
		if hit[i] || leaves > 16*count {
			d.Subtrees = append(d.Subtrees, top.Subtree{Index: uint32(i), Many: true, Hash: kt.Hash{1, byte(r.Uint32())}})
		}
	}
	return []top.Delta{d}
}

// busyView is the top of a log that gains 3,000 leaves in each entry.
func busyView(r *rand.Rand) *top.View {
	v, entries := top.Empty(*benchDepth), kt.Frontier(busySize)
	for i, entry := range entries {
		v = v.Next(entries[:i+1], changed(r, 3000*int(entry.Size()-v.Size())), func() {})
	}
	return v
}

// BenchmarkStartPaths is one search for an edge: ten keys that are read in every entry, and ten in only the first.
func BenchmarkStartPaths(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 2))
	v := busyView(r)
	var queries []kt.PathQuery
	paths, below := make([]kt.Path, 256), make([]kt.Hash, 256)
	for b.Loop() {
		queries = queries[:0]
		for i := range 20 {
			q := kt.PathQuery{Known: 12}
			binary.BigEndian.PutUint64(q.Key[:], r.Uint64())
			for _, q.Entry = range v.Entries()[:max(1, i%2*len(v.Entries()))] {
				queries = append(queries, q)
			}
		}
		v.StartPaths(queries, paths, below)
	}
	b.ReportMetric(float64(v.Bytes())/1e6, "MB")
}

var benchLeaves = flag.Int("leaves", 3000, "in each of BenchmarkNext's epochs; a move at full pace has 33,000")

// BenchmarkNext is one epoch, with its share of the merges.
func BenchmarkNext(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 2))
	v := busyView(r)
	for b.Loop() {
		b.StopTimer()
		deltas := changed(r, *benchLeaves)
		b.StartTimer()
		v = v.Next(kt.Frontier(v.Size()+1), deltas, func() {})
	}
}
