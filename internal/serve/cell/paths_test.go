package cell

import (
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/platform/wire"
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
		if err := wire.Parse(wire.Append(nil, &bottom{paths: sent}), &bottom{paths: got, depth: len(top)}); err != nil {
			t.Fatal(err)
		}
		for i, want := range sent {
			if !slices.Equal(got[i].Siblings, slices.Concat(top, want.Siblings)) || got[i].Leaf != want.Leaf || got[i].HasLeaf != want.HasLeaf {
				t.Fatalf("path %d is %v, not %v", i, got[i], want)
			}
		}
	}
}

// versioned returns a search whose paths follow from its key and entries, as a real tree's do.
func versioned(key byte, entries ...kt.Position) *search {
	s := &search{key: kt.SearchKey{15: key}, entries: entries}
	for _, entry := range entries {
		s.paths = append(s.paths, growing(rand.New(rand.NewPCG(uint64(key), 0)), int(entry)+1)[entry])
	}
	return s
}

func samePaths(a, b []kt.Path) bool {
	return slices.EqualFunc(a, b, func(a, b kt.Path) bool {
		return slices.Equal(a.Siblings, b.Siblings) && a.Leaf == b.Leaf && a.HasLeaf == b.HasLeaf
	})
}

// A replica of 0.3.0 names the last path that it has cached, and gets the others as differences from it.
func TestPathsThatTheAskerKnowsAreNotSent(t *testing.T) {
	want := versioned(1, 3, 5, 6)
	got := []kt.Path{want.paths[0], {}, {}}
	answer, whole := wire.Append(nil, &bottom{paths: want.paths, known: 1}), wire.Append(nil, &bottom{paths: want.paths})
	if err := wire.Parse(answer, &bottom{paths: got, known: 1}); err != nil || !samePaths(got, want.paths) || len(answer) >= len(whole) {
		t.Errorf("%d bytes of %d gave %v: %v", len(answer), len(whole), got, err)
	}
}

func FuzzPaths(f *testing.F) {
	f.Add(wire.Append(nil, &bottom{paths: growing(rand.New(rand.NewPCG(1, 2)), 3)}))
	f.Add(wire.Append(nil, &search{entries: []kt.Position{1}}))
	f.Fuzz(func(t *testing.T, in []byte) {
		var s search
		if wire.Parse(in, &s) == nil && len(s.entries) <= s.known {
			t.Error("a search asks for nothing")
		}
		if b := (bottom{paths: make([]kt.Path, 3)}); wire.Parse(in, &b) == nil && len(b.paths[2].Siblings) > 255 {
			t.Error("a path is longer than a key")
		}
	})
}
