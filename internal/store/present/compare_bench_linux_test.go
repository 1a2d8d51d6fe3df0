package present

import (
	"cmp"
	"context"
	"flag"
	"hash/crc32"
	"math"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/benchsize"
	"keyferry.example/keyferry/kt"
)

var (
	treesFolder = flag.String("folder", "", "where BenchmarkTrees keeps one store's files from one run to the next")
	treesLeaves = flag.Int("leaves", 240_000_000/256, "in each of BenchmarkTrees's partitions")
	treesBudget = flag.Int64("budget", 12, "MiB of heap for each of those partitions' changes")
	treesRate   = flag.Int("rate", grownRate, "leaves that each of its epochs would add to all 256 partitions")
	treesEpochs = flag.Int("epochs", 3000, "that each of its steps of growth applies")
	treesCold   = flag.Bool("uncached", false, "whether its stores are told that their files do not fit in memory")
	treesPast   = flag.Bool("history", true, "whether it builds package tree's partitions with history")
	treesStride = flag.Int("stride", 2048, "its old leaves share one entry in so many, so that package prefix is quickly built")
	treesLength = flag.Duration("length", 5*time.Second, "of each of its steps that search")
)

const (
	grownSize kt.Size = 45<<20 | 0b1010_0101_1010_0101_1010
	grownRate         = 3000
	// A search of a label with five versions asks for about so many keys.
	presentKeys, absentKeys = 4, 2
	rewriteRate             = 50e6 // bytes a second
)

// contender is one way to store the prefix tree.
type contender interface {
	build()
	open()
	// apply adds an entry, and returns the processor time that took. upkeep then keeps the store within its budget.
	apply(*epoch.Epoch) time.Duration
	upkeep()
	// rewrite rewrites a file, whether or not that is due.
	rewrite()
	// search finds the leaves of some keys, if its store's labels lack their commitments, and then reads paths.
	search(size kt.Size, keys []kt.SearchKey, queries []kt.PathQuery, paths []kt.Path) error
	close()
}

// historian is a contender that reads any entry.
type historian interface {
	paths(key *kt.SearchKey, entries []kt.Position, paths []kt.Path)
}

// trial gives each contender the same filler leaves, which belong to no label. Five sixths came over 18 months, and
// the rest at 3,000 a second.
type trial struct {
	disk       host.Disk
	held       epoch.Range
	leavesEach int
	size       atomic.Uint64
	written    atomic.Int64
	pace       func(bytes int) // of rewriting
}

type meteredDisk struct {
	host.Disk
	written *atomic.Int64
}

type meteredFile struct {
	host.File
	written *atomic.Int64
}

func (d meteredDisk) Create(name string) (host.File, error) {
	file, err := d.Disk.Create(name)
	return meteredFile{file, d.written}, err
}

func (d meteredDisk) Open(name string) (host.File, error) {
	file, err := d.Disk.Open(name)
	return meteredFile{file, d.written}, err
}

func (f meteredFile) WriteAt(b []byte, offset int64) (int, error) {
	f.written.Add(int64(len(b)))
	return f.File.WriteAt(b, offset)
}

func (t *trial) paced(bytes int) error {
	if t.pace != nil {
		t.pace(bytes)
	}
	return nil
}

func (t *trial) budget() int64 { return int64(t.held.Len()) * *treesBudget << 20 }

func fillerLeaf(p epoch.Partition, i uint64) (l kt.Leaf) {
	random := rand.NewPCG(uint64(p), i)
	for at := 0; at < len(l.Key); at += 8 {
		be.PutUint64(l.Key[at:], random.Uint64())
	}
	l.Commitment, l.Key[0] = kt.Hash(l.Key), byte(p)
	return l
}

