package store

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"os"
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
	"keyferry.example/keyferry/internal/store/legacy"
	"keyferry.example/keyferry/kt"
)

// earlierFolder is a folder in testdata, and the log that an earlier release stored there.
type earlierFolder struct {
	name  string
	model func() *model
	end   epoch.Cursor
}

var (
	firstFolder = earlierFolder{"0.1.0", fixtureModel, epoch.Cursor{Epochs: fixtureSize + 1, Heads: fixtureSize}}
	// stackedFolder has three deltas for each partition, one more that a crash left behind, and an erasure in its journal.
	stackedFolder = earlierFolder{"0.5.0", stackedModel, epoch.Cursor{Epochs: 67, Heads: 66}}
	// sealedFolder lacks values that were erased after the seal.
	sealedFolder = earlierFolder{"0.5.0-sealed", sealedModel, epoch.Cursor{Epochs: 41, Heads: 41}}
	// publishedFolder has the formats that came with publications, after 0.5.0.
	publishedFolder = earlierFolder{"published", publishedModel, epoch.Cursor{Epochs: 7, Heads: 6}}

	earlierFolders = []earlierFolder{firstFolder, {"0.2.0", fixtureModel, firstFolder.end}, stackedFolder, sealedFolder, publishedFolder}
)

func stackedModel() *model {
	m := fixtureModel().growWithoutErasing(15, 10).grow(3, 8)
	m.commit(m.write(m.labels[0], epoch.Erase, 1))
	return m.grow(8, 8)
}

func sealedModel() *model {
	m := newModel(9, 1).grow(40, 10)
	m.seal()
	return m
}

func publishedModel() *model {
	m := newModel(41, 1)
	for range 12 {
		m.newLabel()
	}
	for round := range 8 {
		var writes []epoch.Write
		for i, l := range m.labels[:len(m.labels)-round] {
			w := m.write(l, epoch.Value, 1)
			if (i+round)%3 == 0 {
				w.Published = epoch.Publication{Next: uint64(round+1) << (5 * i), Versions: kt.Version(len(l.versions))}
			}
			writes = append(writes, w)
		}
		m.commit(writes...)
	}
	return m
}

func (f earlierFolder) disk(t *testing.T, seed int) *sim.Disk {
	disk := sim.NewDisk(uint64(seed))
	disk.Restore(readFixture(t, f.name))
	return disk
}

func legacyFiles(disk *sim.Disk) sim.Snapshot {
	files := disk.Snapshot()
	maps.DeleteFunc(files, func(name string, _ []byte) bool { return !isLegacy(name) })
	return files
}

func sameFiles(a, b sim.Snapshot) bool { return maps.EqualFunc(a, b, bytes.Equal) }

// endsConverted requires a folder to open with all that it had, and to keep nothing of the conversion.
func (f earlierFolder) endsConverted(t *testing.T, m *model, disk *sim.Disk) {
	t.Helper()
	disk.Mend()
	// An earlier release must either refuse the folder, or find all its files.
	if _, earlier, err := readAnyManifest(disk); err != nil || earlier && !sameFiles(legacyFiles(disk), legacyFiles(f.disk(t, 0))) {
		t.Fatalf("the folder's manifest does not fit its partitions (%v)", err)
	}
	m.recovers(t, disk, m.config(0), f.end)
	must(t, second(Check(host.OS{}, disk, 1)))
	if names := slices.Collect(maps.Keys(disk.Snapshot())); slices.ContainsFunc(names, isLegacy) || slices.ContainsFunc(names, isUnfinished) {
		t.Fatalf("the conversion left %v", names)
	}
}

func TestTheFolderOfEachReleaseIsConverted(t *testing.T) {
	for _, f := range earlierFolders {
		t.Run(f.name, func(t *testing.T) {
			m, disk := f.model(), f.disk(t, 1)
			s := open(t, disk, m.config(0))
			if s.Cursor() != f.end || !slices.Equal(s.Head().States, m.heads[f.end.Heads-1].States) {
				t.Fatalf("the roots or digests at %+v are not today's", s.Cursor())
			}
			must(t, errors.Join(m.compare(t, s, 6), s.Close()))
			f.endsConverted(t, m, disk)
		})
	}
}

