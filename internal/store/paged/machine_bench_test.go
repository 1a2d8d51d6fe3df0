package paged

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/benchsize"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/vrf"
)

var (
	machineBits    = flag.Int("bits", 4, "BenchmarkMachine has 2^bits partitions of full size, and that part of 256 of each rate and budget")
	machineServers = flag.Int("servers", 11, "how many lookup servers share two copies of the records")
	machineData    = flag.String("data", "", "a folder in which the machine's files stay, in place of a temporary one")
	machineMirror  = flag.String("mirror", "", "the same for the partitions outside the share")
	machineMemory  = flag.Int64("memory", 4<<30, "each log's Config.Memory at full size")
	machineRate    = flag.Int("rate", 33_000, "labels moved in each entry at full size")
	machineEntries = flag.Int("entries", math.MaxInt, "the most entries of the move to apply")
	machineHeads   = flag.Uint64("heads", uint64(fullLogs[0].size), "the old log's size before the move")
	machinePeriod  = flag.Duration("period", time.Second, "the least time between entries")
	machineQuiet   = flag.Bool("quiet", false, "make no lookups in the move, so that its processor time is all the writes'")
)

// The load on all servers together, for each entry.
const lookupRate, updateRate, skew = 200_000, 3000, 0.9

// machineLog is one log's store on the machine.
type machineLog struct {
	*Store
	drawnLog
	name   string
	config Config
	added  []uint16 // by account: the versions since the past
	next   *epoch.Epoch
}

// machine is one lookup server of 8 cores that serves both logs.
type machine struct {
	old, new *machineLog
	bits     epoch.Bits
	popular  population.Zipf
	swept    atomic.Uint64 // the rank below which labels have moved
	lookUp   func(searches *[2]waits) (stop func())
}

func (m *machine) logs() []*machineLog { return []*machineLog{m.old, m.new} }

// part scales a quantity of the full size.
func (m *machine) part(full int) int { return max(full*int(m.old.people.Accounts)/40_000_000, 1) }

func newMachine(b *testing.B) *machine {
	people := population.New(1, benchsize.Of(float64(int(1)<<*machineBits)/256, 0.0001))
	m := &machine{bits: epoch.Bits(*machineBits), popular: population.NewZipf(people.Accounts, skew)}
	m.lookUp = m.lookUpPart
	m.old = &machineLog{name: "old", drawnLog: drawnLog{people, epoch.PlacementKey{0}, vrf.P256ProofSize, benchsize.Of(kt.Size(*machineHeads), 5000), 0}}
	m.new = &machineLog{name: "new", drawnLog: drawnLog{people, epoch.PlacementKey{1}, 80, 1, 0}}
	data, mirror := cmp.Or(*machineData, b.TempDir()), cmp.Or(*machineMirror, b.TempDir())
	for _, l := range m.logs() {
		folder := func(parent string) host.Disk {
			must(0, os.MkdirAll(filepath.Join(parent, l.name), 0o700))
			return host.Dir(filepath.Join(parent, l.name))
		}
		l.config = Config{
			VerifyHead: func(kt.SignedRoot) error { return nil }, Bits: m.bits, Window: week, Gathers: true,
			Disk: folder(data), Mirror: folder(mirror), Memory: *machineMemory << m.bits >> 8, Workers: 4, Loaders: 8,
		}
		for p := 0; p < 2<<m.bits; p += *machineServers {
			l.config.Share.Partitions = append(l.config.Share.Partitions, epoch.Partition(p/2))
		}
	}
	return m
}

// BenchmarkMachine takes one lookup server's stores through the whole story. Each step runs once, and prints its figures.
// With -data and -mirror, each may have a process of its own. README.md has the commands.
func BenchmarkMachine(b *testing.B) {
	m := newMachine(b)
	for i, step := range []func(){m.load, m.move, m.wave} {
		once := sync.OnceFunc(step)
		b.Run([]string{"load", "move", "wave"}[i], func(*testing.B) { once() })
	}
}

func (m *machine) load() {
	for _, l := range m.logs() {
		began, config := time.Now(), l.config
		donor := newDrawnDonor(&l.drawnLog, config)
		drawn := time.Now()
		donor.load()
		loaded := time.Now()
		config.Backfill = &Backfill{Net: donor, Donors: func(epoch.Partition) []string { return []string{"donor"} }}
		l.Store = must(Open(host.OS{}, config))
		must(0, l.Backfill())
		fmt.Printf("%s: drawn in %.0f s, loaded in %.0f s, backfilled in %.0f s: %s\n", l.name, drawn.Sub(began).Seconds(), loaded.Sub(drawn).Seconds(), time.Since(loaded).Seconds(), l.holdings())
		must(0, l.Close())
	}
}

