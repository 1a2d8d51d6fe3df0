package past

import (
	"testing"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/testing/fleet/population"
)

// BenchmarkBuild builds a five-hundredth of a full-size past, in two large partitions.
func BenchmarkBuild(b *testing.B) {
	plan := Generated(population.New(1, 0.002), FullHeads/500, someEnd)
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
