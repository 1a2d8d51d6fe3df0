package cell

import (
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/wire"
	"keyferry.example/keyferry/kt"
)

// growing returns one key's paths in successive entries, each with a few changes from the last.
func growing(r *rand.Rand, n int) []kt.Path {
	paths, last := make([]kt.Path, n), kt.Path{}
	for i := range paths {
		last.Siblings = append(slices.Clone(last.Siblings), make([]kt.Hash, r.IntN(12))...)
		for range min(len(last.Siblings), 3) {
			last.Siblings[r.IntN(len(last.Siblings))][0] = byte(r.IntN(3))
		}
		if last.Leaf, last.HasLeaf = (kt.Leaf{}), r.IntN(2) == 0; last.HasLeaf {
			last.Leaf.Key[0] = byte(r.IntN(2))
		}
		paths[i] = last
	}
	return paths
}

func TestBottomsContinueTheTopsOfPaths(t *testing.T) {
	r, top := rand.New(rand.NewPCG(1, 1)), []kt.Hash{{7}, {8}}
	for range 500 {
		sent := growing(r, 1+r.IntN(20))
		got := make([]kt.Path, len(sent))
		for i := range got {
			got[i].Siblings = append(slices.Clone(top), kt.Hash{9}) // with a leftover of a failed attempt
		}
		if err := wire.Parse(wire.Append(nil, &bottom{paths: sent}), &bottom{got, len(top)}); err != nil {
			t.Fatal(err)
		}
		for i, want := range sent {
			if !slices.Equal(got[i].Siblings, slices.Concat(top, want.Siblings)) || got[i].Leaf != want.Leaf || got[i].HasLeaf != want.HasLeaf {
				t.Fatalf("path %d is %v, not %v", i, got[i], want)
			}
		}
	}
}

func TestCacheAnswersOnlyTheSameSearch(t *testing.T) {
	cache, asked := newBottomCache(0), search{key: kt.SearchKey{1}, entries: []kt.Position{3, 5}}
	cache.keep(&asked, []byte("bottom"))
	if string(cache.find(&asked)) != "bottom" {
		t.Error("it forgot")
	}
	for _, other := range []search{{key: kt.SearchKey{2}, entries: asked.entries}, {key: asked.key, entries: []kt.Position{3, 6}}} {
		if cache.find(&other) != nil {
			t.Errorf("it answered %v", other)
		}
	}
}

func FuzzPaths(f *testing.F) {
	f.Add(wire.Append(nil, &bottom{paths: growing(rand.New(rand.NewPCG(1, 2)), 3)}))
	f.Add(wire.Append(nil, &search{entries: []kt.Position{1}}))
	f.Fuzz(func(t *testing.T, in []byte) {
		var s search
		if wire.Parse(in, &s) == nil && len(s.entries) == 0 {
			t.Error("a search has no entry")
		}
		if b := (bottom{paths: make([]kt.Path, 3)}); wire.Parse(in, &b) == nil && len(b.paths[2].Siblings) > 255 {
			t.Error("a path is longer than a key")
		}
	})
}
