package store

import (
	"bytes"
	"cmp"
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
	"keyferry.example/keyferry/internal/store/checked"
)

var fixtureEnd = epoch.Cursor{Epochs: fixtureSize + 1, Heads: fixtureSize}

func fixtureDisk(t *testing.T, seed uint64) *sim.Disk {
	disk := sim.NewDisk(seed)
	disk.Restore(readFixture(t, "0.1.0"))
	return disk
}

func outdatedFiles(disk *sim.Disk) (count int) {
	for _, data := range disk.Snapshot() {
		if bytes.HasPrefix(data, []byte(outdatedFormat)) {
			count++
		}
	}
	return count
}

// upgradeAll opens a store, gives its last epoch a head, and upgrades it.
func (m *model) upgradeAll(disk host.Disk) error {
	s, err := Open(new(clock), disk, m.config(0))
	if err != nil {
		return err
	}
	defer s.Close()
	err = m.feed(s, fixtureEnd.Epochs)
	for more := true; more && err == nil; {
		more, err = s.upgradeOne(context.Background())
	}
	return err
}

func TestAStoreOfTheFirstReleaseIsReadInPlace(t *testing.T) {
	m, disk := fixtureModel(), fixtureDisk(t, 1)
	report, err := Check(host.OS{}, disk, 1)
	if must(t, err); report.Cursor != fixtureEnd || !slices.Equal(report.Head.States, m.heads[fixtureSize-1].States) {
		t.Fatalf("the roots or digests at %+v are not today's", report.Cursor)
	}
	s := open(t, disk, m.config(0))
	must(t, errors.Join(m.compare(t, s, 3), m.feed(s, m.size()), m.compare(t, s, 3)))
	if outdatedFiles(disk) != 2 {
		t.Fatal("the bases were not those of 0.1.0")
	}
}

func TestABaseOfTheSecondReleaseTakesDeltasAsItIs(t *testing.T) {
	m, files, disk := fixtureModel(), readFixture(t, "0.2.0"), sim.NewDisk(1)
	disk.Restore(files)
	must(t, second(Check(host.OS{}, disk, 1)))
	s := open(t, disk, m.config(0))
	must(t, errors.Join(m.compare(t, s, 3), m.feed(s, fixtureEnd.Epochs), mergeAt(s, 1), m.feed(s, m.size())))
	must(t, errors.Join(m.compare(t, open(t, disk, s.config), 3), second(Check(host.OS{}, disk, 1))))
	now, stacked := disk.Snapshot(), 0
	for p := range m.bits.All().End {
		if now[layerFile(p, 1)] != nil && bytes.Equal(now[PartitionFile(p)], files[PartitionFile(p)]) {
			stacked++
		}
	}
	if stacked == 0 {
		t.Fatalf("no old base has a delta among %v", layerNames(disk))
	}
}

func TestRunUpgradesEveryBaseWhileEpochsArrive(t *testing.T) {
	m, w, disk := fixtureModel(), sim.New(t, 1), fixtureDisk(t, 1)
	h := w.Operator.Host
	s, err := Open(h, disk, m.config(0))
	must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	want(t, host.All(ctx, h, s.Run, func(ctx context.Context) error {
		defer stop()
		for s.Cursor().Heads < m.size() {
			must(t, errors.Join(m.next(s), m.compare(t, s, 0), host.Sleep(ctx, h, 2*time.Second)))
		}
		return context.Canceled
	}), context.Canceled)
	must(t, errors.Join(m.compare(t, s, 3), s.Sync(), s.Close(), second(Check(host.OS{}, disk, 1))))
	if outdatedFiles(disk) > 0 || m.holdsErased(disk) {
		t.Fatalf("%d outdated files are left, or an erased value", outdatedFiles(disk))
	}
}

func TestAnUpgradedBaseIsTheOneThatAMergeWrites(t *testing.T) {
	m, disk, fresh := fixtureModel(), fixtureDisk(t, 1), sim.NewDisk(1)
	s := open(t, fresh, m.config(0))
	must(t, errors.Join(m.upgradeAll(disk), m.feed(s, 30), s.relieve(t.Context(), 0), m.feed(s, fixtureEnd.Epochs), mergeAt(s, 0)))
	for p := range m.bits.All().End {
		if !bytes.Equal(disk.Snapshot()[PartitionFile(p)], fresh.Snapshot()[PartitionFile(p)]) {
			t.Errorf("partition %d differs", p)
		}
	}
}