// leaves returns those that a partition starts with, in order of entry.
func (t *trial) leaves(p epoch.Partition) []leaf {
	leaves, old := make([]leaf, t.leavesEach), t.leavesEach*5/6
	began := int(grownSize) - 1 - (len(leaves)-old)*256/grownRate
	for i := range leaves {
		added := began + (i-old)*256/grownRate
		if i < old {
			added = i * began / old / *treesStride * *treesStride
		}
		leaves[i] = leaf{Leaf: fillerLeaf(p, uint64(i)), Added: stamp(added)}
	}
	return leaves
}

func (t *trial) each(job func(epoch.Partition)) {
	_ = host.Each(host.OS{}, t.held.Len(), runtime.GOMAXPROCS(0), func(p int) error {
		job(epoch.Partition(p))
		return nil
	})
}

// steadyLog has an entry a second.
type steadyLog struct{ kt.LogReader }

func (steadyLog) Entry(p kt.Position) kt.LogEntry {
	return kt.LogEntry{Timestamp: kt.Timestamp(1e12 + 1000*p)}
}

func searchEntries(size kt.Size) []kt.Position { return kt.SearchEntries(steadyLog{}, size, week) }

// grow applies one more epoch.
func (t *trial) grow(c contender) (leaves int, took time.Duration) {
	size := t.size.Load()
	e := &epoch.Epoch{Header: epoch.Header{Position: kt.Position(size)}, Range: epoch.Bits(8).All(), Slices: make([]epoch.Slice, 256)}
	leaves, random := *treesRate*t.held.Len()/256, rand.New(rand.NewPCG(size, 0))
	for i := range uint64(leaves) {
		p := epoch.Partition(random.IntN(t.held.Len()))
		e.Slices[p].Leaves = append(e.Slices[p].Leaves, fillerLeaf(p, size<<24|i))
	}
	defer t.size.Add(1)
	return leaves, c.apply(e)
}

// searcher asks as an edge server does, which holds the tops of edgeTops.
type searcher struct {
	*rand.Rand
	uneven  bool // labels follow a Zipf law of exponent 0.9
	size    kt.Size
	entries []kt.Position
	keys    [presentKeys + absentKeys]kt.SearchKey
	queries []kt.PathQuery
	paths   [(presentKeys + absentKeys) * 32]kt.Path
}

func (s *searcher) search(t *trial, c contender) {
	if size := kt.Size(t.size.Load()); size != s.size {
		s.size, s.entries = size, searchEntries(size)
	}
	label := s.Uint64()
	if labels := float64(t.held.Len() * t.leavesEach / 6); s.uneven {
		label = uint64(math.Pow(1+s.Float64()*(math.Pow(labels, 0.1)-1), 10))
	}
	ladder := rand.NewPCG(label, 1)
	s.queries = s.queries[:0]
	for k := range s.keys {
		p, i := epoch.Partition(ladder.Uint64()%uint64(t.held.Len())), ladder.Uint64()%uint64(t.leavesEach)
		s.keys[k] = fillerLeaf(p, i+uint64(k/presentKeys*t.leavesEach)).Key
		for _, entry := range s.entries {
			known := min(bits.Len64(5000*uint64(s.size-entry.Size())+2500), kt.MaxTopDepth)
			s.queries = append(s.queries, kt.PathQuery{Key: s.keys[k], Entry: entry, Known: known})
		}
	}
	if err := c.search(s.size, s.keys[:presentKeys], s.queries, s.paths[:len(s.queries)]); err != nil {
		if kt.Size(t.size.Load()) < s.size+lag-1 {
			panic(err)
		}
		s.search(t, c) // its head has passed
	}
	for k, key := range s.keys {
		if s.paths[(k+1)*len(s.entries)-1].Includes(&key) != (k < presentKeys) {
			panic("a search has ended at the wrong leaf")
		}
	}
}

// answers returns a checksum of some searches' paths, which is the same for all contenders at one size.
func (t *trial) answers(c contender) float64 {
	s, sum := &searcher{Rand: rand.New(rand.NewPCG(1, 1))}, crc32.NewIEEE()
	for range 100 {
		s.search(t, c)
		for i, path := range s.paths[:len(s.queries)] {
			for _, sibling := range path.Siblings[min(s.queries[i].Known, len(path.Siblings)):] {
				sum.Write(sibling[:])
			}
			sum.Write(path.Leaf.Commitment[:])
		}
	}
	return float64(sum.Sum32())
}

