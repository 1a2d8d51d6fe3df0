package store

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// mergeAt merges every partition at a depth, or as near to it as its layers and changes allow.
func mergeAt(s *Store, depth int) error {
	_, err := s.saveSome(context.Background(), func() (plans []plan) {
		for _, p := range s.partitions {
			c := p.content.Load()
			if c.erases || c.unsaved.first == allSaved {
				plans = append(plans, plan{p, 0})
			} else {
				plans = append(plans, plan{p, min(depth, len(c.layers), mostLayers-1)})
			}
		}
		return plans
	})
	return err
}

// growWithoutErasing is grow for logs whose partitions keep their deltas. No epoch is empty.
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

func layerNames(disk *sim.Disk) []string {
	names := slices.Sorted(maps.Keys(disk.Snapshot()))
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, basePrefix) })
}

func TestAnyStackOfLayersGivesTheSameAnswers(t *testing.T) {
	for seed, crowd := range []int{0, 0, 26} {
		m, disk := newModel(uint64(seed), 0), sim.NewDisk(1)
		m.crowd = crowd
		m.grow(20, 20).growWithoutErasing(100, 12)
		s, deepest := open(t, disk, m.config(0)), 0
		for size := kt.Size(20); size < m.size(); size += 1 + kt.Size(m.rand.IntN(7)) {
			must(t, errors.Join(m.feed(s, size), m.compare(t, s, 1), mergeAt(s, 1+m.rand.IntN(40)), s.verify()))
			if deepest = max(deepest, len(layerNames(disk))); m.rand.IntN(3) == 0 {
				s = open(t, disk, s.config)
			}
		}
		if deepest != mostLayers {
			t.Errorf("the stack had at most %d layers", deepest)
		}
		direct := sim.NewDisk(1)
		m.build(t, direct, s.config, m.size())
		must(t, errors.Join(m.feed(s, m.size()), mergeAt(s, 1), m.compare(t, s, 5), mergeAt(s, 0)))
		if len(layerNames(disk)) != 1 || !bytes.Equal(disk.Snapshot()[PartitionFile(0)], direct.Snapshot()[PartitionFile(0)]) {
			t.Errorf("%v are not the base that the same epochs give without deltas", layerNames(disk))
		}
	}
}

// stackedLife returns a log whose last epoch erases values that its first six spread over layers.
func stackedLife() *model {
	m := newModel(50, 0)
	first := m.newLabel()
	for range 6 {
		m.commit(m.write(first, epoch.Value, 1), m.write(m.newLabel(), epoch.Value, 1))
	}
	m.commit(m.write(first, epoch.Erase, 1))
	return m
}

