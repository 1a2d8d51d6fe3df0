package store

import (
	"cmp"
	"context"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/benchsize"
	"keyferry.example/keyferry/kt"
)

var (
	votersFolder = flag.String("folder", "", "where BenchmarkVoters keeps its stores, so that a later run goes on with the move")
	votersEpochs = flag.Int("epochs", moveEpochs, "epochs of the move that one run of BenchmarkVoters makes")
)

// partitionCache is the default Config.Cache of a machine with 4 GB, for each of 26 partitions.
const partitionCache = 77e6

// voter is an open store, and the epoch that it will get next.
type voter struct {
	*Store
	next []epoch.Slice
}

// openVoter opens the store in a folder. If there is no such folder, it first has build fill one.
func openVoter(b *testing.B, folder string, budget int64, build func(host.Disk)) *voter {
	if os.Mkdir(folder, 0o700) == nil {
		build(host.Dir(folder))
	}
	held := epoch.Range{End: epoch.Partition(*benchPartitions)}
	s, err := Open(host.OS{}, host.Dir(folder), Config{Bits: benchBits, Range: held, Budget: int64(held.Len()) * budget, Cache: int64(held.Len()) * partitionCache})
	must(b, err)
	b.Cleanup(func() { must(b, cmp.Or(s.Sync(), s.Close())) })
	return &voter{s, make([]epoch.Slice, held.Len())}
}

// write adds a label's next version to the next epoch, having read the label as the replica that takes a write does.
func (v *voter) write(b *testing.B, w *workload, hash epoch.LabelHash) {
	var r Record
	must(b, v.Label(hash, v.Cursor().Heads, &r))
	defer r.Release()
	label := benchLabel{hash: hash, count: kt.Version(r.Count()), name: slices.Clone(r.record.Label())}
	w.partition, w.labels, w.keys = hash[0], append(w.labels[:0], label), w.keys[:0]
	w.add(&v.next[hash[0]], 0, kt.Position(v.Cursor().Heads))
}

// commit applies the next epoch, and gives it its head.
func (v *voter) commit(b *testing.B) *epoch.Epoch {
	e := &epoch.Epoch{Range: v.Range(), Slices: v.next}
	if last := v.Head(); last != nil {
		e.Position, e.Previous = last.Position+1, last.Chain()
	}
	must(b, cmp.Or(v.Apply(e), v.Sync()))
	head := &epoch.Head{Header: e.Header, States: make([]epoch.State, benchBits.All().Len())}
	copy(head.States, v.States())
	frontier := kt.ReadLogFrontier(v.Log(), kt.Size(e.Position))
	frontier.Append(entryOf(head))
	head.Root, v.next = frontier.Root(), make([]epoch.Slice, len(v.next))
	must(b, v.Confirm(head))
	return e
}

// labelsAt returns the hashes of a partition's labels in so many ranks, from one on.
func (v *voter) labelsAt(b *testing.B, p epoch.Partition, from, ranks epoch.Rank) (hashes []epoch.LabelHash) {
	first, last := HashesOf(benchBits, p, from, from+ranks)
	must(b, v.scan(p, first, last, v.Cursor().Heads, func(hash epoch.LabelHash, _ *Record) bool {
		hashes = append(hashes, hash)
		return true
	}))
	return hashes
}

// moveOnce moves the next labels in order of rank, and updates a twelfth as many others. It returns how many it moved.
func moveOnce(b *testing.B, w *workload, from, to *voter) (moved int) {
	const ranks = epoch.EndRank / moveEpochs
	fence := epoch.Rank(to.Cursor().Heads) * ranks
	for p := range from.Range().End {
		hashes := from.labelsAt(b, p, fence, ranks)
		for _, hash := range hashes {
			to.write(b, w, hash)
			from.write(b, w, hash)
		}
		moved += len(hashes)
		for range len(hashes) / 12 {
			at, home := epoch.Rank(w.pick.Uint64N(uint64(epoch.EndRank-ranks))), from
			if at < fence {
				home = to
			}
			for _, hash := range home.labelsAt(b, p, at, ranks/epoch.Rank(len(hashes))) {
				if !slices.Contains(hashes, hash) {
					hashes = append(hashes, hash)
					home.write(b, w, hash)
				}
			}
		}
	}
	copies := to.commit(b)
	for _, slice := range copies.Slices { // each of three cells proves a third of the copies
		for i := 0; i < len(slice.Leaves); i += 3 {
			must(b, to.Paths(&slice.Leaves[i].Key, []kt.Position{copies.Position}, make([]kt.Path, 1)))
		}
	}
	from.commit(b)
	return moved
}

// BenchmarkVoters moves labels as fast as it can between the two stores of one machine, which sweep and scrub meanwhile.
// It counts what reaches the disk, so run it on one, under a limit on memory.
func BenchmarkVoters(b *testing.B) {
	folder := cmp.Or(*votersFolder, b.TempDir())
	from := openVoter(b, filepath.Join(folder, "old"), *benchBudget<<20, func(disk host.Disk) { newSustainedLoad(b, disk, shortSize) })
	to := openVoter(b, filepath.Join(folder, "new"), *benchBudget<<20*5/7, func(host.Disk) {})
	ctx, cancel := context.WithCancel(b.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	for _, v := range []*voter{from, to} {
		tasks.Go(func() { v.keepUp(ctx) })
		tasks.Go(func() { v.scrub(scrubPace(ctx, v.host)) })
	}
	w, moved, start := newWorkload(), 0, time.Now()
	w.rand.Seed(from.Head().Root)
	var before, after unix.Rusage
	must(b, unix.Getrusage(unix.RUSAGE_SELF, &before))
	for range benchsize.Of(*votersEpochs, 10) {
		moved += moveOnce(b, w, from, to)
	}
	must(b, unix.Getrusage(unix.RUSAGE_SELF, &after))
	b.ReportMetric(0, "ns/op")
	for unit, total := range map[string]int64{
		"wall-ns": int64(time.Since(start)), "user-ns": after.Utime.Nano() - before.Utime.Nano(), "system-ns": after.Stime.Nano() - before.Stime.Nano(),
		"read-B": 512 * (after.Inblock - before.Inblock), "written-B": 512 * (after.Oublock - before.Oublock),
		"major-faults": after.Majflt - before.Majflt, "minor-faults": after.Minflt - before.Minflt,
	} {
		b.ReportMetric(float64(total)/float64(moved), unit+"/label")
	}
	b.ReportMetric(float64(moved), "labels")
}

// shortSize is that of a log whose tree is small, but whose quick entries span the same share of it as at benchSize.
const shortSize = 1<<quickLevel + benchSize%(1<<quickLevel)/(benchSize>>quickLevel)