func bytesRead() float64 {
	var used unix.Rusage
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &used))
	return 512 * float64(used.Inblock)
}

// searches makes one search after another, and reports what each cost its own thread.
func (t *trial) searches(b *testing.B, c contender, uneven bool) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadTime := func() float64 {
		var now unix.Timespec
		must(0, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
		return float64(now.Nano())
	}
	s, waits := &searcher{Rand: rand.New(rand.NewPCG(rand.Uint64(), 1)), uneven: uneven}, make([]time.Duration, 0, 1<<19)
	began, read := threadTime(), bytesRead()
	for now, end := time.Now(), time.Now().Add(benchsize.Of(*treesLength, 50*time.Millisecond)); now.Before(end); {
		s.search(t, c)
		waits = append(waits, time.Since(now))
		now = now.Add(waits[len(waits)-1])
	}
	count := float64(len(waits))
	b.ReportMetric((threadTime()-began)/count, "ns/op")
	b.ReportMetric((bytesRead()-read)/count, "read-B/op")
	slices.Sort(waits)
	for name, quantile := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "p99.9-µs": 0.999} {
		b.ReportMetric(waits[int(quantile*count)].Seconds()*1e6, name)
	}
}

// earlier reads one key after another, at some entries that are a window apart.
func (t *trial) earlier(b *testing.B, h historian, count int, last func() kt.Position) {
	entries, paths := make([]kt.Position, count), make([]kt.Path, count)
	keys, began, read := 0.0, processorTime(), bytesRead()
	for end := time.Now().Add(benchsize.Of(*treesLength, 50*time.Millisecond)); time.Now().Before(end); keys++ {
		key, last := fillerLeaf(epoch.Partition(rand.IntN(t.held.Len())), rand.Uint64N(uint64(t.leavesEach))).Key, last()
		for i := range entries {
			entries[i], paths[i].Siblings = last-kt.Position(count-1-i)<<19, paths[i].Siblings[:0]
		}
		h.paths(&key, entries, paths)
	}
	b.ReportMetric(float64(processorTime()-began)/keys, "ns/op")
	b.ReportMetric((bytesRead()-read)/keys, "read-B/op")
}

// rewriting searches while files are rewritten at a steady rate, and an epoch comes each second.
func (t *trial) rewriting(b *testing.B, c contender) {
	c.upkeep() // or an epoch might wait for the rewrite that applies it
	began, epochs, written := time.Now(), 0, t.written.Load()
	t.pace = func(bytes int) {
		for time.Sleep(time.Duration(float64(bytes) / rewriteRate * 1e9)); float64(epochs) < time.Since(began).Seconds(); epochs++ {
			t.grow(c)
		}
	}
	ctx, stop := context.WithCancel(b.Context())
	var rewriter sync.WaitGroup
	rewriter.Go(func() {
		for ; ctx.Err() == nil; t.pace(1e6) {
			c.rewrite()
		}
	})
	t.searches(b, c, false)
	b.ReportMetric(float64(t.written.Load()-written)/1e6/time.Since(began).Seconds(), "written-MB/s")
	stop()
	rewriter.Wait()
	t.pace = nil
}

func (t *trial) growth(b *testing.B, c contender) {
	var applying time.Duration
	count, began, written := 0, processorTime(), t.written.Load()
	for range benchsize.Of(*treesEpochs, 20) {
		leaves, took := t.grow(c)
		count, applying = count+leaves, applying+took
		c.upkeep()
	}
	b.ReportMetric(float64(applying)/float64(count), "ns/op")
	if t.written.Load() > written {
		b.ReportMetric(float64(processorTime()-began-applying)/float64(count), "upkeep-ns/op")
		b.ReportMetric(float64(t.written.Load()-written)/float64(count), "written-B/op")
	}
	t.reportRoom(b, c)
}

