package pipeline

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

func TestTopsAreFetchedOnceForAllReplicasAndDroppedWhenUnused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, kept := kttest.New(kt.Ed25519, 1, time.Hour), newTops()
		log.Advance(3, time.Second)
		source, _ := log.Readers(nil)
		names := kt.TopNamesAt(source.Log, 3)
		var depths []int
		for i := range 4 * firstFetch {
			for _, q := range kept.use(fmt.Sprint("replica", i%3), names) {
				encoded, _ := new(kt.Prover).Top(nil, source, q, kt.NewTopCache(8))
				top, err := kt.ParseTop(encoded)
				if err != nil {
					t.Fatal(err)
				}
				kept.keep(top)
				depths = append(depths, int(q.Depth))
			}
		}
		if fmt.Sprint(depths) != "[8 8 10 10]" || len(kept.at("replica0").held) != 2 || len(kept.at("another").held) != 0 {
			t.Fatalf("fetched depths %v, and offers %d", depths, len(kept.at("replica0").held))
		}
		for head := range byte(3) {
			time.Sleep(sweepPeriod)
			kept.use("replica0", []kt.TopName{names[0], {head}})
		}
		if kept.byName[names[1]] != nil || len(kept.at("replica0").held) != 1 || len(kept.frontiers) != 1 {
			t.Errorf("%d tops and %d frontiers are left", len(kept.byName), len(kept.frontiers))
		}
	})
}
