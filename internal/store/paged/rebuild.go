package paged

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// buildTime is how long a step goes on starting partitions. Until it ends, their files take room and miss erasures.
const buildTime = 3 * time.Second

// replacement is one partition that is being built again.
type replacement struct {
	*tree.Replacement
	partition epoch.Partition
	note      note
}

// rebuild replaces at least the first of some partitions. It gives them a source's records, or with no source takes theirs away.
func (s *Store) rebuild(some []epoch.Partition, from Source) (err error) {
	if err := s.rebuilding.Take(s.life, host.Forever); err != nil {
		return err
	}
	defer s.rebuilding.Release()
	defer s.noteMirror()
	defer s.purges.Hold()()
	l := &loader{host: s.host, config: s.config, from: ownLeaves{from, s}, size: s.recordsFrom, mirrors: s.MirrorsHistory() && !s.config.Gathers}
	l.config.Share = *s.toggled(some...)
	all := make([]replacement, len(some))
	for i, p := range some {
		begun, size := s.tree.Replace(p, l.config.diskOf(p))
		all[i], l.size = replacement{Replacement: begun, partition: p}, max(l.size, size)
	}
	defer func() {
		for _, r := range all {
			err = cmp.Or(r.End(), err)
		}
	}()
	built, failure := s.buildSome(l, all)
	for _, r := range built {
		if err := s.commit(r); err != nil {
			return err
		}
	}
	return failure
}

// buildSome returns the replacements that it has built, even if the next has failed.
func (s *Store) buildSome(l *loader, all []replacement) (built []replacement, err error) {
	if err := s.await(func() bool { return s.tree.Settled() >= l.size }); err != nil {
		return nil, err
	}
	l.entries, l.tabled = kt.SearchEntries(s.Log(), l.size, s.config.Window), tree.TabledEntries(s.Log(), l.size, s.config.Window)
	for until := s.host.Uptime() + buildTime; len(built) == 0 || len(built) < len(all) && s.host.Uptime() < until; {
		r := all[len(built)]
		if err := s.needRoomFor(r.partition, &l.config); err != nil {
			return built, err
		}
		err := l.copyPartition(s.life, r.partition, func(config tree.Config, _ epoch.Partition, content tree.Content) error {
			return cmp.Or(r.Build(config, content), wire.Parse(content.Note(), &r.note))
		})
		if err != nil {
			return built, err
		}
		s.purges.Step()
		built = append(built, r)
	}
	return built, nil
}

// commit first waits until no read can be for an earlier size than the replacement's records. A reader looks at the share
// before and after it reads a record, so the partition leaves the share before its records go, and joins it after they have come.
func (s *Store) commit(r replacement) error {
	if err := s.await(func() bool { return s.tree.Settled() >= r.note.recordsAt }); err != nil {
		return err
	}
	before, after := s.Share(), s.toggled(r.partition)
	if !r.note.whole {
		s.held.Store(after)
	}
	err := r.Commit(func(entry kt.Position) tree.Follow {
		return func(to, encoded []byte, w *epoch.Write) ([]byte, error) {
			return follow(to, encoded, w, entry.Size() <= r.note.recordsAt)
		}
	})
	if err == nil {
		s.held.Store(after)
	} else if s.Err() == nil {
		s.held.Store(before)
	}
	return err
}

// ownLeaves is a Source whose shards have a store's own leaves, which signed heads have checked.
// Their records are another Source's, or if that is nil the store's own.
type ownLeaves struct {
	Source
	store *Store
}

func (o ownLeaves) shards(ctx context.Context, p epoch.Partition) func(*shardsRequest) (shardCopies, error) {
	s := o.store
	if o.Source == nil {
		return func(q *shardsRequest) (shardCopies, error) {
			own, err := s.lend(q.first, q)
			return shardCopies{own}, err
		}
	}
	fetch := o.Source.shards(ctx, p)
	return func(q *shardsRequest) (shardCopies, error) {
		copies, err := fetch(q)
		for i := 0; i < len(copies) && err == nil; i++ {
			var own shardCopy
			own, err = s.lend(q.first+epoch.Partition(i), &shardsRequest{size: q.size})
			copies[i].leaves = own.leaves
		}
		return copies, err
	}
}

// wholeWeight is about how many times as large a partition is with its records and history.
const wholeWeight = 6

// needRoomFor leaves a folder its spare room beside a partition's replacement, so that building that does not close the store.
// One that frees room in the same folder may use the spare.
func (s *Store) needRoomFor(p epoch.Partition, next *Config) error {
	e := s.tree.Extent(p)
	needed := e.DiskBytes - e.FrontBytes
	if held := s.Share().Partitions; next.Share.HasAll(p) && len(held) > 0 {
		needed = s.tree.Extent(held[0]).DiskBytes
	} else if next.Share.HasAll(p) {
		needed = wholeWeight * (e.DiskBytes - e.HistoryBytes)
	}
	disk := next.diskOf(p)
	free, err := disk.Free()
	if err != nil || free > needed+mostSpare {
		return err
	}
	files, err := folderBytes(disk)
	if next.Share.HasAll(p) || disk != next.Disk {
		needed += spare(files)
	}
	if err == nil && free < needed {
		return fmt.Errorf("the disk has %d MiB free, and partition %d needs %d", free>>20, p, needed>>20+1)
	}
	return err
}
