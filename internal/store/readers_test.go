package store

import (
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

func TestAJournalIsKeptWhileASlowPeerReadsIt(t *testing.T) {
	for name, end := range map[string]func(s *Store, disk *sim.Disk, read func(kt.Size)){
		"until it has passed":     func(_ *Store, _ *sim.Disk, read func(kt.Size)) { read(30); read(31); read(32) },
		"until it is stuck":       func(_ *Store, _ *sim.Disk, read func(kt.Size)) { read(19) },
		"until it stops":          func(s *Store, _ *sim.Disk, _ func(kt.Size)) { must(t, tend(s)) },
		"until the disk is short": func(s *Store, disk *sim.Disk, read func(kt.Size)) { disk.Fill(int(s.journal.DiskBytes())); read(20) },
	} {
		m, config := repairModel()
		disk, h := sim.NewDisk(1), new(clock)
		s, err := Open(h, disk, config)
		must(t, err)
		must(t, errors.Join(m.feed(s, 30), saveWith(s, tree.SweepAll), s.rotate(), m.feed(s, 32)))
		read := func(size kt.Size) { // one epoch a minute
			_, err := s.ReadFeed(epoch.Cursor{Epochs: size, Heads: size}, config.Range)
			h.uptime += time.Minute
			must(t, errors.Join(err, s.trim(t.Context())))
		}
		for size := range kt.Size(20) {
			read(size)
		}
		end(s, disk, read)
		if start, _ := s.journal.Span(); start != 30 {
			t.Errorf("%s: the journal still starts at %d", name, start)
		}
	}
}
