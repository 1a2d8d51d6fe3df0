package store

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// saveWith saves every partition.
func saveWith(s *Store, sweep tree.Sweep) error {
	_, err := s.saveSome(context.Background(), func() (plans []plan) {
		for _, c := range s.partitions {
			plans = append(plans, plan{c, sweep})
		}
		return plans
	})
	return err
}

// saveInTurn sweeps everything at turn 0, nothing at 1 and 3, and one shard at 2. Then it starts again.
func saveInTurn(s *Store, turn int) error {
	return saveWith(s, []tree.Sweep{tree.SweepAll, tree.SweepDue, tree.SweepFullest, tree.SweepDue}[turn%4])
}

// growWithoutErasing is grow for logs whose partitions keep their tails. No epoch is empty.
func (m *model) growWithoutErasing(epochs, writes int) *model {
	for range epochs {
		var chosen []epoch.Write
		for goal := 1 + m.rand.IntN(writes); len(chosen) < goal; {
			l := m.pickLabel()
			switch {
			case l.tombstoned, slices.ContainsFunc(chosen, func(w epoch.Write) bool { return w.Hash == l.hash }):
			case !chain.IsReserved(l.label) && l != m.labels[0] && m.rand.IntN(20) == 0:
				chosen = append(chosen, m.write(l, epoch.Tombstone, 1))
			case !chain.IsReserved(l.label):
				chosen = append(chosen, m.write(l, epoch.Value, 1+m.rand.IntN(9)/7))
			case len(l.versions) == 0:
				chosen = append(chosen, m.write(l, epoch.Reserved, 1))
			}
		}
		m.commit(chosen...)
	}
	return m
}

// fileOf returns the name of the last of a partition's files of some kind.
func fileOf(files sim.Snapshot, p epoch.Partition, format string) (found string) {
	for _, name := range PartitionFiles(p, slices.Sorted(maps.Keys(files))) {
		if bytes.HasPrefix(files[name], []byte(format)) {
			found = name
		}
	}
	return found
}

func hasLitter(t *testing.T, disk host.Disk) bool {
	s, err := openReadOnly(host.OS{}, disk, 1, nil)
	must(t, err)
	defer s.Close()
	return slices.ContainsFunc(s.partitions, func(c *content) bool { return len(c.litter) > 0 })
}

func TestAnyOrderOfSavesGivesTheSameAnswers(t *testing.T) {
	for seed, crowd := range []int{0, 0, 26} {
		m, disk := newModel(uint64(seed), 0), sim.NewDisk(1)
		m.crowd = crowd
		m.grow(20, 20).growWithoutErasing(100, 12)
		s := open(t, disk, m.config(0))
		for size := kt.Size(20); size < m.size(); size += 1 + kt.Size(m.rand.IntN(7)) {
			must(t, errors.Join(m.feed(s, size), m.compare(t, s, 1), saveInTurn(s, m.rand.IntN(4)), s.verify()))
			if m.rand.IntN(3) == 0 {
				s = open(t, disk, s.config)
			}
		}
		must(t, errors.Join(m.feed(s, m.size()), saveWith(s, tree.SweepDue), m.compare(t, s, 5), saveWith(s, tree.SweepAll), m.compare(t, s, 5)))
		if s.memory() != 0 || hasLitter(t, disk) {
			t.Errorf("a sweep of everything left %d bytes in memory, or litter", s.memory())
		}
	}
}

// stackedLife returns a log whose last epoch erases values that its first six spread over files.
func stackedLife() *model {
	m := newModel(50, 0)
	first := m.newLabel()
	for range 6 {
		m.commit(m.write(first, epoch.Value, 1), m.write(m.newLabel(), epoch.Value, 1))
	}
	m.commit(m.write(first, epoch.Erase, 1))
	return m
}

// stack takes a store through stackedLife, with saves that extend tails and sweeps that take them in.
func (m *model) stack(disk host.Disk) (synced epoch.Cursor, err error) {
	s, err := Open(new(clock), disk, m.config(0))
	if err != nil {
		return synced, err
	}
	defer s.Close()
	for i, turn := range []int{0, 1, 2, 0, 1, 2} {
		if err := m.feed(s, kt.Size(i+1)); err != nil {
			return synced, err
		}
		synced = s.Cursor()
		if err := saveInTurn(s, turn); err != nil {
			return synced, err
		}
		if err := s.fail(s.rotate()); err != nil {
			return synced, err
		}
		if err := tend(s); err != nil {
			return synced, err
		}
	}
	if err := m.feed(s, m.size()); err != nil {
		return synced, err
	}
	return s.Cursor(), tend(s)
}

func TestAStoreThatKnowsItsWindowGetsTables(t *testing.T) {
	m, disk := newModel(5, 0).growWithoutErasing(100, 16), sim.NewDisk(1)
	config := m.config(0)
	for _, config.Window = range []time.Duration{0, 10 * time.Second} {
		s := open(t, disk, config)
		must(t, errors.Join(m.feed(s, 100), saveWith(s, tree.SweepAll), s.tabulate(t.Context()), m.compare(t, s, 10), s.verify()))
		if tabled := fileOf(disk.Snapshot(), 0, "KFTRTAB") != ""; tabled != (config.Window > 0) {
			t.Errorf("with a window of %v, there is a table: %v", config.Window, tabled)
		}
	}
}

