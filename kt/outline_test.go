package kt_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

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

// What is outlined may be kept long after the answer has gone, where no erasure reaches.
func TestOutlineLeavesOutTheValueAndItsOpening(t *testing.T) {
	log, value := newLog(), bytes.Repeat([]byte("secret"), 30)
	log.Put(alice, value)
	log.Advance(5, time.Second)
	response, _, err := log.Answer("search", kt.SearchRequest{Label: alice}.Encode(), false)
	check(t, err)
	at := bytes.Index(response, value)
	start, end := at-4-len(kt.Opening{}), at+len(value)
	kt.Ed25519.OutlineSearch(response, false, func(from, to int) {
		if from < end && start < to {
			t.Errorf("bytes %d to %d are outlined, and %d to %d can be erased", from, to, start, end)
		}
	})
}
