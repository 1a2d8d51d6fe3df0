package store

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"syscall"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/logfile"
)

// Open opens the store in a folder, or starts an empty one if the folder has none of its files.
// It reads the journal but not the partitions, so it takes time in proportion to the budget.
func Open(h host.Host, disk host.Disk, config Config) (*Store, error) {
	return openFolder(h, disk, config, false)
}

// OpenToReshard is Open, but it also takes a store of other partitions than the configuration's, if that has any.
func OpenToReshard(h host.Host, disk host.Disk, config Config) (*Store, error) {
	return openFolder(h, disk, config, true)
}

func openFolder(h host.Host, disk host.Disk, config Config, anyRange bool) (*Store, error) {
	names, err := tidy(disk)
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		if err := writeManifest(disk, config); err != nil {
			return nil, err
		}
	} else if !slices.Contains(names, manifestFile) {
		return nil, errUnfinished
	}
	m, err := readManifest(disk)
	if err != nil {
		return nil, err
	}
	if names, err = convertAll(h, disk, config, names); err != nil {
		return nil, err
	}
	refusal, held := m.refuses(config, names), config
	held.Bits, held.Range = m.bits, m.held
	if anyRange && m.bits == config.Bits && m.held.Len() > 0 {
		refusal = nil
	}
	s, err := load(h, disk, held, names, refusal == nil)
	switch {
	case err != nil:
		return nil, cmp.Or(refusal, orMakeRoom(err, m.held.Span(rangeOfFiles(m.bits, names)), config.Range))
	case s.journaled.Len() > 0 && !m.held.Covers(s.journaled):
		if err := errors.Join(s.narrow(), s.Close()); err != nil {
			return nil, err
		}
		return openFolder(h, disk, config, anyRange)
	case refusal != nil:
		return nil, errors.Join(refusal, s.Close())
	}
	if s.reopened = s.Head() != nil; s.reopened {
		s.dateJournal()
	}
	s.publish(m.held, config.Range)
	if _, err := s.notePresent(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// refuses says why a folder is not the store that is wanted, if it is not.
func (m manifest) refuses(config Config, names []string) error {
	if m != (manifest{config.Bits, config.Range}) {
		return diverged("the folder holds %d partitions of %d, from number %d on, which is not this replica's share",
			m.held.Len(), m.bits.All().Len(), m.held.First)
	}
	for p := range config.Bits.All().End {
		if !config.Range.Contains(p) && len(PartitionFiles(p, names)) > 0 {
			return diverged("the folder also has files of partition %d, from a re-cut", p)
		}
	}
	return nil
}

// narrow takes partitions that were given up out of the journal, where no erasure would reach their values.
func (s *Store) narrow() (err error) {
	if s.Head() != nil {
		err = s.log.Flush()
	}
	if err == nil {
		err = s.journal.Narrow(s.config.Range)
	}
	if errors.Is(err, syscall.ENOSPC) { // a salvage waits for room, and lends its files meanwhile
		return diverged("the journal has partitions that were given up, and the disk has no room to rewrite it")
	}
	return err
}

var errUnfinished = checked.Damaged("the file %q is missing, as after a copy that did not finish", manifestFile)

// tidy removes what a crash left half written, and lists the rest. It syncs the folder, since a
// process that crashed may have left names that a power cut would still undo.
func tidy(disk host.Disk) ([]string, error) {
	names, err := ownFiles(disk)
	if err != nil {
		return nil, err
	}
	litter := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isUnfinished(name) })
	return slices.DeleteFunc(names, isUnfinished), remove(disk, litter...)
}

// load opens the files and replays the journal. Unless writable, it changes nothing on disk.
func load(h host.Host, disk host.Disk, config Config, names []string, writable bool) (*Store, error) {
	s, err := newStore(h, disk, config, names, writable)
	if err != nil {
		return nil, err
	}
	if err := s.recover(names, writable); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// newStore opens the journal, and reads nothing.
func newStore(h host.Host, disk host.Disk, config Config, names []string, writable bool) (*Store, error) {
	j, err := journal.Open(h, firstVolume(disk), names)
	if err != nil {
		return nil, err
	}
	s := &Store{
		shelf: shelf{host: h, disk: disk, config: config.withDefaults(), readOnly: !writable}, journal: j, erasing: journal.Erasures{},
		withheld: map[epoch.Partition][]epoch.LabelHash{},
		saving:   host.NewSlots(h, 1, math.MaxInt), naming: host.NewSlots(h, 1, math.MaxInt), writing: host.NewSlots(h, 1, math.MaxInt),
		feeding: host.NewSlots(h, 1, math.MaxInt),
	}
	s.tip.Store(&tip{})
	return s, nil
}

func (s *Store) recover(names []string, writable bool) (err error) {
	if err := s.openPartitions(names); err != nil {
		return err
	}
	s.publish(s.config.Range, s.config.Range)
	s.log, err = logfile.Open(s.disk, s.journal.Rotated())
	if err != nil {
		return err
	}
	s.reader.Log, s.reader.Failed = s.log, func(err error) { _ = s.fail(err) } // for Err to report
	err = s.journal.Replay(writable, journal.Replayer{Epoch: s.replayEpoch, Head: func(head *epoch.Head) error {
		if s.tip.Load().last == nil {
			s.tip.Store(&tip{last: &head.Header})
		}
		if err := s.acceptHead(head); err != nil || !writable {
			return err
		}
		return s.shrink(head.Size())
	}})
	// What the journal holds was once accepted, so if it no longer fits, some file is not what it was.
	if errors.Is(err, ErrForked) || errors.Is(err, ErrDiverged) {
		return checked.Damaged("the journal does not fit the other files: %v", err)
	} else if err != nil {
		return err
	}
	if size := s.Cursor().Heads; s.newestSave() > size || size == 0 && slices.Contains(names, LogFile) {
		return checked.Damaged("the journal ends before the other files")
	} else if !writable {
		return nil
	}
	return s.removeLitter(s.partitions...)
}

// replayEpoch takes an epoch of any range. A partition that it lacks must have it in its files, or the head will differ.
func (s *Store) replayEpoch(e *epoch.Epoch) error {
	for _, c := range s.partitions {
		if !e.Range.Contains(c.partition) {
			c.joined = e.Position.Size()
		}
	}
	return s.applyEpoch(e)
}
