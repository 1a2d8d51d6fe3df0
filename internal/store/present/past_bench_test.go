package present

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// fullShard returns a past with one of the 4,096 shards of a log of 240 million leaves, that grew ever faster
// over 90 distinguished entries.
func fullShard() *Past {
	const leaves, distinguished = 240_000_000 / 4096, 90
	random := rand.NewChaCha8([32]byte{})
	sorted, draw := make([]leaf, leaves), rand.New(random)
	for i := range sorted {
		random.Read(sorted[i].Key[:])
		sorted[i].added = stamp(1.08 * distinguished * math.Sqrt(draw.Float64()))
	}
	slices.SortFunc(sorted, func(a, b leaf) int { return compareLeaves(&a, &b) })
	p := &Past{store: &Store{shards: make([]shard, 1)}, shards: make([]pastShard, 1)}
	p.store.shards[0].subtree = *must(newSubtree(0, largeBuckets, sorted, []stamp{2 * distinguished}))
	for entry := stamp(distinguished - pastEntries); entry < distinguished; entry++ {
		p.entries = append(p.entries, entry)
		p.tops = append(p.tops, epoch.NewTop([]epoch.Root{{Population: 2}}))
	}
	return p
}

func BenchmarkPastShard(b *testing.B) {
	p := fullShard()
	h := &hasher{entries: p.entries}
	for b.Loop() {
		p.shards[0].build(h, &p.store.shards[0].subtree, 7, func() {})
	}
}

// One key, for an owner who slept through half of the entries.
func BenchmarkPastSearch(b *testing.B) {
	p, random := fullShard(), rand.NewChaCha8([32]byte{1})
	indexes, paths := make([]int, pastEntries/2), make([]kt.Path, pastEntries/2)
	for i := range indexes {
		indexes[i] = len(indexes) + i
	}
	for levels := 5; levels <= 9; levels++ {
		p.shards[0].build(&hasher{entries: p.entries}, &p.store.shards[0].subtree, levels, func() {})
		b.Run(fmt.Sprintf("%d MB", 4096*len(p.shards[0].hashes)*len(kt.Hash{})/1e6), func(b *testing.B) {
			r, key := PastReader{past: p}, new(kt.SearchKey)
			for b.Loop() {
				random.Read(key[:])
				r.search(key, p.entries[len(indexes):], indexes, paths)
			}
		})
	}
}
