package paged

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/logfile"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// Open opens a store at the last head in its journal. It calls no other node, and reads no page of leaves but those
// that the journal's epochs change. It computes the prefix root of every entry that a search reads, and the log's
// root from those. No leaf's hash covers the entry that added it, so that is what checks those entries.
//
// After ErrIncomplete, ErrFull, store.ErrDamaged or store.ErrDiverged, the caller goes on with Discard and Load.
func Open(h host.Host, config Config) (*Store, error) {
	inv, err := config.takeInventory(h)
	if err = cmp.Or(err, inv.damage); err != nil {
		return nil, err
	}
	if len(inv.lacking) > 0 || !inv.logTree {
		return nil, fmt.Errorf("%w: it lacks %d partitions", ErrIncomplete, len(inv.lacking))
	}
	s := &Store{host: h, config: config, recordsFrom: inv.recordsFrom, writing: host.NewSlots(h, 1, 2), rebuilding: host.NewSlots(h, 1, 2)}
	s.trimming, s.narrowings = host.NewSlots(h, 1, 2), inv.narrowings(&config.Share)
	unfinished := func(name string) bool {
		return strings.HasSuffix(name, checked.Unfinished) && journal.IsSegment(strings.TrimSuffix(name, checked.Unfinished))
	}
	if err := errors.Join(config.removePartitions(func(epoch.Partition) bool { return false }), removeFiles(config.Disk, unfinished)); err != nil {
		return nil, classify(err)
	}
	if s.journal, inv.span, err = config.openJournal(h, true); err != nil {
		return nil, classify(err)
	}
	s.life, s.end = context.WithCancelCause(context.Background())
	if err := s.fail(s.open(&inv.span)); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Store) open(held *span) (err error) {
	c := &confirmed{head: held.head()}
	if err := s.openLog(held.heads, &c.log); err != nil {
		return in(errLogTree, err)
	}
	pace := s.pace(sweepRate, func() float64 { return s.tree.Urgency() })
	config := tree.Config{
		Bits: s.config.Bits, Range: s.config.Bits.All(), Budget: s.config.heap(),
		TrailBytes: s.config.trailBytes(), Workers: max(s.config.Workers, 1),
		Pace: func(bytes int) error { s.purges.Step(); return pace(bytes) },
		Each: s.each, Follow: s.follow, Takes: takes, Supersede: supersede, Redact: redact,
	}
	if s.tree, err = tree.Open(s.host, s.config.diskOf, config); err != nil {
		return err
	}
	if err := s.replay(&c.log); err != nil {
		return err
	}
	for _, entry := range kt.SearchEntries(&c.log, c.head.Size(), s.config.Window) {
		if top := s.tree.Top(entry); top == nil || top.Root() != c.log.Entry(entry).PrefixRoot {
			return diverged("the leaves do not add up to entry %d", entry)
		}
	}
	s.opened, s.erasing, s.blanking = c.head, held.erasures, journal.Erasures{}
	s.confirmed.Store(c)
	return s.Err()
}

// each implements tree.Config.Each. A replay has no lookups to share the cores with.
func (s *Store) each(n, cores int, step func(int) error) error {
	if s.config.Scheduler == nil || s.confirmed.Load() == nil {
		return host.Each(s.host, n, min(cores, max(s.config.Workers, 1)), step)
	}
	return s.config.Scheduler.Apply(n, cores, step)
}

// openLog opens the log tree's file, extends it through the journal's heads, and reads its end into the heap.
func (s *Store) openLog(heads []*epoch.Head, log *logTree) (err error) {
	if s.log, err = logfile.Open(s.config.Disk, heads[0].Size()); err != nil {
		return err
	}
	sound := s.log.Root() == heads[0].Root
	for _, head := range heads[1:] {
		sound = sound && s.log.Extend(kt.LogEntry{Timestamp: head.Timestamp, PrefixRoot: head.Top().Root()}, head.Root)
	}
	size := s.log.Size()
	log.file = &logfile.Reader{Log: s.log, Failed: func(err error) { _ = s.fail(in(errLogTree, err)) }} // the reader asks Err
	log.first = size - min(size, s.Span())
	entries, err := s.log.Entries(kt.Position(log.first), size)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		log.append(entry)
	}
	if !sound || kt.LogRoot(log, size) != s.log.Root() {
		return checked.Damaged("its entries do not add up to the journal's heads")
	}
	return nil
}

// replay applies the journal's epochs that some partition lacks. No task sweeps yet, so it does that when it must.
func (s *Store) replay(log *logTree) error {
	for size := s.tree.Size(); size < log.size(); size = s.tree.Size() {
		feed, err := s.journal.Read(epoch.Cursor{Epochs: size, Heads: size}, s.config.Bits.All())
		if err != nil {
			return in(errJournal, err)
		}
		for i := range feed.Epochs {
			for err == nil && s.tree.Fullness() > 1 && s.tree.SweepIsDue() {
				err = s.tree.Sweep()
			}
			if err = cmp.Or(err, s.applyToTree(&feed.Epochs[i])); err != nil {
				return err
			}
			if err := s.settle(log, s.tree.Size()); err != nil {
				return err
			}
		}
	}
	return nil
}

// settle lets go of the entries that only heads before some size read, and lets that size reach the tree's files.
func (s *Store) settle(log kt.LogReader, size kt.Size) error {
	if size <= s.tree.Settled() {
		return nil
	}
	defer s.changed.Fire()
	entries := kt.SearchEntries(log, size, s.config.Window)
	if err := s.Err(); err != nil {
		return err
	}
	err := s.write(func() error { return s.tree.Settle(entries) })
	if errors.Is(err, tree.ErrNotKept) { // as when a partition's files are from a fork of the log
		return diverged("a partition lacks an entry that head %d reads", size)
	}
	return err
}
