package tree

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// Sweep says which shards a Draft rewrites. It appends the others' changes to their tails, which frees no heap.
type Sweep int

const (
	// SweepDue rewrites the shards that are crowded, that have erased or withheld values, or whose table is due.
	SweepDue Sweep = iota
	// SweepFullest also rewrites the shard that frees the most heap for each byte written, and any whose heap has outgrown its hot file.
	SweepFullest
	// SweepAll also rewrites every shard with anything in the heap.
	SweepAll
)

// sweepOverhead is how many bytes cost about as much to write as a sweep's syncs do.
const sweepOverhead = 256 << 10

// Fullness returns the heap that SweepFullest would free for each byte that it writes. Only the writer may call it.
func (s *Single) Fullness() float64 {
	_, share := s.fullest()
	return share
}

func (s *Single) fullest() (best part, most float64) {
	for shard := range s.partition.parts {
		if share := float64(shard.freshBytes()) / float64(len(shard.hotView())+sweepOverhead); share > most {
			best, most = shard, share
		}
	}
	return best, most
}

// LongestSweep returns the length of the longest hot file that SweepAll would replace. Only the writer may call it.
func (s *Single) LongestSweep() (length int64) {
	for shard := range s.partition.parts {
		if shard.freshBytes() > 0 {
			length = max(length, int64(len(shard.hotView())))
		}
	}
	return length
}

// LargestShard returns what LongestSweep would if every shard had changed.
func (s *Single) LargestShard() (length int64) {
	for shard := range s.partition.parts {
		length = max(length, int64(len(shard.hotView())))
	}
	return length
}

// Crowding exceeds 1 if SweepDue would rewrite a shard for its fresh leaves. A read or an insertion goes through all
// the fresh leaves of its page, so it slows in proportion.
func (s *Single) Crowding() (most float64) {
	for shard := range s.partition.root.Load().shards {
		most = max(most, shard.crowding())
	}
	return most
}

// youngLeaves is how many fresh leaves crowd a shard that has no others.
const youngLeaves = 256

func (s *shard) crowding() float64 {
	return float64(s.freshSoFar().count) / float64(youngLeaves+s.leaves/2)
}

// TableIsDue reports whether SweepDue, at some size, would rewrite a shard for its table.
func (s *Single) TableIsDue(size kt.Size) bool {
	return !s.partition.root.Load().eachShard(func(shard *shard) bool { return !s.needsTable(shard, size) })
}

func (s *Single) needsTable(shard *shard, size kt.Size) bool {
	return s.tree.config.shape.tableIsDue(&shard.identity, shard.table.columns, s.tree.wantedColumns(size))
}

// Draft is a partition as of one size, which is about to be saved.
type Draft struct {
	single  *Single
	horizon horizon
	note    []byte
	swept   []part
}

// Draft settles some entries, and captures the partition as of the last, after which nothing may have been inserted or put.
// Only the writer may call it, and only after the last Draft's Write has returned.
func (s *Single) Draft(entries []kt.Position, note []byte, sweep Sweep) (*Draft, error) {
	if err := s.Settle(entries); err != nil {
		return nil, err
	}
	d := &Draft{single: s, note: note}
	if d.horizon, _ = s.tree.pin(s.partition); len(entries) == 0 || d.horizon.size() != entries[len(entries)-1].Size() {
		return nil, s.tree.fail(errOutOfTurn)
	}
	fullest, _ := s.fullest()
	for shard := range s.partition.parts {
		full := shard == fullest || shard.freshBytes() > int64(len(shard.hotView()))
		if s.isUnsaved() || s.isDue(shard, d.horizon.size()) || sweep == SweepFullest && full || sweep == SweepAll && shard.freshBytes() > 0 {
			d.swept = append(d.swept, shard)
		}
	}
	return d, nil
}

func (s *Single) isDue(p part, size kt.Size) bool {
	if leaves, ok := p.(*shard); ok {
		return leaves.crowding() > 1 || s.needsTable(leaves, size)
	}
	return isErased(p, size)
}

// Write durably saves the draft, while the writer may go on. The manifest's rename commits it: a crash before or after
// that leaves only files that are not listed. Once it returns, no file has a value that was erased or withheld before the draft.
func (d *Draft) Write(pace checked.Pace) error {
	t, p := &d.single.tree, d.single.partition
	_ = p.saving.Take(context.Background(), host.Forever) // it cannot fail
	defer p.saving.Release()
	defer p.unpin()
	if t.Err() != nil {
		return t.Err()
	}
	before := d.single.Files()
	b := &builder{d.single.disk, t.config, manifest{bits: t.config.Bits, partition: p.index, entries: d.horizon, nextFile: p.nextFile, note: d.note}}
	b.config.Pace = pace
	err := d.writeShards(b)
	if err == nil {
		err = b.write(b.disk)
	}
	if errors.Is(err, syscall.ENOSPC) { // the caller may wait for room, and the attempt must not keep any
		err = errors.Join(err, b.abandon(p.nextFile))
	}
	if err != nil {
		return t.fail(p.blame(err))
	}
	p.mu.Lock()
	p.saved, p.nextFile, p.note = d.horizon, b.nextFile, d.note
	p.mu.Unlock()
	if len(d.swept) == 0 || len(before) == 0 {
		return nil
	}
	return t.fail(p.blame(errors.Join(b.removeUnlisted(b.disk, before), b.disk.Sync())))
}

func (d *Draft) writeShards(b *builder) error {
	s := d.single
	unsaved := s.isUnsaved()
	s.partition.disk = s.disk
	return s.tree.saveShards(s.partition, b, s.partition.root.Load(), func(shard part) (rewriting, bool) {
		return rewriting{anew: unsaved}, slices.Contains(d.swept, shard)
	})
}

// abandon removes the files that the builder has written, whose numbers start at first, unless a manifest lists them.
func (b *builder) abandon(first uint64) error {
	if m, err := readManifest(b.disk, b.bits, b.partition); !errors.Is(err, ErrAbsent) && (err != nil || m.nextFile > first) {
		return err
	}
	names, err := b.disk.List()
	for _, name := range names {
		if FreeNumber(b.partition, []string{name}) > first {
			err = errors.Join(err, b.disk.Remove(name))
		}
	}
	return err
}

// Whole is a partition with all its labels' earlier versions.
type Whole struct {
	// Content must have Fronts and a Note. The partition gets history in any case.
	Content
	// Versions is asked for each label's records while Fronts is showing its front. VersionBytes is about their length.
	Versions     VersionSource
	VersionBytes int64
	// FirstFile is the number of the first file.
	FirstFile uint64
}

// BuildSingle is Build for a partition that OpenSingle can open.
func BuildSingle(h host.Host, disk host.Disk, config Config, p epoch.Partition, whole Whole) error {
	empty, err := EmptySingle(h, disk, config, p, 0)
	if err != nil {
		return err
	}
	defer empty.Close()
	whole.History = true
	whole.FrontBytes += whole.VersionBytes / versionsPerFrontByte
	backfill := &versionSweep{tree: &empty.tree, old: (*empty.partition.fronts.Load())[0], source: whole.Versions}
	err = build(disk, config, p, whole.Content, whole.FirstFile, backfill)
	if failed, ok := errors.AsType[sourceError](err); ok {
		return failed.error
	}
	return err
}
