package past

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/host"
)

func TestASorterGivesEveryItemInOrderAndHoldsOneFileAtATime(t *testing.T) {
	for _, files := range []int{0, 1, 7} {
		s, random := newSorter(host.Dir(t.TempDir()), "items", 8, files), rand.NewChaCha8([32]byte{})
		want := make([]leafItem, 20_000)
		for i := range want {
			random.Read(want[i].Key[1+i%100/99*prefixSize:]) // some share a whole prefix
			must(0, s.add(appendFrame(nil, &want[i])))(t)
		}
		slices.SortFunc(want, func(a, b leafItem) int { return bytes.Compare(a.Key[:], b.Key[:]) })
		var got []leafItem
		for item := new(leafItem); must(s.next(item))(t); {
			if got = append(got, *item); len(s.content) > 2*s.bytes/max(files, 1) {
				t.Fatalf("with %d files, it holds %d bytes of %d", files, len(s.content), s.bytes)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("with %d files, it gave %d items, or gave them out of order", files, len(got))
		}
	}
}

func FuzzSorter(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, &labelItem{Label: []byte("a")}), new(leafItem)))
	f.Add(appendFrame(nil, new(leafItem))[:20])
	dir := host.Dir(f.TempDir())
	f.Fuzz(func(t *testing.T, frames []byte) {
		s, count := newSorter(dir, "items", 0, 2), 0
		defer s.close()
		_ = s.add(frames) // it keeps the frames before a malformed one
		for more, _ := s.next(new(labelItem)); more; more, _ = s.next(new(labelItem)) {
			count++
		}
		if count != s.items {
			t.Errorf("it took %d items, and gave %d", s.items, count)
		}
	})
}
