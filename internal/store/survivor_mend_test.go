package store

import (
	"errors"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/journal"
)

// stopped returns the folder of a replica that has trimmed its journal, and has taken more epochs since.
func (m *model) stopped(t *testing.T, held epoch.Range) sim.Snapshot {
	disk, config := sim.NewDisk(1), m.config(64<<10)
	config.Range = held
	s := open(t, disk, config)
	must(t, m.feed(s, m.size()/2))
	must(t, s.sweepAll(m.size()/2))
	must(t, tend(s))
	must(t, m.feed(s, m.size()))
	return disk.Snapshot()
}

func diskWith(files sim.Snapshot) *sim.Disk {
	disk := sim.NewDisk(1)
	disk.Restore(files)
	return disk
}

func TestASurvivorReadsRoundAnyFlippedBitOfItsLogTreeOrJournal(t *testing.T) {
	m := newModel(1, 1).grow(40, 4)
	files := m.stopped(t, m.bits.All())
	halves := []host.Disk{diskWith(m.stopped(t, epoch.Partition(0).Range())), diskWith(m.stopped(t, epoch.Partition(1).Range()))}
	names, err := diskWith(files).List()
	must(t, err)
	segments := slices.DeleteFunc(names, func(name string) bool { return !journal.IsSegment(name) })
	for _, name := range append(segments, LogFile) {
		for at := 0; at < len(files[name]); at += 211 {
			disk := diskWith(files)
			file, err := disk.Open(name)
			must(t, err)
			must(t, second(file.WriteAt([]byte{files[name][at] ^ 1}, int64(at))))
			v, err := OpenSurvivor(host.OS{}, disk, 1, halves...)
			const lastHead = 600 // bytes, at most: damage there hides where the journal ended
			if name == segments[len(segments)-1] && at > len(files[name])-lastHead && err != nil {
				want(t, err, ErrDamaged)
				continue
			} else if err != nil {
				t.Fatalf("byte %d of %s: %v", at, name, err)
			}
			if v.Head().Size() != m.size() || v.Verify(0) != nil || v.Verify(1) != nil {
				t.Fatalf("byte %d of %s: it ends at %d, with %v and %v", at, name, v.Head().Size(), v.Verify(0), v.Verify(1))
			}
			must(t, v.Close())
		}
	}
}

func TestALostManifestCostsASurvivorOnlyItsPartition(t *testing.T) {
	m := newModel(1, 1).grow(40, 4)
	disk := diskWith(m.stopped(t, m.bits.All()))
	must(t, disk.Remove(PartitionFile(0)))
	v, err := OpenSurvivor(host.OS{}, disk, 1)
	must(t, err)
	defer v.Close()
	want(t, v.Verify(0), ErrDamaged)
	must(t, v.Verify(1))
}

func TestASurvivorDoesWithoutItsDamagedListOfPartitions(t *testing.T) {
	m := newModel(1, 1).grow(40, 4)
	files := m.stopped(t, epoch.Partition(1).Range())
	files[manifestFile][len(files[manifestFile])/2] ^= 1
	v, err := SalvageSurvivor(host.OS{}, diskWith(files), m.bits, 1)
	must(t, err)
	defer v.Close()
	if must(t, v.Verify(1)); v.Range() != epoch.Partition(1).Range() || v.Head().Size() != m.size() {
		t.Errorf("it has %v at size %d", v.Range(), v.Head().Size())
	}
}

// A partition has no file until it is first saved.
func TestAYoungSurvivorDoesWithoutItsDamagedListOfPartitions(t *testing.T) {
	m := newModel(1, 1).grow(10, 4)
	for _, held := range []epoch.Range{m.bits.All(), epoch.Partition(1).Range()} {
		disk, config := sim.NewDisk(1), m.config(64<<20)
		config.Range = held
		must(t, m.feed(open(t, disk, config), m.size()))
		files := disk.Snapshot()
		if files[PartitionFile(1)] != nil {
			t.Fatal("a partition has been saved")
		}
		files[manifestFile][len(files[manifestFile])/2] ^= 1
		v, err := SalvageSurvivor(host.OS{}, diskWith(files), m.bits, 1)
		must(t, err)
		labels, err := labelsOf(v, 1)
		if must(t, errors.Join(err, v.Verify(1))); v.Range() != held || v.Head().Size() != m.size() || len(labels) == 0 {
			t.Errorf("of %v, it has %v at size %d, with %d labels", held, v.Range(), v.Head().Size(), len(labels))
		}
		must(t, v.Close())
	}
}
