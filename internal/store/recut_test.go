package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/kt"
)

func halves(whole Config) (lower, upper Config) {
	lower, upper = whole, whole
	lower.Range, upper.Range = whole.Range.Cut(0, 2), whole.Range.Cut(1, 2)
	return lower, upper
}

// settle does as a replica does: it repairs the folder until that opens, or an attempt fails twice.
func settle(t *testing.T, w *sim.World, disk host.Disk, config Config, from Sources) error {
	for range 8 {
		s, err := Open(new(clock), disk, config)
		if err == nil {
			return s.Close()
		} else if !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrDiverged) {
			return err
		}
		salvage, err := OpenSalvage(w.Operator.Host, disk, config)
		if err != nil {
			return err
		}
		if err = salvage.Repair(t.Context(), from); err != nil && !errors.Is(err, ErrUnusable) {
			err = salvage.Repair(t.Context(), from)
		}
		if err = errors.Join(err, salvage.Close()); err != nil {
			return err
		}
	}
	return errors.New("the steps never end")
}

func TestAPartitionIsGivenUpOnlyToAHolderThatKeepsIt(t *testing.T) {
	m, whole := repairModel()
	lower, upper := halves(whole)
	files := m.filesAt(t, whole, 30)
	for name, heir := range map[string]func(*sim.World) *layout.Node{
		"empty":        func(w *sim.World) *layout.Node { return lend(t, w, "heir", nil, upper, true) },
		"behind":       func(w *sim.World) *layout.Node { return lend(t, w, "heir", m.filesAt(t, upper, 29), upper, false) },
		"giving it up": func(w *sim.World) *layout.Node { return lend(t, w, "heir", files, lower, true) },
		"ready":        func(w *sim.World) *layout.Node { return lend(t, w, "heir", m.filesAt(t, upper, 30), upper, false) },
	} {
		t.Run(name, func(t *testing.T) {
			w, disk := sim.New(t, 1), diskOf(files)
			err := clone(t, w, w.Operator.Net, disk, lower, []*layout.Node{heir(w)})
			kept := disk.Snapshot()[PartitionFile(3)] != nil
			if name != "ready" {
				wantWait(t, err, "until heir")
				must(t, clone(t, w, w.Operator.Net, disk, whole, nil)) // the change is taken back
				m.isWholeAt(t, disk, whole, 30)
			} else if must(t, err); kept {
				t.Error("it kept the partition")
			} else {
				m.isWholeAt(t, disk, lower, 30)
			}
		})
	}
}

func TestAReplicaDoesNotClaimWhatItHasDropped(t *testing.T) {
	m, whole := repairModel()
	lower, upper := halves(whole)
	w, files := sim.New(t, 1), m.filesAt(t, lower, 30)
	disk := diskOf(files)
	wantWait(t, settle(t, w, disk, upper, sourcesOf(w.Operator.Net, []*layout.Node{lend(t, w, "heir", files, lower, false)})), "partition 2")
	if disk.Snapshot()[PartitionFile(0)] != nil {
		t.Fatal("it has dropped nothing")
	}
	s, err := OpenSalvage(w.Operator.Host, disk, lower)
	must(t, err)
	if have := s.stock(); have.keeps.Len() > 0 || have.held.Len() > 0 {
		t.Errorf("it says that it holds %v and keeps %v", have.held, have.keeps)
	}
}

// segmented returns files whose journal has three segments, with changes that no other file has.
func (m *model) segmented(t *testing.T, config Config) (files sim.Snapshot, segments []string) {
	disk := diskOf(m.filesAt(t, config, 26))
	s := open(t, disk, config)
	must(t, errors.Join(s.rotate(), m.feed(s, 28), s.rotate(), m.feed(s, 30), s.Sync(), s.Close()))
	files = disk.Snapshot()
	return files, slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return !journal.IsSegment(name) })
}

