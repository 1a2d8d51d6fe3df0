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

func blank(s *search) *search {
	return &search{key: s.key, entries: s.entries, paths: make([]kt.Path, len(s.paths))}
}

func samePaths(a, b []kt.Path) bool {
	return slices.EqualFunc(a, b, func(a, b kt.Path) bool {
		return slices.Equal(a.Siblings, b.Siblings) && a.Leaf == b.Leaf && a.HasLeaf == b.HasLeaf
	})
}

func TestCacheKnowsTheEntriesThatASearchStartsWith(t *testing.T) {
	cache := newBottomCache(0)
	cache.keep(versioned(1, 3, 5, 6), 0)
	for want, asked := range map[*search]int{
		versioned(1, 3, 5, 6): 3, versioned(1, 3, 5): 2, versioned(1, 3, 5, 6, 7): 3, versioned(1, 3, 4, 6): 1,
		versioned(1, 5, 6): 0, versioned(1+32, 3, 5, 6): 0,
	} {
		s := blank(want)
		if err := cache.recall(s, 0); err != nil || s.known != asked || !samePaths(s.paths[:asked], want.paths[:asked]) {
			t.Errorf("of entries %v it knew %d, not %d: %v", want.entries, s.known, asked, err)
		}
	}
}

// A search that one peer has answered is sent again when another part of its group fails.
func TestAKeptSearchCanBeAskedAgain(t *testing.T) {
	s := versioned(1, 3, 5, 6)
	newBottomCache(0).keep(s, 0)
	if err := wire.Parse(wire.Append(nil, s.rest()), new(search)); err != nil {
		t.Errorf("a peer would refuse it, and all that shares its call: %v", err)
	}
}

// The ring is so small that it wraps around hundreds of times.
func TestRecalledAndFetchedPathsMakeTheWholeSearch(t *testing.T) {
	r, cache, recalled := rand.New(rand.NewPCG(2, 2)), newBottomCache(0), 0
	for range 5000 {
		entries := []kt.Position{0}
		for r.IntN(4) > 0 && len(entries) < 6 {
			entries = append(entries, entries[len(entries)-1]+1+kt.Position(r.IntN(2)))
		}
		want := versioned(byte(r.IntN(40)), entries...)
		s := blank(want)
		err := cache.recall(s, 0)
		if recalled += s.known; err == nil && s.known < len(entries) {
			asked := s.rest()
			answer := wire.Append(nil, &bottom{paths: versioned(s.key[15], asked.entries...).paths, known: asked.known})
			err = wire.Parse(answer, &bottom{paths: s.paths, known: s.known})
			cache.keep(s, 0)
		}
		if err != nil || !samePaths(s.paths, want.paths) {
			t.Fatalf("entries %v came out wrong: %v", entries, err)
		}
	}
	if recalled < 1000 {
		t.Errorf("only %d paths were recalled", recalled)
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
