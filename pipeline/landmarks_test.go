package pipeline

import (
	"bytes"
	"slices"
	"testing"

	"keyferry.example/keyferry/kt"
)

// The first answers to a crowd name all its landmarks together, when the server can least afford to read their tops.
func TestLandmarksAreFetchedOneByOneAndTheMostUsedFirst(t *testing.T) {
	marks := &landmarks{most: mostLandmarks}
	marks.offer()
	rare, usual, always := kt.TopName{1}, kt.TopName{2}, kt.TopName{3}
	var fetched []kt.TopName
	for answer := range landmarkUses + 2*landmarkGap - 1 {
		names := []kt.TopName{rare, usual, always}
		if answer%10 == 1 {
			names = names[2:]
		} else if answer%10 > 1 {
			names = names[1:]
		}
		for _, n := range marks.use(names) {
			fetched = append(fetched, n.name)
			marks.keep(n, nil)
		}
	}
	if want := []kt.TopName{always, usual}; !slices.Equal(fetched, want) {
		t.Errorf("it fetched %v, want %v", fetched, want)
	}
}

func TestAnEdgeAsksForLinkedClosings(t *testing.T) {
	if list := new(landmarks).offer().list; !bytes.Equal(list, kt.ListLandmarks(nil)) {
		t.Errorf("its list is %x", list)
	}
}
