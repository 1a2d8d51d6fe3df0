package present

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
)

// fullShards builds some shards as they are in a log of 200 million versions, with a frontier of 12.
func fullShards(random *rand.ChaCha8, count int) ([]shard, []stamp) {
	const leaves, entries = 200_000_000 >> 12, 12
	shards, kept := make([]shard, count), make([]stamp, entries)
	for i := range kept {
		kept[i] = 1<<20 - 1<<20>>(i+1)
	}
	for i := range shards {
		sorted := allocate[leaf](leaves, leaves)
		for k := range sorted {
			sorted[k].Leaf = randomLeaf(random)
			if k%100 == 0 {
				sorted[k].added = stamp(random.Uint64() % uint64(kept[entries-1]))
			}
		}
		slices.SortFunc(sorted, func(a, b leaf) int { return compareLeaves(&a, &b) })
		shards[i].subtree = *must(newSubtree(12, sorted, kept))
	}
	return shards, kept
}

func randomLeaf(random *rand.ChaCha8) (l kt.Leaf) {
	random.Read(l.Key[:])
	l.Key[0], l.Key[1] = 0, l.Key[1]&0xf
	return l
}

// BenchmarkMove plays a move over a sixteenth of a full-size tree, and then reads it.
func BenchmarkMove(b *testing.B) {
	const epochs, perShard, reads = 1200, 9, 200_000
	random := rand.NewChaCha8([32]byte{})
	for b.Loop() {
		shards, past := fullShards(random, 256)
		began, kept, most := time.Now(), past, int64(0)
		for i := range kt.Size(epochs) {
			for s := range shards {
				leaves := make([]kt.Leaf, perShard)
				for k := range leaves {
					leaves[k] = randomLeaf(random)
				}
				slices.SortFunc(leaves, func(a, b kt.Leaf) int { return bytes.Compare(a.Key[:], b.Key[:]) })
				must(0, shards[s].insert(1<<20+stamp(i), leaves, kept))
			}
			most = max(most, shards[0].bytes())
			kept = slices.Clip(past[:6])
			for _, entry := range kt.Frontier(i + 1) {
				kept = append(kept, 1<<20+stamp(entry))
			}
		}
		b.ReportMetric(float64(time.Since(began).Nanoseconds())/float64(epochs*perShard*len(shards)), "ns/leaf")
		b.ReportMetric(float64(most)/float64(len(shards[0].sorted)+len(shards[0].late)), "bytes/leaf")

		var r Reader
		paths := make([]kt.Path, len(kept))
		began = time.Now()
		for i := range reads {
			for k := range paths {
				paths[k] = kt.Path{Siblings: slices.Grow(paths[k].Siblings[:0], 12)[:12]}
			}
			r.paths(&shards[i%len(shards)], new(randomLeaf(random).Key), kept, paths)
		}
		b.ReportMetric(float64(time.Since(began).Nanoseconds())/reads, "ns/key")
	}
}