func TestAnEarlierFolderIsCheckedAndRecoveredFromWithoutAChange(t *testing.T) {
	scratch := t.TempDir()
	t.Setenv("TMPDIR", scratch)
	for _, f := range earlierFolders {
		m, disk := f.model(), f.disk(t, 1)
		disk.FailFrom(sim.Write, 0)
		report, err := Check(host.OS{}, disk, 2)
		if must(t, err); report.Cursor != f.end || len(report.Withheld) > 0 != (f.name == sealedFolder.name) {
			t.Errorf("%s: %+v", f.name, report)
		}
		v, err := OpenSurvivor(host.OS{}, disk, 2)
		must(t, err)
		if left, _ := os.ReadDir(scratch); len(left) > 0 {
			t.Errorf("%s: a kill would leave %v", f.name, left)
		}
		must(t, errors.Join(v.Verify(0), v.Verify(1), m.compare(t, v.store, 2), v.Close()))
		if !sameFiles(disk.Snapshot(), readFixture(t, f.name)) {
			t.Errorf("%s has changed", f.name)
		}
	}
}

func convertOnly(disk host.Disk, config Config) error {
	return Convert(context.Background(), new(clock), disk, config, Sources{}, func(int, int) {})
}

func TestAConversionSurvivesAFaultAtEachOperation(t *testing.T) {
	for name, fault := range map[string]struct {
		before func(d *sim.Disk, n int)
		cut    bool
	}{
		"once":                    {func(d *sim.Disk, n int) { d.FailOnce(sim.AnyOp, n) }, false},
		"with the process":        {func(d *sim.Disk, n int) { d.Before(sim.Write|sim.Sync, n, func() { d.FailFrom(sim.AnyOp, 0) }) }, false},
		"with the power":          {func(d *sim.Disk, n int) { d.FailFrom(sim.Write|sim.Sync, n) }, true},
		"and later the power too": {func(d *sim.Disk, n int) { d.FailOnce(sim.Write|sim.Sync, n) }, true},
		"as the disk fills":       {func(d *sim.Disk, n int) { d.Before(sim.Write, n, func() { d.Fill(0) }) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, failures := stackedFolder, 0
			m := f.model()
			for n, passes := 0, 0; passes < 20; n++ { // the failure of some operations, such as a Close, does no harm
				disk := f.disk(t, n)
				fault.before(disk, n)
				if err := convertOnly(disk, m.config(0)); err == nil {
					passes++
				} else if passes, failures = 0, failures+1; errors.Is(err, ErrDamaged) {
					t.Fatalf("operation %d: %v", n, err)
				}
				if fault.cut {
					disk.PowerCut()
				}
				if n%2 == 1 { // the next start is cut short too
					disk.Mend()
					disk.FailFrom(sim.Write|sim.Sync, n*7%40)
					_ = convertOnly(disk, m.config(0)) // it may have had less to do than that
					disk.PowerCut()
				}
				f.endsConverted(t, m, disk)
			}
			if failures < 30 { // two partitions take 38 writes
				t.Errorf("only %d operations failed", failures)
			}
		})
	}
}

func TestAConversionWithNoRoomChangesNothing(t *testing.T) {
	m, disk := stackedModel(), stackedFolder.disk(t, 1)
	disk.Fill(100 << 10)
	_, err := Open(new(clock), disk, m.config(0))
	if err == nil || errors.Is(err, ErrDamaged) || errors.Is(err, syscall.ENOSPC) || !sameFiles(disk.Snapshot(), readFixture(t, stackedFolder.name)) {
		t.Fatalf("it gave %v, and left %v", err, slices.Sorted(maps.Keys(disk.Snapshot())))
	}
	disk.Fill(160 << 10)
	must(t, convertOnly(disk, m.config(0)))
	stackedFolder.endsConverted(t, m, disk)
}

// editFooter changes the footer of an earlier release's file, and mends both its checksums.
func editFooter(data []byte, edit func(footer []byte)) {
	end := len(data) - 2*checked.Overhead
	start := bytes.LastIndex(data, data[:8])
	edit(data[start:end])
	checked.Seal(data[:end-checked.Overhead], start, 0)
	checked.Seal(data[:len(data)-checked.Overhead], 0, 0)
}

func TestOldFilesThatCannotBeConvertedStopTheReplicaAndStay(t *testing.T) {
	m := sealedModel()
	digest := m.heads[m.size()-1].States[0].Digest
	for said, edit := range map[string]func([]byte){
		"left as it was":   func(footer []byte) { footer[bytes.Index(footer, digest[:])]++ },
		"format version 4": func(footer []byte) { footer[7] = 4 },
	} {
		files, disk := readFixture(t, sealedFolder.name), sim.NewDisk(1)
		editFooter(files[legacy.File(0, 0)], edit)
		disk.Restore(files)
		before := legacyFiles(disk)
		if _, err := Open(new(clock), disk, m.config(0)); err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), said) {
			t.Errorf("want %q, got %v", said, err)
		}
		if !sameFiles(legacyFiles(disk), before) || len(disk.Snapshot()) != len(files) {
			t.Errorf("with %q, the files changed", said)
		}
	}
}

