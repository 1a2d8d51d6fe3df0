package store

import (
	"flag"
	"os"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// uncached opens a partition of an 18-month log, with none of its pages cached but those that opening it reads.
func uncached(t testing.TB, w *workload, versions int) *content {
	return openIn(t, evicted(t, w, versions), 1)
}

// evicted writes such a partition, and takes its files out of the cache.
func evicted(t testing.TB, w *workload, versions int) host.Dir {
	disk := host.Dir(t.TempDir())
	must(t, second(WritePartition(disk, benchBits, 0, sourceOf(benchSize, w.past(versions)))))
	evict(t, disk)
	return disk
}

func evict(t testing.TB, disk host.Dir) {
	names, err := disk.List()
	must(t, err)
	for _, name := range names {
		file, err := disk.Open(name)
		must(t, err)
		file.Evict(0, 1<<32)
		must(t, file.Close())
	}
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

// cachedPages returns how many of the first pages of a file are in the cache.
func cachedPages(t testing.TB, disk host.Disk, name string, pages int) (cached int) {
	file, err := disk.Open(name)
	must(t, err)
	defer file.Close()
	view, err := file.Map(pages * os.Getpagesize())
	must(t, err)
	states := make([]byte, pages)
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&view[0])), uintptr(len(view)), uintptr(unsafe.Pointer(&states[0]))); errno != 0 {
		t.Fatal(errno)
	}
	for _, state := range states {
		cached += int(state & 1)
	}
	return cached
}

// A replica cannot know how much of the cache other processes leave it. If that is too little,
// reading around each fault evicts more than it saves.
func TestAReplicaNeverReadsAroundAFault(t *testing.T) {
	const versions, leaves = 5000, "tree-0000.0.hot"
	w := newWorkload()
	disk, pages := evicted(t, w, versions), versions*64/os.Getpagesize()
	before := cachedPages(t, disk, leaves, pages)
	s := serving(openIn(t, disk, 1<<40), benchSize)
	must(t, s.Paths(&kt.SearchKey{0, 100}, []kt.Position{benchSize.Last()}, make([]kt.Path, 1)))
	if read := cachedPages(t, disk, leaves, pages) - before; read > 12 {
		t.Errorf("opening the partition and reading one key brought %d pages of leaves into the cache", read)
	}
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

// bytesRead returns how much the process has had read from disks.
func bytesRead(t testing.TB) int64 {
	var usage unix.Rusage
	must(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return usage.Inblock * 512
}

func TestAReplicaThatHasOutgrownItsCacheReadsInItsStripe(t *testing.T) {
	disk := evicted(t, newWorkload(), 100_000)
	file, err := os.Stat(string(disk) + "/tree-0000.0.hot")
	must(t, err)
	c, pages := openIn(t, disk, file.Size()/2), int(file.Size())/os.Getpagesize()
	s := serving(c, benchSize)
	if cachedPages(t, disk, file.Name(), pages) == pages {
		t.Skip("this file system keeps every page in memory")
	}
	stripe, before := epoch.Stripe{Index: 1, Count: 3}, bytesRead(t)
	must(t, c.tree.Warm(stripe, checked.Unpaced))
	warmed := bytesRead(t)
	for i := range 1 << 12 {
		if key := (kt.SearchKey{0, byte(i >> 4), byte(i << 4)}); benchBits.StripeOf(&key, stripe.Count) == stripe.Index {
			must(t, s.Paths(&key, quickEntries(benchSize), make([]kt.Path, len(quickEntries(benchSize)))))
		}
	}
	if later := bytesRead(t) - warmed; !s.Outgrown() || warmed-before > file.Size()*2/5 || later > file.Size()/50 {
		t.Errorf("of %d bytes, warming read %d, and the stripe's paths then read %d", file.Size(), warmed-before, later)
	}
}

// asideCount is a turn that counts its waits.
type asideCount int

func (n *asideCount) Aside(wait func() error) error {
	*n++
	return wait()
}

func TestOnlyAFrontOnDiskSetsItsTurnAside(t *testing.T) {
	disk := evicted(t, newWorkload(), 100_000)
	if cachedPages(t, disk, "tree-0000.0.hot", 100) == 100 {
		t.Skip("this file system keeps every page in memory")
	}
	c, waits := openIn(t, disk, 1), asideCount(0)
	for range 2 {
		must(t, c.tree.AwaitFront(epoch.LabelHash{0, 100}, &waits))
	}
	if waits != 1 {
		t.Errorf("two reads of one front waited %d times", waits)
	}
}

func TestAReplicaThatAnswersPhonesReadsItsHistoryInAtTheSeal(t *testing.T) {
	for stripes, wanted := range []bool{false, true} {
		disk := evicted(t, newWorkload(), 100_000)
		if cachedPages(t, disk, "tree-0000.0.cold", 100) == 100 {
			t.Skip("this file system keeps every page in memory")
		}
		s := serving(openIn(t, disk, 1<<40), benchSize)
		s.host, s.config.Stripe.Count = host.OS{}, stripes
		s.Head().Final, s.Head().Timestamp = true, kt.Timestamp(time.Now().UnixMilli())
		must(t, s.warmAtSeal(t.Context()))
		if cached := cachedPages(t, disk, "tree-0000.0.cold", 100); (cached == 100) != wanted {
			t.Errorf("with %d stripes, %d pages of history are cached", stripes, cached)
		}
	}
}

var spareWorkers = flag.Int("spare", 0, "spare workers in BenchmarkColdEpochs, which does not count their waits")

// BenchmarkColdEpochs times the first epochs of a move on a replica whose files are not cached. Give it many -partitions.
func BenchmarkColdEpochs(b *testing.B) {
	disk := host.Dir(b.TempDir())
	r := newSustainedLoad(b, disk, 1<<20)
	evict(b, disk)
	r.config.Workers, r.config.SpareWorkers = 1, *spareWorkers
	s, err := Open(host.OS{}, disk, r.config)
	must(b, err)
	defer s.Close()
	const epochs = 10
	var times []time.Duration
	var before, after unix.Rusage
	runtime.LockOSThread() // so that the waits are this task's, since one worker applies
	defer runtime.UnlockOSThread()
	must(b, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	for range epochs {
		times = append(times, r.step(b, s))
	}
	must(b, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	b.ReportMetric(float64(after.Nvcsw-before.Nvcsw)/epochs, "waits/epoch")
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(milliseconds(times, 0.5), "epoch-p50-ms")
}
