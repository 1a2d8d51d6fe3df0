package tree

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// lone is a Single whose shards are so small that they split many times, and all that it has been given.
type lone struct {
	*testing.T
	*rand.Rand
	disk   *sim.Disk
	config Config
	single *Single

	size   kt.Size
	leaves stamped.Leaves // in order of entry
	writes []loneWrite    // likewise. Each adds one version
}

type loneWrite struct {
	hash   epoch.LabelHash
	entry  kt.Position
	erases bool
}

func (w *lone) must(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w *lone) fill(b []byte) {
	for i := range b {
		b[i] = byte(w.Uint32())
	}
}

func loneValue(hash epoch.LabelHash, v int) []byte { return fmt.Appendf(nil, "%04d of %x;", v, hash) }

// labels returns each label's records, and then its front.
func (w *lone) labels() map[epoch.LabelHash][][]byte {
	labels := map[epoch.LabelHash][][]byte{}
	for _, write := range w.writes {
		versions := labels[write.hash]
		for v := 0; v < len(versions) && write.erases; v++ {
			versions[v] = redact(nil, 0, versions[v])
		}
		labels[write.hash] = append(versions, loneValue(write.hash, len(versions)))
	}
	return labels
}

// grow adds some entries, and leaves out others as if they were empty.
func (w *lone) grow(entries int) {
	for range entries {
		entry, labels := kt.Position(w.size)+kt.Position(w.IntN(3)), w.labels()
		leaves := make([]kt.Leaf, w.IntN(8))
		for i := range leaves {
			w.fill(leaves[i].Key[:])
			w.leaves = append(w.leaves, &stamped.Leaf{Leaf: leaves[i], Added: stamp(entry)})
		}
		write := loneWrite{entry: entry}
		if w.fill(write.hash[:]); len(w.writes) > 0 && w.IntN(2) == 0 {
			write.hash, write.erases = w.writes[w.IntN(len(w.writes))].hash, w.IntN(6) == 0
		}
		count := len(labels[write.hash])
		u := &Update{Hash: write.hash, Front: loneValue(write.hash, count)}
		if count > 0 {
			u.First, u.Records = kt.Version(count-1), labels[write.hash][count-1:]
		}
		if write.erases {
			u.Erased = kt.Version(count)
		}
		_, err := w.single.Put(entry, u)
		w.must(errors.Join(err, w.single.Insert(entry, leaves), w.single.Settle(kt.Frontier(w.size))))
		w.size, w.writes = entry.Size(), append(w.writes, write)
	}
}

// reopen takes the model back to what the files have.
func (w *lone) reopen() {
	var err error
	if w.single, err = OpenSingle(host.OS{}, w.disk, w.config, 0); errors.Is(err, ErrAbsent) {
		w.single, err = EmptySingle(host.OS{}, w.disk, w.config, 0, uint64(w.IntN(5)))
	}
	w.must(err)
	size, note := w.single.Saved()
	if w.size = size; size > 0 && string(note) != fmt.Sprint(size) {
		w.Fatalf("the note at size %d is %q", size, note)
	}
	w.leaves = slices.DeleteFunc(w.leaves, func(l *stamped.Leaf) bool { return kt.Size(l.Added) >= size })
	w.writes = slices.DeleteFunc(w.writes, func(write loneWrite) bool { return write.entry.Size() > size })
	for _, name := range slices.Sorted(maps.Keys(w.disk.Snapshot())) {
		if !slices.Contains(w.single.Files(), name) {
			w.must(w.disk.Remove(name))
		}
	}
}

// save writes a draft after later entries have come, and may cut the power meanwhile.
func (w *lone) save() {
	size, labels := w.size, w.labels()
	d, err := w.single.Draft(kt.Frontier(size), fmt.Append(nil, size), Sweep(w.IntN(3)))
	w.must(err)
	if w.grow(w.IntN(3)); w.IntN(4) == 0 {
		w.disk.FailFrom(sim.Write|sim.Sync, w.IntN(40))
	}
	err = d.Write(checked.Unpaced)
	if w.disk.Mend(); err != nil || w.IntN(4) == 0 {
		w.single.Close()
		w.disk.PowerCut()
		if w.reopen(); err == nil && w.size != size {
			w.Fatalf("it opened at size %d after saving %d", w.size, size)
		}
	}
	all := bytes.Join(slices.Collect(maps.Values(w.disk.Snapshot())), nil)
	for hash, versions := range labels {
		for v, kept := range versions {
			if value := loneValue(hash, v); err == nil && len(kept) < len(value) && bytes.Contains(all, value) {
				w.Fatal("an erased value is still on the disk")
			}
		}
	}
}

func (w *lone) sortedLeaves(first kt.Position, size kt.Size) stamped.Leaves {
	some := slices.DeleteFunc(slices.Clone(w.leaves), func(l *stamped.Leaf) bool { return kt.Position(l.Added) < first || kt.Size(l.Added) >= size })
	slices.SortFunc(some, func(a, b *stamped.Leaf) int { return compareKeys(&a.Key, &b.Key) })
	return some
}