func (t *trial) reportRoom(b *testing.B, c contender) {
	leaves := float64(t.held.Len()) * (float64(t.leavesEach) + float64(kt.Size(t.size.Load())-grownSize)*float64(*treesRate)/256)
	var memory runtime.MemStats
	runtime.GC() // which empties the pools halfway
	debug.FreeOSMemory()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	b.ReportMetric(leaves/1e6, "M-leaves")
	disk := 0.0
	t.eachFile(func(_ host.File, size int64) { disk += float64(size) })
	b.ReportMetric(disk/leaves, "disk-B/leaf")
	b.ReportMetric(t.answers(c), "answers")
	if paged, ok := c.(*pagedTree); ok {
		b.ReportMetric(float64(paged.tree.Usage().Fresh)/1e6, "M-fresh")
		b.ReportMetric(float64(paged.tree.Usage().IndexBytes)/leaves, "index-B/leaf")
	}
}

func (t *trial) eachFile(visit func(file host.File, size int64)) {
	for _, name := range must(t.disk.List()) {
		file := must(t.disk.Open(name))
		visit(file, must(file.Size()))
		must(0, file.Close())
	}
}

// BenchmarkTrees puts the three stores of the prefix tree through the same steps. Run it with -benchtime 1x, and
// for one store at a time. An operation is a search or a leaf, and its time is the processor's.
func BenchmarkTrees(b *testing.B) {
	for _, name := range []string{"tree", "prefix", "present"} {
		b.Run(name, func(b *testing.B) {
			t := &trial{held: epoch.Range{End: epoch.Partition(filledShards() / 16)}, leavesEach: benchsize.Of(*treesLeaves, 20_000)}
			t.disk = meteredDisk{host.Dir(cmp.Or(*treesFolder, b.TempDir())), &t.written}
			t.size.Store(uint64(grownSize))
			c := map[string]contender{"tree": &pagedTree{trial: t}, "prefix": &prefixTrees{trial: t}, "present": &presentTree{trial: t}}[name]
			if len(must(t.disk.List())) == 0 {
				c.build()
			}
			t.eachFile(func(file host.File, size int64) { file.Evict(0, size) })
			began, used, read := time.Now(), processorTime(), bytesRead()
			c.open()
			defer c.close()
			took, used, read := time.Since(began), processorTime()-used, bytesRead()-read
			b.Run("open", func(b *testing.B) {
				b.ReportMetric(float64(used), "ns/op")
				b.ReportMetric(took.Seconds(), "s")
				b.ReportMetric(read/1e6, "read-MB")
				t.reportRoom(b, c)
			})
			b.Run("cache", func(*testing.B) {
				buffer := make([]byte, 2<<20)
				t.eachFile(func(file host.File, size int64) {
					for at := int64(0); at < size; at += int64(len(buffer)) {
						must(file.ReadAt(buffer[:min(int64(len(buffer)), size-at)], at))
					}
				})
			})
			b.Run("fill", func(b *testing.B) { t.growth(b, c) })
			b.Run("grow", func(b *testing.B) { t.growth(b, c) })
			b.Run("warm", func(b *testing.B) { t.searches(b, c, false) })
			b.Run("even", func(b *testing.B) { t.searches(b, c, false) })
			b.Run("zipf", func(b *testing.B) { t.searches(b, c, true) })
			if h, ok := c.(historian); ok && *treesPast {
				b.Run("any-entry", func(b *testing.B) { t.earlier(b, h, 1, func() kt.Position { return rand.N(grownSize.Last()) }) })
				b.Run("sleeper", func(b *testing.B) { t.earlier(b, h, 25, (grownSize >> 19 << 19).Last) })
			}
			b.Run("rewriting", func(b *testing.B) { t.rewriting(b, c) })
		})
	}
}