func TestSavesSurviveAFailureOfEachOperation(t *testing.T) {
	m := stackedLife()
	finish := func(disk *sim.Disk, synced epoch.Cursor) {
		disk.Mend()
		if _, err := Check(host.OS{}, disk, 1); synced.Heads > 0 {
			must(t, err)
		}
		if m.recovers(t, disk, m.config(0), synced); hasLitter(t, disk) {
			t.Fatal("the purge left litter")
		}
	}
	for n, struck := 0, true; struck; n++ {
		disk := sim.NewDisk(uint64(n))
		disk.FailOnce(sim.AnyOp, n)
		synced, err := m.stack(disk)
		if struck = disk.Struck(); struck {
			want(t, err, syscall.EIO)
		}
		finish(disk, synced)
	}
	for seed := range uint64(4) {
		atEachOperation(seed, nil, func(disk *sim.Disk) func() {
			synced, _ := m.stack(disk)
			return func() { finish(disk, synced) }
		})
	}
}

func TestAFileOfAnotherCopyIsDamage(t *testing.T) {
	m, config, files, size := mature(t)
	other := sim.NewDisk(1)
	m.build(t, other, config, size)
	theirs := other.Snapshot()
	for _, format := range []string{"KFTRMAN", "KFTRHOT", "KFTRTAI", "KFFRHOT", "KFFRTAI", "KFFRVER"} {
		mixed := maps.Clone(files)
		mixed[fileOf(files, 0, format)] = theirs[fileOf(theirs, 0, format)]
		if name := fileOf(files, 0, format); bytes.HasPrefix(mixed[name], files[name]) { // the same records, and then more
			continue
		}
		s, err := Open(host.OS{}, diskOf(mixed), config)
		if err == nil {
			err = errors.Join(m.compare(t, s, 1), s.Close())
		}
		if !errors.Is(err, ErrDamaged) {
			t.Errorf("another copy's %s gave %v", format, err)
		}
	}
}

func TestErasureAfterTheSealReachesTails(t *testing.T) {
	m, disk := newModel(51, 0).growWithoutErasing(60, 10), sim.NewDisk(1)
	hashes := m.seal()
	s := open(t, disk, m.config(0))
	for turn, size := range []kt.Size{50, 55, m.size()} {
		must(t, errors.Join(m.feed(s, size), saveInTurn(s, min(turn, 1))))
	}
	if !m.holdsErased(disk) {
		t.Fatal("there is nothing to purge")
	}
	if must(t, errors.Join(s.Withhold(t.Context(), hashes), tend(s))); m.holdsErased(disk) {
		t.Fatal("an erased value is still on disk")
	}
	must(t, m.compare(t, open(t, disk, s.config), 2))
}

// A start with a smaller budget sweeps during its replay, when some files are ahead of the journal's place.
func TestAReplayMayRewriteAPartitionThatIsAheadOfIt(t *testing.T) {
	m, disk := newModel(52, 1).growWithoutErasing(40, 10), sim.NewDisk(1)
	s := open(t, disk, m.config(0))
	must(t, errors.Join(m.feed(s, 10), saveWith(s, tree.SweepAll), m.feed(s, 40)))
	must(t, second(s.saveSome(t.Context(), func() []plan { return []plan{{s.partitions[0], tree.SweepDue}} })))
	for range 2 {
		must(t, m.compare(t, open(t, disk, m.config(4<<10)), 3))
	}
}

// meddlingNetwork does something before each call for a partition.
type meddlingNetwork struct {
	*role.Env
	meddle func()
}

func (n meddlingNetwork) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if method == pageCall.Name || method == lengthCall.Name {
		n.meddle()
	}
	return n.Net.Call(ctx, node, method, request, limit)
}

func TestCloneOfFilesThatASaveReplacesMeanwhile(t *testing.T) {
	m := newModel(53, 0).growWithoutErasing(30, 6)
	for attempt := range 2 * 4 {
		w, disk, calls := sim.New(t, 1), sim.NewDisk(1), 0
		s := open(t, sim.NewDisk(2), m.config(0))
		for turn := range 3 {
			must(t, errors.Join(m.feed(s, 20+3*kt.Size(turn)), saveInTurn(s, turn), s.rotate(), tend(s)))
		}
		donor := &layout.Node{Identity: layout.Identity{Name: "donor", Role: layout.Replica}}
		w.Add(donor.Identity).Start(func(ctx context.Context, env *role.Env) error {
			ServeClones(env.Mux, func() *Store { return s })
			return env.Host.Wait(ctx, nil, host.Forever)
		})
		net := meddlingNetwork{w.Operator, func() {
			if calls++; calls == 1+attempt/4 {
				must(t, errors.Join(m.feed(s, 28), saveInTurn(s, attempt%4), m.feed(s, 29)))
			}
		}}
		must(t, clone(t, w, net, disk, m.config(0), []*layout.Node{donor}))
		must(t, second(Check(host.OS{}, disk, 1)))
		copied := open(t, disk, m.config(0))
		must(t, errors.Join(m.feed(copied, m.size()), m.compare(t, copied, 2)))
	}
}

