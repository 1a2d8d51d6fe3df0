package store

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

var benchFolder = flag.String("folder", "", "where BenchmarkCache keeps its partitions from one run to the next")

// BenchmarkCache counts the page faults of lookups, drawn uniformly, as a replica starts, merges
// and scrubs. To see files that do not fit in the cache, run it on a machine with less memory.
func BenchmarkCache(b *testing.B) {
	folder := *benchFolder
	if folder == "" {
		folder = b.TempDir()
	}
	c := newCacheBench(b, folder)
	c.lookUp("uncached", 200)
	c.timed("warming", func() error { return c.store.warm(b.Context()) })
	c.lookUp("started", 5000)
	for i := range c.store.partitions {
		chosen := c.store.partitions[i : i+1]
		c.timed("saving", func() error {
			return c.store.merge(planned(chosen), drafts(planned(chosen), benchSize), func(install func() error) error { return install() })
		})
		c.lookUp("merged", 2000)
	}
	for _, p := range c.store.partitions {
		must(b, p.withLayer(0, func(l *layer) error { return c.store.scrubLayer(l, checked.Unpaced) }))
	}
	c.lookUp("scrubbed", 5000)
}

// BenchmarkColdApply applies epochs of a move to a partition whose file is cached, and to one whose file is not.
func BenchmarkColdApply(b *testing.B) {
	w, c := newWorkload(), newContent(benchBits, 0)
	timeApply(b, c, w.past(benchVersions()))
	c = merged(b, c, benchSize)
	must(b, c.top().makeGuide())
	entry := kt.Position(benchSize)
	for _, cached := range []bool{true, false} {
		for _, prefetch := range []bool{false, true} {
			var spent time.Duration
			writes := 0
			for range 40 {
				if l := c.top(); !cached {
					l.file.Evict(0, l.id.length)
				}
				slice, start := w.moveEpoch(benchSize, entry), time.Now()
				if prefetch {
					must(b, c.prefetch(slice))
				}
				must(b, c.apply(entry, slice))
				entry, spent, writes = entry+1, spent+time.Since(start), writes+len(slice.Writes)
			}
			report(b, fmt.Sprintf("cached=%v/prefetch=%v", cached, prefetch), map[string]float64{"ns/write": float64(spent) / float64(writes)})
		}
	}
}

type cacheBench struct {
	*testing.B
	*workload
	store *Store
}

// newCacheBench opens partitions, with none of their pages cached. All have the same labels and
// keys, but for the first byte.
func newCacheBench(b *testing.B, folder string) *cacheBench {
	c := &cacheBench{b, newWorkload(), serving(newContent(benchBits, 0), benchSize)}
	for range c.past(benchVersions()) {
	}
	c.keys = nil
	held := epoch.Range{End: epoch.Partition(*benchPartitions)}
	c.store.shelf = shelf{host: host.OS{}, disk: host.Dir(folder), config: Config{Bits: benchBits, Range: held}.withDefaults()}
	var names []string
	for p := range held.End {
		path := filepath.Join(folder, PartitionFile(p))
		if _, err := os.Stat(path); err != nil {
			must(b, second(buildPast(host.Dir(folder), p, newWorkload())))
		}
		names = append(names, PartitionFile(p))
	}
	must(b, c.store.openPartitions(names))
	b.Cleanup(c.store.closePartitions)
	for held := range c.store.contents {
		held.top().file.Evict(0, int64(len(held.top().mapped)))
	}
	debug.FreeOSMemory()
	return c
}

func (c *cacheBench) timed(name string, do func() error) {
	start := time.Now()
	must(c, do())
	report(c.B, name, map[string]float64{"s": time.Since(start).Seconds()})
	debug.FreeOSMemory()
}

// faults returns how many page faults the process has had that read the disk, and how many others.
func faults(t testing.TB) (major, minor int64) {
	var usage unix.Rusage
	must(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return usage.Majflt, usage.Minflt
}

// lookUp reads labels, and a path for each rung of their ladders.
func (c *cacheBench) lookUp(name string, lookups int) {
	var r Record
	var key kt.SearchKey
	entries := frontier(benchSize)
	paths := make([]kt.Path, len(entries))
	majorBefore, minorBefore := faults(c)
	start := time.Now()
	for range lookups {
		hash := c.labels[c.pick.IntN(len(c.labels))].hash
		hash[0] = byte(c.pick.IntN(*benchPartitions))
		rungs, err := readForLookup(c.store, hash, &r)
		for ; err == nil && rungs > 0; rungs-- {
			for i := range paths {
				paths[i].Siblings = paths[i].Siblings[:0]
			}
			c.partition = byte(c.pick.IntN(*benchPartitions))
			c.fill(key[:])
			err = c.store.Paths(&key, entries, paths)
		}
		if err != nil {
			c.Fatal(err)
		}
	}
	took, n := time.Since(start), float64(lookups)
	major, minor := faults(c)
	report(c.B, name, map[string]float64{
		"major/lookup": float64(major-majorBefore) / n, "minor/lookup": float64(minor-minorBefore) / n, "µs/lookup": took.Seconds() * 1e6 / n,
	})
}

// A fault that waits for the disk holds up a processor, and a donor may have only one.
func TestScansOfAFileThatIsNotCachedReadAhead(t *testing.T) {
	w, c := newWorkload(), newContent(benchBits, 0)
	for entry, slice := range w.past(100_000) {
		must(t, c.apply(entry, slice))
	}
	c = merged(t, c, benchSize)
	s, l, leaves := serving(c, benchSize), c.top(), 0
	l.file.Evict(0, l.id.length)
	before, _ := faults(t)
	for shard := range epoch.Partition(16) {
		must(t, s.ScanLeaves(benchBits+4, shard, benchSize, func(kt.Leaf, kt.Position) { leaves++ }))
		must(t, s.ScanLabels(benchBits+4, shard, benchSize, func(epoch.LabelHash, *Record) {}))
	}
	after, _ := faults(t)
	pages := (l.parts[treeNodes].to - l.parts[treeNodes].from) / int64(os.Getpagesize())
	if leaves != 100_000 || after-before > pages/4 {
		t.Errorf("%d leaves in %d pages took %d waits for the disk", leaves, pages, after-before)
	}
}
