package store

import (
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/tree"
)

// fickleRoom is a disk that has much or little room, at random.
type fickleRoom struct {
	host.Disk
	random *rand.Rand
}

func (d fickleRoom) Free() (int64, error) { return 1<<30 + d.random.Int64N(1<<40), nil }

func TestTwoFoldersSurviveAPowerCutAtEachOperation(t *testing.T) {
	f := firstFolder
	m := f.model()
	config := m.config(0)
	config.Workers = 1
	for struck := range 2 {
		for n, cut := 0, true; cut; n++ {
			disks, random := [2]*sim.Disk{f.disk(t, n), sim.NewDisk(uint64(n))}, rand.New(rand.NewPCG(uint64(n), 0))
			both, synced := twoFolders{fickleRoom{disks[0], random}, fickleRoom{disks[1], random}}, f.end.Heads
			live := func() error {
				s, err := Open(new(clock), both, config)
				if err != nil {
					return err
				}
				defer s.Close()
				if s.Cursor().Heads < synced {
					t.Fatalf("after operation %d it opened at %+v", n, s.Cursor())
				}
				if err := errors.Join(m.feed(s, m.size()), s.Sync()); err != nil {
					return err
				}
				synced = m.size()
				return errors.Join(saveWith(s, tree.SweepAll), tend(s), m.compare(t, s, 0))
			}
			cut = false
			disks[struck].Before(sim.Sync, n, func() {
				for _, disk := range disks {
					disk.PowerCut()
					disk.FailFrom(sim.AnyOp, 0)
				}
				cut = true
			})
			if err := live(); !cut {
				must(t, err)
			}
			disks[0].Mend()
			disks[1].Mend()
			must(t, errors.Join(live(), second(Check(host.OS{}, both, 1))))
			if m.holdsErased(disks[0]) || m.holdsErased(disks[1]) || !cut && len(disks[1].Snapshot()) == 0 {
				t.Fatalf("after operation %d an erased value is left, or the second folder is unused", n)
			}
		}
	}
}

func TestAMissingSecondVolumeStopsTheReplicaAndIsNotDamage(t *testing.T) {
	m, data, volume := fixtureModel(), t.TempDir(), filepath.Join(t.TempDir(), "volume")
	must(t, errors.Join(os.Mkdir(volume, 0o700), os.Symlink(volume, filepath.Join(data, OverflowFolder))))
	s := open(t, Folder(data), m.config(0))
	must(t, errors.Join(m.feed(s, m.size()), saveWith(s, tree.SweepAll), s.Close()))
	hot, _ := filepath.Glob(filepath.Join(data, "*.hot"))
	for _, path := range hot {
		must(t, os.Rename(path, filepath.Join(volume, filepath.Base(path))))
	}
	must(t, errors.Join(second(Check(host.OS{}, ReadOnlyFolder(data), 1)), os.Rename(volume, volume+".away")))
	if _, err := Open(new(clock), Folder(data), m.config(0)); err == nil || errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
}

// The replica was down at the erasure, and may have been given fewer partitions since.
func TestAnEmptiedReplicaLeavesNoErasedValueInItsSecondFolder(t *testing.T) {
	m, whole := repairModel()
	lower, upper := halves(whole)
	erased, random := []*modelLabel{m.newLabelIn(lower.Range), m.newLabelIn(upper.Range)}, rand.New(rand.NewPCG(1, 0))
	written := sim.NewDisk(2)
	s := open(t, twoFolders{fickleRoom{sim.NewDisk(1), random}, written}, whole)
	must(t, errors.Join(m.feed(s, m.size()), saveWith(s, tree.SweepAll), s.Close()))
	m.commit(m.write(erased[0], epoch.Erase, 1), m.write(erased[1], epoch.Erase, 1))
	if m.growWithoutErasing(12, 4); !m.holdsErased(written) {
		t.Fatal("the second folder has nothing to erase")
	}
	for _, config := range []Config{whole, lower} {
		w, left := sim.New(t, 1), diskOf(written.Snapshot())
		both := twoFolders{sim.NewDisk(1), left}
		must(t, settle(t, w, both, config, m.currentPeer(t, w, whole)))
		s := open(t, both, config)
		if must(t, errors.Join(m.feed(s, m.size()), s.purge(t.Context()), m.compare(t, s, 0))); m.holdsErased(left) {
			t.Errorf("with partitions %v, an erased value is left", config.Range)
		}
	}
}

func TestRoomOnTheSecondVolumeDoesNotHideAFullFirstOne(t *testing.T) {
	m, whole := repairModel()
	lower, _ := halves(whole)
	first := diskOf(m.filesAt(t, lower, m.size()))
	s := open(t, twoFolders{first, sim.NewDisk(2)}, lower)
	s.keepUntil.Store(math.MaxInt64)
	for _, free := range []int{1 << 20, 100} {
		first.Fill(free)
		room, err := s.room(&Recut{Given: whole.Range})
		keeps, errKeeps := s.keepsForPeers(1, 1000)
		if must(t, errors.Join(err, errKeeps)); keeps != (free > 100) || room.Free >= room.Needed != (free > 100) {
			t.Errorf("with %d bytes free it keeps a peer's journal: %v, and offers a re-cut %+v", free, keeps, room)
		}
	}
}

func TestAFirstVolumeStopsGrowingOnceThereIsASecond(t *testing.T) {
	m := newModel(1, 1).growWithoutErasing(20, 40)
	first := diskOf(m.filesAt(t, m.config(0), m.size()))
	first.Fill(8 << 20)
	both := twoFolders{first, sim.NewDisk(2)}
	s := open(t, both, m.config(0))
	for range 2 {
		m.growWithoutErasing(2, 40)
		must(t, errors.Join(m.feed(s, m.size()), saveWith(s, tree.SweepAll), m.compare(t, s, 0)))
	}
	for name, data := range first.Snapshot() {
		if isOfShard(name) {
			t.Errorf("%s is still on the first volume, with %d bytes", name, len(data))
		}
	}
	must(t, errors.Join(s.Close(), second(Check(host.OS{}, both, 1))))
}
