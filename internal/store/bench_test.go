package store

import (
	"errors"
	"fmt"
	"iter"
	"runtime"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// report shows the figures of something that was done once.
func report(b *testing.B, name string, figures map[string]float64) {
	b.Run(name, func(b *testing.B) {
		b.ReportMetric(0, "ns/op")
		for unit, figure := range figures {
			b.ReportMetric(figure, unit)
		}
	})
}

// reportParts shows the bytes a version, beyond its value, of each kind of file.
func reportParts(b *testing.B, c *content) {
	e := c.tree.Extent()
	each := func(bytes int64) float64 { return float64(bytes) / float64(e.Leaves) }
	report(b, "disk", map[string]float64{
		"all-B/version": each(e.DiskBytes) - benchValue, "labels-B/version": each(e.FrontBytes) - benchValue,
		"history-B/version": each(e.HistoryBytes), "leaves-B/version": each(e.DiskBytes - e.FrontBytes - e.HistoryBytes),
	})
}

func heap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// timeApply applies epochs, and returns the nanoseconds that a write took.
func timeApply(b *testing.B, c *content, epochs iter.Seq2[kt.Position, *epoch.Slice]) float64 {
	var spent time.Duration
	writes := 0
	for entry, slice := range epochs {
		start := time.Now()
		must(b, errors.Join(c.apply(entry, slice), c.tree.Settle(quickEntries(kt.Size(entry)))))
		if spent, writes = spent+time.Since(start), writes+len(slice.Writes); c.tree.Crowding() > 1 {
			sweep(b, c, entry.Size())
		}
	}
	return float64(spent) / float64(writes)
}

// BenchmarkOldLog builds one partition of an 18-month log, reads it, and then moves every label.
// Keys and labels are drawn uniformly, so little of what a read needs is in the processor's cache.
func BenchmarkOldLog(b *testing.B) {
	w, disk := newWorkload(), host.Dir(b.TempDir())
	source := sourceOf(benchSize, w.past(benchVersions()))
	start := processorTime(b)
	must(b, second(WritePartition(disk, benchBits, 0, source)))
	report(b, "build", map[string]float64{"cpu-ns/version": float64(processorTime(b)-start) / float64(benchVersions())})
	c := openIn(b, disk, 0)
	reportParts(b, c)
	s := serving(c, benchSize)
	w.benchPaths(b, "lookup", s, func() []kt.Position { return quickEntries(benchSize) })
	w.benchPaths(b, "monitor", s, nineMonths)
	must(b, c.tree.Tabulate(nineMonths()))
	sweep(b, c, benchSize)
	reportParts(b, c)
	w.benchPaths(b, "monitor-with-table", s, nineMonths)
	w.benchPaths(b, "any-entry", s, func() []kt.Position { return []kt.Position{kt.Position(w.pick.Uint64N(uint64(benchSize)))} })
	b.Run("root", func(b *testing.B) {
		for b.Loop() {
			must(b, c.tree.Roots([]kt.Position{kt.Position(w.pick.Uint64N(uint64(benchSize)))}, func(int, epoch.Root) {}))
		}
	})
	w.benchLabel(b, "label", s, func() int { return w.pick.IntN(len(w.labels)) })
	w.benchLabel(b, fmt.Sprintf("label-of-%d", w.labels[0].count), s, func() int { return 0 })
	w.benchMove(b, c, benchSize, len(w.labels))
}

// BenchmarkNewLog moves the labels of that partition into an empty log of the other suite.
func BenchmarkNewLog(b *testing.B) {
	w := newWorkload()
	w.suite = kt.Ed25519
	w.benchMove(b, openIn(b, host.Dir(b.TempDir()), 0), 3000, benchVersions()/5)
}

func (w *workload) benchMove(b *testing.B, c *content, from kt.Size, labels int) {
	w.keys = append(make([]kt.SearchKey, 0, len(w.keys)+labels), w.keys...)
	w.labels = append(make([]benchLabel, 0, labels), w.labels...)
	before, size := heap(), from+moveEpochs
	apply := timeApply(b, c, w.move(from, labels))
	report(b, "move", map[string]float64{
		"ns/write": apply, "heap-B/write": (heap() - before) / float64(labels), "counted-B/write": float64(c.tree.Memory()) / float64(labels),
	})
	w.benchPaths(b, "lookup-in-move", serving(c, size), func() []kt.Position { return quickEntries(size - 1) })
	w.benchLabel(b, "label-in-move", serving(c, size), func() int { return w.pick.IntN(len(w.labels)) })
	w.benchScan(b, serving(c, size))

	start := time.Now()
	sweep(b, c, size)
	report(b, "sweep", map[string]float64{"s": time.Since(start).Seconds()})
	reportParts(b, c)
	// What proving a tombstone or a copy reads, long after.
	w.benchPaths(b, "update-proof", serving(c, size), func() []kt.Position { return quickEntries(size - kt.Size(w.pick.IntN(moveEpochs))) })
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			must(b, c.verify())
		}
	})
}

func (w *workload) benchPaths(b *testing.B, name string, s *Store, choose func() []kt.Position) {
	choices := make([][]kt.Position, 4096)
	for i := range choices {
		choices[i] = choose()
	}
	b.Run(name, func(b *testing.B) {
		paths, read := make([]kt.Path, 64), 0
		b.ReportAllocs()
		for i := 0; b.Loop(); i++ {
			entries := choices[i%len(choices)]
			for k := range entries {
				paths[k].Siblings = paths[k].Siblings[:0]
			}
			if err := s.Paths(&w.keys[i*7919%len(w.keys)], entries, paths[:len(entries)]); err != nil {
				b.Fatal(err)
			}
			read += len(entries)
		}
		b.ReportMetric(float64(read)/float64(b.N), "entries")
	})
}

func (w *workload) benchLabel(b *testing.B, name string, s *Store, choose func() int) {
	b.Run(name, func(b *testing.B) {
		var r Record
		b.ReportAllocs()
		for b.Loop() {
			if _, err := readForLookup(s, w.labels[choose()].hash, &r); err != nil {
				b.Fatal(err)
			}
		}
	})
}

// benchScan reads about six labels, which is a partition's share of what a mover asks for.
func (w *workload) benchScan(b *testing.B, s *Store) {
	width := 6 * epoch.EndRank / epoch.Rank(len(w.labels))
	b.Run("scan", func(b *testing.B) {
		for b.Loop() {
			from := epoch.Rank(w.pick.Uint64N(uint64(epoch.EndRank - width)))
			must(b, s.ScanLive(0, from, from+width, s.Cursor().Heads, func(_, _ []byte, _ kt.Opening, _ epoch.Publication) bool { return true }))
		}
	})
}
