package store

import (
	"fmt"
	"iter"
	"runtime"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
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

// reportParts shows the bytes a version, values included, of each part of the top layer.
func reportParts(b *testing.B, c *content, versions float64) {
	figures := map[string]float64{}
	for i, name := range []string{"nodes", "index", "deep", "fronts", "shallow", "pasts"} {
		figures[name+"-B/version"] = float64(c.top().parts[i].to-c.top().parts[i].from) / versions
	}
	report(b, "parts", figures)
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
		must(b, c.apply(entry, slice))
		spent, writes = spent+time.Since(start), writes+len(slice.Writes)
	}
	return float64(spent) / float64(writes)
}

// BenchmarkOldLog builds one partition of an 18-month log, reads it, and then moves every label.
// Keys and labels are drawn uniformly, so little of what a read needs is in the processor's cache.
func BenchmarkOldLog(b *testing.B) {
	w, c, versions := newWorkload(), newContent(benchBits, 0), float64(benchVersions())
	apply := timeApply(b, c, w.past(benchVersions()))
	building := float64(c.memory())
	c = merged(b, c, benchSize)
	report(b, "build", map[string]float64{
		"ns/write": apply, "heap-B/version": building / versions, "steps/version": float64(w.steps) / versions,
		"disk-B/version": float64(len(c.top().mapped))/versions - benchValue,
	})
	reportParts(b, c, versions)
	s := serving(c, benchSize)
	w.benchPaths(b, "lookup", s, func() []kt.Position { return frontier(benchSize) })
	w.benchPaths(b, "monitor", s, nineMonths)
	w.benchPaths(b, "any-entry", s, func() []kt.Position { return []kt.Position{kt.Position(w.pick.Uint64N(uint64(benchSize)))} })
	b.Run("root", func(b *testing.B) {
		for b.Loop() {
			c.tree.Root(kt.Position(w.pick.Uint64N(uint64(benchSize))))
		}
	})
	w.benchLabel(b, "label", s, func() int { return w.pick.IntN(len(w.labels)) })
	w.benchLabel(b, fmt.Sprintf("label-of-%d", w.labels[0].count), s, func() int { return 0 })
	w.benchMove(b, c, benchSize, len(w.labels))
}

// BenchmarkDelta shows what a sixth of a move leaves in memory, and the delta that it makes.
func BenchmarkDelta(b *testing.B) {
	w, c := newWorkload(), newContent(benchBits, 0)
	timeApply(b, c, w.past(benchVersions()))
	c = merged(b, c, benchSize)
	const size = benchSize + moveEpochs/6
	apply := timeApply(b, c, func(yield func(kt.Position, *epoch.Slice) bool) {
		for entry := kt.Position(benchSize); entry < kt.Position(size); entry++ {
			if !yield(entry, w.moveEpoch(benchSize, entry)) {
				return
			}
		}
	})
	writes, disk, start := float64(len(w.labels)/6), host.Dir(b.TempDir()), time.Now()
	d := c.draft(size, 1)
	must(b, d.write(disk))
	report(b, "write", map[string]float64{
		"apply-ns": apply, "merge-ns": float64(time.Since(start)) / writes,
		"tree-heap-B": float64(c.tree.Memory()) / writes, "labels-heap-B": float64(c.labels.Memory()) / writes,
	})
	c, err := d.open(disk, d.name())
	must(b, err)
	defer c.release()
	reportParts(b, c, writes)
	s := serving(c, size)
	w.benchPaths(b, "lookup", s, func() []kt.Position { return frontier(size) })
	w.benchPaths(b, "update-proof", s, func() []kt.Position { return frontier(size - kt.Size(w.pick.IntN(moveEpochs/6))) })
	w.benchLabel(b, "label", s, func() int { return w.pick.IntN(len(w.labels)) })
}

// BenchmarkNewLog moves the labels of that partition into an empty log of the other suite.
func BenchmarkNewLog(b *testing.B) {
	w := newWorkload()
	w.suite = kt.Ed25519
	w.benchMove(b, newContent(benchBits, 0), 3000, benchVersions()/5)
}

func (w *workload) benchMove(b *testing.B, c *content, from kt.Size, labels int) {
	w.keys = append(make([]kt.SearchKey, 0, len(w.keys)+labels), w.keys...)
	w.labels = append(make([]benchLabel, 0, labels), w.labels...)
	before, size := heap(), from+moveEpochs
	apply := timeApply(b, c, w.move(from, labels))
	report(b, "move", map[string]float64{
		"ns/write": apply, "heap-B/write": (heap() - before) / float64(labels), "counted-B/write": float64(c.memory()) / float64(labels),
	})
	w.benchPaths(b, "lookup-in-move", serving(c, size), func() []kt.Position { return frontier(size - 1) })
	w.benchLabel(b, "label-in-move", serving(c, size), func() int { return w.pick.IntN(len(w.labels)) })
	w.benchScan(b, serving(c, size))

	start := time.Now()
	d := c.draft(size, 0)
	paused := time.Since(start)
	must(b, d.write(host.Dir(b.TempDir())))
	took := time.Since(start)
	c = merged(b, c, size)
	report(b, "merge", map[string]float64{
		"writer-waits-ms": paused.Seconds() * 1000, "MB/s": float64(len(c.top().mapped)) / 1e6 / took.Seconds(),
		"disk-B/version": float64(len(c.top().mapped))/float64(len(w.keys)) - benchValue,
	})
	reportParts(b, c, float64(len(w.keys)))
	// What proving a tombstone or a copy reads, long after.
	w.benchPaths(b, "update-proof", serving(c, size), func() []kt.Position { return frontier(size - kt.Size(w.pick.IntN(moveEpochs))) })
	b.Run("verify-tree", func(b *testing.B) {
		for b.Loop() {
			must(b, scrubLayers(c.layers, checked.Unpaced))
			c.tree.Verify(func(*kt.SearchKey, kt.Position) {})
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
