package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/dump"
	"keyferry.example/keyferry/kt"
)

// Reader reads the backup that a place held when it was opened. It takes no lock, and writes nothing there.
type Reader struct {
	place    Place
	root     root
	manifest manifest
	progress Progress
}

// Open reads a backup's manifest.
func Open(ctx context.Context, place Place, progress Progress) (_ *Reader, err error) {
	r := &Reader{place: place, progress: progress}
	if r.root, _, err = readRoot(ctx, place); err != nil {
		return nil, err
	} else if r.root.Manifest.Name == "" {
		return nil, fmt.Errorf("that place holds no finished backup: %s is missing, or names none", rootName)
	}
	return r, r.explain(ctx, r.root.readManifest(ctx, place, &r.manifest))
}

// Summary describes the backup.
func (r *Reader) Summary() *Summary { return r.manifest.summary() }

// explain keeps an object that a later backup has removed from passing for damage.
func (r *Reader) explain(ctx context.Context, failure error) error {
	if errors.Is(failure, ErrDamaged) {
		if now, _, err := readRoot(ctx, r.place); err == nil && now.Manifest.Name != r.root.Manifest.Name {
			return api.Errorf(api.Unfinished, "a later backup has replaced the one that was being read: run this again")
		}
	}
	return failure
}

// Unpack writes the operator's files to dir/operator, and each log to dir/logs/NAME as the data of a replica with every partition.
// A retained log goes to dir/retained/NAME.
// The authorities go to dir itself, since a rotation may have outdated them, and the operator's certificate would then be refused.
func (r *Reader) Unpack(ctx context.Context, dir string) error {
	err := r.unpackFiles(ctx, filepath.Join(dir, "operator"), func(string) bool { return true })
	if moved := os.Rename(filepath.Join(dir, "operator", authoritiesPath), filepath.Join(dir, filepath.Base(authoritiesPath))); !errors.Is(moved, os.ErrNotExist) {
		err = errors.Join(err, moved)
	}
	for i, l := range r.manifest.everyLog() {
		folder := filepath.Join(dir, "logs", l.name)
		if i >= len(r.manifest.logs) {
			folder = filepath.Join(dir, "retained", l.name)
		}
		if err := os.MkdirAll(folder, 0o700); err != nil {
			return err
		}
		if err = errors.Join(err, r.unpackLog(ctx, l, l.bits.All(), host.Dir(folder))); !l.head.Final {
			err = errors.Join(err, durable.Replace(host.Dir(folder), recovery.UnpackedMark, nil))
		}
	}
	return r.explain(ctx, err)
}