func TestDamageInAnOldFileIsNeverConverted(t *testing.T) {
	for _, f := range []earlierFolder{firstFolder, stackedFolder} {
		m, harmless, found := f.model(), 0, 0
		eachBit(legacyFiles(f.disk(t, 1)), 1<<20, func(name string, bit int) {
			if bit%5 != 0 {
				return
			}
			disk := f.disk(t, 1)
			disk.FlipBit(name, bit)
			damaged := disk.Snapshot()[name]
			s, err := Open(new(clock), disk, m.config(0))
			if err == nil { // the bit was in a stored hash, and those are computed anew
				harmless++
				must(t, errors.Join(m.compare(t, s, 0), s.Close()))
				return
			}
			found++
			if want(t, err, ErrDamaged); !bytes.Equal(disk.Snapshot()[name], damaged) {
				t.Fatalf("%s has gone, with damage at bit %d", name, bit)
			}
		})
		if harmless == 0 || found == 0 {
			t.Errorf("%s: %d flips were harmless, and %d were found", f.name, harmless, found)
		}
	}
}

func TestWhichFilesOfAConversionAreLitter(t *testing.T) {
	for _, c := range []struct {
		names   string
		earlier bool
		litter  string
	}{
		{"partition-0000 store tree-0000.0.hot", false, "tree-0000.0.hot"},
		{"partition-0000.1 store tree-0000 tree-0000.0.hot", false, "partition-0000.1"},
		{"partition-0001 store tree-0000 tree-0000.0.hot tree-0002.0.hot", false, ""},
		{"log-tree partition-0000 store tree-0000 tree-0000.0.hot", true, "tree-0000 tree-0000.0.hot"},
		{"partition-0001 store tree-0000 tree-0000.0.hot", true, ""},
	} {
		if got := strings.Join(conversionLitter(strings.Fields(c.names), c.earlier), " "); got != c.litter {
			t.Errorf("of %q (earlier: %t), it is %q", c.names, c.earlier, got)
		}
	}
}

// startDonor serves a folder, once that has been converted.
func (f earlierFolder) startDonor(t *testing.T, w *sim.World, config Config) (*Store, []*layout.Node) {
	var s *Store
	donor := &layout.Node{Identity: layout.Identity{Name: "donor", Role: layout.Replica}, Partitions: config.Range}
	w.Add(donor.Identity).Start(func(ctx context.Context, env *role.Env) (err error) {
		s, err = Open(env.Host, f.disk(t, 2), config)
		must(t, err)
		ServeClones(env.Mux, func() *Store { return s })
		return host.Sleep(ctx, env.Host, 24*time.Hour)
	})
	w.Sleep(time.Second)
	return s, []*layout.Node{donor}
}

func TestAnUnconvertedFolderIsRepairedFromAConvertedOne(t *testing.T) {
	f := stackedFolder
	for name, spoil := range map[string]func(*sim.Disk){
		"an empty folder":   (*sim.Disk).Wipe,
		"a damaged record":  func(d *sim.Disk) { d.FlipBit(legacy.File(1, 0), 8*(len(d.Snapshot()[legacy.File(1, 0)])-1500)) },
		"a missing base":    func(d *sim.Disk) { must(t, remove(d, legacy.File(1, 0))) },
		"a missing delta":   func(d *sim.Disk) { must(t, remove(d, legacy.File(0, 2))) },
		"no store manifest": func(d *sim.Disk) { must(t, remove(d, manifestFile)) },
	} {
		t.Run(name, func(t *testing.T) {
			m, w, disk := f.model(), sim.New(t, 1), f.disk(t, 1)
			_, donors := f.startDonor(t, w, m.config(0))
			spoil(disk)
			must(t, clone(t, w, w.Operator.Net, disk, m.config(0), donors))
			repaired := f
			repaired.end.Epochs = f.end.Heads
			repaired.endsConverted(t, m, disk)
		})
	}
}

func TestPeersKeepTheirJournalsThroughALongConversion(t *testing.T) {
	m, w := stackedModel(), sim.New(t, 1)
	donor, donors := stackedFolder.startDonor(t, w, m.config(0))
	keeps := func() bool { return time.Duration(donor.keepUntil.Load()) > donor.host.Uptime() }
	steps := 0
	must(t, Convert(t.Context(), w.Operator.Host, stackedFolder.disk(t, 1), m.config(0), sourcesOf(w.Operator.Net, donors), func(int, int) {
		steps++
		if w.Sleep(10 * time.Minute); !keeps() {
			t.Error("the peer may trim its journal")
		}
	}))
	if w.Sleep(2 * keepForClone); keeps() || steps != 2 {
		t.Errorf("after %d partitions, the peer keeps its journal: %t", steps, keeps())
	}
}
