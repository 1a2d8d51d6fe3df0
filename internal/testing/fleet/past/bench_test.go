package past

import (
	"testing"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/testing/benchsize"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
)

// BenchmarkBuild builds a five-hundredth of a full-size past, in two large partitions.
func BenchmarkBuild(b *testing.B) {
	plan := Generated(population.New(1, benchsize.Of(0.002, 0.00005)), benchsize.Of[kt.Size](FullHeads/500, FullHeads/20_000), someEnd)
	for b.Loop() {
		cluster, err := local.Prepare(b.TempDir(), local.Shape{Logs: 1, PartitionBits: 1})
		if err == nil {
			_, err = Build(b.Context(), cluster.Folder, plan, Options{Progress: b.Output()})
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}
