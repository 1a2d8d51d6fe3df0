package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

func TestASoundPartitionStaysWholeWhileItIsReplaced(t *testing.T) {
	m, old := newModel(70, 0).grow(12, 6), sim.NewDisk(1)
	must(t, second(WritePartition(old, 0, 0, m.source(0, 6))))
	for seed := range uint64(8) {
		atEachOperation(seed, old.Snapshot(), func(disk *sim.Disk) func() {
			replaced := second(WritePartition(disk, 0, 0, m.source(0, 12))) == nil
			return func() {
				disk.PowerCut()
				names, err := tidy(disk)
				s := &shelf{host: host.OS{}, disk: disk, config: m.config(0)}
				must(t, errors.Join(err, s.openPartitions(names)))
				c := s.partitions[0]
				if must(t, c.verify()); c.size != 12 && (replaced || c.size != 6) || c.state() != m.heads[c.size-1].States[0] {
					t.Fatalf("the partition is as of size %d", c.size)
				}
				if len(disk.Snapshot()) != len(c.tree.Files()) {
					t.Fatalf("the folder has %v", slices.Sorted(maps.Keys(disk.Snapshot())))
				}
			}
		})
	}
}

func TestTheFilesOfALostManifestAreNotTakenForLitter(t *testing.T) {
	m, config := repairModel()
	files := m.filesAt(t, config, 30)
	delete(files, PartitionFile(1))
	w, disk := sim.New(t, 1), diskOf(files)
	wantWait(t, settle(t, w, disk, config, sourcesOf(w.Operator.Net, nil)), "sound copy of partition 1")
	if len(disk.Snapshot()) != len(files) {
		t.Fatalf("the folder has %v", slices.Sorted(maps.Keys(disk.Snapshot())))
	}
}

func TestAScrubNoticesAFileThatWasRemovedWhileOpen(t *testing.T) {
	_, config, files, _ := mature(t)
	for _, name := range PartitionFiles(0, slices.Sorted(maps.Keys(files))) {
		disk := diskOf(files)
		s := open(t, disk, config)
		must(t, disk.Remove(name))
		want(t, s.scrub(checked.Unpaced), ErrDamaged)
	}
}

// longModel has more leaves than a page takes, and a label with more records.
func longModel() *model {
	m := newModel(71, 0).growWithoutErasing(3, 20)
	for range 4 {
		m.commit(m.write(m.labels[0], epoch.Value, pageBytes/64/4))
	}
	return m.growWithoutErasing(2, 4)
}

func TestPagesEndAmongLeavesAndWithinALabel(t *testing.T) {
	m, w, theirs, disk := longModel(), sim.New(t, 1), sim.NewDisk(1), sim.NewDisk(2)
	config, size := m.config(0), m.size()-1
	m.build(t, theirs, config, size)
	must(t, FinishBuild(theirs, config, m.heads[size-1]))
	must(t, clone(t, w, w.Operator.Net, disk, config, []*layout.Node{lend(t, w, "donor", theirs.Snapshot(), config, false)}))
	if s := open(t, disk, config); s.Cursor().Heads != size {
		t.Fatalf("the copy is at %+v", s.Cursor())
	}

	// A loan outlasts a sweep, but not a copy that has stopped. Nor can one that only ever starts keep it.
	s := open(t, theirs, config)
	first, err := s.page(&pageRequest{})
	must(t, errors.Join(err, m.feed(s, m.size()), saveWith(s, tree.SweepAll)))
	for _, want := range []kt.Size{size, m.size()} {
		next, err := s.page(&pageRequest{size: size, from: first.next})
		if must(t, err); next.size != want || next.more != (want == size) {
			t.Fatalf("the second page is of size %d, not %d", next.size, want)
		}
		s.host.(*clock).uptime += loanIdle
	}
	for range 2 {
		must(t, second(s.page(&pageRequest{})))
		s.host.(*clock).uptime += loanIdle / 2
	}
	if s.loans.recall(s.host.Uptime() - loanIdle); len(s.loans.open) > 0 {
		t.Error("the donor still holds files for a copy")
	}
}

// Readers take no lock against epochs or sweeps, so they all work on one label here.
func TestOneLabelIsReadWhileItIsWrittenErasedAndSwept(t *testing.T) {
	m := newModel(72, 0)
	l := m.newLabel()
	for i := range 150 {
		m.commit(m.write(l, []epoch.Kind{epoch.Value, epoch.Erase}[i%40/39], 1))
	}
	s, err := Open(host.OS{}, host.Dir(t.TempDir()), m.config(0))
	must(t, errors.Join(err, m.feed(s, 1)))
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for turn := 0; ctx.Err() == nil; turn++ {
			s.saveSome(ctx, func() []plan { return []plan{{s.partitions[0], tree.Sweep(turn % 3)}} })
		}
	})
	for range 3 {
		tasks.Go(func() {
			for err := error(nil); ctx.Err() == nil && err == nil; {
				size := s.Cursor().Heads
				err = errors.Join(l.compare(t, s, size), m.compareTree(t, s, 0, quickEntries(size)))
			}
		})
	}
	for size := kt.Size(2); size <= m.size() && err == nil; size++ {
		err = m.feed(s, size)
	}
	cancel()
	tasks.Wait()
	must(t, errors.Join(err, s.Err(), s.verify(), s.Close()))
}