// Each file of a running holder is harmed in each way, behind its back.
func TestAPartitionIsNotGivenUpToAHolderThatCouldNotRestart(t *testing.T) {
	m, whole := repairModel()
	lower, upper := halves(whole)
	files := m.filesAt(t, whole, 30)
	copied, segments := m.segmented(t, upper)
	older := m.filesAt(t, upper, 20)
	older[segments[0]], older[segments[1]], older[segments[2]], older[manifestFile] = nil, nil, nil, files[manifestFile][1:]
	harms := map[string]func(disk *sim.Disk, name string) error{
		"flipped": func(disk *sim.Disk, name string) error { disk.FlipBit(name, 4*len(copied[name])); return nil },
		"removed": func(disk *sim.Disk, name string) error { return disk.Remove(name) },
		"replaced": func(disk *sim.Disk, name string) error {
			file, err := disk.Create("other")
			must(t, err)
			return errors.Join(second(file.WriteAt(older[name], 0)), file.Close(), disk.Rename("other", name))
		},
	}
	for name := range copied {
		for how, harm := range harms {
			if how == "replaced" && bytes.Equal(older[name], copied[name]) { // a short history has only its header
				continue
			}
			for _, waiting := range []bool{false, true} {
				t.Run(fmt.Sprint(name, " ", how, " ", waiting), func(t *testing.T) {
					w, disk := sim.New(t, 1), diskOf(files)
					heir := []*layout.Node{lend(t, w, "heir", copied, upper, waiting)}
					must(t, harm(w.Machine("heir").Disk, name))
					wantWait(t, clone(t, w, w.Operator.Net, disk, lower, heir), "until heir")
					untouched(t, disk, files)
				})
			}
		}
	}
}

func TestAPartitionIsNotGivenUpToAHolderOnAnotherBranch(t *testing.T) {
	m, whole := repairModel()
	lower, upper := halves(whole)
	files, other := m.filesAt(t, whole, 30), newModel(61, 2).growWithoutErasing(40, 8)
	for _, size := range []kt.Size{30, 40} {
		w, disk := sim.New(t, 1), diskOf(files)
		wantWait(t, clone(t, w, w.Operator.Net, disk, lower, []*layout.Node{lend(t, w, "heir", other.filesAt(t, upper, size), upper, false)}), "its log is another")
		untouched(t, disk, files)
	}
}

func TestAHolderThatFailsToVouchRepairsItself(t *testing.T) {
	m, whole := repairModel()
	lower, _ := halves(whole)
	files, segments := m.segmented(t, whole)
	q := &vouchRequest{part: lower.Range, least: 20}
	for _, name := range []string{PartitionFile(1), segments[2], LogFile} {
		t.Run(name, func(t *testing.T) {
			disk := diskOf(files)
			s := open(t, disk, whole)
			must(t, errors.Join(second(vouch(s, q)), disk.Remove(name)))
			want(t, second(vouch(s, q)), ErrDamaged)
			want(t, s.Err(), ErrDamaged)

			w, disk := sim.New(t, 1), diskOf(files)
			from := sourcesOf(w.Operator.Net, []*layout.Node{lend(t, w, "heir", m.filesAt(t, lower, 30), lower, false)})
			waiting, err := OpenSalvage(w.Operator.Host, disk, lower)
			must(t, err)
			wantWait(t, waiting.Repair(t.Context(), from), "until heir")
			must(t, errors.Join(second(vouch(waiting, q)), disk.Remove(name)))
			want(t, second(vouch(waiting, q)), ErrDamaged)
			must(t, errors.Join(waiting.Repair(t.Context(), from), waiting.Close()))
			m.isWholeAt(t, disk, whole, 30)
		})
	}
}

// inJournal returns a store that is all in one segment of its journal, with an epoch that awaits its head.
func (m *model) inJournal(t *testing.T, config Config, size kt.Size) (files sim.Snapshot, bytes int) {
	disk := sim.NewDisk(1)
	s := open(t, disk, config)
	must(t, errors.Join(m.feed(s, size), m.next(s), s.Sync(), s.Close()))
	return disk.Snapshot(), int(s.journal.DiskBytes())
}

func TestANearlyFullReplicaCanHandPartitionsOver(t *testing.T) {
	m := newModel(63, 2).growWithoutErasing(40, 40)
	lower, upper := halves(m.config(0))
	files, length := m.inJournal(t, m.config(0), 30)
	w, disk := sim.New(t, 1), diskOf(files)
	disk.Fill(length / 8)
	must(t, settle(t, w, disk, lower, sourcesOf(w.Operator.Net, []*layout.Node{lend(t, w, "heir", m.filesAt(t, upper, 35), upper, false)})))
	if m.isWholeAt(t, disk, lower, 30); open(t, disk, lower).Cursor().Epochs != 31 {
		t.Error("it lost the epoch that awaits its head")
	}
	m.holdsNoValueOf(t, disk, upper)
}