func TestAnUpgradeSurvivesAFailureOfEachOperation(t *testing.T) {
	m := fixtureModel()
	finish := func(disk *sim.Disk) {
		disk.Mend()
		must(t, errors.Join(m.upgradeAll(disk), second(Check(host.OS{}, disk, 1))))
		if names := slices.Collect(maps.Keys(disk.Snapshot())); outdatedFiles(disk) > 0 || slices.ContainsFunc(names, isUnfinished) {
			t.Fatalf("the upgrade left %d outdated files among %v", outdatedFiles(disk), names)
		}
		m.recovers(t, disk, m.config(0), fixtureEnd)
	}
	for n, struck := 0, true; struck; n++ {
		disk := fixtureDisk(t, uint64(n))
		disk.FailOnce(sim.AnyOp, n)
		if err := m.upgradeAll(disk); err != nil {
			want(t, err, syscall.EIO)
		}
		struck = disk.Struck()
		finish(disk)
	}
	atEachOperation(1, readFixture(t, "0.1.0"), func(disk *sim.Disk) func() {
		m.upgradeAll(disk)
		return func() { finish(disk) }
	})
}

func TestAnOutdatedBaseIsKeptIfItsCopyDoesNotAddUp(t *testing.T) {
	m, disk := fixtureModel(), fixtureDisk(t, 1)
	d := open(t, disk, m.config(0)).partitions[0].content.Load().draft(fixtureEnd.Epochs, 0)
	d.state.Digest[0]++
	before := disk.Snapshot()
	if err := d.write(disk); err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "left as it was") {
		t.Fatal(err)
	}
	if !maps.EqualFunc(before, disk.Snapshot(), bytes.Equal) {
		t.Fatal("the files changed")
	}
}

func TestDamageInAnOutdatedBaseIsNeitherServedNorUpgraded(t *testing.T) {
	m, files, disk := fixtureModel(), readFixture(t, "0.1.0"), sim.NewDisk(1)
	eachBit(sim.Snapshot{PartitionFile(0): files[PartitionFile(0)]}, 1999, func(name string, bit int) {
		disk.Restore(files)
		disk.FlipBit(name, bit)
		s, err := Open(new(clock), disk, m.config(0))
		if err == nil {
			err = m.compare(t, s, 0)
			s.Close()
		}
		want(t, cmp.Or(err, m.upgradeAll(disk)), ErrDamaged)
	})
}

func TestCloneFromAReplicaThatHasNotUpgradedYet(t *testing.T) {
	m, w, donorDisk, disk := fixtureModel(), sim.New(t, 1), fixtureDisk(t, 1), sim.NewDisk(1)
	donor := &layout.Node{Identity: layout.Identity{Name: "donor", Role: layout.Replica}}
	w.Add(donor.Identity).Start(func(ctx context.Context, env *role.Env) error {
		s, err := Open(env.Host, donorDisk, m.config(0))
		must(t, err)
		ServeClones(env.Mux, func() *Store { return s })
		return s.watch(ctx)
	})
	w.Sleep(time.Second)
	must(t, clone(t, w, w.Operator.Net, disk, m.config(0), []*layout.Node{donor}))
	must(t, errors.Join(m.upgradeAll(disk), m.compare(t, open(t, disk, m.config(0)), 3)))
}

func TestABaseOfALaterFormatIsRefusedButNotAsDamage(t *testing.T) {
	_, config, files, _ := mature(t)
	data := files[PartitionFile(0)]
	end := len(data) - trailerSize
	at := bytes.LastIndex(data, []byte(baseFormat))
	data[at+len(baseFormat)-1] = 4
	checked.Seal(data[:end-checked.Overhead], at, 0)
	disk := sim.NewDisk(1)
	disk.Restore(files)
	if _, err := Open(host.OS{}, disk, config); err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "format version 4") {
		t.Fatal(err)
	}
}
