package tree

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// No setting, and no order of sweeps, saves and restarts, may change an answer.
func TestAnswersAreTheModels(t *testing.T) {
	eachSeed(t, 20, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 150)
		if w.IntN(4) == 0 {
			w.config.Range.First = w.config.Range.End / 2
		}
		w.config.Workers = 1 + w.IntN(3)
		for w.build(0, kt.Size(w.IntN(2)*w.IntN(100))); !w.finished(); {
			if must(t, w.step()); w.IntN(15) == 0 {
				w.restart(w.tree.Saved())
			}
		}
		must(t, w.check())
	})
}

// A sweep takes a while, in which epochs come and Settle lets go of the entries that the new file is for.
func TestEpochsDuringASweep(t *testing.T) {
	eachSeed(t, 10, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 200)
		for w.build(0, 0); !w.finished(); must(t, w.advance(w.tree.Size()+20)) {
			w.disk.Before(sim.Write|sim.Sync, w.IntN(12), func() {
				must(t, errors.Join(w.advance(w.tree.Size()+10), w.compare()))
			})
			must(t, w.tree.Sweep())
			w.disk.Mend()
			if must(t, errors.Join(w.compare(), w.check())); w.IntN(3) == 0 {
				must(t, w.tree.Save())
				w.restart(w.tree.Saved())
			}
		}
	})
}

// Readers, the writer and the sweep run side by side on real files. The heap stays within its budget and one epoch.
func TestConcurrentUseUnderABudget(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		w, disk := newWorld(t, seed, 400), unsynced{host.Dir(t.TempDir())}
		w.config.Budget, w.config.shape = 128<<10, shape{pageLeaves: 16, shardLevels: 4, smallShard: 1 << 20, frontBytes: 2048}
		for p := range w.config.Range.End {
			must(t, Build(disk, w.config, p, w.content(p, 0)))
		}
		tree, err := Open(host.OS{}, allOn(disk), w.config)
		must(t, err)
		w.tree, w.reader = tree, tree.NewReader()
		ctx, stop := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer stop()
		tasks.Go(func() { _ = tree.Run(ctx) })
		for i := range uint64(2) {
			tasks.Go(func() {
				own := *w
				own.Rand, own.reader = rand.New(rand.NewPCG(seed, i)), tree.NewReader()
				for ; ctx.Err() == nil && !t.Failed(); (host.OS{}).Yield() {
					if err := own.compare(); err != nil && !errors.Is(err, ErrNotKept) {
						t.Error(err)
					}
				}
			})
		}
		for _, e := range w.epochs {
			must(t, tree.Apply(ctx, e))
			const chunkAndBlock = 48 << 10
			if u := tree.Usage(); u.FreshBytes > w.config.Budget+int64(1+min(leavesOf(e), u.Shards))*chunkAndBlock {
				t.Fatalf("the tree takes %+v", u)
			}
			must(t, tree.Settle(w.searchEntries(tree.Size())))
		}
		if must(t, errors.Join(w.compare(), w.check())); tree.Usage().Shards <= w.config.Range.Len() {
			t.Errorf("no shard has split: %+v", tree.Usage())
		}
	})
}

func leavesOf(e *epoch.Epoch) (count int) {
	for _, slice := range e.Slices {
		count += len(slice.Leaves)
	}
	return count
}

// unsynced is a disk whose syncs do nothing, so that a busy machine does not slow a test.
type unsynced struct{ host.Disk }

type unsyncedFile struct{ host.File }

func (unsynced) Sync() error     { return nil }
func (unsyncedFile) Sync() error { return nil }

func (d unsynced) Create(name string) (host.File, error) {
	file, err := d.Disk.Create(name)
	return unsyncedFile{file}, err
}

func (d unsynced) Open(name string) (host.File, error) {
	file, err := d.Disk.Open(name)
	return unsyncedFile{file}, err
}

// skipping is a host on which every wait reaches its limit at once, until some time has passed.
type skipping struct {
	host.OS
	now, end time.Duration
}

func (h *skipping) Uptime() time.Duration { return h.now }

