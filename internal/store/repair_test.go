package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

func wantWait(t *testing.T, err error, reason string) {
	t.Helper()
	if err == nil || errors.Is(err, ErrUnusable) || !strings.Contains(err.Error(), reason) {
		t.Fatalf("got %v, want a wait for %q", err, reason)
	}
}

// filesAt returns a store's files at a size, with hot files and tails for each partition, and a journal
// that starts six epochs before the end.
func (m *model) filesAt(t *testing.T, config Config, size kt.Size) sim.Snapshot {
	disk := sim.NewDisk(1)
	s := open(t, disk, config)
	must(t, errors.Join(m.feed(s, size-9), saveWith(s, tree.SweepAll), m.feed(s, size-6), saveWith(s, tree.SweepDue), s.rotate(), tend(s), m.feed(s, size), s.Close()))
	return disk.Snapshot()
}

func diskOf(files sim.Snapshot) *sim.Disk {
	disk := sim.NewDisk(1)
	disk.Restore(files)
	return disk
}

// flipped returns files with one bit changed, some way through the first file with a prefix.
func flipped(files sim.Snapshot, prefix string, share float64) sim.Snapshot {
	names := slices.Sorted(maps.Keys(files))
	name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })]
	disk := diskOf(files)
	disk.FlipBit(name, int(share*8*float64(len(files[name]))))
	return disk.Snapshot()
}

func withFlippedFront(files sim.Snapshot, p epoch.Partition) sim.Snapshot {
	return flipped(files, fileOf(files, p, "KFFRHOT"), 0.5)
}

// lend starts a replica that offers some files, as a store if it can open them and as a salvage if not.
func lend(t *testing.T, w *sim.World, name string, files sim.Snapshot, config Config, damaged bool) *layout.Node {
	node := &layout.Node{Identity: layout.Identity{Name: name, Role: layout.Replica}, Partitions: config.Bits.All()}
	m := w.Add(node.Identity)
	m.Disk.Restore(files)
	m.Start(func(ctx context.Context, env *role.Env) (err error) {
		var s *Store
		var salvage *Salvage
		if damaged {
			salvage, err = OpenSalvage(env.Host, env.Disk, config)
		} else {
			s, err = Open(env.Host, env.Disk, config)
		}
		must(t, err)
		ServeDonor(env.Mux, func() *Store { return s }, func() *Salvage { return salvage })
		return env.Host.Wait(ctx, nil, host.Forever)
	})
	w.Sleep(time.Second)
	return node
}

func (m *model) isWholeAt(t *testing.T, disk *sim.Disk, config Config, size kt.Size) {
	t.Helper()
	disk.PowerCut()
	must(t, second(Check(host.OS{}, disk, 1)))
	s := open(t, disk, config)
	if must(t, m.compare(t, s, 1)); s.Cursor().Heads != size {
		t.Fatalf("the store is at %+v, not at %d", s.Cursor(), size)
	}
}

func untouched(t *testing.T, disk *sim.Disk, files sim.Snapshot) {
	t.Helper()
	if !maps.EqualFunc(disk.Snapshot(), files, bytes.Equal) {
		t.Fatalf("the files changed, to %v", slices.Sorted(maps.Keys(disk.Snapshot())))
	}
}

func repairModel() (*model, Config) {
	m := newModel(60, 2).growWithoutErasing(40, 8)
	return m, m.config(0)
}

func TestTwoDamagedReplicasMendEachOther(t *testing.T) {
	m, config := repairModel()
	files := m.filesAt(t, config, 30)
	kinds := []string{fileOf(files, 1, "KFTRHOT"), fileOf(files, 2, "KFFRTAI"), PartitionFile(3), "journal", LogFile, manifestFile}
	for i, own := range kinds {
		for k, theirs := range kinds {
			if i == k && i < 3 { // the same partition
				continue
			}
			t.Run(own+" and "+theirs, func(t *testing.T) {
				w, disk := sim.New(t, 1), diskOf(flipped(files, own, 0.3))
				peer := lend(t, w, "peer", flipped(files, theirs, 0.7), config, true)
				must(t, clone(t, w, w.Operator.Net, disk, config, []*layout.Node{peer}))
				m.isWholeAt(t, disk, config, 30)
			})
		}
	}
}