func TestANearlyFullReplicaCanTakeBackWhatItHandedOver(t *testing.T) {
	m := newModel(63, 2).growWithoutErasing(40, 40)
	lower, upper := halves(m.config(0))
	files, length := m.inJournal(t, m.config(0), 30)
	w, disk := sim.New(t, 1), diskOf(files)
	from := sourcesOf(w.Operator.Net, []*layout.Node{lend(t, w, "heir", m.filesAt(t, upper, 35), upper, false)})
	disk.Fill(length / 4)
	must(t, settle(t, w, disk, lower, from))
	from.Replicas = []*layout.Node{lend(t, w, "other", m.filesAt(t, m.config(0), 35), m.config(0), false)}
	must(t, settle(t, w, disk, m.config(0), from))
	m.isWholeAt(t, disk, m.config(0), 35)
}

// What it has dropped is then less than the room that saving the rest takes.
func TestAReplicaSaysWhatRoomItNeedsToTakeBackASmallShare(t *testing.T) {
	for name, first := range map[string]epoch.Partition{"in service": 0, "while it waits to drop more": 1} {
		t.Run(name, func(t *testing.T) {
			m := newModel(63, 2).growWithoutErasing(40, 40)
			whole, given, handed := m.config(0), m.config(0), m.config(0)
			given.Range, handed.Range = epoch.Range{First: first, End: 3}, epoch.Range{First: 3, End: 4}
			files, length := m.inJournal(t, whole, 30)
			w, disk := sim.New(t, 1), diskOf(files)
			heir, absent := lend(t, w, "heir", m.filesAt(t, handed, 35), handed, false), lend(t, w, "absent", nil, whole, true)
			heir.Partitions, absent.Partitions = handed.Range, epoch.Range{End: 3}
			from := sourcesOf(w.Operator.Net, []*layout.Node{absent, heir})
			disk.Fill(length / 4)
			var asked interface {
				donor
				Close() error
			}
			if err := settle(t, w, disk, given, from); first == 0 {
				must(t, err)
				asked = open(t, disk, given)
			} else {
				waiting, err := OpenSalvage(w.Operator.Host, disk, given)
				must(t, err)
				wantWait(t, waiting.Repair(t.Context(), from), "until absent")
				asked = waiting
			}
			room, err := asked.room(&Recut{Given: whole.Range})
			if must(t, errors.Join(err, asked.Close())); room.Needed <= room.Free {
				t.Fatalf("it does not object: %+v", room)
			}
			disk.Fill(int(room.Needed - room.Needed/20)) // the log goes on until the replica takes up the revision
			from = sourcesOf(w.Operator.Net, []*layout.Node{lend(t, w, "other", m.filesAt(t, whole, 35), whole, false)})
			must(t, settle(t, w, disk, whole, from))
			m.isWholeAt(t, disk, whole, 35)
		})
	}
}

// The folder is a whole store at every point.
func TestAGainThatFirstEmptiesItsJournalSurvivesAPowerCutAnywhere(t *testing.T) {
	m := newModel(63, 2).growWithoutErasing(40, 40)
	whole := m.config(0)
	lower, _ := halves(whole)
	own, length := m.inJournal(t, lower, 30)
	theirs, _ := m.inJournal(t, whole, 30)
	w := sim.New(t, 1)
	from := sourcesOf(w.Operator.Net, []*layout.Node{lend(t, w, "peer", theirs, whole, false)})
	atEachOperation(1, own, func(disk *sim.Disk) func() {
		disk.Fill(length * 5 / 4)
		_ = settle(t, w, disk, whole, from)
		return func() {
			takenBack := diskOf(disk.Snapshot())
			must(t, settle(t, w, disk, whole, from))
			if m.isWholeAt(t, disk, whole, 30); open(t, disk, whole).Cursor().Epochs != 31 {
				t.Fatal("it lost the epoch that awaits its head")
			}
			report, err := Check(host.OS{}, takenBack, 1)
			if err != nil || report.Cursor != (epoch.Cursor{Epochs: 31, Heads: 30}) {
				t.Fatalf("the folder was at %+v: %v", report.Cursor, err)
			}
		}
	})
}

func TestTheRoomThatAReplicaAsksForIsEnough(t *testing.T) {
	m := newModel(63, 3).growWithoutErasing(40, 40)
	whole, w := m.config(0), sim.New(t, 1)
	from := sourcesOf(w.Operator.Net, []*layout.Node{lend(t, w, "peer", m.filesAt(t, whole, 31), whole, false)})
	for _, end := range []epoch.Partition{2, 4, 6} {
		held := whole
		held.Range.End = end
		unmerged, _ := m.inJournal(t, held, 30)
		for _, files := range []sim.Snapshot{unmerged, m.filesAt(t, held, 30)} {
			room, err := open(t, diskOf(files), held).room(&Recut{Given: whole.Range})
			must(t, err)
			disk := diskOf(files)
			disk.Fill(int(room.Needed))
			must(t, settle(t, w, disk, whole, from))
		}
	}
}