// holdings gives the files' lengths by kind.
func (l *machineLog) holdings() string {
	var leaves, mirror, pages, history, fronts, versions int64
	for p := range l.config.Bits.All().End {
		e := l.tree.Extent(p)
		if leaves += e.Leaves; !l.config.Share.HasAll(p) {
			mirror += e.DiskBytes
			continue
		}
		pages, history = pages+e.DiskBytes-e.FrontBytes-e.HistoryBytes, history+e.HistoryBytes
		fronts, versions = fronts+e.FrontBytes-e.VersionBytes, versions+e.VersionBytes
	}
	log := l.log.DiskBytes() + l.journal.DiskBytes()
	return fmt.Sprintf("%d leaves; MB: mirror %d, disk %d (pages %d, history %d, fronts %d, versions %d, log and journal %d)",
		leaves, mirror/1e6, (pages+history+fronts+versions+log)/1e6, pages/1e6, history/1e6, fronts/1e6, versions/1e6, log/1e6)
}

// run opens both stores, and runs them until stop is called.
func (m *machine) run() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, l := range m.logs() {
		began := time.Now()
		l.Store = must(Open(host.OS{}, l.config))
		fmt.Printf("%s: opened in %.1f s\n", l.name, time.Since(began).Seconds())
		running.Go(func() { l.profiled(func() { l.Run(ctx); l.Close() }) })
	}
	return func() { cancel(); running.Wait() }
}

// move applies the move and the updates to both logs, under this server's part of the lookups.
func (m *machine) move() {
	defer m.run()()
	batches := make([][]uint32, benchsize.Of(40_000_000 / *machineRate, 3))
	for a := range m.old.people.Accounts {
		batch := &batches[uint64(m.bits.Rank(m.old.hash(a)))*uint64(len(batches))>>32]
		*batch = append(*batch, uint32(a))
	}
	m.old.added, m.new.added = make([]uint16, m.old.people.Accounts), make([]uint16, m.old.people.Accounts)
	var searches, epochs [2]waits
	if !*machineQuiet {
		defer m.lookUp(&searches)()
	}
	tombstone, meter, due := chain.Value{Kind: chain.KindTombstone}.Encode(), newMeter(), time.Now()
	for i, batch := range batches[:min(len(batches), *machineEntries)] {
		written := map[population.Account]bool{}
		for _, a := range batch {
			a := population.Account(a)
			written[a] = true
			m.old.write(a, epoch.Tombstone, tombstone)
			m.new.write(a, epoch.Value, m.new.value(a, 0))
		}
		for len(written) < len(batch)+m.part(updateRate) {
			if a := m.popular.At(rand.Float64()); !written[a] {
				written[a] = true
				m.logs()[min(m.new.added[a], 1)].write(a, epoch.Value, m.old.value(a, kt.Version(i)))
			}
		}
		inParallel(2, func(log int) { m.logs()[log].profiled(func() { epochs[log].time(m.logs()[log].commit) }) })
		m.swept.Store(uint64(i) << 32 / uint64(len(batches)))
		if (i+1)%60 == 0 || i+1 == len(batches) {
			fmt.Printf("entry %d, %.1f s after it was due: %s\n", i+1, time.Since(due).Seconds(), meter.read())
			for log, l := range m.logs() {
				u := l.tree.Usage()
				fmt.Printf("  %s: epochs %s; searches %s; %d fresh in %d MB; %s\n", l.name, epochs[log].take(), searches[log].take(), u.Fresh, u.FreshBytes/1e6, l.holdings())
			}
		}
		due = due.Add(benchsize.Of(*machinePeriod, 10*time.Millisecond))
		time.Sleep(time.Until(due))
	}
}

// profiled runs a job, which pprof's -tagfocus can then find by the log's name.
func (l *machineLog) profiled(job func()) {
	pprof.Do(context.Background(), pprof.Labels("log", l.name), func(context.Context) { job() })
}