func TestAJournalsRemainsLoseOneRecordForOneBit(t *testing.T) {
	m, config := repairModel()
	files := m.filesAt(t, config, 30)
	for i := range 200 {
		s, err := OpenSalvage(new(clock), diskOf(flipped(files, "journal", float64(i)/200)), config)
		must(t, err)
		readable := 0
		for size := kt.Size(24); size < 30; size++ {
			if feed := s.journal.Read(size, config.Range); len(feed.Epochs) > 0 && kt.Size(feed.Epochs[0].Position) == size {
				readable++
			}
			if s.journal.HeadAt(size+1) != nil {
				readable++
			}
		}
		if readable < 11 {
			t.Fatalf("a bit at %d%% leaves %d of 12 records", i/2, readable)
		}
	}
}

// countingNetwork notes the partitions that are asked for.
type countingNetwork struct {
	rpc.Network
	calls map[string]int
}

func (n countingNetwork) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if n.calls[method]++; method == pageCall.Name {
		n.calls[fmt.Sprint("partition ", request[0])]++
	}
	return n.Network.Call(ctx, node, method, request, limit)
}

func TestARepairCopiesOnlyWhatIsDamagedAndKeepsAVote(t *testing.T) {
	m, config := repairModel()
	w, disk := sim.New(t, 1), diskOf(m.filesAt(t, config, 30))
	s := open(t, disk, config)
	must(t, errors.Join(m.next(s), s.Sync(), s.Close()))
	disk.FlipBit(fileOf(disk.Snapshot(), 2, "KFTRHOT"), 800)
	net := countingNetwork{w.Operator.Net, map[string]int{}}
	must(t, clone(t, w, net, disk, config, []*layout.Node{lend(t, w, "peer", m.filesAt(t, config, 28), config, false)}))
	if net.calls["partition 2"] != net.calls[pageCall.Name] {
		t.Errorf("it made the calls %v", net.calls)
	}
	if m.isWholeAt(t, disk, config, 30); open(t, disk, config).Cursor().Epochs != 31 {
		t.Error("it lost the epoch that awaits its head")
	}
}

func TestARepairKeepsAllWhileItsOnlyDonorIsStale(t *testing.T) {
	m, config := repairModel()
	files := withFlippedFront(m.filesAt(t, config, 40), 1)
	w, disk := sim.New(t, 1), diskOf(files)
	stale := lend(t, w, "stale", m.filesAt(t, config, 20), config, false)
	wantWait(t, clone(t, w, w.Operator.Net, disk, config, []*layout.Node{stale}), "sound copy of partition 1")
	untouched(t, disk, files)
	must(t, clone(t, w, w.Operator.Net, disk, config, []*layout.Node{stale, lend(t, w, "recent", m.filesAt(t, config, 40), config, false)}))
	m.isWholeAt(t, disk, config, 40)
}

func TestARepairLeavesTheEvidenceOfAFork(t *testing.T) {
	m, config := repairModel()
	files, other := m.filesAt(t, config, 20), newModel(61, 2).growWithoutErasing(40, 8)
	w, disk := sim.New(t, 1), diskOf(files)
	want(t, clone(t, w, w.Operator.Net, disk, config, []*layout.Node{lend(t, w, "peer", other.filesAt(t, config, 40), config, false)}), ErrForked)
	untouched(t, disk, files)
}

func TestARepairWithNoRoomWaitsAndHoldsNoJournal(t *testing.T) {
	m, config := repairModel()
	files := withFlippedFront(m.filesAt(t, config, 30), 1)
	w, disk := sim.New(t, 1), diskOf(files)
	peers := []*layout.Node{lend(t, w, "peer", m.filesAt(t, config, 30), config, false)}
	net := countingNetwork{w.Operator.Net, map[string]int{}}
	disk.Fill(partitionBytes(files, Config{Range: epoch.Partition(1).Range()}))
	wantWait(t, clone(t, w, net, disk, config, peers), "the copy needs")
	if untouched(t, disk, files); net.calls[offerCall.Name] > 0 {
		t.Error("it had the donor keep its journal")
	}
	disk.Mend()
	disk.FailOnce(sim.Write, 3)
	want(t, clone(t, w, net, disk, config, peers), ErrUnusable)
}

// Whenever the power fails, the folder and a donor that has only the damaged partition still make a whole store.
func TestARepairLosesNothingToAPowerCutAnywhere(t *testing.T) {
	m, config := repairModel()
	part := config
	part.Range = epoch.Partition(1).Range()
	w := sim.New(t, 1)
	narrow := []*layout.Node{lend(t, w, "narrow", m.filesAt(t, part, 28), part, false)}
	ahead := []*layout.Node{lend(t, w, "ahead", m.filesAt(t, config, 40), config, false)}
	for size, donors := range map[kt.Size][]*layout.Node{30: narrow, 40: ahead} {
		atEachOperation(uint64(size), withFlippedFront(m.filesAt(t, config, 30), 1), func(disk *sim.Disk) func() {
			_ = clone(t, w, w.Operator.Net, disk, config, donors)
			return func() {
				must(t, clone(t, w, w.Operator.Net, disk, config, donors))
				m.isWholeAt(t, disk, config, size)
			}
		})
	}
}