// A drop rewrites the journal an epoch at a time, and frees nothing first if the partitions are only there.
func TestTheRoomThatAGiverAsksForIsEnough(t *testing.T) {
	m := newModel(63, 3).growWithoutErasing(40, 40)
	whole, w := m.config(0), sim.New(t, 1)
	heirs := m.filesAt(t, whole, 31)
	from := sourcesOf(w.Operator.Net, []*layout.Node{lend(t, w, "heir", heirs, whole, false)})
	for _, cut := range [][2]epoch.Range{
		{whole.Range, {End: 1}}, {whole.Range, {End: 4}}, {whole.Range, {End: 7}}, {{End: 7}, {First: 3, End: 8}},
	} {
		held, given := whole, whole
		held.Range, given.Range = cut[0], cut[1]
		unmerged, length := m.inJournal(t, held, 30)
		for _, files := range []sim.Snapshot{unmerged, m.filesAt(t, held, 30)} {
			room, err := open(t, diskOf(files), held).room(&Recut{Given: given.Range})
			must(t, err)
			disk := diskOf(files)
			disk.Fill(int(room.Needed))
			must(t, settle(t, w, disk, given, from))
			if held.Range.Covers(given.Range) && room.Needed > int64(length/8) {
				t.Errorf("it asks for %d bytes to rewrite a journal of %d", room.Needed, length)
			}
		}
	}
}

// holdsNoValueOf looks for the values of partitions that were given up, which no erasure would reach.
func (m *model) holdsNoValueOf(t *testing.T, disk *sim.Disk, gone Config) {
	t.Helper()
	all, sought := bytes.Join(slices.Collect(maps.Values(disk.Snapshot())), nil), 0
	for _, e := range m.epochs[:31] {
		for _, slice := range e.Within(gone.Range).Slices {
			for _, w := range slice.Writes {
				for _, v := range w.Values {
					if len(v.Value) == 0 {
						continue
					}
					if sought++; bytes.Contains(all, v.Opening[:]) {
						t.Fatalf("it still has a value of epoch %d", e.Position)
					}
				}
			}
		}
	}
	if sought == 0 {
		t.Fatal("those partitions had no values")
	}
}

// The folder is a whole store at every point, and needs no more room to go on than it had.
func TestAHandOverSurvivesAPowerCutAnywhere(t *testing.T) {
	m, whole := repairModel()
	lower, upper := halves(whole)
	w := sim.New(t, 1)
	from := sourcesOf(w.Operator.Net, []*layout.Node{lend(t, w, "heir", m.filesAt(t, upper, 35), upper, false)})
	merged, _ := m.segmented(t, whole)
	unmerged, length := m.inJournal(t, whole, 30)
	for seed, files := range []sim.Snapshot{merged, unmerged} {
		atEachOperation(uint64(seed), files, func(disk *sim.Disk) func() {
			disk.Fill(length / 3)
			_ = settle(t, w, disk, lower, from)
			return func() {
				if report, err := Check(host.OS{}, disk, 1); err != nil || report.Cursor.Heads != 30 {
					t.Fatalf("the folder is at %+v: %v", report.Cursor, err)
				}
				disk.Fill(length / 6)
				must(t, settle(t, w, disk, lower, from))
				m.isWholeAt(t, disk, lower, 30)
				m.holdsNoValueOf(t, disk, upper)
			}
		})
	}
}

// The second cut comes while the journal still has the overlap that the first left.
func TestAHandOverSurvivesTwoPowerCuts(t *testing.T) {
	m, whole := repairModel()
	lower, _ := halves(whole)
	files, length := m.inJournal(t, whole, 30)
	dropped, overlaps := diskOf(files), 0
	must(t, writeManifest(dropped, lower))
	reopen := func(disk *sim.Disk, room int) {
		disk.Fill(room)
		_, _ = Open(new(clock), disk, lower)
	}
	atEachOperation(1, dropped.Snapshot(), func(disk *sim.Disk) func() {
		reopen(disk, length/2)
		return func() {
			left := disk.Snapshot()
			if len(left[segmentZero]) < len(files[segmentZero]) || len(left) != len(files)+2 { // the log tree, and one piece
				return
			}
			overlaps++
			atEachOperation(2, left, func(disk *sim.Disk) func() {
				reopen(disk, length/6)
				return func() { m.isWholeAt(t, disk, lower, 30) }
			})
		}
	})
	if overlaps == 0 {
		t.Fatal("no cut left an overlap")
	}
}

