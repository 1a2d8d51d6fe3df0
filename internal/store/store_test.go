package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// clock is a host whose time the test moves.
type clock struct {
	host.OS
	uptime time.Duration
}

func (c *clock) Uptime() time.Duration { return c.uptime }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func want(t testing.TB, err, target error) {
	t.Helper()
	if !errors.Is(err, target) {
		t.Fatalf("got %v, want %v", err, target)
	}
}

func (m *model) config(budget int64) Config {
	return Config{Bits: m.bits, Range: m.bits.All(), Budget: budget, Workers: 1}
}

func open(t testing.TB, disk host.Disk, config Config) *Store {
	t.Helper()
	s, err := Open(new(clock), disk, config)
	must(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

// next gives a store the next epoch or head.
func (m *model) next(s *Store) error {
	at := s.Cursor()
	if at.Epochs > at.Heads {
		return s.Confirm(m.heads[at.Heads])
	}
	return s.Apply(new(m.epochs[at.Epochs].Within(s.FeedRange())))
}

// feed brings a store to a size, durably.
func (m *model) feed(s *Store, size kt.Size) error {
	for s.Cursor().Heads < size {
		if err := m.next(s); err != nil {
			return err
		}
	}
	return s.Sync()
}

// tend does a round of what Run does, as if the journal had been kept long enough.
func tend(s *Store) error {
	s.host.(*clock).uptime += feedKept
	if err := s.purge(context.Background()); err != nil {
		return err
	}
	return s.trim(context.Background())
}

func TestAgainstModel(t *testing.T) {
	for name, c := range map[string]struct {
		bits                  epoch.Bits
		crowd, epochs, writes int
		budget                int64
	}{
		"never swept":     {2, 0, 60, 20, 1 << 30},
		"always swept":    {1, 0, 40, 8, 1},
		"nearly empty":    {4, 0, 24, 2, 8 << 10},
		"long and large":  {0, 0, 300, 14, 256 << 10},
		"large epochs":    {1, 0, 6, 400, 256 << 10},
		"keys that crowd": {0, 26, 24, 6, 32 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(1, c.bits)
			m.crowd = c.crowd
			m.grow(c.epochs, c.writes)
			disk := sim.NewDisk(1)
			for round := range kt.Size(3) {
				s := open(t, disk, m.config(c.budget))
				must(t, m.feed(s, m.size()*(round+1)/3-1))
				must(t, tend(s))
				must(t, m.next(s)) // an epoch that awaits its head must not show
				must(t, m.compare(t, s, 3))
				must(t, errors.Join(s.Sync(), s.Close()))
			}
			report, err := Check(host.OS{}, disk, 2)
			must(t, err)
			if report.Census != m.heads[m.size()-1].Census() || report.Cursor != (epoch.Cursor{Epochs: m.size(), Heads: m.size() - 1}) {
				t.Fatalf("the check reported %+v", report)
			}
		})
	}
}

func TestRefusedEpochsAndHeadsChangeNothing(t *testing.T) {
	m := newModel(2, 1).grow(6, 10)
	s := open(t, sim.NewDisk(1), m.config(0))
	must(t, m.feed(s, 4))
	stranger := *m.epochs[4]
	stranger.Previous[0]++
	for _, e := range []*epoch.Epoch{&stranger, m.epochs[3], m.epochs[5]} {
		want(t, s.Apply(e), ErrForked)
	}
	want(t, s.Apply(new(m.epochs[4].Within(epoch.Partition(0).Range()))), ErrDiverged)
	want(t, s.Confirm(m.heads[3]), ErrDiverged)
	must(t, m.next(s))
	for _, spoil := range []func(*epoch.Head){
		func(h *epoch.Head) { h.Timestamp++ },
		func(h *epoch.Head) { h.Root[0]++ },
		func(h *epoch.Head) { h.States[1].Root.Hash[0]++ },
		func(h *epoch.Head) { h.States[0].Digest[0]++ },
		func(h *epoch.Head) { h.States[0].Census.Live++ },
		func(h *epoch.Head) { h.States = h.States[:1] },
	} {
		head := *m.heads[4]
		head.States = slices.Clone(head.States)
		spoil(&head)
		want(t, s.Confirm(&head), ErrDiverged)
	}
	must(t, m.feed(s, 6))
	must(t, m.compare(t, s, 2))
}

func TestNothingFollowsTheFinalEpoch(t *testing.T) {
	m := newModel(2, 0).grow(1, 3)
	m.epochs[0].Final, m.heads[0].Final = true, true
	s := open(t, sim.NewDisk(1), m.grow(1, 3).config(0))
	want(t, m.feed(s, 2), ErrForked)
}

func TestAnEpochThatCannotApplyIsNotKept(t *testing.T) {
	for name, spoil := range map[string]func(s *epoch.Slice, m *model){
		"a gap in versions":   func(s *epoch.Slice, _ *model) { s.Writes[0].First++ },
		"a version again":     func(s *epoch.Slice, _ *model) { s.Writes[0].First-- },
		"another label":       func(s *epoch.Slice, _ *model) { s.Writes[0].Label = []byte("other") },
		"a key again":         func(s *epoch.Slice, m *model) { s.Leaves = append(s.Leaves, m.leaves[0].Leaf) },
		"a key twice at once": func(s *epoch.Slice, _ *model) { s.Leaves = append(s.Leaves, s.Leaves[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			m, disk := newModel(3, 0).grow(5, 10), sim.NewDisk(1)
			m.commit(m.write(m.labels[0], epoch.Value, 1))
			spoil(&m.epochs[5].Slices[0], m)
			want(t, m.feed(open(t, disk, m.config(0)), 6), ErrDiverged)
			if s := open(t, disk, m.config(0)); s.Cursor().Epochs != 5 {
				t.Fatalf("reopened at %+v", s.Cursor())
			}
		})
	}
}

func TestReadsOutsideTheStoreFailHarmlessly(t *testing.T) {
	m := newModel(4, 1).grow(4, 10)
	config := m.config(0)
	config.Range.End = 1
	s := open(t, sim.NewDisk(1), config)
	must(t, errors.Join(m.feed(s, 3), m.next(s)))
	for i, err := range []error{
		s.Paths(&kt.SearchKey{}, []kt.Position{3}, make([]kt.Path, 1)),
		s.Paths(&kt.SearchKey{}, []kt.Position{2, 1}, make([]kt.Path, 2)),
		s.Paths(&kt.SearchKey{}, []kt.Position{1<<64 - 1}, make([]kt.Path, 1)),
		s.Paths(&kt.SearchKey{0xff}, []kt.Position{1}, make([]kt.Path, 1)),
		s.Label(epoch.LabelHash{}, 4, new(Record)),
		s.Roots(0, []kt.Position{1<<64 - 1}, nil),
		second(s.ReadFeed(epoch.Cursor{}, m.bits.All())),
		second(s.ReadFeed(epoch.Cursor{Heads: 1}, config.Range)),
	} {
		if err == nil || s.Err() != nil {
			t.Errorf("read %d gave %v, and left the store with %v", i, err, s.Err())
		}
	}
}

func second[T any](_ T, err error) error { return err }

func TestOpenRefusesAnotherShare(t *testing.T) {
	disk := sim.NewDisk(1)
	open(t, disk, Config{Bits: 2, Range: epoch.Range{End: 2}})
	want(t, second(Open(host.OS{}, disk, Config{Bits: 2, Range: epoch.Range{End: 3}})), ErrDiverged)
	want(t, second(Open(host.OS{}, disk, Config{Bits: 3, Range: epoch.Range{End: 2}})), ErrDiverged)
}

func TestWipeSparesOtherFiles(t *testing.T) {
	m, disk := newModel(5, 1).grow(10, 10), sim.NewDisk(1)
	must(t, second(disk.Create("lock")))
	must(t, m.feed(open(t, disk, m.config(1)), 10))
	must(t, Wipe(disk))
	if names, _ := disk.List(); !slices.Equal(names, []string{"lock"}) {
		t.Fatalf("left %v", names)
	}
	want(t, second(Check(host.OS{}, disk, 1)), ErrNoStore)
}

func TestFeedIsDurableAndTrimmedLate(t *testing.T) {
	m := newModel(6, 2).grow(40, 10)
	s := open(t, sim.NewDisk(1), m.config(16<<10))
	must(t, errors.Join(m.feed(s, 39), m.next(s), s.trim(t.Context())))
	part := epoch.Range{First: 1, End: 3}
	got, err := s.ReadFeed(epoch.Cursor{Epochs: 1}, part)
	must(t, err)
	expected := epoch.Feed{}
	for i := range 39 {
		expected.Epochs, expected.Heads = append(expected.Epochs, m.epochs[i].Within(part)), append(expected.Heads, *m.heads[i])
	}
	if expected.Epochs = expected.Epochs[1:]; !bytes.Equal(wire.Append(nil, &got), wire.Append(nil, &expected)) {
		t.Fatalf("the feed of %d epochs and %d heads is not what was synced", len(got.Epochs), len(got.Heads))
	}
	must(t, m.feed(s, 40))
	for range 10 {
		must(t, tend(s))
	}
	want(t, second(s.ReadFeed(epoch.Cursor{}, part)), ErrTrimmed)
	if kept := s.journal.DiskBytes(); kept > 2*s.config.Budget {
		t.Fatalf("the journal still has %d bytes", kept)
	}
}

// An idle partition must not keep the journal from being trimmed for ever.
func TestJournalIsBoundedWithoutMemoryPressure(t *testing.T) {
	m, disk := newModel(7, 1).grow(2, 4).grow(600, 0), sim.NewDisk(1)
	s := open(t, disk, m.config(32<<10))
	for size := kt.Size(20); size <= 600; size += 20 {
		must(t, errors.Join(m.feed(s, size), tend(s)))
		if kept := s.journal.DiskBytes(); kept > 2*s.config.Budget {
			t.Fatalf("the journal has %d bytes at size %d", kept, size)
		}
	}
	must(t, m.compare(t, open(t, disk, s.config), 2))
}

// holdsErased reports whether any file has a value or an opening that the model has erased.
func (m *model) holdsErased(disk *sim.Disk) bool {
	for _, data := range disk.Snapshot() {
		for _, l := range m.labels {
			for _, v := range l.versions[:l.erased] {
				if bytes.Contains(data, v.Value) || bytes.Contains(data, v.Opening[:]) {
					return true
				}
			}
		}
	}
	return false
}

func TestErasureReachesEveryFile(t *testing.T) {
	m := newModel(8, 1).grow(60, 10)
	w := sim.New(t, 1)
	h, disk := w.Operator.Host, sim.NewDisk(1)
	s, err := Open(h, disk, m.config(64<<10))
	must(t, errors.Join(err, m.feed(s, m.size()), s.Close()))
	if !m.holdsErased(disk) {
		t.Fatal("there is nothing to purge")
	}
	s, err = Open(h, disk, s.config) // a restart must not make it forget
	must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	h.Go(func() { s.Run(ctx) })
	if w.Sleep(purgeEvery + time.Second); m.holdsErased(disk) {
		t.Fatal("an erased value is still on disk")
	}
	must(t, m.compare(t, s, 2))
	must(t, second(Check(h, disk, 1)))

	// A replica that reads the blanked journal agrees with every head.
	feed, err := s.ReadFeed(epoch.Cursor{}, s.config.Range)
	must(t, err)
	follower := open(t, sim.NewDisk(2), s.config)
	for i := range m.heads {
		must(t, errors.Join(follower.Apply(&feed.Epochs[i]), follower.Confirm(m.heads[i])))
	}
	must(t, m.compare(t, follower, 2))
	must(t, second(Check(h, follower.disk, 1)))
}

func TestEpochsThatArriveDuringASweepAreKept(t *testing.T) {
	m := newModel(9, 0).grow(30, 10)
	s := open(t, sim.NewDisk(1), m.config(0))
	must(t, m.feed(s, 20))
	started, err := drafts([]plan{{s.partitions[0], tree.SweepAll}}, 20)
	must(t, errors.Join(err, m.feed(s, 25), m.next(s)))
	must(t, s.save(started, s.exclusively))
	must(t, m.feed(s, 30))
	must(t, m.compare(t, s, 5))
	must(t, m.compare(t, open(t, s.disk, s.config), 5))
}

func TestReadersWriterAndSweepsTogether(t *testing.T) {
	m := newModel(10, 1).grow(80, 12)
	config := m.config(48 << 10)
	config.Workers = 4
	s, err := Open(host.OS{}, host.Dir(t.TempDir()), config)
	must(t, errors.Join(err, m.feed(s, 1)))
	ctx, cancel := context.WithCancel(t.Context())
	var sweeper, readers sync.WaitGroup
	sweeper.Go(func() {
		for turn := 0; ctx.Err() == nil; turn++ {
			s.saveSome(ctx, func() []plan {
				return []plan{{s.partitions[0], tree.Sweep(turn % 3)}, {s.partitions[1], tree.SweepAll}}
			})
		}
	})
	var compared atomic.Int64
	for i := range uint64(2) {
		own := *m
		own.rand = newModel(i, 0).rand
		readers.Go(func() {
			for own.compare(t, s, 1) == nil && !t.Failed() {
				compared.Add(1)
			}
		})
	}
	for size := kt.Size(1); size <= m.size() && !t.Failed(); size++ {
		must(t, m.feed(s, size))
		if memory := memoryOf(s); memory > 2*config.Budget {
			t.Errorf("%d bytes are in memory", memory)
		}
		for deadline := time.Now().Add(2 * time.Minute); compared.Load() < int64(size/4) && !t.Failed(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Error("the readers have stopped")
			}
		}
	}
	cancel()
	sweeper.Wait()
	must(t, s.Err())
	must(t, s.Close()) // which is what stops the readers
	readers.Wait()
}

func memoryOf(s *Store) (memory int64) {
	s.exclusively(func() error { memory = s.memory(); return nil })
	return memory
}

func TestARecordOutlivesItsStore(t *testing.T) {
	m := newModel(11, 0)
	m.commit(m.write(m.newLabel(), epoch.Value, 3))
	m.commit()
	s := open(t, host.Dir(t.TempDir()), m.config(1))
	var r Record
	must(t, errors.Join(m.feed(s, 2), s.Label(m.labels[0].hash, 2, &r), s.Close()))
	if _, value, _ := r.Value(2); !bytes.Equal(value, m.labels[0].versions[2].Value) {
		t.Fatal("the value changed")
	}
	want(t, s.Label(m.labels[0].hash, 2, &r), ErrClosed)
}

func (m *model) source(p epoch.Partition, size kt.Size) PartitionSource {
	return sourceOf(size, func(yield func(kt.Position, *epoch.Slice) bool) {
		for _, e := range m.epochs[:size] {
			yield(e.Position, &e.Slices[p])
		}
	})
}

// build makes a store from the model by the bulk route, and returns its partitions' states.
func (m *model) build(t testing.TB, disk host.Disk, config Config, size kt.Size) (states []epoch.State) {
	for p := config.Range.First; p < config.Range.End; p++ {
		state, err := WritePartition(disk, m.bits, p, m.source(p, size))
		must(t, err)
		states = append(states, state)
	}
	log, err := NewLogBuilder(disk)
	must(t, err)
	for _, entry := range m.entries[:size] {
		must(t, log.Append(entry))
	}
	frontier, err := log.Finish()
	if must(t, err); frontier.Root() != m.heads[size-1].Root {
		t.Fatal("the log has a wrong root")
	}
	return states
}

func TestBulkAndLiveRoutesAgree(t *testing.T) {
	m, disk := newModel(12, 2).grow(70, 12), sim.NewDisk(1)
	config := m.config(16 << 10)
	live := open(t, sim.NewDisk(2), config)
	must(t, m.feed(live, 50))
	if states := m.build(t, disk, config, 50); !slices.Equal(states, live.States()) {
		t.Fatal("the routes give different states")
	}
	want(t, second(Open(host.OS{}, disk, config)), ErrDamaged)
	unfinished := disk.Snapshot()
	want(t, FinishBuild(disk, config, m.heads[48]), ErrDamaged)
	disk.Restore(unfinished)
	must(t, FinishBuild(disk, config, m.heads[49]))
	must(t, second(Check(host.OS{}, disk, 1)))
	built := open(t, disk, config)
	must(t, m.feed(built, 70))
	must(t, m.compare(t, built, 5))
	if err := second(NewLogBuilder(disk)); err == nil {
		t.Fatal("a builder was let into a store")
	}
}

func TestEveryLogSubtree(t *testing.T) {
	m := newModel(13, 0).grow(150, 0)
	s := open(t, sim.NewDisk(1), m.config(64<<10))
	must(t, m.feed(s, m.size()))
	for level := range 8 {
		for index := range uint64(m.size()) >> level {
			var alone kt.LogFrontier
			for _, entry := range m.entries[index<<level:][:1<<level] {
				alone.Append(entry)
			}
			if s.Log().Subtree(level, index) != alone.Root() {
				t.Fatalf("subtree %d of level %d is wrong", index, level)
			}
		}
	}
}

// Long histories are searched in another way, which the model's logs are too short to reach.
func TestRootsOfALongUnevenHistory(t *testing.T) {
	w, c := newWorkload(), openIn(t, sim.NewDisk(1), 0)
	roots := map[kt.Position]epoch.Root{}
	var entry kt.Position
	for i := range 17_000 {
		leaf := kt.Leaf{}
		w.fill(leaf.Key[:])
		must(t, errors.Join(c.apply(entry, &epoch.Slice{Leaves: []kt.Leaf{leaf}}), c.tree.Settle(quickEntries(entry.Size()))))
		if c.tree.Crowding() > 1 {
			sweep(t, c, entry.Size())
		}
		gap := kt.Position(1 + w.pick.IntN(1+i%5000))
		if i%50 == 0 {
			roots[entry], roots[entry+gap-1] = c.root, c.root
		}
		entry += gap
	}
	for range 2 {
		for entry, root := range roots {
			var got epoch.Root
			if must(t, c.tree.Roots([]kt.Position{entry}, func(_ int, root epoch.Root) { got = root })); got != root {
				t.Fatalf("the root at entry %d is wrong", entry)
			}
		}
		sweep(t, c, entry.Size())
	}
}
