package past

import (
	"os"
	"path/filepath"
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

// BenchmarkGrownPartitions builds two of the 512 partitions of a grown log at full size, and reports their bytes for each version.
func BenchmarkGrownPartitions(b *testing.B) {
	people := population.New(1, benchsize.Of(2.0/512, 0.000005))
	people.Grown = true
	plan := Generated(people, benchsize.Of(FullHeads, FullHeads/20_000), someEnd)
	for b.Loop() {
		cluster, err := local.Prepare(b.TempDir(), local.Shape{Logs: 1, Cells: 1, PartitionBits: 1})
		if err != nil {
			b.Fatal(err)
		}
		head, err := Build(b.Context(), cluster.Folder, plan, Options{Progress: b.Output()})
		if err != nil {
			b.Fatal(err)
		}
		versions := float64(head.Census().Versions)
		b.ReportMetric(versions, "versions")
		for _, kind := range []string{"hot", "cold", "table", "versions"} {
			paths, _ := filepath.Glob(filepath.Join(cluster.Data("old-a-1"), "*."+kind))
			var total int64
			for _, path := range paths {
				if info, err := os.Stat(path); err == nil {
					total += info.Size()
				}
			}
			b.ReportMetric(float64(total)/versions, kind+"-B/version")
		}
	}
}