// write adds a version to the next epoch.
func (l *machineLog) write(a population.Account, kind epoch.Kind, value []byte) {
	bits, v := l.config.Bits, l.pastVersions(a)+kt.Version(l.added[a])
	if l.added[a]++; l.next == nil {
		l.next = &epoch.Epoch{Range: bits.All(), Slices: make([]epoch.Slice, 1<<bits)}
	}
	leaf, hash := l.leaf(a, v, value), l.hash(a)
	slice := &l.next.Slices[bits.OfKey(&leaf.Key)]
	if slice.Leaves = append(slice.Leaves, leaf); !l.Holds(hash) {
		return
	}
	w := epoch.Write{Hash: hash, Kind: kind, First: v, Label: l.people.Label(a), Leaves: []kt.Leaf{leaf}, Values: []epoch.OpenedValue{{Value: value}}}
	for _, rung := range kt.AppendNewSteps(nil, int(v), 1) {
		w.Steps = append(w.Steps, l.step(a, rung))
	}
	slice = &l.next.Slices[bits.OfLabel(hash)]
	slice.Writes = append(slice.Writes, w)
}

func (l *machineLog) commit() {
	e, size := l.next, l.Head().Size()
	e.Header, l.next = epoch.Header{Position: kt.Position(size), Timestamp: l.timestamp(kt.Position(size)), Previous: l.Chain()}, nil
	must(0, l.Apply(e))
	top, log := l.tree.Top(e.Position), l.confirmed.Load().log
	log.append(kt.LogEntry{Timestamp: e.Timestamp, PrefixRoot: top.Root()})
	must(0, l.Confirm(&epoch.Head{Header: e.Header, States: statesOf(top, l.config.Bits), Root: kt.LogRoot(&log, size+1)}))
}

// lookUpPart makes this server's part of the lookups, until stop is called. Half of those for a moved label ask both logs.
func (m *machine) lookUpPart(searches *[2]waits) (stop func()) {
	caches := [2]*kt.ProofCache{kt.NewProofCache(32 << 20), kt.NewProofCache(32 << 20)}
	return atRate(m.part(lookupRate), func() func() {
		searchers := [2]searcher{{cache: caches[0]}, {cache: caches[1]}}
		return func() {
			a := m.popular.At(rand.Float64())
			hash := m.old.hash(a)
			moved := uint64(m.bits.Rank(hash)) < m.swept.Load()
			if m.old.isAskedFor(hash) && (!moved || rand.IntN(2) == 0) {
				searches[0].time(func() { searchers[0].search(m.old, a) })
			}
			if moved && m.new.isAskedFor(m.new.hash(a)) {
				searches[1].time(func() { searchers[1].search(m.new, a) })
			}
		}
	})
}

// isAskedFor reports whether edge servers prefer this one of a label's two holders.
func (l *machineLog) isAskedFor(hash epoch.LabelHash) bool {
	return l.Holds(hash) && l.config.Bits.Rank(hash)>>26%2 == 0
}

// atRate has four tasks do so many jobs between them in each period, until stop is called. A late task skips some.
func atRate(jobs int, newTask func() (job func())) (stop func()) {
	const tasks, beats = 4, 100
	var stopped atomic.Bool
	var running sync.WaitGroup
	for range tasks {
		running.Go(func() {
			for job, beat := newTask(), time.Tick(*machinePeriod/beats); !stopped.Load(); <-beat {
				for range max(jobs/tasks/beats, 1) {
					job()
				}
			}
		})
	}
	return func() { stopped.Store(true); running.Wait() }
}

// searcher proves searches in one log for an edge server, from heads up to a day old.
type searcher struct {
	cache  *kt.ProofCache
	prover kt.Prover
	reader Reader
	source kt.Source
	held   kt.HeldTops
	out    []byte
}

func (s *searcher) search(l *machineLog, a population.Account) {
	if err := s.try(l, a); s.source.Head.Size >= l.tree.Settled() { // or a crowded machine has kept the search past its head
		must(0, err)
	}
}

func (s *searcher) try(l *machineLog, a population.Account) error {
	if log := &l.confirmed.Load().log; s.source.Head.Size != log.size() {
		s.source = kt.Source{Head: kt.TreeHead{Size: log.size(), Signature: make([]byte, 64)}, Window: week, Log: log, Prefix: &s.reader, Cache: s.cache}
		s.held = kt.HeldTops{0}
		for _, top := range edgeTops(&s.source) {
			s.held[0]++
			s.held = append(s.held, top.Encode()...)
		}
	}
	defer s.reader.Close()
	label, size := l.people.Label(a), s.source.Head.Size
	err := s.reader.Open(l.Store, l.hash(a), size)
	if err == nil {
		err = s.reader.Complete(label, func(v kt.Version) kt.Step { return l.step(a, v) })
	}
	if err == nil {
		q := kt.SearchRequest{Label: label, Last: size - min(size, kt.Size(2*math.Pow(43200, rand.Float64())))}
		s.out, _, err = s.prover.SearchShort(s.out[:0], &s.source, q, &s.reader, s.held)
	}
	return err
}

