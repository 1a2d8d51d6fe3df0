package store

import (
	"errors"
	"fmt"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
)

const diskPage = 4 << 10

const lastSegment = "journal-0000000020"

// inTwoSegments returns a store that is all in its journal. It has synced each epoch of the last segment, as a voter does.
func (m *model) inTwoSegments(t *testing.T, config Config) sim.Snapshot {
	disk := sim.NewDisk(1)
	s := open(t, disk, config)
	must(t, errors.Join(m.feed(s, 20), s.rotate()))
	for s.Cursor().Heads < 30 {
		must(t, errors.Join(m.feed(s, s.Cursor().Heads+1), s.Sync()))
	}
	must(t, s.Close())
	return disk.Snapshot()
}

// eachUnreadablePage runs a test for each page of the last segment. A page is last if it may be part of the last records.
func eachUnreadablePage(t *testing.T, files sim.Snapshot, test func(t *testing.T, disk *sim.Disk, last bool)) {
	const lastRecords = 3 * diskPage // at most
	for at := 0; at < len(files[lastSegment]); at += diskPage {
		t.Run(fmt.Sprint("byte ", at), func(t *testing.T) {
			disk := diskOf(files)
			disk.Rot(lastSegment, at)
			test(t, disk, at > len(files[lastSegment])-lastRecords)
		})
	}
}

// A replica that has lost only the end of its journal has an old disk, and may go on from there.
func TestARepairKeepsTheRecordsAfterAnUnreadablePage(t *testing.T) {
	m, config := repairModel()
	files := m.inTwoSegments(t, config)
	eachUnreadablePage(t, files, func(t *testing.T, disk *sim.Disk, last bool) {
		w := sim.New(t, 1)
		want(t, second(Open(new(clock), disk, config)), ErrDamaged)
		want(t, second(Check(host.OS{}, disk, 1)), ErrDamaged)
		if damaged := disk.Snapshot(); !last {
			if clone(t, w, w.Operator.Net, disk, config, nil) == nil {
				t.Fatalf("with no peer, the repair went back to %+v", open(t, disk, config).Cursor())
			}
			if len(disk.Snapshot()[lastSegment]) != len(damaged[lastSegment]) {
				t.Fatal("the repair replaced the journal")
			}
		}
		must(t, clone(t, w, w.Operator.Net, disk, config, []*layout.Node{lend(t, w, "peer", files, config, false)}))
		m.isWholeAt(t, disk, config, 30)
	})
}

func TestASurvivorReadsRoundAnUnreadablePageUnlessThatHidesItsEnd(t *testing.T) {
	m, config := repairModel()
	files := m.inTwoSegments(t, config)
	eachUnreadablePage(t, files, func(t *testing.T, disk *sim.Disk, last bool) {
		v, err := OpenSurvivor(host.OS{}, disk, 1, diskOf(files))
		if last && err != nil {
			want(t, err, ErrDamaged)
			return
		}
		if must(t, err); v.Head().Size() != 30 {
			t.Errorf("it ends at %d", v.Head().Size())
		}
		must(t, v.Close())
	})
}

// A mark is written after its sync, so a power cut can take it.
func TestARepairKeepsTheRecordsAfterAnUnreadableHeaderThoughTheLastMarkIsLost(t *testing.T) {
	m, config := repairModel()
	for _, lost := range []int{1, 24, 30} {
		files := m.inTwoSegments(t, config)
		files[lastSegment] = files[lastSegment][:len(files[lastSegment])-lost]
		w, disk := sim.New(t, 1), diskOf(files)
		if disk.Rot(lastSegment, 0); clone(t, w, w.Operator.Net, disk, config, nil) == nil {
			t.Errorf("with %d bytes lost, the repair went back to %+v", lost, open(t, disk, config).Cursor())
		}
	}
}
