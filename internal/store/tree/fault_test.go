package tree

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// strike arranges a fault within so many operations of the disk.
func (w *world) strike(within int) {
	switch w.IntN(5) {
	case 0, 1:
		w.disk.Before(sim.Write|sim.Sync, w.IntN(within), func() {
			w.disk.PowerCut()
			w.disk.FailFrom(sim.AnyOp, 0) // the process is gone too
		})
	case 2:
		w.disk.FailFrom(sim.AnyOp, w.IntN(within)) // as when the process is killed
	case 3:
		w.disk.FailOnce(sim.AnyOp, w.IntN(within))
	case 4:
		w.disk.Fill(w.IntN(100 * within))
	}
}

// After any fault, in use or while opening, the tree has all that it called saved, and answers as the model does.
func TestPowerCutsAndFailedWrites(t *testing.T) {
	eachSeed(t, 40, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 120)
		w.build(0, kt.Size(seed%2*30))
		for round := 0; round < 30 && !w.finished(); round++ {
			w.strike(40)
			var err error
			for err == nil && !w.finished() {
				err = w.step()
			}
			if errors.Is(err, checked.ErrDamaged) || err != nil && w.tree.Err() == nil {
				t.Fatalf("a fault gave %v, and the tree reports %v", err, w.tree.Err())
			}
			saved := w.tree.Saved()
			w.close()
			w.disk.Mend()
			if w.strike(40); w.open() == nil {
				saved = max(saved, w.tree.Saved())
			}
			w.restart(saved)
		}
		must(t, errors.Join(w.advance(120), w.compare(), w.tree.Save(), w.check()))
	})
}

func TestAPartitionIsAbsentOrWhole(t *testing.T) {
	eachSeed(t, 10, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 60)
		w.config.shape.shardLevels = 6
		w.build(60, 60)
		for absent, round := false, 0; round < 20; round++ {
			w.close()
			w.strike(30)
			var err error
			if absent {
				err = Build(w.disk, w.config, 0, w.content(0, 60))
			} else {
				err = Remove(w.disk, 0)
			}
			w.disk.Mend()
			w.disk.PowerCut()
			opened := w.open()
			if err == nil && absent == errors.Is(opened, ErrAbsent) {
				t.Fatalf("a power cut undid a step that had succeeded: %v", opened)
			}
			if absent = errors.Is(opened, ErrAbsent); !absent {
				must(t, opened)
				must(t, errors.Join(w.compare(), w.check()))
			}
		}
	})
}

// used returns the files of a tree that has been swept and saved.
func (w *world) used() (files sim.Snapshot, names []string) {
	for w.build(0, 0); !w.finished(); {
		must(w, w.step())
	}
	must(w, w.tree.Save())
	files = w.disk.Snapshot()
	return files, slices.Sorted(maps.Keys(files))
}

// A flipped bit gives no wrong answer, Check finds it wherever it is, and no sweep gives it a good checksum.
func TestFlippedBits(t *testing.T) {
	eachSeed(t, 12, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 50)
		files, names := w.used()
		for range 40 {
			w.close()
			w.disk.Restore(files)
			name, early, sweeps := names[w.IntN(len(names))], w.IntN(3) == 0, w.IntN(3) == 0
			bit := w.IntN(8 * len(files[name]))
			if early {
				w.disk.FlipBit(name, bit)
			}
			err := w.open()
			if !early {
				must(t, err)
				w.disk.FlipBit(name, bit)
			}
			for i := 0; i < 3 && err == nil; i++ {
				if err = w.compare(); sweeps {
					err = cmp.Or(err, w.tree.Sweep())
				}
			}
			if err == nil {
				err = w.check()
			}
			replaced := sweeps && (w.disk.Snapshot()[name] == nil || !strings.Contains(name, "."))
			if !errors.Is(err, checked.ErrDamaged) && (err != nil || !replaced) {
				t.Fatalf("flipping bit %d of %s gave %v", bit, name, err)
			}
		}
	})
}