// UnpackReplica writes the data of one replica of a sealed log to a folder.
func (r *Reader) UnpackReplica(ctx context.Context, log *layout.Log, replica *layout.Node, dir string) error {
	l := r.manifest.log(log)
	if l == nil || !l.head.Final {
		return fmt.Errorf("the backup does not have log %q as sealed, and a running log cannot be restored: start the replica empty, or use `keyferry recover`", log.Name)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return r.explain(ctx, errors.Join(r.unpackAudit(ctx, log, host.Dir(dir)), r.unpackLog(ctx, l, replica.Partitions, host.Dir(dir))))
}

// Copies unpacks those of some logs that the backup has, to temporary files that outlast neither release nor the process.
// A copy lacks any part that is damaged, and says so. The caller must call release, even after an error.
func (r *Reader) Copies(ctx context.Context, cluster *layout.Cluster, logs []*layout.Log) (copies map[string][]recovery.Copy, release func(), err error) {
	var scratches []*host.Scratch
	release = func() {
		for _, s := range scratches {
			s.Close()
		}
	}
	if cluster.Logs[0].ID() != r.manifest.first {
		return nil, release, errOtherDirectory
	}
	copies = map[string][]recovery.Copy{}
	for _, log := range logs {
		if l := r.manifest.log(log); l != nil {
			disk := host.NewScratch()
			scratches = append(scratches, disk)
			damage, err := r.unpackCopy(ctx, l, disk)
			if err != nil {
				return nil, release, err
			}
			copies[log.Name] = []recovery.Copy{{Name: "the backup", Disk: disk, Backup: true, Damage: damage}}
		}
	}
	return copies, release, nil
}

// unpackCopy makes a store of whatever is sound.
func (r *Reader) unpackCopy(ctx context.Context, l *logCopy, disk *host.Scratch) (damage, _ error) {
	u, err := r.unpackParts(ctx, l, l.bits.All(), disk, func(ctx context.Context, p epoch.Partition) (epoch.State, dump.Sum, error) {
		alone := host.NewScratch()
		defer alone.Close()
		state, balance, err := unpackPartition(ctx, r.place, l, p, alone)
		if err == nil {
			err = disk.Absorb(alone)
		}
		return state, balance, err
	})
	config := store.Config{Bits: l.bits, Range: l.bits.All()}
	switch damage = r.explain(ctx, u.damage); {
	case err != nil:
		return nil, err
	case damage == nil:
		return nil, store.FinishBuild(disk, config, &u.head)
	case !errors.Is(damage, ErrDamaged):
		return nil, damage
	}
	return damage, store.FinishPartialBuild(disk, config, &u.head)
}

// unpackLog makes a store of some partitions on an empty disk. It names every damaged part, and then leaves no store.
func (r *Reader) unpackLog(ctx context.Context, l *logCopy, part epoch.Range, disk host.Disk) error {
	u, err := r.unpackParts(ctx, l, part, disk, func(ctx context.Context, p epoch.Partition) (epoch.State, dump.Sum, error) {
		return unpackPartition(ctx, r.place, l, p, disk)
	})
	if err := cmp.Or(err, u.damage); err != nil {
		return err
	}
	return store.FinishBuild(disk, store.Config{Bits: l.bits, Range: part}, &u.head)
}

// unpacked describes the files of a store that has yet to be finished.
type unpacked struct {
	// Erasures and publications may be later than the head. No signature covers them, but a partition's digest does.
	// So the store's head takes the digests of the new files.
	head   epoch.Head
	damage error // of every part that was left out
}

type partitionWriter func(context.Context, epoch.Partition) (epoch.State, dump.Sum, error)

func (r *Reader) unpackParts(ctx context.Context, l *logCopy, part epoch.Range, disk host.Disk, write partitionWriter) (u unpacked, _ error) {
	u.head = l.head
	u.head.States = slices.Clone(l.head.States)
	balances, damage := make([]dump.Sum, len(l.partitions)), make([]error, len(l.partitions))
	err := eachPartition(ctx, host.OS{}, l, "unpacking", r.progress, func(ctx context.Context, p epoch.Partition) error {
		if balances[p] = l.partitions[p].balance; !part.Contains(p) {
			return nil
		}
		state, balance, err := write(ctx, p)
		if errors.Is(err, ErrDamaged) {
			damage[p] = fmt.Errorf("log %q, partition %d: %w", l.name, p, err)
			return nil
		}
		u.head.States[p], balances[p] = state, balance
		return err
	})
	if err != nil {
		return u, fmt.Errorf("log %q: %w", l.name, err)
	}
	for _, rest := range []struct {
		name string
		err  error
	}{{"its entries", r.unpackEntries(ctx, l, disk)}, {"the record of erasures", r.unpackErasures(ctx, disk)}} {
		if err := fmt.Errorf("log %q, %s: %w", l.name, rest.name, rest.err); errors.Is(rest.err, ErrDamaged) {
			damage = append(damage, err)
		} else if rest.err != nil {
			return u, err
		}
	}
	var balance dump.Sum
	for _, b := range balances {
		balance.Merge(b)
	}
	if u.damage = errors.Join(damage...); balance != (dump.Sum{}) {
		return u, fmt.Errorf("log %q: %w: its values are not those of its leaves", l.name, ErrDamaged)
	}
	return u, nil
}

func (r *Reader) unpackErasures(ctx context.Context, disk host.Disk) error {
	var records recordList
	if err := r.manifest.erasures.parse(ctx, r.place, &records); err != nil {
		return err
	}
	return erasures.AddToFolder(disk, records)
}

func (r *Reader) unpackEntries(ctx context.Context, l *logCopy, disk host.Disk) error {
	tree, err := store.NewLogBuilder(disk)
	if err != nil {
		return err
	}
	for _, o := range l.entries.objects() {
		var chunk dump.Chunk
		err := o.parse(ctx, r.place, &chunk)
		for i := 0; i < len(chunk.Entries) && err == nil; i++ {
			err = tree.Append(chunk.Entries[i])
		}
		if err != nil {
			return errors.Join(err, tree.Abort())
		}
	}
	if config, err := kt.ParseConfiguration(l.configuration); err != nil || config.VerifyHead(l.head.Signed()) != nil || tree.Root() != l.head.Root {
		return errors.Join(fmt.Errorf("%w: they do not add up to a signed head", ErrDamaged), tree.Abort())
	}
	_, err = tree.Finish()
	return err
}

// unpackPartition writes a partition's files from its layers, and checks them against the head.
func unpackPartition(ctx context.Context, from Place, l *logCopy, p epoch.Partition, disk host.Disk) (_ epoch.State, balance dump.Sum, _ error) {
	held, want := &l.partitions[p], l.head.States[p]
	if len(held.layers) == 0 && want == (epoch.State{}) { // an empty partition has no files
		return want, balance, nil
	}
	var merged dump.Layers
	for _, rest := range held.layers {
		merged = append(merged, &dump.Layer{Next: func() (*dump.Chunk, error) {
			if len(rest) == 0 {
				return nil, nil
			}
			chunk := new(dump.Chunk)
			err := rest[0].parse(ctx, from, chunk)
			rest = rest[1:]
			balance.Merge(chunk.Balance())
			return chunk, err
		}})
	}
	scratch := host.NewScratch()
	defer scratch.Close()
	labels := &dump.Labels{Layers: merged, Scratch: scratch}
	defer labels.Close()
	state, err := store.WritePartition(disk, l.bits, p, store.PartitionSource{
		Size: l.head.Size(), Leaves: int(held.leaves), Labels: int(want.Census.Labels), Versions: int(want.Census.Versions), ValueBytes: held.valueBytes,
		NextLeaf: merged.NextLeaf, NextLabel: labels.Next,
	})
	if err == nil && (state.Root != want.Root || state.Census != want.Census || l.head.Final && state != want) {
		err = fmt.Errorf("%w: its leaves and labels do not add up to the head", ErrDamaged)
	}
	return state, balance, err
}
