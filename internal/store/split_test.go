package store

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/tree"
)

// countShards counts the hot files of each kind.
func countShards(files sim.Snapshot) (leaves, fronts int) {
	for _, data := range files {
		switch {
		case bytes.HasPrefix(data, []byte("KFTRHOT")):
			leaves++
		case bytes.HasPrefix(data, []byte("KFFRHOT")):
			fronts++
		}
	}
	return leaves, fronts
}

// The save splits shards that have hot files, tails and an erasure, and stops at each write and sync in turn.
func TestASaveThatSplitsShardsMayStopAnywhere(t *testing.T) {
	for name, cutsPower := range map[string]bool{"a kill": false, "a power cut": true} {
		t.Run(name, func(t *testing.T) {
			m, first := newModel(77, 0).grow(26, 12), sim.NewDisk(1)
			m.commit(m.write(m.labels[0], epoch.Erase, 1))
			config := m.config(0)
			config.smallShards = true
			s := open(t, first, config)
			must(t, errors.Join(m.feed(s, 4), saveWith(s, tree.SweepAll), m.feed(s, 8), saveWith(s, tree.SweepDue), m.feed(s, m.size())))
			synced := s.Cursor()
			must(t, s.Close())
			files := first.Snapshot()
			oldLeaves, oldFronts := countShards(files)
			for n := 0; ; n++ {
				disk, stopped := sim.NewDisk(uint64(n)), false
				disk.Restore(files)
				s := open(t, disk, config)
				disk.Before(sim.Write|sim.Sync, n, func() { stopped = true; disk.FailFrom(sim.AnyOp, 0) })
				err := saveWith(s, tree.SweepAll)
				if err == nil {
					err = tend(s)
				}
				if !stopped {
					must(t, err)
					if leaves, fronts := countShards(disk.Snapshot()); oldLeaves == 0 || oldFronts == 0 || leaves <= oldLeaves || fronts <= oldFronts {
						t.Errorf("%d shards of leaves became %d, and %d of fronts became %d", oldLeaves, leaves, oldFronts, fronts)
					}
					return
				}
				want(t, err, syscall.EIO)
				if s.Close(); cutsPower {
					disk.PowerCut()
				}
				disk.Mend()
				must(t, second(Check(host.OS{}, disk, 1)))
				if m.recovers(t, disk, config, synced); hasLitter(t, disk) {
					t.Fatalf("a stop at operation %d left files that nothing lists", n)
				}
			}
		})
	}
}