const segmentZero = "journal-0000000000"

func TestAGiverGoesOnOnceItHasRoomForAFewEpochs(t *testing.T) {
	m := newModel(63, 2).growWithoutErasing(40, 40)
	lower, _ := halves(m.config(0))
	files, length := m.inJournal(t, m.config(0), 30)
	w, disk := sim.New(t, 1), diskOf(files)
	must(t, writeManifest(disk, lower))
	disk.Fill(length / 200)
	want(t, second(Open(new(clock), disk, lower)), ErrDiverged)
	salvage, err := OpenSalvage(w.Operator.Host, disk, lower)
	must(t, err)
	for range 2 {
		wantWait(t, salvage.Repair(t.Context(), sourcesOf(w.Operator.Net, nil)), "the copy needs")
	}
	disk.Fill(length / 5)
	must(t, errors.Join(salvage.Repair(t.Context(), sourcesOf(w.Operator.Net, nil)), salvage.Close()))
	m.isWholeAt(t, disk, lower, 30)
}

// A cut just before the manifest leaves a wider epoch in a segment that overlaps the old journal.
func TestAGainSurvivesAPowerCutAnywhere(t *testing.T) {
	m, whole := repairModel()
	lower, upper := halves(whole)
	w := sim.New(t, 1)
	theirs, _ := m.inJournal(t, upper, 30)
	own, _ := m.inJournal(t, lower, 30)
	from := sourcesOf(w.Operator.Net, []*layout.Node{lend(t, w, "peer", theirs, upper, false)})
	atEachOperation(1, own, func(disk *sim.Disk) func() {
		_ = settle(t, w, disk, whole, from)
		return func() {
			takenBack := diskOf(disk.Snapshot())
			must(t, errors.Join(settle(t, w, disk, whole, from), settle(t, w, takenBack, lower, from)))
			m.isWholeAt(t, disk, whole, 30)
			m.holdsNoValueOf(t, takenBack, upper)
		}
	})
}

func TestAGiverWithNoRoomForOneEpochWaits(t *testing.T) {
	m := newModel(63, 2).growWithoutErasing(40, 40)
	lower, upper := halves(m.config(0))
	files, length := m.inJournal(t, m.config(0), 30)
	for _, room := range []int{0, length / 200} {
		w, disk := sim.New(t, 1), diskOf(files)
		from := sourcesOf(w.Operator.Net, []*layout.Node{lend(t, w, "heir", m.filesAt(t, upper, 35), upper, false)})
		disk.Fill(room)
		wantWait(t, settle(t, w, disk, lower, from), "the copy needs")
		must(t, second(Check(host.OS{}, disk, 1)))
		disk.Mend()
		must(t, settle(t, w, disk, lower, from))
		must(t, m.compare(t, open(t, disk, lower), 1))
		m.holdsNoValueOf(t, disk, upper)
	}
}

func partitionBytes(files sim.Snapshot, of Config) (total int) {
	for p := of.Range.First; p < of.Range.End; p++ {
		for _, name := range PartitionFiles(p, slices.Sorted(maps.Keys(files))) {
			total += len(files[name])
		}
	}
	return total
}

func TestAGainWithNoRoomToEmptyTheJournalCanBeTakenBack(t *testing.T) {
	m := newModel(63, 2).growWithoutErasing(40, 40)
	whole := m.config(0)
	lower, upper := halves(whole)
	files, _ := m.inJournal(t, lower, 30)
	ahead := m.filesAt(t, whole, 35)
	w, gained := sim.New(t, 1), partitionBytes(ahead, upper)
	from := sourcesOf(w.Operator.Net, []*layout.Node{lend(t, w, "peer", ahead, whole, false)})
	for room := gained / 2; ; room += gained / 8 {
		disk := diskOf(files)
		disk.Fill(room)
		err := settle(t, w, disk, whole, from)
		if err == nil {
			break
		}
		wantWait(t, err, "the copy needs")
		must(t, settle(t, w, disk, lower, from))
		m.isWholeAt(t, disk, lower, 30)
	}
}

