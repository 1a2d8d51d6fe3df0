package paged

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

var treeReaders = sync.Pool{New: func() any { return new(tree.Reader) }}

// readEarlier fails with ErrNotHeld if a partition lacks the history that is read.
func (s *Store) readEarlier(read func(*tree.Reader) error) error {
	r := treeReaders.Get().(*tree.Reader)
	r.Reset(s.tree)
	r.Prefetched = true
	err := read(r)
	r.Reset(nil)
	if treeReaders.Put(r); errors.Is(err, tree.ErrNotKept) {
		return ErrNotHeld
	}
	return refusal(err)
}

// Paths implements cell.Holdings, for confirmed entries.
func (s *Store) Paths(key *kt.SearchKey, entries []kt.Position, paths []kt.Path) error {
	return s.readEarlier(func(r *tree.Reader) error { return r.Paths(key, entries, paths) })
}

// Roots implements cell.Holdings, for confirmed entries.
func (s *Store) Roots(p epoch.Partition, entries []kt.Position, visit func(i int, root epoch.Root)) error {
	return s.readEarlier(func(r *tree.Reader) error { return r.Roots(p, entries, visit) })
}

// PrefetchPaths implements cell.Prefetcher.
func (s *Store) PrefetchPaths(key *kt.SearchKey, entries []kt.Position) {
	s.tree.PrefetchPaths(key, entries)
}

// PrefetchRoots implements cell.Prefetcher.
func (s *Store) PrefetchRoots(p epoch.Partition, entries []kt.Position) {
	s.tree.PrefetchRoots(p, entries)
}

// Level implements cell.LevelHoldings, for confirmed entries.
func (s *Store) Level(p epoch.Partition, entry kt.Position, nodes []kt.Hash) error {
	return s.readEarlier(func(r *tree.Reader) error { return r.Level(p, entry, nodes) })
}

// HasHistory reports whether Paths and Roots serve every entry of a partition, and not only those that searches read.
func (s *Store) HasHistory(p epoch.Partition) bool { return s.tree.HasHistory(p) }

// MirrorsHistory reports whether HasHistory holds for every partition.
func (s *Store) MirrorsHistory() bool { return s.mirrors.Load() }

// mirroredLeafBytes is about the disk that a leaf takes with its history.
const mirroredLeafBytes = 240

// keepsMirror decides whether a folder with files of so many bytes has room for the history of partitions outside the
// share. That history only saves calls, so it gives way long before the disk is full.
func keepsMirror(held, free int64) bool { return free >= held/2 }

// startsMirror decides whether to build that history for a log of so many versions. It leaves room for the share's
// records and for another log, so that the history is not dropped again at once.
func startsMirror(versions uint64, free int64) bool {
	foreseen := 2 * int64(versions) * mirroredLeafBytes
	return keepsMirror(foreseen, free-foreseen)
}

func (c *Config) mirrorDisk() host.Disk { return cmp.Or(c.Mirror, c.Disk) }

// planHistory decides what the partitions that are built at a head keep of earlier entries.
func (l *loader) planHistory(log kt.LogReader, head *epoch.Head) error {
	free, err := l.config.mirrorDisk().Free()
	l.tabled, l.mirrors = tree.TabledEntries(log, head.Size(), l.config.Window), !l.config.Gathers && startsMirror(head.Census().Versions, free)
	return err
}

const historyPause = 5 * time.Second

func (s *Store) noteMirror() {
	mirrors := true
	for p := range s.config.Bits.All().End {
		mirrors = mirrors && s.HasHistory(p)
	}
	s.mirrors.Store(mirrors)
}

// keepHistory keeps the tables current, and drops the history of partitions outside the share while the disk is short.
func (s *Store) keepHistory() error {
	s.noteMirror()
	for {
		if err := s.tree.Tabulate(tree.TabledEntries(s.Log(), s.Head().Size(), s.config.Window)); err != nil {
			return err
		}
		if err := errors.Join(s.shrinkMirror(), s.rest(historyPause)); err != nil {
			return err
		}
	}
}

func (s *Store) shrinkMirror() error {
	if s.rebuilding.Take(s.life, 0) != nil {
		return nil //nolint:nilerr // the next round looks again
	}
	defer s.rebuilding.Release()
	config := s.currentConfig()
	for disk := config.mirrorDisk(); s.tree.Size() >= s.tree.Settled(); {
		var held int64
		var mirrored []epoch.Partition
		for p := range s.config.Bits.All().End {
			e := s.tree.Extent(p)
			if config.diskOf(p) == disk {
				held += e.DiskBytes
			}
			if e.HistoryBytes > 0 && !config.Share.HasAll(p) {
				mirrored = append(mirrored, p)
			}
		}
		free, err := disk.Free()
		if err != nil || len(mirrored) == 0 || keepsMirror(held, free) {
			return err
		}
		s.mirrors.Store(false)
		if err := s.tree.DropHistory(mirrored[0]); err != nil {
			return err
		}
	}
	return nil
}
