package pipeline

import (
	"bytes"
	"slices"
	"testing"

	"keyferry.example/keyferry/kt"
)

// The first answers to a crowd name all its landmarks together, when the server can least afford to read their tops.
func TestLandmarksAreFetchedSomeAnswersApartAndTheMostUsedFirst(t *testing.T) {
	marks := &landmarks{most: mostLandmarks}
	marks.offer()
	rare, usual, always := kt.TopName{1}, kt.TopName{2}, kt.TopName{3}
	var fetched []kt.TopName
	for answer := range landmarkUses * 5 / 4 {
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

func TestOfTheLandmarksThatAreDueTheMostUsedIsFetched(t *testing.T) {
	marks := &landmarks{most: mostLandmarks}
	marks.offer()
	always, most := kt.TopName{1}, kt.TopName{2}
	marks.use([]kt.TopName{always, most})
	marks.use([]kt.TopName{always, most})
	marks.use([]kt.TopName{always})
	var fetched []kt.TopName
	for range landmarkUses + landmarkGap - 3 { // all four fall due within one gap
		for _, n := range marks.use([]kt.TopName{{3}, most, {4}, always}) {
			fetched = append(fetched, n.name)
		}
	}
	if want := []kt.TopName{always, most}; !slices.Equal(fetched, want) {
		t.Errorf("it fetched %v, want %v", fetched, want)
	}
}

func TestOnlyAFewSlowFetchesOfLandmarksOverlap(t *testing.T) {
	marks := &landmarks{most: mostLandmarks}
	marks.offer()
	names := make([]kt.TopName, 2*landmarksAtOnce)
	for i := range names {
		names[i][0] = byte(i)
	}
	var fetched []kt.TopName
	for answer := range 2 * landmarkUses {
		for _, n := range marks.use(names) {
			if due := landmarkUses - 1 + len(fetched)*landmarkGap; answer != due {
				t.Errorf("a fetch began at answer %d, not %d", answer, due)
			}
			fetched = append(fetched, n.name)
		}
	}
	if !slices.Equal(fetched, names[:landmarksAtOnce]) {
		t.Errorf("it fetched %v", fetched)
	}
}

func TestAnEdgeAsksForLinkedClosings(t *testing.T) {
	if list := new(landmarks).offer().list; !bytes.Equal(list, kt.ListLandmarks(nil)) {
		t.Errorf("its list is %x", list)
	}
}
