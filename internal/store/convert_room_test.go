package store

import (
	"errors"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/legacy"
	"keyferry.example/keyferry/internal/store/tree"
)

func TestAnEarlierFolderWithOnlyAJournalIsRefusedForRoom(t *testing.T) {
	m, disk := stackedModel(), sim.NewDisk(1)
	s := open(t, disk, m.config(1<<30))
	must(t, errors.Join(m.feed(s, 20), s.Close()))
	files := disk.Snapshot()
	files[manifestFile] = readFixture(t, stackedFolder.name)[manifestFile]
	disk = diskOf(files)
	disk.Fill(10 << 10)
	for _, err := range []error{CheckRoomToConvert(disk), second(Open(new(clock), disk, m.config(0)))} {
		if err == nil || !strings.Contains(err.Error(), "make room") || !sameFiles(disk.Snapshot(), files) {
			t.Fatalf("it gave %v, or changed the folder", err)
		}
	}

	files[legacy.File(0, 0)+checked.Unfinished] = make([]byte, 1<<20) // whose room a start gives back
	disk = diskOf(files)
	disk.Fill(10 << 10)
	must(t, CheckRoomToConvert(disk))
	must(t, saveWith(open(t, disk, m.config(0)), tree.SweepAll))
}

func TestRunsThatFitTheTemporaryFolder(t *testing.T) {
	needs := scratchNeeds{digitRange("12345"), map[epoch.Partition]int64{1: 10, 3: 10, 4: 30}}
	for room, want := range map[int64]string{0: "12 3 45", 20: "123 45", 49: "123 45", 50: "12345"} {
		runs := needs.runs(room)
		if !slices.EqualFunc(runs, strings.Fields(want), func(run epoch.Range, set string) bool { return run == digitRange(set) }) {
			t.Errorf("in %d bytes the runs are %v", room, runs)
		}
		if err := needs.check(room); (err == nil) != (len(runs) == 1) {
			t.Errorf("in %d bytes opening all gives %v", room, err)
		}
	}
}

func TestAnEarlierFolderIsCheckedAPartitionAtATime(t *testing.T) {
	for _, f := range []earlierFolder{stackedFolder, sealedFolder} {
		disk := f.disk(t, 1)
		runs := needsOfScratch(disk).runs(0)
		whole, err := Check(host.OS{}, disk, 1)
		pieced, errPieced := checkInRuns(host.OS{}, disk, 1, runs)
		whole.usage.changes = pieced.usage.changes // which is an estimate
		if must(t, errors.Join(err, errPieced)); len(runs) != 2 || !reflect.DeepEqual(whole, pieced) {
			t.Errorf("%s: runs %v give %+v, and not %+v", f.name, runs, pieced, whole)
		}
		disk.FlipBit(legacy.File(1, 0), 8*(len(disk.Snapshot()[legacy.File(1, 0)])-1500))
		want(t, second(checkInRuns(host.OS{}, disk, 1, runs)), ErrDamaged)
	}
}

func TestOnlyAnEarlierFolderNeedsATemporaryOneForARecovery(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	disk := sealedFolder.disk(t, 1)
	if _, err := OpenSurvivor(host.OS{}, disk, 1); err == nil || !strings.Contains(err.Error(), "needs 1 MiB under TMPDIR") {
		t.Fatalf("got %v", err)
	}
	must(t, convertOnly(disk, sealedModel().config(0)))
	v, err := OpenSurvivor(host.OS{}, disk, 1)
	must(t, err)
	must(t, errors.Join(v.Close(), second(Check(host.OS{}, disk, 1))))
}

func TestTheJournalCountsAlsoForPartitionsThatHaveFiles(t *testing.T) {
	files := stackedFolder.disk(t, 1).Snapshot()
	for name := range files {
		if journal.IsSegment(name) {
			files[name] = make([]byte, 20<<20)
		}
	}
	disk := diskOf(files)
	disk.Fill(15 << 20)
	if err := CheckRoomToConvert(disk); err == nil || !strings.Contains(err.Error(), "make room") {
		t.Errorf("it gave %v", err)
	}
}
