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

func TestSiblingsThatTheAskerKnowsAreNotSent(t *testing.T) {
	r, saved := rand.New(rand.NewPCG(1, 3)), 0
	for seed := range uint64(500) {
		const count = 12
		want, got := growing(rand.New(rand.NewPCG(seed, 0)), count), make([]kt.Path, count)
		s := search{paths: growing(rand.New(rand.NewPCG(seed, 0)), count)}
		for range count {
			s.known = append(s.known, uint8(r.IntN(3)*6))
		}
		s.omitKnown()
		answer := wire.Append(nil, &bottom{paths: s.paths})
		if err := wire.Parse(answer, &bottom{paths: got}); err != nil {
			t.Fatal(err)
		}
		for i := range want {
			from := min(int(s.known[i]), len(want[i].Siblings))
			if !slices.Equal(got[i].Siblings[from:], want[i].Siblings[from:]) || got[i].Leaf != want[i].Leaf || got[i].HasLeaf != want[i].HasLeaf {
				t.Fatalf("from depth %d, path %d is %v, not %v", from, i, got[i], want[i])
			}
		}
		saved += len(wire.Append(nil, &bottom{paths: want})) - len(answer)
	}
	if saved <= 0 {
		t.Errorf("that saved %d bytes", saved)
	}
}

// A server of 0.6.1 codes a bottom as if no sibling were unread.
func TestUnreadSiblingsAreLeftOutWhicheverSideKnowsOfThem(t *testing.T) {
	const unread = 5
	r := rand.New(rand.NewPCG(1, 4))
	for range 500 {
		want := growing(r, 1+r.IntN(12))
		for _, sides := range [][2]int{{unread, unread}, {unread, 0}, {0, unread}} {
			got := growing(r, len(want)) // what an earlier request left
			answer := wire.Append(nil, &bottom{paths: want, unread: sides[0]})
			if err := wire.Parse(answer, &bottom{paths: got, unread: sides[1]}); err != nil {
				t.Fatal(err)
			}
			for i := range want {
				from := min(unread, len(want[i].Siblings))
				if !slices.Equal(got[i].Siblings[from:], want[i].Siblings[from:]) || got[i].Leaf != want[i].Leaf {
					t.Fatalf("with %v unread, path %d is %v, not %v", sides, i, got[i], want[i])
				}
			}
			whole := wire.Append(nil, &bottom{paths: want})
			if least := min(sides[0], len(want[len(want)-1].Siblings)) * len(kt.Hash{}); len(whole)-len(answer) < least {
				t.Fatalf("the answer has %d bytes of %d", len(answer), len(whole))
			}
		}
	}
}

func TestASearchWithNothingKnownHasTheFormatOfRelease050(t *testing.T) {
	key := kt.SearchKey{1, 2, 3}
	if got := wire.Append(nil, &search{key: key, entries: []kt.Position{3, 5}}); !slices.Equal(got, append(key[:], 2, 3, 5, 0)) {
		t.Errorf("the search is encoded as %x", got)
	}
}

func FuzzPaths(f *testing.F) {
	f.Add(wire.Append(nil, &bottom{paths: growing(rand.New(rand.NewPCG(1, 2)), 3)}))
	f.Add(wire.Append(nil, &search{entries: []kt.Position{1}}))
	f.Fuzz(func(t *testing.T, in []byte) {
		var s search
		if wire.Parse(in, &s) == nil && len(s.entries) < max(len(s.known), 1) {
			t.Error("a search asks for nothing, or knows of more paths than it asks for")
		}
		if b := (bottom{paths: make([]kt.Path, 3)}); wire.Parse(in, &b) == nil && len(b.paths[2].Siblings) > 255 {
			t.Error("a path is longer than a key")
		}
	})
}