func TestAReplicaAsksForMoreRoomThanItsGainsFill(t *testing.T) {
	m := newModel(63, 3).growWithoutErasing(40, 40)
	lower, _ := halves(m.config(0))
	w, disk := sim.New(t, 1), sim.NewDisk(1) // a fresh copy has no journal whose room could hide the lack
	must(t, clone(t, w, w.Operator.Net, disk, lower, []*layout.Node{lend(t, w, "peer", m.filesAt(t, lower, 30), lower, false)}))
	s := open(t, disk, lower)
	room, err := s.room(&Recut{Given: m.config(0).Range})
	must(t, err)
	capacity, filled := room.Needed+s.DiskBytes(), 2*(s.fileBytes()+s.changeBytes()+s.log.DiskBytes())
	if capacity < filled+filled/20 {
		t.Errorf("it asks for a disk of %d bytes, to hold %d", capacity, filled)
	}
}

// cellOf gives each of some replicas its range.
func cellOf(ranges map[string]epoch.Range) *layout.Cell {
	cell := new(layout.Cell)
	for name, r := range ranges {
		cell.Replicas = append(cell.Replicas, &layout.Node{Identity: layout.Identity{Name: name}, Partitions: r})
	}
	slices.SortFunc(cell.Replicas, func(a, b *layout.Node) int { return cmp.Compare(a.Partitions.First, b.Partitions.First) })
	return cell
}

// Two replicas change places, beside other cells that have everything. The gains are in the donors' files, which a
// plan for room sees, or in their journals, which it does not.
func TestAReplicaWithNoRoomToChangePlacesKeepsAllThatItHas(t *testing.T) {
	m := newModel(63, 4).growWithoutErasing(40, 40)
	whole := m.config(0)
	lower, upper := halves(whole)
	for name, filesOf := range map[string]func(Config) sim.Snapshot{
		"in files":    func(c Config) sim.Snapshot { return m.filesAt(t, c, 30) },
		"in journals": func(c Config) sim.Snapshot { files, _ := m.inJournal(t, c, 30); return files },
	} {
		t.Run(name, func(t *testing.T) {
			w, own, theirs := sim.New(t, 1), filesOf(upper), filesOf(lower)
			from := sourcesOf(w.Operator.Net, []*layout.Node{
				lend(t, w, "heir", theirs, upper, true), lend(t, w, "b", filesOf(whole), whole, false), lend(t, w, "c", filesOf(whole), whole, false),
			})
			from.Cell = cellOf(map[string]epoch.Range{"self": lower.Range, "heir": upper.Range})
			for eighths := 1; eighths < 8; eighths++ {
				disk := diskOf(own)
				disk.Fill(partitionBytes(m.filesAt(t, lower, 30), lower) * eighths / 12)
				wantWait(t, settle(t, w, disk, lower, from), "the copy needs")
				untouched(t, disk, own)
			}
		})
	}
}

// With no room for a manifest the files go first, so a cut leaves a manifest that names partitions which are gone.
func TestAHandOverWithNoRoomForItsManifestSurvivesAPowerCutAnywhere(t *testing.T) {
	m, whole := repairModel()
	lower, upper := halves(whole)
	w, files, gutted := sim.New(t, 1), m.filesAt(t, whole, 30), 0
	from := sourcesOf(w.Operator.Net, []*layout.Node{lend(t, w, "heir", m.filesAt(t, upper, 30), upper, false)})
	for seed := range uint64(3) {
		atEachOperation(seed, files, func(disk *sim.Disk) func() {
			disk.Fill(0)
			_ = settle(t, w, disk, lower, from)
			return func() {
				takenBack := diskOf(disk.Snapshot())
				if held, _ := readManifest(disk); held.held == whole.Range && partitionBytes(disk.Snapshot(), upper) < partitionBytes(files, upper) {
					gutted++
					want(t, second(OpenToReshard(new(clock), diskOf(disk.Snapshot()), lower)), ErrDamaged)
					salvage, err := OpenSalvage(new(clock), diskOf(disk.Snapshot()), whole)
					must(t, err)
					want(t, second(vouch(salvage, &vouchRequest{part: upper.Range, least: 30})), ErrDamaged)
				}
				must(t, errors.Join(settle(t, w, disk, lower, from), settle(t, w, takenBack, whole, from)))
				m.isWholeAt(t, disk, lower, 30)
				m.holdsNoValueOf(t, disk, upper)
				m.isWholeAt(t, takenBack, whole, 30)
			}
		})
	}
	if gutted == 0 {
		t.Fatal("no cut came between the removal and the manifest")
	}
}
