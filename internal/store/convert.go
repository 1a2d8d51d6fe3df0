package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/legacy"
	"keyferry.example/keyferry/internal/store/tree"
)

// A conversion replaces the partition files of releases up to 0.5.0. The journal and the log tree stay as they are.
// Whenever it stops, each partition is whole in one form or the other, as of the same size and with the same state:
//
//  1. The folder's manifest takes a format that those releases refuse. They would take a converted partition for an empty one.
//  2. A partition's new files are written on the stage, read back, and required to add up to the state in the old ones.
//  3. The rename of the partition's own manifest commits them. Only then are the old files removed.

// Convert does the conversion that Open would, for a replica whose log goes on meanwhile. That can take longer than
// journals reach back, so it has the other holders of the partitions keep theirs. It tells progress of each partition.
func Convert(ctx context.Context, h host.Host, disk host.Disk, config Config, from Sources, progress func(done, all int)) error {
	names, err := ownFiles(disk)
	if err != nil || !slices.ContainsFunc(names, isLegacy) {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for _, peer := range from.Replicas {
		if peer.Partitions.Overlap(config.Range).Len() > 0 {
			Donors{Host: h, Net: from.Net}.pin(ctx, peer.Name)
		}
	}
	if names, err = tidy(disk); err != nil {
		return err
	}
	return (&conversion{h, disk, config.withDefaults(), progress}).run(ctx, names)
}

// convertAll converts a tidy folder that has some files, and lists it again. A partition whose old files are damaged stays as it is.
func convertAll(h host.Host, disk host.Disk, config Config, names []string) ([]string, error) {
	if err := (&conversion{h, disk, config.withDefaults(), func(int, int) {}}).run(context.Background(), names); err != nil {
		return nil, err
	}
	return ownFiles(disk)
}

type conversion struct {
	host     host.Host
	disk     host.Disk
	config   Config
	progress func(done, all int)
}

func isLegacy(name string) bool {
	_, ok := legacy.PartitionOf(name)
	return ok
}

// isUnconverted reports whether the files that count for a partition, among some names in order, are an earlier release's.
func isUnconverted(p epoch.Partition, names []string) bool {
	_, converted := slices.BinarySearch(names, PartitionFile(p))
	return !converted && len(legacy.Files(p, names)) > 0
}

func (c *conversion) run(ctx context.Context, names []string) error {
	m, earlier, err := readAnyManifest(c.disk)
	switch {
	case errors.Is(err, ErrDamaged), errors.Is(err, fs.ErrNotExist): // no release takes this folder for a store
	case err != nil || m.bits != c.config.Bits: // the caller refuses another log's folder
		return err
	}
	if names, err = c.removeLitter(names, earlier); err != nil {
		return err
	}
	pending, workers, err := c.plan(m.held, earlier, names)
	if err == nil && earlier {
		err = writeManifest(c.disk, Config{Bits: m.bits, Range: m.held})
	}
	if err != nil || len(pending) == 0 {
		return err
	}
	var done atomic.Int64
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	_ = host.Each(c.host, len(pending), workers, func(i int) error { // the first failure is the cause
		if ctx.Err() == nil {
			c.progress(int(done.Load()), len(pending))
			if err := c.convert(pending[i], names); err != nil && !errors.Is(err, ErrDamaged) {
				fail(fmt.Errorf("converting partition %d: %w", pending[i], err))
			}
			done.Add(1)
		}
		return nil
	})
	return context.Cause(ctx)
}

// conversionLitter returns the files that do not count, of those partitions that have some in both forms. The old ones count until
// the new have their manifest. They also count if an earlier release was the last to write the folder's manifest.
func conversionLitter(names []string, earlier bool) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		p, isNew := tree.PartitionOf(name)
		if !isNew {
			p, _ = legacy.PartitionOf(name)
		}
		keepsOld := isUnconverted(p, names) || earlier && len(legacy.Files(p, names)) > 0
		if keepsOld {
			return !isNew
		}
		return !isLegacy(name)
	})
}

// removeLitter gives back the room that an interrupted conversion has taken.
func (c *conversion) removeLitter(names []string, earlier bool) ([]string, error) {
	litter := conversionLitter(names, earlier)
	if len(litter) == 0 {
		return names, nil
	}
	if err := remove(c.disk, litter...); err != nil {
		return nil, err
	}
	return ownFiles(c.disk)
}

// conversionMemory is about the heap that writing or checking one full shard takes.
const conversionMemory = 256 << 20

// plan returns the partitions to convert, and how many of them fit the cores, the memory and the disk at once.
func (c *conversion) plan(held epoch.Range, earlier bool, names []string) (pending []epoch.Partition, workers int, _ error) {
	needs, err := needsToConvert(c.disk, manifest{c.config.Bits, held}, earlier, names)
	if err != nil || needs.growth == 0 {
		return nil, 0, err
	}
	free, err := c.disk.Free()
	fit := min(int64(c.config.Workers), c.config.Budget/conversionMemory, (free-needs.growth)/max(needs.passing, 1))
	return slices.Sorted(maps.Keys(needs.lengths)), int(max(fit, 1)), cmp.Or(err, needs.check(free))
}

func (c *conversion) convert(p epoch.Partition, names []string) error {
	return withLegacy(c.disk, c.config.Bits, p, names, func(from *PartitionSource) error {
		_, err := writePartition(c.host, c.disk, c.config.Bits, p, *from)
		return err
	})
}

// withLegacy has write make new files from a partition's old ones, and check them.
//
// It reports ErrDamaged only if the old files fail a checksum. Otherwise the fault is in this code or this machine,
// and a repair would hide it until the last cell had been upgraded.
func withLegacy(disk host.Disk, bits epoch.Bits, p epoch.Partition, names []string, write func(*PartitionSource) error) error {
	old, err := legacy.Open(disk, bits, p, names)
	if err != nil {
		return err
	}
	defer old.Close()
	census := old.State.Census
	failure := write(&PartitionSource{
		Size: old.Size, Leaves: old.LeafCount, Labels: int(census.Labels), Versions: int(census.Versions), ValueBytes: old.LabelBytes / 2,
		NextLeaf: old.Leaves().Next, NextLabel: old.Labels().Next, Want: &old.State,
	})
	if failure == nil || isDiskError(failure) {
		return failure
	}
	if err := old.Scrub(); err != nil {
		return err
	}
	return fmt.Errorf("%s is left as it was, since its copy in the new format failed its check (%s): upgrade no other cell, and report this", legacy.File(p, 0), failure.Error())
}

// openUnconverted opens a partition that still has an earlier release's files. A shelf that may change nothing converts them in
// the system's temporary folder. Any other meets them only if a conversion has found them damaged.
func (s *shelf) openUnconverted(p epoch.Partition, names []string) (c *content, err error) {
	if !s.readOnly {
		return nil, checked.Damaged("the files that an earlier release wrote for partition %d fail a checksum", p)
	}
	scratch := host.NewScratch()
	err = withLegacy(s.disk, s.config.Bits, p, names, func(from *PartitionSource) error {
		_, err := writePartition(s.host, scratch, s.config.Bits, p, *from)
		return err
	})
	if err == nil {
		c, err = (&shelf{host: s.host, disk: scratch, config: s.config}).openContent(p, []string{PartitionFile(p)})
	}
	if err != nil {
		scratch.Close()
		return nil, fmt.Errorf("converting partition %d of an earlier release under TMPDIR: %w", p, err)
	}
	c.scratch = scratch
	return c, nil
}