func (w *lone) compareLeaves() {
	var from kt.SearchKey
	w.fill(from[:])
	size := w.size - kt.Size(w.IntN(2)*w.IntN(int(w.size)))
	first, want := kt.Position(int(size)-w.IntN(1+w.IntN(int(size)))), w.sortedLeaves(0, size)
	var later, added stamped.Leaves
	var root epoch.Root
	paths := make([]kt.Path, 1)
	w.must(errors.Join(
		w.single.EachLeaf(&from, size, func(l *stamped.Leaf) bool { later = append(later, new(*l)); return true }),
		w.single.EachAdded(first, size, func(l *stamped.Leaf) { added = append(added, new(*l)) }),
		w.single.Roots([]kt.Position{size.Last()}, func(_ int, r epoch.Root) { root = r }),
		w.single.Paths(&from, []kt.Position{size.Last()}, paths),
	))
	var siblings []kt.Hash
	for under := want; len(under) > 1; {
		halves, side := under.Split(len(siblings)), from.Bit(len(siblings))
		under, siblings = halves[side], append(siblings, halves[1-side].Root(len(siblings)+1).Hash)
	}
	if root != want.Root(0) || !slices.Equal(siblings, paths[0].Siblings) {
		w.Fatalf("the root or a path at size %d is wrong", size)
	}
	same := func(a, b *stamped.Leaf) bool { return *a == *b }
	want = slices.DeleteFunc(want, func(l *stamped.Leaf) bool { return compareKeys(&l.Key, &from) < 0 })
	if !slices.EqualFunc(later, want, same) || !slices.EqualFunc(added, w.sortedLeaves(first, size), same) {
		w.Fatalf("a scan of the leaves at size %d is wrong", size)
	}
}

func (w *lone) compareLabels() {
	labels := w.labels()
	var l Label
	compare := func(hash epoch.LabelHash) {
		versions := labels[hash]
		for v, want := range versions {
			if v < len(versions)-1 && !bytes.Equal(l.Record(kt.Version(v)), want) || v == len(versions)-1 && !bytes.Equal(l.Front, want) {
				w.Fatalf("version %d of %x is wrong", v, hash)
			}
		}
	}
	hashes := slices.SortedFunc(maps.Keys(labels), epoch.LabelHash.Compare)
	for _, hash := range hashes {
		w.must(w.single.Label(hash, &l))
		compare(hash)
		l.Close()
	}
	hashes = hashes[w.IntN(len(hashes)):]
	hashes = hashes[:1+w.IntN(len(hashes))]
	var scanned []epoch.LabelHash
	w.must(w.single.EachLabel(hashes[0], hashes[len(hashes)-1], &l, func(hash epoch.LabelHash) bool {
		compare(hash)
		scanned = append(scanned, hash)
		return true
	}))
	if !slices.Equal(scanned, hashes) {
		w.Fatalf("a scan of %d labels gave %d", len(hashes), len(scanned))
	}
}

// rebuild replaces the partition with one that is built from the model.
func (w *lone) rebuild() {
	leaves, labels := w.sortedLeaves(0, w.size), w.labels()
	hashes := slices.SortedFunc(maps.Keys(labels), epoch.LabelHash.Compare)
	whole := Whole{FirstFile: 7, Content: Content{Entries: kt.Frontier(w.size), Leaves: len(leaves), Labels: len(labels), FrontBytes: int64(40 * len(labels))}}
	whole.Note = func() []byte { return fmt.Append(nil, w.size) }
	whole.Source = func(to stamped.Leaves, node int) (stamped.Leaves, error) {
		for ; len(leaves) > 0 && nodeOf(&leaves[0].Key, depthOf(node)) == node; leaves = leaves[1:] {
			to = append(to, leaves[0])
		}
		return to, nil
	}
	whole.Fronts = func(node int, add func(epoch.LabelHash, []byte) error) (err error) {
		for ; err == nil && len(hashes) > 0 && labelNode(hashes[0], depthOf(node)) == node; hashes = hashes[1:] {
			err = add(hashes[0], labels[hashes[0]][len(labels[hashes[0]])-1])
		}
		return err
	}
	whole.Versions = func(hash epoch.LabelHash, _ kt.Size, add func([]byte)) error {
		for _, record := range labels[hash][:len(labels[hash])-1] {
			add(record)
		}
		return nil
	}
	w.single.Close()
	w.must(errors.Join(Remove(w.disk, 0), BuildSingle(host.OS{}, w.disk, w.config, 0, whole)))
	w.reopen()
}

func TestASingleFollowsItsModelThroughSplitsAndPowerCuts(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+20**moreSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := &lone{T: t, Rand: rand.New(rand.NewPCG(seed, 1)), disk: sim.NewDisk(seed)}
			w.config = Config{Cache: int64(w.IntN(2)) << 40, Redact: redact, shape: usualShape}
			w.config.shape.pageLeaves, w.config.shape.shardLevels, w.config.shape.frontBytes = 2+w.IntN(8), 1+w.IntN(3), 256<<w.IntN(3)
			w.reopen()
			for round := 0; len(w.writes) < 150; round++ {
				if w.grow(1 + w.IntN(8)); round%16 == 15 {
					w.rebuild()
				} else {
					w.save()
				}
				w.grow(1)
				w.compareLeaves()
				w.compareLabels()
				w.must(w.single.Check(checked.Unpaced))
			}
			if p := w.single.partition; p.root.Load().shard != nil || len(*p.fronts.Load()) < 2 {
				t.Error("the shards never split")
			}
		})
	}
}