func (h *skipping) Wait(ctx context.Context, done <-chan struct{}, limit time.Duration) error {
	if limit == host.Forever {
		return h.OS.Wait(ctx, done, limit)
	}
	if h.now += limit; h.now > h.end {
		return context.DeadlineExceeded
	}
	return host.ErrTimeout
}

func TestRunSavesEveryPartitionWithinAPeriod(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 60)
		w.config.shape = usualShape
		w.build(0, 0)
		must(t, w.advance(60))
		w.tree.host = &skipping{end: savePeriod}
		if err := w.tree.Run(t.Context()); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		w.restart(w.tree.Settled())
	})
}

func TestSweepsFreeAllThatTheyCounted(t *testing.T) {
	w := newWorld(t, 1, 200)
	for w.build(0, 0); !w.finished(); {
		must(t, w.step())
	}
	must(t, w.tree.Settle(w.searchEntries(200)))
	for w.tree.fullest(everyPartition).shard != nil {
		must(t, w.tree.Sweep())
	}
	if u := w.tree.Usage(); u.Fresh != 0 || u.FreshBytes != 0 || u.IndexBytes != 0 || u.Leaves != int64(len(w.leaves)) {
		t.Errorf("a tree of %d leaves, all swept, takes %+v", len(w.leaves), u)
	}
}

func TestIsDue(t *testing.T) {
	for _, c := range []struct {
		share float64
		bytes int64
		due   bool
	}{{0.01, 0, false}, {2, 600, false}, {2.1, 0, true}, {0.0001, 601, true}} {
		if isDue(c.share, c.bytes, 800) != c.due {
			t.Errorf("%+v is wrong", c)
		}
	}
}

func TestAnUnsettledEntryIsTakenBackByARestart(t *testing.T) {
	w := newWorld(t, 2, 60)
	w.build(40, 40)
	other := newModel(w.Rand, w.config.Bits, 41).epochs[40]
	other.Slices[0].Leaves = append(other.Slices[0].Leaves, kt.Leaf{})
	must(t, errors.Join(w.tree.Apply(t.Context(), other), w.tree.Sweep(), w.tree.Save()))
	w.restart(40)
	must(t, errors.Join(w.advance(60), w.compare()))
}

func TestRefusalsChangeNothing(t *testing.T) {
	w := newWorld(t, 3, 60)
	w.window, w.history = 256, 0
	w.build(44, 44) // which keeps entries 31, 39 and 43
	read := func(entry kt.Position) error {
		return w.reader.ReadPaths([]kt.PathQuery{{Entry: entry}}, make([]kt.Path, 1))
	}
	_, gone := w.tree.AppendFront(nil, epoch.LabelHash{}, 43)
	_, above := w.tree.Subtree(0, 43)
	for name, err := range map[string]error{
		"an entry that has gone":           read(41),
		"an earlier path with no history":  w.reader.Paths(new(kt.SearchKey), []kt.Position{41}, make([]kt.Path, 1)),
		"an earlier root with no history":  w.reader.Roots(0, []kt.Position{41}, nil),
		"the root of no partition":         w.reader.Roots(w.config.Range.End, []kt.Position{43}, nil),
		"a front that has gone":            gone,
		"an entry to come":                 read(44),
		"an entry whose low bits are kept": read(1<<32 | 43),
		"settling an entry that has gone":  errors.Join(w.tree.Apply(t.Context(), w.epochs[44]), w.tree.Settle([]kt.Position{41, 44})),
		"settling an entry to come":        w.tree.Settle([]kt.Position{47}),
		"settling out of order":            w.tree.Settle([]kt.Position{39, 31, 44}),
		"an epoch again":                   w.tree.Apply(t.Context(), w.epochs[44]),
		"an epoch too soon":                w.tree.Apply(t.Context(), w.epochs[46]),
		"leaves to come":                   w.reader.Find(nil, 50, nil),
		"a node in no partition":           above,
		"building over a partition":        Build(w.disk, w.config, 0, Content{}),
	} {
		if err == nil {
			t.Errorf("%s was not refused", name)
		}
	}
	must(t, errors.Join(w.advance(60), w.compare(), w.check()))
}

