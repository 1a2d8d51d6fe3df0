package load

import (
	"math"
	"testing"

	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

func TestShardsThatSyncMakeNoLookupsAndTheRatesStillAddUp(t *testing.T) {
	for _, syncShards := range []int{0, 1, 8} {
		sums, mixed := map[measure.Kind]float64{}, 0
		for index := range 100 {
			l := &Load{Config: Config{Mix: Mix{SyncShards: syncShards}, Shard: Shard{index, 100}}}
			for _, kind := range []measure.Kind{measure.Lookup, measure.Sync, measure.Update, measure.Monitor} {
				sums[kind] += l.shareOf(kind, 7)
			}
			if l.shareOf(measure.Lookup, 7) > 0 && l.shareOf(measure.Sync, 7) > 0 {
				mixed++
			}
		}
		for kind, sum := range sums {
			if math.Abs(sum-7) > 1e-9 || (mixed == 0) != (syncShards > 0) {
				t.Errorf("with %d shards for syncs, %v has a rate of %g in place of 7, and %d shards make both kinds", syncShards, kind, sum, mixed)
			}
		}
	}
}
