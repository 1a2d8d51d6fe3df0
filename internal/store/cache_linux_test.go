package store

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// uncached opens a partition of an 18-month log, with none of its pages cached but those that opening it reads.
func uncached(t testing.TB, w *workload, versions int) *content {
	disk := host.Dir(t.TempDir())
	must(t, second(WritePartition(disk, benchBits, 0, sourceOf(benchSize, w.past(versions)))))
	names, err := disk.List()
	must(t, err)
	for _, name := range names {
		file, err := disk.Open(name)
		must(t, err)
		file.Evict(0, 1<<32)
		must(t, file.Close())
	}
	return openIn(t, disk, 1)
}

// BenchmarkColdApply applies epochs of a move to a partition whose files are not cached.
func BenchmarkColdApply(b *testing.B) {
	w := newWorkload()
	c := uncached(b, w, benchVersions())
	report(b, "move", map[string]float64{"ns/write": timeApply(b, c, func(yield func(kt.Position, *epoch.Slice) bool) {
		for entry := kt.Position(benchSize); entry < kt.Position(benchSize+40); entry++ {
			yield(entry, w.moveEpoch(benchSize, entry))
		}
	})})
}

// faults returns how many page faults the process has had that read the disk.
func faults(t testing.TB) int64 {
	var usage unix.Rusage
	must(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return usage.Majflt
}

// A fault that waits for the disk holds up a processor, and a donor may have only one.
func TestScansOfAFileThatIsNotCachedReadAhead(t *testing.T) {
	c := uncached(t, newWorkload(), 100_000)
	s, e, leaves := serving(c, benchSize), c.tree.Extent(), 0
	before := faults(t)
	for shard := range epoch.Partition(16) {
		must(t, s.ScanLeaves(benchBits+4, shard, benchSize, func(kt.Leaf, kt.Position) { leaves++ }))
		must(t, s.ScanLabels(benchBits+4, shard, benchSize, func(epoch.LabelHash, *Record) {}))
	}
	after := faults(t)
	pages := (e.DiskBytes - e.FrontBytes - e.HistoryBytes) / int64(os.Getpagesize())
	if leaves != 100_000 || after-before > pages/4 {
		t.Errorf("%d leaves in %d pages took %d waits for the disk", leaves, pages, after-before)
	}
}