// stack takes a store through stackedLife, with merges that add deltas and merges that take them in.
func (m *model) stack(disk host.Disk) (synced epoch.Cursor, err error) {
	s, err := Open(new(clock), disk, m.config(0))
	if err != nil {
		return synced, err
	}
	defer s.Close()
	for i, depth := range []int{0, 1, 2, 3, 1, 2} {
		if err := m.feed(s, kt.Size(i+1)); err != nil {
			return synced, err
		}
		synced = s.Cursor()
		if err := mergeAt(s, depth); err != nil {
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

func TestALeanStoreGivesTheSameAnswersFromFewerBytes(t *testing.T) {
	m := newModel(5, 0).growWithoutErasing(100, 12)
	var stored [2]int64
	for run, lean := range []func() bool{func() bool { return false }, func() bool { return true }, func() bool { return m.rand.IntN(2) == 0 }} {
		disk, config := sim.NewDisk(1), m.config(0)
		for size := kt.Size(20); size <= 100; size += 16 {
			config.Lean = lean()
			s := open(t, disk, config)
			must(t, errors.Join(m.feed(s, size), m.compare(t, s, 1), mergeAt(s, mostLayers), m.compare(t, s, 1), s.verify()))
			if run < len(stored) {
				stored[run] = s.fileBytes()
			}
		}
	}
	if stored[1] >= stored[0] {
		t.Errorf("the lean store has %d bytes, and the other %d", stored[1], stored[0])
	}
}

func TestDeltasSurviveAFailureOfEachOperation(t *testing.T) {
	m := stackedLife()
	finish := func(disk *sim.Disk, synced epoch.Cursor) {
		disk.Mend()
		if _, err := Check(host.OS{}, disk, 1); synced.Heads > 0 {
			must(t, err)
		}
		if m.recovers(t, disk, m.config(0), synced); len(layerNames(disk)) != 1 {
			t.Fatalf("the purge left %v", layerNames(disk))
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

func TestADeltaOnAnotherBaseIsDamage(t *testing.T) {
	m, config, files, size := mature(t)
	other := sim.NewDisk(1)
	m.build(t, other, config, size-3)
	files[PartitionFile(0)] = other.Snapshot()[PartitionFile(0)]
	other.Restore(files)
	want(t, second(Open(host.OS{}, other, config)), ErrDamaged)
}

func TestErasureAfterTheSealReachesDeltas(t *testing.T) {
	m, disk := newModel(51, 0).growWithoutErasing(60, 10), sim.NewDisk(1)
	hashes := m.seal()
	s := open(t, disk, m.config(0))
	for depth, size := range []kt.Size{50, 55, m.size()} {
		must(t, errors.Join(m.feed(s, size), mergeAt(s, depth)))
	}
	if len(layerNames(disk)) != 3 || !m.holdsErased(disk) {
		t.Fatal("there is nothing to purge")
	}
	if must(t, errors.Join(s.Withhold(t.Context(), hashes), tend(s))); m.holdsErased(disk) {
		t.Fatal("an erased value is still on disk")
	}
	must(t, m.compare(t, open(t, disk, s.config), 2))
}

// A start with a smaller budget merges during its replay, when some files are ahead of the journal's place.
func TestAReplayMayRewriteAPartitionThatIsAheadOfIt(t *testing.T) {
	m, disk := newModel(52, 1).growWithoutErasing(40, 10), sim.NewDisk(1)
	s := open(t, disk, m.config(0))
	must(t, errors.Join(m.feed(s, 10), mergeAt(s, 0), m.feed(s, 40)))
	must(t, second(s.saveSome(t.Context(), func() []plan { return []plan{{s.partitions[0], 1}} })))
	for range 2 {
		must(t, m.compare(t, open(t, disk, m.config(4<<10)), 3))
	}
}

// meddlingNetwork does something before each call for a layer.
type meddlingNetwork struct {
	*role.Env
	meddle func()
}

func (n meddlingNetwork) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if method == layerCall.Name {
		n.meddle()
	}
	return n.Net.Call(ctx, node, method, request, limit)
}

func TestCloneOfLayersThatAMergeReplacesMeanwhile(t *testing.T) {
	m := newModel(53, 0).growWithoutErasing(30, 6)
	for attempt := range 4 * 4 {
		w, disk, calls := sim.New(t, 1), sim.NewDisk(1), 0
		s := open(t, sim.NewDisk(2), m.config(0))
		for depth := range 3 {
			must(t, errors.Join(m.feed(s, 20+3*kt.Size(depth)), mergeAt(s, depth), s.rotate(), tend(s)))
		}
		donor := &layout.Node{Identity: layout.Identity{Name: "donor", Role: layout.Replica}}
		w.Add(donor.Identity).Start(func(ctx context.Context, env *role.Env) error {
			ServeClones(env.Mux, func() *Store { return s })
			return env.Host.Wait(ctx, nil, host.Forever)
		})
		net := meddlingNetwork{w.Operator, func() {
			if calls++; calls == 1+attempt/4 {
				must(t, errors.Join(m.feed(s, 28), mergeAt(s, attempt%4), m.feed(s, 29)))
			}
		}}
		must(t, clone(t, w, net, disk, m.config(0), []*layout.Node{donor}))
		must(t, second(Check(host.OS{}, disk, 1)))
		copied := open(t, disk, m.config(0))
		must(t, errors.Join(m.feed(copied, m.size()), m.compare(t, copied, 2)))
	}
}

// With a large budget it is the journal that calls for merges, and memory never does.
func TestRunRewritesBasesWithoutMemoryPressure(t *testing.T) {
	m, w, disk := newModel(54, 1).growWithoutErasing(40, 10), sim.New(t, 1), sim.NewDisk(1)
	s, err := Open(w.Operator.Host, disk, m.config(0))
	must(t, err)
	for depth := range 5 {
		must(t, errors.Join(m.feed(s, 20+5*kt.Size(depth)), mergeAt(s, depth)))
	}
	isOver := func() bool { return s.deadBytes() > s.fileBytes()/deadShare }
	if !isOver() {
		t.Fatal("there is nothing to reclaim")
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	w.Operator.Host.Go(func() { s.Run(ctx) })
	if w.Sleep(time.Second); isOver() {
		t.Fatalf("%d of %d bytes are dead", s.deadBytes(), s.fileBytes())
	}
	must(t, m.compare(t, s, 2))
}

func TestBytesWrittenGrowWithTheDataAndFewAreDead(t *testing.T) {
	im := newImporting(t, sim.NewDisk(1), 4, 256<<10)
	var each []int64
	for _, epochs := range []kt.Size{250, 1000} {
		for im.size < epochs {
			if must(t, im.step(8)); im.size > 100 && im.deadBytes() > im.fileBytes()/6 {
				t.Fatalf("%d of %d bytes are dead", im.deadBytes(), im.fileBytes())
			}
		}
		each = append(each, im.written.Load()/int64(im.labels))
	}
	// Rewriting a base at each merge would make each label cost four times as much.
	if each[1] > 2*each[0] {
		t.Fatalf("with four times the labels, each cost %d bytes, up from %d", each[1], each[0])
	}
}
