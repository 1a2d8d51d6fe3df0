package tree

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// isIn reports whether a file has any of the write's values.
func (w *written) isIn(file []byte) bool {
	return bytes.Contains(file, w.Label) || slices.ContainsFunc(w.Values, func(v epoch.OpenedValue) bool { return bytes.Contains(file, v.Value) })
}

// records returns a label's first records, with nil for each that the tree lacks.
func (w *world) records(hash epoch.LabelHash, size kt.Size, count int) (records [][]byte, err error) {
	var r Versions
	defer r.Close()
	if err := r.Open(w.tree, hash, size); err != nil {
		return nil, err
	}
	for v := range kt.Version(count) {
		record, err := r.Append(nil, v)
		if err != nil && !errors.Is(err, ErrNoRecord) {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

func (w *world) compareVersions(size kt.Size) error {
	for range 4 {
		hash := labelHash(w.IntN(1 + w.IntN(labels)))
		p := w.config.Bits.OfLabel(hash)
		if !w.config.Range.Contains(p) || p == withoutFronts {
			continue
		}
		complete, before := w.tree.HasVersions(p), w.versions(hash, size, w.tree.Size())
		got, err := w.records(hash, size, len(before))
		if err != nil {
			return err
		}
		after := w.versions(hash, size, w.tree.Size()+1) // an epoch may be under way
		for v, record := range got {
			if (complete || record != nil) && !bytes.Equal(record, before[v]) && !bytes.Equal(record, after[v]) {
				w.Errorf("version %d of a label at size %d is %q, not %q", v, size, record, before[v])
			}
		}
	}
	return nil
}

func (w *world) sweepWhileDue() {
	for w.tree.SweepIsDue() {
		must(w, w.tree.Sweep())
	}
	must(w, w.tree.Purge(context.Background()))
}

func (w *world) backfillAll() {
	for p := range w.config.Range.End {
		if must(w, w.tree.Backfill(p, w.donor(0))); w.tree.HasVersions(p) != (p != withoutFronts) {
			w.Fatalf("partition %d is wrong about having its versions", p)
		}
	}
}

// A peer reads a partition in pages that may end anywhere.
func TestEachVersionGivesAllOrRefuses(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 100)
		w.build(40, 40)
		if err := w.tree.EachVersion(Place{}, 40, func(Place, []byte) bool { return true }); !w.tree.HasVersions(0) && !errors.Is(err, ErrNoRecord) {
			t.Fatalf("a partition that lacks versions gave %v", err)
		}
		for w.backfillAll(); !w.finished(); {
			must(t, w.step())
		}
		got := map[epoch.LabelHash][][]byte{}
		for from, more := (Place{}), true; more; {
			room := 1 + w.IntN(100)
			more = false
			must(t, w.tree.EachVersion(from, 100, func(at Place, record []byte) bool {
				if from, more = at, room == 0; !more && int(at.Version) == len(got[at.Hash]) {
					got[at.Hash], room = append(got[at.Hash], slices.Clone(record)), room-1
				}
				return !more
			}))
		}
		for hash := range w.fronts(100) {
			if want := w.versions(hash, 100, 100); w.config.Bits.OfLabel(hash) == 0 && !slices.EqualFunc(got[hash], want, bytes.Equal) {
				t.Fatalf("a label has the records %q, not %q", got[hash], want)
			}
		}
	})
}

func TestAFailedBackfillLeavesNothing(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		w, silence := newWorld(t, seed, 100), errors.New("the donor is silent")
		w.build(70, 70)
		must(t, w.advance(80))
		for answers := 0; !w.tree.HasVersions(0); answers += 3 {
			left := answers
			err := w.tree.Backfill(0, func(hash epoch.LabelHash, size kt.Size, add func([]byte)) error {
				if left--; left < 0 {
					return silence
				}
				return errors.Join(w.advance(w.tree.Size()+kt.Size(w.IntN(8)/7)), w.donor(0)(hash, size, add))
			})
			if err != nil && (!errors.Is(err, silence) || w.tree.HasVersions(0)) {
				t.Fatal(err)
			}
			must(t, errors.Join(w.compare(), w.tree.Save()))
			files := len(w.disk.Snapshot())
			if w.restart(w.tree.Saved()); len(w.disk.Snapshot()) != files {
				t.Fatal("it left files for Open to remove")
			}
		}
		must(t, errors.Join(w.advance(100), w.compare(), w.check()))
	})
}