// With a large budget, memory never calls for a sweep.
func TestRunSweepsCrowdedShardsWithoutMemoryPressure(t *testing.T) {
	m, w := newModel(54, 1).growWithoutErasing(40, 50), sim.New(t, 1)
	s, err := Open(w.Operator.Host, sim.NewDisk(1), m.config(0))
	if must(t, errors.Join(err, m.feed(s, 40))); len(s.due()) == 0 {
		t.Fatal("nothing is crowded")
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	w.Operator.Host.Go(func() { s.Run(ctx) })
	if w.Sleep(time.Second); len(s.due()) > 0 {
		t.Fatal("a shard is still crowded")
	}
	must(t, m.compare(t, s, 2))
}

// Sweeps rewrite a partition once for each budget's worth of new leaves, so the ratio of the two decides what a label costs.
func TestALabelCostsNoMoreBytesWrittenIfTheBudgetGrowsWithTheData(t *testing.T) {
	cost := func(epochs kt.Size, budget int64) int64 {
		im := newImporting(t, sim.NewDisk(1), 4, budget)
		for im.size < epochs {
			must(t, im.step(8))
		}
		return im.written.Load() / int64(im.labels)
	}
	small, large := cost(60, 256<<10), cost(240, 1<<20)
	if small == 0 || small > 2300 || large > small*5/4 {
		t.Errorf("a label cost %d bytes, and %d with four times the labels and the budget", small, large)
	}
}

func TestMemoryStaysWithinItsBudgetAndNoBytesAreDead(t *testing.T) {
	im := newImporting(t, sim.NewDisk(1), 4, 1<<20)
	for im.size < 1000 {
		if must(t, im.step(8)); im.memory() > im.config.Budget {
			t.Fatalf("%d bytes are in memory at size %d", im.memory(), im.size)
		}
	}
	before := im.fileBytes()
	if before < 2*im.config.Budget {
		t.Fatalf("files of %d bytes are too small to show anything", before)
	}
	for _, c := range im.partitions {
		sweep(t, c, im.size)
	}
	if before > im.fileBytes() {
		t.Fatalf("the files have %d bytes, and would have %d with all that is in memory too", before, im.fileBytes())
	}
}

// A large budget holds minutes of a move, and a restart would have to apply all of that again.
func TestARestartHasLittleToApplyAgainHoweverLargeTheBudget(t *testing.T) {
	im := newImporting(t, sim.NewDisk(1), 4, 1<<30)
	im.config.mostUnsaved = 200 << 10
	for im.size < 300 {
		must(t, im.step(8))
		var unsaved int64
		for _, c := range im.partitions {
			unsaved += c.unsaved.bytes
		}
		if unsaved > im.config.mostUnsaved {
			t.Fatalf("%d bytes are unsaved at size %d", unsaved, im.size)
		}
	}
}

func TestWorkGivesWayToAnEpochForAtMostItsLimit(t *testing.T) {
	h, m := sim.New(t, 1).Operator.Host, newModel(3, 1)
	s, err := Open(h, sim.NewDisk(1), m.config(1<<20))
	must(t, err)
	defer s.Close()
	h.Go(func() {
		must(t, s.exclusively(func() error { return host.Sleep(context.Background(), h, 3*time.Second) }))
	})
	must(t, host.Sleep(context.Background(), h, time.Second))
	for _, c := range []struct{ limit, want time.Duration }{{time.Second / 2, time.Second / 2}, {time.Minute, 3 * time.Second / 2}, {time.Minute, 0}} {
		began := h.Uptime()
		if s.GiveWay(context.Background(), c.limit); (h.Uptime() - began).Round(100*time.Millisecond) != c.want {
			t.Errorf("with a limit of %v it waited %v, not %v", c.limit, h.Uptime()-began, c.want)
		}
	}
}

// A sync follows its epoch at once, and would otherwise wait until each task that had given way had run.
func TestWorkThatGaveWayDoesNotComeBetweenAnEpochAndItsSync(t *testing.T) {
	h, m := sim.New(t, 1).Operator.Host, newModel(3, 1)
	s, err := Open(h, sim.NewDisk(1), m.config(1<<20))
	must(t, err)
	defer s.Close()
	step := func() error { return host.Sleep(context.Background(), h, 2*time.Second) }
	h.Go(func() { must(t, errors.Join(s.exclusively(step), s.exclusively(step))) })
	must(t, host.Sleep(context.Background(), h, time.Second))
	began := h.Uptime()
	if s.GiveWay(context.Background(), time.Minute); (h.Uptime() - began).Round(100*time.Millisecond) != 3*time.Second {
		t.Errorf("it waited %v, where the writer had 3s of work left", h.Uptime()-began)
	}
}
