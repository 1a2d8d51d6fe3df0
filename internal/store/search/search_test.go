package search

import "testing"

func TestNearFindsEveryAnswerFromEveryGuess(t *testing.T) {
	for n := range 40 {
		for answer := range n + 1 {
			for guess := range n + 1 {
				got := Near(n, guess, func(i int) bool {
					if i < 0 || i >= n {
						t.Fatalf("read element %d of %d", i, n)
					}
					return i >= answer
				})
				if got != answer {
					t.Fatalf("found %d of %d from %d, want %d", got, n, guess, answer)
				}
			}
		}
	}
}
