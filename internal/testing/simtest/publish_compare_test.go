package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/publish"
)

// Each revision has a value of its own, and so a version of its own. A replica applies a row before that row's head is signed.
func TestAComparisonGivesTheRevisionOfTheVersionThatItRead(t *testing.T) {
	r, revisions := startWitnessedRescue(t, 1, 3), uint64(10)
	r.expectRows("alice 0 0 = saved old:0")
	p, published := newPublisher(r.operator), false
	r.Operator.Host.Go(func() {
		for revision := range revisions {
			r.expectRows(fmt.Sprintf("alice %d %[1]d = saved old:%[1]d", revision+1))
		}
		published = true
	})
	for settled := 0; !published || settled == 0; r.Sleep(time.Millisecond) {
		results, err := p.Compare(ctx, []publish.Row{{Label: []byte("alice"), Value: []byte("none")}})
		if r.need(err); results[0].Outcome == publish.Retry {
			continue
		}
		if settled++; uint64(*results[0].Version) != *results[0].Revision {
			t.Fatalf("version %d comes with revision %d", *results[0].Version, *results[0].Revision)
		}
	}
}
