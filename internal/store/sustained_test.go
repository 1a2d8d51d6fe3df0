package store

import (
	"context"
	"flag"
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
	benchPartitions = flag.Int("partitions", 4, "partitions that BenchmarkReplica, BenchmarkImport and BenchmarkArrival hold")
	benchBudget     = flag.Int64("budget", 25, "MiB of budget for each of them")
	benchPeriod     = flag.Duration("period", 50*time.Millisecond, "its time between epochs")
)

// meter counts the bytes written to a disk.
type meter struct {
	host.Disk
	written *atomic.Int64
}

type meteredFile struct {
	host.File
	written *atomic.Int64
}

func (m meter) Create(name string) (host.File, error) {
	f, err := m.Disk.Create(name)
	return meteredFile{f, m.written}, err
}

func (m meter) Open(name string) (host.File, error) {
	f, err := m.Disk.Open(name)
	return meteredFile{f, m.written}, err
}

func (f meteredFile) WriteAt(b []byte, offset int64) (int, error) {
	f.written.Add(int64(len(b)))
	return f.File.WriteAt(b, offset)
}

// sustainedLoad is a replica's share of an 18-month log, and the epochs that will move it.
type sustainedLoad struct {
	config   Config
	loads    []*workload
	frontier kt.LogFrontier
	head     *epoch.Head
}

// buildPast writes a partition of an 18-month log.
func buildPast(disk host.Disk, p epoch.Partition, w *workload) (epoch.State, error) {
	w.partition = byte(p)
	return WritePartition(disk, benchBits, p, sourceOf(w.size, w.past(benchVersions())))
}

func newSustainedLoad(b *testing.B, disk host.Disk, size kt.Size) *sustainedLoad {
	n, size := *benchPartitions, benchsize.Of(size, 1<<16)
	r := &sustainedLoad{
		config: Config{Bits: benchBits, Range: epoch.Range{End: epoch.Partition(n)}, Budget: int64(n) * *benchBudget << 20, Workers: 2},
		loads:  make([]*workload, n),
		head:   &epoch.Head{Header: epoch.Header{Position: size.Last()}, States: make([]epoch.State, benchBits.All().Len())},
	}
	must(b, host.Each(host.OS{}, n, 4, func(p int) (err error) {
		r.loads[p] = newWorkload()
		r.loads[p].size = size
		r.head.States[p], err = buildPast(disk, epoch.Partition(p), r.loads[p])
		return err
	}))
	log, err := NewLogBuilder(disk)
	must(b, err)
	for log.Size() < size && err == nil {
		err = log.Append(kt.LogEntry{})
	}
	r.frontier, err = log.Finish()
	r.head.Root = r.frontier.Root()
	must(b, err)
	must(b, FinishBuild(disk, r.config, r.head))
	return r
}

// step takes a store through one epoch of the move, and returns how long it took to have its vote.
func (r *sustainedLoad) step(b *testing.B, s *Store) time.Duration {
	e := &epoch.Epoch{Range: r.config.Range, Header: epoch.Header{Position: r.head.Position + 1, Previous: r.head.Chain()}}
	for _, w := range r.loads {
		e.Slices = append(e.Slices, *w.moveEpoch(w.size, e.Position))
	}
	start := time.Now()
	must(b, s.Apply(e))
	must(b, s.Sync())
	took := time.Since(start)
	r.head = &epoch.Head{Header: e.Header, States: slices.Concat(s.States(), r.head.States[len(r.loads):])}
	r.frontier.Append(kt.LogEntry{PrefixRoot: r.head.Top().Root()})
	r.head.Root = r.frontier.Root()
	must(b, s.Confirm(r.head))
	return took
}

func processorTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	must(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func milliseconds(times []time.Duration, quantile float64) float64 {
	slices.Sort(times)
	return times[int(quantile*float64(len(times)-1))].Seconds() * 1000
}

// BenchmarkReplica takes an open store through a whole move, sped up, while it sweeps and is read.
func BenchmarkReplica(b *testing.B) {
	disk := meter{host.Dir(b.TempDir()), new(atomic.Int64)}
	r := newSustainedLoad(b, disk, benchSize)
	s, err := Open(host.OS{}, disk, r.config)
	must(b, err)
	disk.written.Store(0)
	ctx, cancel := context.WithCancel(b.Context())
	before, start := s.fileBytes(), processorTime(b)
	var tasks sync.WaitGroup
	var reads, votes []time.Duration
	tasks.Go(func() { s.Run(ctx) })
	keys := r.loads[0].keys
	tasks.Go(func() { reads = keepReading(ctx, s, keys) })
	var peak, peakDisk int64
	ticker := time.NewTicker(*benchPeriod)
	for range benchsize.Of(moveEpochs, 10) {
		<-ticker.C
		votes, peak = append(votes, r.step(b, s)), max(peak, memoryOf(s))
		peakDisk = max(peakDisk, s.fileBytes())
	}
	cancel()
	tasks.Wait()
	spent := processorTime(b) - start
	must(b, s.Sync())
	must(b, s.Close())

	opening := time.Now()
	s, err = Open(host.OS{}, disk, r.config)
	must(b, err)
	defer s.Close()
	b.ReportMetric(time.Since(opening).Seconds(), "open-s")
	b.ReportMetric(0, "ns/op")
	writes := float64(len(r.loads) * len(r.loads[0].labels))
	b.ReportMetric(float64(disk.written.Load())/writes, "written-B/write")
	b.ReportMetric(float64(spent)/writes, "cpu-ns/write")
	b.ReportMetric(float64(peakDisk)/float64(before), "peak-files/before")
	b.ReportMetric(float64(peak)/float64(r.config.Budget), "peak/budget")
	for name, quantile := range map[string]float64{"p50": 0.5, "p99": 0.99, "max": 1} {
		b.ReportMetric(milliseconds(votes, quantile), "epoch-"+name+"-ms")
		b.ReportMetric(milliseconds(reads, quantile), "read-"+name+"-ms")
	}
}

func keepReading(ctx context.Context, s *Store, keys []kt.SearchKey) (times []time.Duration) {
	for i := 0; host.Sleep(ctx, host.OS{}, time.Millisecond) == nil; i++ {
		entries := quickEntries(s.Cursor().Heads)
		paths, start := make([]kt.Path, len(entries)), time.Now()
		if s.Paths(&keys[i*7919%len(keys)], entries, paths) != nil {
			break
		}
		times = append(times, time.Since(start))
	}
	return times
}
