package store

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// A pass over a large store takes days. Here each process lives long enough for about two partitions of four.
func TestScrubsThatAreCutShortComeToEveryPartition(t *testing.T) {
	m, config := repairModel()
	for size := kt.Size(25); size < 40; size++ {
		files := m.filesAt(t, config, size)
		disk := diskOf(files)
		s := open(t, disk, config)
		left := 0
		must(t, s.partitions[0].tree.Check(func(int) error { left += 2; return nil }))
		name := fileOf(files, config.Range.End-1, "KFFRHOT")
		disk.FlipBit(name, 4*len(files[name]))
		err := s.scrub(func(int) error {
			if left--; left < 0 {
				return context.Canceled
			}
			return nil
		})
		if errors.Is(err, ErrDamaged) {
			return
		}
	}
	t.Error("no scrub came to the last partition")
}

func TestASealedLogsScrubStartsElsewhereAfterARestart(t *testing.T) {
	w, final := sim.New(t, 1), &epoch.Head{Header: epoch.Header{Position: 7, Final: true}}
	first := ScrubStart(w.Operator.Host, final)
	if w.Sleep(time.Second); ScrubStart(w.Operator.Host, final) == first {
		t.Error("it starts at the same place")
	}
}

func TestAReplicaThatKeepsRestartingStillTrimsItsJournal(t *testing.T) {
	m, disk := newModel(65, 1).growWithoutErasing(200, 1), sim.NewDisk(1) // an epoch a second
	s := open(t, disk, m.config(0))
	must(t, errors.Join(m.feed(s, 10), s.rotate(), m.feed(s, 100), s.rotate(), m.feed(s, 200), saveWith(s, tree.SweepAll), s.Sync(), s.Close()))
	s = open(t, disk, m.config(0))
	start := func() kt.Size { must(t, s.trim(t.Context())); from, _ := s.journal.Span(); return from }
	if start() != 0 {
		t.Error("a peer that was copying had no time to say so")
	}
	if disk.Fill(1000); start() != 10 {
		t.Errorf("on a disk that is filling, the journal starts at %d", start())
	}
}

// inodeless is a disk that has free bytes, and refuses new files for partitions.
type inodeless struct {
	*sim.Disk
	refuses bool
}

func (d *inodeless) Create(name string) (host.File, error) {
	if d.refuses && strings.HasPrefix(name, "tree-") {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOSPC}
	}
	return d.Disk.Create(name)
}

func TestARepairThatRanOutOfInodesTriesAgain(t *testing.T) {
	m, config := repairModel()
	files, _ := m.inJournal(t, config, 30)
	w, disk := sim.New(t, 1), &inodeless{sim.NewDisk(1), true}
	disk.Fill(1 << 30)
	from := sourcesOf(w.Operator.Net, []*layout.Node{lend(t, w, "peer", files, config, false)})
	salvage, err := OpenSalvage(w.Operator.Host, disk, config)
	must(t, err)
	wantWait(t, salvage.Repair(t.Context(), from), "the copy needs")
	disk.refuses = false
	w.Sleep(10 * time.Minute)
	must(t, errors.Join(salvage.Repair(t.Context(), from), salvage.Close()))
	m.isWholeAt(t, disk.Disk, config, 30)
}
