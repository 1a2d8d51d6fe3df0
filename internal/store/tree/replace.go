package tree

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// Replacement gives a partition of an open tree new files, with the same leaves but other fronts or history, and
// perhaps in another folder. The old partition is read, written and swept until the new one has caught up with it.
//
// Until its manifest is renamed, the new files are litter, which the next Open removes. One task makes the calls Replace,
// Build, Commit and End, in that order, and it must not backfill the partition or drop its history meanwhile.
type Replacement struct {
	tree      *Tree
	partition *partition
	disk      host.Disk
	firstFile uint64
}

// recording is what Apply has been given for a partition since some size.
type recording struct {
	from    kt.Size
	entries []recordedEntry
}

type recordedEntry struct {
	entry stamp
	slice []byte // encoded, or it would keep its whole epoch in the heap
}

// numberGap is more files than a partition writes during its replacement. No number may be used twice, since trails are cached by it.
const numberGap = 1 << 20

// Replace starts to record a partition's entries. Each must from now on have the writes of the new fronts too.
// The new partition may be built at any size from the one returned on, once that is settled.
func (t *Tree) Replace(index epoch.Partition, disk host.Disk) (*Replacement, kt.Size) {
	p := &t.partitions[index-t.config.Range.First]
	_ = p.saving.Take(context.Background(), host.Forever) // it cannot fail
	defer p.saving.Release()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.recording = &recording{from: max(t.Size(), p.given)}
	return &Replacement{t, p, disk, p.nextFile + numberGap}, p.recording.from
}

// record notes an entry. The caller is the partition's writer.
func (p *partition) record(entry stamp, slice *epoch.Slice) {
	if p.given = kt.Size(entry) + 1; p.recording != nil {
		p.recording.entries = append(p.recording.entries, recordedEntry{entry, wire.Append(nil, slice)})
	}
}

// pendingDisk is a folder in which one partition's manifest goes by a name that counts as litter.
type pendingDisk struct {
	host.Disk
	manifest, pending string
}

func (r *Replacement) pendingDisk() pendingDisk {
	return pendingDisk{r.disk, manifestName(r.partition.index), tailName(r.partition.index, r.firstFile-1)}
}

func (d pendingDisk) nameOf(name string) string {
	if strings.TrimSuffix(name, checked.Unfinished) == d.manifest {
		return d.pending + name[len(d.manifest):]
	}
	return name
}

func (d pendingDisk) Open(name string) (host.File, error)   { return d.Disk.Open(d.nameOf(name)) }
func (d pendingDisk) Create(name string) (host.File, error) { return d.Disk.Create(d.nameOf(name)) }
func (d pendingDisk) Remove(name string) error              { return d.Disk.Remove(d.nameOf(name)) }
func (d pendingDisk) Rename(from, to string) error {
	return d.Disk.Rename(d.nameOf(from), d.nameOf(to))
}

// Build writes the new partition. Its failure does no harm to the tree.
func (r *Replacement) Build(config Config, content Content) error {
	config.shape = r.tree.config.shape
	return build(r.pendingDisk(), config, r.partition.index, content, r.firstFile, nil)
}

// Commit applies the recorded entries to the new partition, and puts it in place of the old one, whose files it removes.
// followAt returns the Config.Follow for an entry. Unless the tree has failed, the old partition is still in use after an error.
func (r *Replacement) Commit(followAt func(kt.Position) Follow) error {
	t, p := r.tree, r.partition
	next, err := OpenSingle(t.host, r.pendingDisk(), t.config, p.index)
	if err != nil {
		return err
	}
	defer next.Close()
	_ = p.saving.Take(context.Background(), host.Forever) // it cannot fail
	defer p.saving.Release()
	p.mu.Lock()
	most := p.recording.entries
	p.mu.Unlock()
	if err := next.replay(most, followAt); err != nil {
		return err
	}
	if p.nextFile >= r.firstFile {
		return errors.New("the partition has been swept too often during its replacement")
	}
	return t.fail(p.blame(r.install(next, len(most), followAt)))
}

func (s *Single) replay(entries []recordedEntry, followAt func(kt.Position) Follow) error {
	for _, e := range entries {
		var slice epoch.Slice
		if err := wire.Parse(e.slice, &slice); err != nil {
			return err
		}
		s.tree.config.Follow = followAt(kt.Position(e.entry))
		if err := s.tree.applyTo(s.partition, e.entry, &slice, s.partition.saved); err != nil {
			return err
		}
	}
	return nil
}

// install commits the new files, and then takes the shards of a partition that has had some of the recorded entries.
// The caller holds the place for saving.
func (r *Replacement) install(next *Single, replayed int, followAt func(kt.Position) Follow) error {
	p, pending := r.partition, r.pendingDisk()
	if err := r.disk.Rename(pending.pending, pending.manifest); err != nil {
		return err
	}
	old := p.disk
	if err := r.disk.Sync(); err != nil {
		return err
	}
	if err := r.swap(next, replayed, followAt); err != nil {
		return err
	}
	if r.tree.changed.Fire(); old != r.disk {
		return errors.Join(Remove(old, p.index), old.Sync())
	}
	return p.removeLitter(r.tree.config.Bits)
}

func (r *Replacement) swap(next *Single, replayed int, followAt func(kt.Position) Follow) error {
	t, p, n := r.tree, r.partition, next.partition
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := next.replay(p.recording.entries[replayed:], followAt); err != nil {
		return err
	}
	kept := append(slices.Clip(t.view.Load().horizon), stamp(MaxSize.Last()))
	if !slices.Equal(n.root.Load().valuesAt(kept), p.root.Load().valuesAt(kept)) {
		return checked.Damaged("the leaves of its replacement do not add up to its root")
	}
	retired := slices.Collect(p.parts)
	for _, s := range retired {
		t.count(s, -1)
	}
	for s := range n.parts {
		t.count(s, 1)
	}
	p.disk = r.disk
	p.saved, p.nextFile, p.note, p.takes, p.recording = n.saved, n.nextFile, n.note, n.takes, nil
	p.root.Store(n.root.Load())
	p.fronts.Store(n.fronts.Load())
	p.retire(retired, newHold(2))
	for _, hash := range t.withheld.In(t.config.Bits, p.index) { // the new files may be from before the last entry
		if fronts := p.frontsOf(hash); fronts != nil {
			fronts.withholdings.Add(1)
		}
	}
	n.hold.Store(nil) // so that closing next leaves the shards open
	return nil
}

// End stops the recording, and removes the new files unless they were committed.
func (r *Replacement) End() error {
	p := r.partition
	p.mu.Lock()
	committed := p.recording == nil
	p.recording = nil
	p.mu.Unlock()
	if committed || r.tree.Err() != nil { // a failed tree may have renamed the manifest, so the next Open decides
		return r.tree.Err()
	}
	names, err := r.disk.List()
	for _, name := range names {
		if FreeNumber(p.index, []string{name}) >= r.firstFile {
			err = cmp.Or(err, r.disk.Remove(name))
		}
	}
	return r.tree.fail(cmp.Or(err, r.disk.Sync())) // they may have values that are erased later
}
