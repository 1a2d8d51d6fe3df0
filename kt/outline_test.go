package kt_test

import (
	"strings"
	"testing"

	"keyferry.example/keyferry/kt"
)

func TestOutlineCoversASearchAndSurvivesAnyCut(t *testing.T) {
	for _, suite := range []kt.Suite{kt.P256, kt.Ed25519} {
		for _, s := range samples(t, suite) {
			absent := strings.HasPrefix(s.name, "search absent")
			for n := range len(s.response) + 1 {
				if !strings.HasPrefix(s.name, "search") || n < len(s.response) && n%7 != 0 {
					continue
				}
				done, covered := 0, 0
				suite.OutlineSearch(s.response[:n], absent, func(from, to int) {
					if from < done || to <= from || to > n {
						t.Fatalf("%v %s: in %d bytes, %d to %d follows %d", suite, s.name, n, from, to, done)
					}
					done, covered = to, covered+to-from
				})
				if whole := n == len(s.response) && !strings.Contains(s.name, "fixed"); whole && (n-done > 3 || covered < n*2/3) {
					t.Errorf("%v %s: it covers %d of %d bytes, and ends at %d", suite, s.name, covered, n, done)
				}
			}
		}
	}
}