// A withheld label is redacted at once, and is in no file after a purge. That holds even if
// it is withheld in the middle of a sweep, or of a backfill from a donor that has yet to withhold it.
func TestWithheldValuesGo(t *testing.T) {
	eachSeed(t, 24, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 80)
		w.config.shape = usualShape
		w.build(50, 50)
		must(t, w.advance(80))
		withheld := slices.DeleteFunc(slices.SortedFunc(maps.Keys(w.fronts(80)), epoch.LabelHash.Compare), func(epoch.LabelHash) bool { return w.IntN(8) > 0 })
		withhold := func() {
			for _, hash := range withheld {
				must(t, w.tree.Withhold(hash))
			}
		}
		steps := []func(){w.backfillAll, w.sweepWhileDue, func() { must(t, w.tree.Sweep()) }, func() {
			must(t, errors.Join(w.tree.Settle(w.searchEntries(80)), w.tree.Save()))
		}}
		w.Shuffle(len(steps), func(i, k int) { steps[i], steps[k] = steps[k], steps[i] })
		done := false
		w.disk.Before(sim.Write|sim.Sync, w.IntN(40), func() { withhold(); done = true })
		for _, step := range steps {
			step()
		}
		if w.disk.Mend(); !done {
			withhold()
		}
		for _, hash := range withheld {
			got, _ := w.records(hash, 80, len(w.versions(hash, 80, 80)))
			if slices.ContainsFunc(got, func(record []byte) bool { return len(record) != 4 }) {
				t.Fatalf("a withheld label has the records %q", got)
			}
		}
		w.sweepWhileDue()
		w.close()
		w.disk.PowerCut()
		files := bytes.Join(slices.Collect(maps.Values(w.disk.Snapshot())), nil)
		for _, hash := range withheld {
			for _, record := range w.versions(hash, 80, 0) {
				if bytes.Contains(files, record[4:]) {
					t.Fatalf("a file still has the withheld value %q", record[4:])
				}
			}
		}
		must(t, w.open())
		before := slices.Sorted(maps.Keys(w.disk.Snapshot()))
		withhold()
		if w.sweepWhileDue(); !slices.Equal(before, slices.Sorted(maps.Keys(w.disk.Snapshot()))) {
			t.Error("withholding the labels again rewrites files")
		}
	})
}

func TestDroppedHistoryLeavesTheDisk(t *testing.T) {
	eachSeed(t, 6, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 100)
		w.history = 15
		w.build(60, 60)
		must(t, errors.Join(w.advance(80), w.tree.DropHistory(0)))
		w.history = 14
		if w.restart(60); w.tree.HasHistory(0) || w.tree.Extent(0).HistoryBytes > 0 {
			t.Errorf("the partition still takes %+v", w.tree.Extent(0))
		}
		must(t, errors.Join(w.advance(100), w.compare(), w.check()))
		if err := w.reader.Roots(0, []kt.Position{70}, nil); !errors.Is(err, ErrNotKept) {
			t.Errorf("an earlier root gave %v", err)
		}
	})
}

func TestAQuietShardsTableIsRenewed(t *testing.T) {
	w := newWorld(t, 5, 200)
	w.config.shape, w.history = usualShape, 15
	w.config.shape.tableLevels, w.config.shape.tableStep, w.config.shape.smallShard = 0, 50, 1<<20
	w.build(100, 100)
	for _, step := range []struct{ size, lastColumn kt.Size }{{140, 99}, {160, 159}, {200, 159}} {
		must(t, errors.Join(w.advance(step.size), w.tree.Settle(w.searchEntries(step.size))))
		w.sweepWhileDue()
		must(t, w.tree.saveInTurn(&w.tree.partitions[0]))
		if columns := w.tree.partitions[0].root.Load().shard.table.columns; kt.Size(slices.Max(columns)) != step.lastColumn {
			t.Errorf("at size %d the table has the entries %d", step.size, columns)
		}
		must(t, errors.Join(w.compare(), w.check()))
	}
}

func TestEarlierLevelsFollowFromTheLeaves(t *testing.T) {
	eachSeed(t, 12, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 100)
		w.history = 15
		w.build(70, 70)
		must(t, w.advance(100))
		for depth := range 9 {
			entry, nodes := kt.Position(w.IntN(100)), make([]kt.Hash, 1<<depth)
			must(t, w.reader.Level(0, entry, nodes))
			for i, got := range nodes {
				var leaves stamped.Leaves
				for _, l := range w.under(len(nodes)<<w.config.Bits+i, entry.Size()) {
					leaves = append(leaves, &l)
				}
				if got != leaves.Root(int(w.config.Bits)+depth).Hash {
					t.Fatalf("node %d of %d is wrong at entry %d", i, len(nodes), entry)
				}
			}
		}
	})
}

func TestSubtreesFollowFromTheLeaves(t *testing.T) {
	eachSeed(t, 12, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 100)
		w.history = 15
		w.build(70, 70)
		must(t, w.advance(100))
		for depth := range 11 {
			for _, entry := range []kt.Position{kt.Position(w.IntN(100)), 63, 95, 99} { // the frontier's are kept
				nodes := make([]epoch.Root, 1<<depth)
				must(t, w.reader.Subtrees(0, entry, nodes))
				for i, got := range nodes {
					var leaves stamped.Leaves
					for _, l := range w.under(len(nodes)<<w.config.Bits+i, entry.Size()) {
						leaves = append(leaves, &l)
					}
					if got != leaves.Root(int(w.config.Bits)+depth) {
						t.Fatalf("node %d of %d is wrong at entry %d", i, len(nodes), entry)
					}
				}
			}
		}
	})
}

func TestALabelThatABackfillHasPassedCanBeWithheld(t *testing.T) {
	w := newWorld(t, 5, 100)
	w.config.shape = usualShape
	w.build(100, 100)
	secret, once := []byte("....a secret"), false
	must(t, w.tree.Backfill(0, func(hash epoch.LabelHash, _ kt.Size, add func([]byte)) error {
		if once {
			return nil
		}
		add(secret)
		once = true
		return w.tree.Withhold(hash)
	}))
	w.sweepWhileDue()
	for name, file := range w.disk.Snapshot() {
		if !once || bytes.Contains(file, secret) {
			t.Fatalf("%s has the value, or no label was asked for", name)
		}
	}
}
