package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// shortLife returns a log that is short, but that merges, rotates, trims and erases.
func shortLife() (*model, Config) {
	m := newModel(20, 1).grow(3, 5)
	m.commit(m.write(m.labels[0], epoch.Erase, 1))
	return m.grow(3, 5), m.config(5 << 10)
}

// live takes a store as far through the model as it will go, with a restart on the way.
// It syncs and tends after every so many epochs and heads, and returns how much was reported durable.
func (m *model) live(disk host.Disk, config Config, every kt.Size) (synced epoch.Cursor, err error) {
	for _, size := range []kt.Size{m.size() / 2, m.size()} {
		s, err := Open(new(clock), disk, config)
		if err != nil {
			return synced, err
		}
		for err == nil && s.Cursor().Heads < size {
			err = m.next(s)
			if at := s.Cursor(); err != nil || (at.Epochs+at.Heads)%every != 0 {
				continue
			}
			if err = s.Sync(); err == nil {
				synced = s.Cursor()
			}
			if err == nil && synced.Epochs == synced.Heads {
				err = tend(s)
			}
		}
		if s.Close(); err != nil {
			return synced, err
		}
	}
	return synced, nil
}

// recovers checks that a store opens with all that was durable, and can go on to the end.
func (m *model) recovers(t *testing.T, disk *sim.Disk, config Config, synced epoch.Cursor) {
	t.Helper()
	disk.Mend()
	s := open(t, disk, config)
	if at := s.Cursor(); at.Epochs < synced.Epochs || at.Heads < synced.Heads {
		t.Fatalf("opened at %+v after syncing %+v", at, synced)
	}
	// What Open shows is voted on, so it must outlast a power cut too.
	shown := s.Cursor()
	disk.PowerCut()
	if s = open(t, disk, config); s.Cursor() != shown {
		t.Fatalf("opened at %+v after showing %+v", s.Cursor(), shown)
	}
	must(t, m.feed(s, m.size()))
	must(t, errors.Join(tend(s), m.compare(t, s, 0)))
	if m.holdsErased(disk) {
		t.Fatal("an erased value is still on disk")
	}
}

func TestEachOperationFails(t *testing.T) {
	for name, fault := range map[string]struct{ before, after func(d *sim.Disk, n int) }{
		"once":                    {func(d *sim.Disk, n int) { d.FailOnce(sim.AnyOp, n) }, func(*sim.Disk, int) {}},
		"with the process":        {func(d *sim.Disk, n int) { d.FailFrom(sim.AnyOp, n) }, func(*sim.Disk, int) {}},
		"with the power":          {func(d *sim.Disk, n int) { d.FailFrom(sim.Write|sim.Sync, n) }, func(d *sim.Disk, _ int) { d.PowerCut() }},
		"and later the power too": {func(d *sim.Disk, n int) { d.FailOnce(sim.Write|sim.Sync, n) }, func(d *sim.Disk, _ int) { d.PowerCut() }},
	} {
		t.Run(name, func(t *testing.T) {
			m, config := shortLife()
			for n := 0; ; n++ {
				disk := sim.NewDisk(uint64(n))
				fault.before(disk, n)
				synced, err := m.live(disk, config, 1)
				if !disk.Struck() {
					must(t, err)
					t.Logf("%d operations", n)
					return
				}
				want(t, err, syscall.EIO)
				fault.after(disk, n)
				m.recovers(t, disk, config, synced)
			}
		})
	}
}

func TestPowerCutBeforeEachOperation(t *testing.T) {
	m, config := shortLife()
	// With rare syncs, the store's own must do: some budgets merge first, and some rotate first.
	for seed, budget := range []int64{1, 3 << 10, 5 << 10, 12 << 10, 32 << 10} {
		config.Budget = budget
		atEachOperation(uint64(seed), nil, func(disk *sim.Disk) func() {
			synced, _ := m.live(disk, config, 2*m.size())
			return func() { m.recovers(t, disk, config, synced) }
		})
	}
}

// atEachOperation runs something on a copy of some files again and again, cutting the power one
// operation later each time, and then runs the check that it returns.
func atEachOperation(seed uint64, files sim.Snapshot, run func(*sim.Disk) (check func())) {
	for n, cut := 0, true; cut; n++ {
		disk := sim.NewDisk(seed<<32 | uint64(n))
		disk.Restore(files)
		cut = false
		disk.Before(sim.Write|sim.Sync, n, func() {
			cut = true
			disk.PowerCut()
			disk.FailFrom(sim.AnyOp, 0)
		})
		check := run(disk)
		disk.Mend()
		check()
	}
}