// wave restarts the server after a whole move. Under the lookups, it then reads what sleepers need of its share of
// the old log's history, at the rate that closes two million in two minutes.
func (m *machine) wave() {
	const keysPerSleeper = 6
	defer m.run()()
	m.swept.Store(uint64(epoch.EndRank))
	var searches [2]waits
	var keys waits
	defer m.lookUp(&searches)()
	meter := newMeter()
	report := func(what string) {
		time.Sleep(benchsize.Of(15**machinePeriod, 10*time.Millisecond))
		fmt.Printf("%s: %s\n  old searches %s; new %s; sleepers' keys %s\n", what, meter.read(), searches[0].take(), searches[1].take(), keys.take())
	}
	report("after the restart")
	report("calm")
	size, share := m.old.Head().Size(), m.old.config.Share.Partitions
	tabled := kt.LastDistinguished(m.old.Log(), m.old.pastSize, week, 44)
	defer atRate(m.part(2_000_000/120*keysPerSleeper / *machineServers), func() func() {
		paths := make([]kt.Path, 128)
		return func() {
			key := m.old.step(population.Account(rand.Uint64()), 0).Key
			key[0] = byte(share[rand.IntN(len(share))])<<(8-m.bits) | key[0]>>m.bits
			entries := slices.Clone(tabled[rand.IntN(len(tabled)):])
			if rand.IntN(3) == 0 { // the tombstone's entry, and its ancestors in the move
				frontier := kt.Frontier(m.old.pastSize + 1 + rand.N(size-m.old.pastSize))
				entries = append(entries, slices.DeleteFunc(frontier, func(e kt.Position) bool { return kt.Size(e) < m.old.pastSize })...)
			}
			for i := range entries {
				paths[i].Siblings = paths[i].Siblings[:0]
			}
			keys.time(func() { must(0, m.old.Paths(&key, entries, paths[:len(entries)])) })
		}
	})()
	report("the wave's start")
	report("the wave")
}

// waits collects how long jobs take by the clock, which counts their waits for the disk.
type waits struct {
	mu  sync.Mutex
	all []time.Duration
}

func (w *waits) time(job func()) {
	began := time.Now()
	job()
	w.add(time.Since(began))
}

func (w *waits) add(took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all = append(w.all, took)
}

// take describes the jobs since it was last called.
func (w *waits) take() string {
	w.mu.Lock()
	all, sum := append(w.all, 0), time.Duration(0)
	w.all = nil
	w.mu.Unlock()
	for _, took := range all {
		sum += took
	}
	slices.Sort(all)
	return fmt.Sprintf("%d of %d µs (p50 %d, p99 %d)", len(all)-1, sum.Microseconds()/int64(len(all)), all[len(all)/2].Microseconds(), all[len(all)*99/100].Microseconds())
}

// meter tells what the process has used since it was last read.
type meter struct {
	at   time.Time
	used syscall.Rusage
}

func newMeter() *meter {
	m := &meter{at: time.Now()}
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &m.used))
	return m
}

func (m *meter) read() string {
	before, heap := *m, []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	*m = *newMeter()
	metrics.Read(heap)
	rate := func(now, then int64) float64 { return float64(now-then) / m.at.Sub(before.at).Seconds() }
	return fmt.Sprintf("%.2f cores and %.2f in the kernel, a heap of %d MB; each second %.0f MB read, %.0f written, %.0f major faults and %.0f minor",
		rate(m.used.Utime.Nano(), before.used.Utime.Nano())/1e9, rate(m.used.Stime.Nano(), before.used.Stime.Nano())/1e9, heap[0].Value.Uint64()/1e6,
		rate(m.used.Inblock, before.used.Inblock)*512/1e6, rate(m.used.Oublock, before.used.Oublock)*512/1e6,
		rate(m.used.Majflt, before.used.Majflt), rate(m.used.Minflt, before.used.Minflt))
}
