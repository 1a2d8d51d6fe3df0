package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/kt"
)

func TestPathsBelowAreTheLowerPartsOfPaths(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, versions := range []int{5, 300, 20_000} {
		disk := host.Dir(t.TempDir())
		must(t, second(WritePartition(disk, benchBits, 0, sourceOf(benchSize, newWorkload().past(versions)))))
		s, entries := serving(openIn(t, disk, 0), benchSize), slices.Concat([]kt.Position{benchSize.Last() / 2}, quickEntries(benchSize))
		for range 1000 {
			key, unread := kt.SearchKey{0, byte(r.Uint32()), byte(r.Uint32()), byte(r.Uint32())}, r.IntN(18)
			whole, below := make([]kt.Path, len(entries)), make([]kt.Path, len(entries))
			must(t, s.PathsBelow(&key, unread, entries, below))
			must(t, s.Paths(&key, entries, whole))
			for i, want := range whole {
				got, from := below[i], min(unread, len(want.Siblings))
				if len(got.Siblings) != len(want.Siblings) || !slices.Equal(got.Siblings[from:], want.Siblings[from:]) || got.Leaf != want.Leaf || got.HasLeaf != want.HasLeaf {
					t.Fatalf("among %d versions and below %d siblings, the path at entry %d is %v, not %v", versions, unread, entries[i], got, want)
				}
			}
		}
	}
}