func TestPowerCutWhileTrimmingOrWiping(t *testing.T) {
	m, disk := newModel(23, 0).grow(8, 2), sim.NewDisk(1)
	config := m.config(1)
	must(t, m.feed(open(t, disk, config), m.size()))
	for seed := range uint64(4) {
		atEachOperation(seed, disk.Snapshot(), func(disk *sim.Disk) func() {
			if s, err := Open(new(clock), disk, config); err == nil {
				tend(s)
			}
			return func() { m.recovers(t, disk, config, epoch.Cursor{Epochs: m.size(), Heads: m.size()}) }
		})
		atEachOperation(seed, disk.Snapshot(), func(disk *sim.Disk) func() {
			wiped := Wipe(disk) == nil
			return func() {
				disk.PowerCut()
				s, err := Open(new(clock), disk, config)
				if wiped && (err != nil || s.Head() != nil) {
					t.Fatalf("a wiped store came back: %v", err)
				} else if err != nil {
					want(t, err, ErrDamaged)
				} else if size := s.Cursor().Heads; size != 0 && size != m.size() {
					t.Fatalf("a half-wiped store opened at size %d", size)
				}
			}
		})
	}
}

func TestWhatOpenShowsIsDurable(t *testing.T) {
	m, config := shortLife()
	for seed := range uint64(8) {
		disk := sim.NewDisk(seed)
		s := open(t, disk, m.config(0))
		must(t, errors.Join(m.feed(s, 2), m.next(s), s.Close())) // as if killed before the sync
		m.recovers(t, disk, config, epoch.Cursor{Epochs: 3, Heads: 2})
	}
}

func TestASweepDoesNotHideDamage(t *testing.T) {
	_, config, files, _ := mature(t)
	eachBit(files, 499, func(name string, bit int) {
		if _, ok := tree.PartitionOf(name); !ok {
			return
		}
		disk := diskOf(files)
		s := open(t, disk, config)
		disk.FlipBit(name, bit)
		err := cmp.Or(saveWith(s, tree.SweepAll), second(Check(host.OS{}, disk, 1)))
		// The manifest and the tails are written again from memory. The other files are read, or else stay.
		if name == PartitionFile(0) || strings.HasSuffix(name, ".tail") {
			must(t, err)
		} else if !errors.Is(err, ErrDamaged) && (err != nil || bit >= 8*12 && !strings.HasSuffix(name, ".hot")) {
			t.Fatalf("bit %d of %s: %v", bit, name, err)
		}
	})
}

func TestFullDisk(t *testing.T) {
	m, config := shortLife()
	for room, full := 0, true; full; room += 397 {
		disk := sim.NewDisk(uint64(room))
		disk.Fill(room)
		synced, err := m.live(disk, config, 1)
		if full = err != nil; full {
			want(t, err, syscall.ENOSPC)
		}
		m.recovers(t, disk, config, synced)
	}
}

// mature returns the files of a store with every kind of piece, and more of the model to apply.
func mature(t testing.TB) (*model, Config, sim.Snapshot, kt.Size) {
	m, disk := newModel(21, 0).grow(18, 3), sim.NewDisk(1)
	for range 6 { // so that no segment of the journal is spare
		m.commit(m.write(m.labels[0], epoch.Value, 1), m.write(m.newLabel(), epoch.Value, 1))
	}
	config, size := m.config(24<<10), m.size()-2
	s := open(t, disk, config)
	for i, sweep := range []tree.Sweep{tree.SweepAll, tree.SweepAll, tree.SweepDue} {
		must(t, errors.Join(m.feed(s, size-4+kt.Size(i)), saveWith(s, sweep)))
	}
	must(t, errors.Join(s.rotate(), tend(s), m.feed(s, size-1), s.rotate(), m.feed(s, size)))
	return m, config, disk.Snapshot(), size
}

// eachBit calls flip with bits all over a store, but for the marks that end the journal's
// segments: a mark says only that what came before is durable, so its loss harms nothing.
func eachBit(files sim.Snapshot, stride int, flip func(name string, bit int)) {
	const markSize = 24
	for _, name := range slices.Sorted(maps.Keys(files)) {
		size := len(files[name])
		if journal.IsSegment(name) {
			size -= markSize
		}
		for bit := 0; bit < 8*size; bit += min(stride, size/8+1) {
			flip(name, bit)
		}
	}
}