func TestADonorKeepsOnlySoMuchJournalForCopies(t *testing.T) {
	m, config := repairModel()
	disk, h := sim.NewDisk(1), new(clock)
	s, err := Open(h, disk, config)
	must(t, err)
	must(t, errors.Join(m.feed(s, 30), saveWith(s, tree.SweepAll), s.rotate(), m.feed(s, 32)))
	s.keepUntil.Store(int64(1000 * feedKept))
	start := func() kt.Size { must(t, tend(s)); from, _ := s.journal.Span(); return from }
	if start() != 0 {
		t.Fatal("it trimmed what a copy needs")
	}
	if disk.Fill(int(s.journal.DiskBytes())); start() != 30 {
		t.Fatal("it let a copy fill its disk")
	}
}

func TestCopyingTheLogHoldsBackNoJournal(t *testing.T) {
	m, config := repairModel()
	w := sim.New(t, 1)
	s := open(t, diskOf(m.filesAt(t, config, 30)), config)
	w.Add(layout.Identity{Name: "donor", Role: layout.Replica}).Start(func(ctx context.Context, env *role.Env) error {
		ServeClones(env.Mux, func() *Store { return s })
		return env.Host.Wait(ctx, nil, host.Forever)
	})
	w.Sleep(time.Second)
	must(t, Donors{Host: w.Operator.Host, Net: w.Operator.Net}.CopyLog(t.Context(), "donor", 0, 30, func(kt.LogEntry) error { return nil }))
	if s.keepUntil.Load() != 0 {
		t.Fatal("the donor keeps its journal")
	}
}

func TestACopyFinishesThoughEveryCallFindsTheFilesRewritten(t *testing.T) {
	m := newModel(62, 0)
	for range 30 {
		var writes []epoch.Write
		for range 400 {
			writes = append(writes, m.write(m.newLabel(), epoch.Value, 1))
		}
		m.commit(writes...)
	}
	for _, l := range m.labels[:40] {
		m.commit(m.write(l, epoch.Erase, 1))
	}
	w, disk := sim.New(t, 1), sim.NewDisk(1)
	s := open(t, sim.NewDisk(2), m.config(0))
	must(t, errors.Join(m.feed(s, 30), saveWith(s, tree.SweepAll), s.rotate(), tend(s)))
	if s.fileBytes() <= 2*pageBytes {
		t.Fatalf("the files have only %d bytes", s.fileBytes())
	}
	donor := &layout.Node{Identity: layout.Identity{Name: "donor", Role: layout.Replica}}
	w.Add(donor.Identity).Start(func(ctx context.Context, env *role.Env) error {
		ServeClones(env.Mux, func() *Store { return s })
		return env.Host.Wait(ctx, nil, host.Forever)
	})
	net := meddlingNetwork{w.Operator, func() { must(t, errors.Join(m.feed(s, min(s.Cursor().Heads+1, m.size())), saveWith(s, tree.SweepAll))) }}
	if must(t, clone(t, w, net, disk, m.config(0), []*layout.Node{donor})); s.Cursor().Heads == m.size() {
		t.Fatal("the copy finished only once the erasures had stopped")
	}
	must(t, second(Check(host.OS{}, disk, 1)))
	if len(s.loans.open) > 0 {
		t.Error("the donor still holds a replaced file")
	}
}

// hungNetwork has donors that say what they hold, which takes no disk, and answer nothing else.
type hungNetwork struct {
	*role.Env
	hung []string
}

func (n hungNetwork) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if method != stockCall.Name && slices.Contains(n.hung, node) {
		_ = host.Sleep(ctx, n.Host, limit)
		return nil, context.DeadlineExceeded
	}
	return n.Net.Call(ctx, node, method, request, limit)
}

func TestARepairPassesOverDonorsWhoseDisksHang(t *testing.T) {
	m, config := repairModel()
	w, files := sim.New(t, 1), m.filesAt(t, config, 30)
	var donors []*layout.Node
	for _, name := range []string{"a", "b", "c"} {
		donors = append(donors, lend(t, w, name, files, config, false))
	}
	for _, hung := range [][]string{{"a"}, {"c"}, {"a", "b"}} {
		disk := sim.NewDisk(1)
		must(t, clone(t, w, hungNetwork{w.Operator, hung}, disk, config, donors))
		m.isWholeAt(t, disk, config, 30)
	}
}