// Find verifies only the buckets that it reads, and not the counts that lead to them.
func TestNoFlippedBitOfAPageMakesFindWrong(t *testing.T) {
	var leaves stamped.Leaves
	var keys []kt.SearchKey
	for i := range byte(12) { // some buckets stay empty
		leaves = append(leaves, &stamped.Leaf{Leaf: kt.Leaf{Key: kt.SearchKey{i * i, i}, Commitment: kt.Hash{1, i}}})
		keys = append(keys, leaves[i].Key)
	}
	source := func(to stamped.Leaves, node int) (stamped.Leaves, error) {
		outside := func(l *stamped.Leaf) bool { return nodeOf(&l.Key, depthOf(node)) != node }
		return append(to, slices.DeleteFunc(slices.Clone(leaves), outside)...), nil
	}
	disk, config := sim.NewDisk(1), Config{Range: epoch.Range{End: 1}}
	must(t, Build(disk, config, 0, Content{Entries: []kt.Position{0}, Leaves: len(leaves), Source: source}))
	open := func() *Tree {
		tree, err := Open(host.OS{}, allOn(disk), config)
		must(t, err)
		return tree
	}
	tree := open()
	s := tree.partitions[0].root.Load().shard
	name, from, to := hotName(0, s.number), offsetOf(s.offsets, 0), offsetOf(s.offsets, s.pages())
	tree.Close()
	for bit := 8 * from; bit < 8*to; bit++ {
		tree, found := open(), 0
		disk.FlipBit(name, bit)
		err := tree.NewReader().Find(keys, 1, func(i int, l *stamped.Leaf) {
			if found++; *l != *leaves[i] {
				t.Errorf("flipping bit %d changed leaf %d", bit, i)
			}
		})
		if !errors.Is(err, checked.ErrDamaged) && (err != nil || found != len(keys)) {
			t.Fatalf("after flipping bit %d, Find showed %d leaves and gave %v", bit, found, err)
		}
		tree.Close()
		disk.FlipBit(name, bit)
	}
}

func TestLostShortAndSwappedFiles(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 50)
		files, names := w.used()
		w.close()
		for i, name := range names {
			for harm, content := range [][]byte{nil, files[name][:w.IntN(len(files[name]))], files[names[(i+2)%len(names)]]} {
				harmed := maps.Clone(files)
				if harmed[name] = content; content == nil {
					delete(harmed, name)
				}
				w.disk.Restore(harmed)
				blamed, ok := errors.AsType[*PartitionError](w.open())
				if !ok || !strings.HasPrefix(name, manifestName(blamed.Partition)) || !errors.Is(blamed, checked.ErrDamaged) && !errors.Is(blamed, ErrAbsent) {
					t.Fatalf("harm %d to %s gave %v", harm, name, blamed)
				}
				if len(w.disk.Snapshot()) != len(harmed) {
					t.Fatalf("harm %d to %s made Open remove a file", harm, name)
				}
			}
		}
	})
}

// Checksums cannot show a hash that was wrong when it was written. Check must.
func TestCheckFindsWrongHashesUnderGoodChecksums(t *testing.T) {
	for _, swept := range []bool{false, true} {
		w := newWorld(t, 5, 120)
		w.config.shape.pageLeaves = len(w.leaves) // so that the sweep copies hashes
		w.build(0, 0)
		must(t, errors.Join(w.advance(120), w.tree.Settle([]kt.Position{119})))
		c := candidate{partition: &w.tree.partitions[0], shard: w.tree.partitions[0].root.Load().shard}
		fresh := &c.shard.(*shard).fresh
		fresh.at(fresh.count).bucketHash[0]++
		if !swept {
			c.shard = nil
		}
		must(t, w.tree.save(c.partition, c.shard))
		if err := w.check(); !errors.Is(err, checked.ErrDamaged) {
			t.Errorf("with swept = %v, the check gave %v", swept, err)
		}
	}
}

// A killed process leaves changes that a power cut can still undo, and the next Open removes files on their word.
func TestKilledAtEachStepOfASweepAndThenAPowerCut(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 60)
		w.config.shape = usualShape
		w.build(30, 30)
		files := w.disk.Snapshot()
		for step, killed := 0, true; killed; step++ {
			must(t, w.advance(60))
			w.disk.FailFrom(sim.AnyOp, step)
			killed = w.tree.Sweep() != nil
			w.close()
			w.disk.Mend()
			must(t, w.open())
			w.disk.PowerCut()
			w.restart(w.tree.Saved())
			w.close()
			w.disk.Restore(files)
			must(t, w.open())
		}
	})
}

// A reader does not verify an index of blocks, so it must notice when that leads to a sound block of other entries.
func TestAWrongIndexOfBlocksIsDamage(t *testing.T) {
	w := newWorld(t, 5, 600)
	w.config.shape, w.history = usualShape, 1
	w.build(600, 600)
	s := w.tree.partitions[0].root.Load().shard
	index := le.Uint32(s.offsets[4*s.indexPiece(rootTile):])
	for i := range len(s.pieces(s.indexPiece(rootTile), 1)) / indexSize {
		w.disk.FlipBit(hotName(0, s.number), 8*(int(index)+i*indexSize)+20) // so the block seems to serve all later entries
	}
	if err := w.reader.Roots(0, []kt.Position{598}, func(int, epoch.Root) {}); !errors.Is(err, checked.ErrDamaged) {
		t.Errorf("reading through it gave %v", err)
	}
}