func TestBadLeavesAreRefused(t *testing.T) {
	stored, fresh, unseen := kt.Leaf{Key: kt.SearchKey{1}}, kt.Leaf{Key: kt.SearchKey{2}}, kt.Leaf{Key: kt.SearchKey{3}}
	foreign, config := kt.Leaf{Key: kt.SearchKey{0x80}}, Config{Bits: 1, Range: epoch.Range{End: 1}, Budget: 1 << 30}
	build := func(disk host.Disk, leaves ...*stamped.Leaf) error {
		return Build(disk, config, 0, Content{Entries: []kt.Position{0}, Source: func(stamped.Leaves, int) (stamped.Leaves, error) { return leaves, nil }})
	}
	for i, leaves := range []stamped.Leaves{{{Leaf: stored}, {Leaf: stored}}, {{Leaf: fresh}, {Leaf: stored}}, {{Leaf: foreign}}, {{Leaf: stored, Added: 1}}} {
		if err := build(sim.NewDisk(0), leaves...); !errors.Is(err, ErrBadLeaf) {
			t.Errorf("building from list %d gave %v", i, err)
		}
	}
	for i, leaves := range [][]kt.Leaf{{stored}, {fresh}, {unseen, unseen}, {unseen, foreign}} {
		disk := sim.NewDisk(0)
		must(t, build(disk, &stamped.Leaf{Leaf: stored}))
		tree, err := Open(host.OS{}, allOn(disk), config)
		must(t, err)
		apply := func(leaves ...kt.Leaf) error {
			return tree.Apply(t.Context(), &epoch.Epoch{Header: epoch.Header{Position: kt.Position(tree.Size())}, Range: config.Range, Slices: []epoch.Slice{{Leaves: leaves}}})
		}
		must(t, apply(fresh))
		if err := apply(leaves...); !errors.Is(err, ErrBadLeaf) || tree.Err() == nil {
			t.Errorf("applying list %d gave %v", i, err)
		}
		tree.Close()
	}
}

// An erased value is not served once its epoch is applied. It is in no file once the sweeps that are due have
// run, even if the tree was restarted in between.
func TestErasedValuesGo(t *testing.T) {
	eachSeed(t, 10, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 100)
		w.config.shape = usualShape // so that nothing else makes a sweep due
		w.build(0, 0)
		for i, erasure := range w.writes {
			if erasure.Kind != epoch.Erase {
				continue
			}
			must(t, w.advance(erasure.size))
			if front, err := w.tree.AppendFront(nil, erasure.Hash, erasure.size-1); err == nil {
				t.Fatalf("the erased front %q was served", front)
			}
			must(t, errors.Join(w.tree.Settle(w.searchEntries(erasure.size)), w.tree.Save()))
			if w.IntN(2) == 0 {
				w.restart(erasure.size)
			}
			must(t, w.tree.Purge(t.Context()))
			w.close()
			w.disk.PowerCut()
			for name, file := range w.disk.Snapshot() {
				for _, old := range w.writes[:i] {
					if old.Hash == erasure.Hash && old.isIn(file) {
						t.Fatalf("%s still has the erased value %q", name, old.Label)
					}
				}
			}
			w.restart(erasure.size)
		}
	})
}

// If this fails, the files of earlier releases no longer open. Give the format another version.
func TestFormat(t *testing.T) {
	w := newWorld(t, 5, 120)
	w.config.shape = shape{pageLeaves: 4, shardLevels: 6, smallShard: 1, frontBytes: 2048}
	w.history = 15
	w.build(60, 60)
	w.backfillAll()
	must(t, errors.Join(w.advance(120), w.tree.Save()))
	files, sum := w.disk.Snapshot(), sha256.New()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		fmt.Fprintf(sum, "%s %x\n", name, files[name])
	}
	if got := fmt.Sprintf("%d leaves, %d fresh, %.8x", w.tree.Usage().Leaves, w.tree.Usage().Fresh, sum.Sum(nil)); got != "348 leaves, 162 fresh, 1bf2c14c2167c5fe" {
		t.Errorf("the files have %s", got)
	}
}