func TestCheckAndScrubNoticeAnyFlippedBit(t *testing.T) {
	_, config, files, _ := mature(t)
	disk := sim.NewDisk(1)
	disk.Restore(files)
	s := open(t, disk, config)
	eachBit(files, 61, func(name string, bit int) {
		disk.FlipBit(name, bit)
		defer disk.FlipBit(name, bit)
		if err := s.scrub(checked.Unpaced); !errors.Is(err, ErrDamaged) {
			t.Fatalf("bit %d of %s: the scrub gave %v", bit, name, err)
		}
		if _, err := Check(host.OS{}, disk, 1); !errors.Is(err, ErrDamaged) {
			t.Fatalf("bit %d of %s: the check gave %v", bit, name, err)
		}
	})
}

func TestAFlippedBitIsNeverServedOrVoted(t *testing.T) {
	m, config, files, size := mature(t)
	disk := sim.NewDisk(1)
	eachBit(files, 211, func(name string, bit int) {
		disk.Restore(files)
		whileOpen := bit%2 == 0
		if !whileOpen {
			disk.FlipBit(name, bit)
		}
		s, err := Open(new(clock), disk, config)
		if err == nil {
			defer s.Close()
			if whileOpen {
				disk.FlipBit(name, bit)
			}
			if s.Cursor().Heads != size {
				t.Fatalf("bit %d of %s: opened at %+v", bit, name, s.Cursor())
			}
			// A wrong answer fails compare, and a wrong state makes Confirm say ErrDiverged.
			err = cmp.Or(m.compare(t, s, 2), m.feed(s, m.size()), saveInTurn(s, bit/2%4), m.compare(t, s, 0),
				saveWith(s, tree.SweepAll), m.compare(t, s, 0))
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatalf("bit %d of %s: %v", bit, name, err)
		}
	})
}

func TestAMissingOrShortFileIsDamage(t *testing.T) {
	_, config, files, _ := mature(t)
	names := slices.Sorted(maps.Keys(files))
	for i, name := range names {
		spoiled, disk := maps.Clone(files), sim.NewDisk(1)
		// Without the end of its journal, a store is merely one from an earlier time.
		if isLast := journal.IsSegment(name) && !journal.IsSegment(names[i+1]); isLast {
			continue
		}
		for _, spoil := range []func(){
			func() { spoiled[name] = files[name][:len(files[name])/2] },
			func() { spoiled[name] = nil },
			func() { delete(spoiled, name) },
		} {
			spoil()
			disk.Restore(spoiled)
			if _, err := Open(host.OS{}, disk, config); !errors.Is(err, ErrDamaged) {
				t.Errorf("%s with %d bytes: %v", name, len(spoiled[name]), err)
			}
		}
	}
}

func TestALaterFormatIsNotDamage(t *testing.T) {
	_, config, files, _ := mature(t)
	body := files[manifestFile][:len(files[manifestFile])-checked.Overhead]
	body[len(manifestFormat)-1]++
	files[manifestFile] = checked.Seal(body, 0, 0)
	disk := sim.NewDisk(1)
	disk.Restore(files)
	if _, err := Open(host.OS{}, disk, config); errors.Is(err, ErrDamaged) || !strings.Contains(fmt.Sprint(err), "format version 3") {
		t.Fatal(err)
	}
}

func TestRunReportsDamageThatNobodyReads(t *testing.T) {
	_, config, files, _ := mature(t)
	w, disk := sim.New(t, 1), sim.NewDisk(1)
	disk.Restore(files)
	s, err := Open(w.Operator.Host, disk, config)
	must(t, err)
	w.After(time.Minute, func() { disk.FlipBit(LogFile, 200) })
	want(t, s.Run(t.Context()), ErrDamaged)
	want(t, s.Sync(), ErrDamaged)
}

func TestAPageThatCannotBeReadIsDamage(t *testing.T) {
	m, dir := newModel(22, 0).grow(10, 10), t.TempDir()
	s := open(t, host.Dir(dir), m.config(1))
	must(t, m.feed(s, 10))
	for _, name := range s.partitions[0].tree.Files() {
		must(t, os.Truncate(filepath.Join(dir, name), 0))
	}
	want(t, m.compare(t, s, 1), ErrDamaged)
}
