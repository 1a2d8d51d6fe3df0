package store

import (
	"errors"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/logfile"
)

// OpenSurvivor opens a store that no process has open, and checks its log tree against its last head.
// That head's signature is the caller's to check. A damaged partition spoils no other: Verify reports it.
// Damaged parts of the log tree and the journal are read from the spares, which are other folders of the same log.
func OpenSurvivor(h host.Host, disk host.Disk, workers int, spares ...host.Disk) (*Survivor, error) {
	names, m, err := listStore(disk)
	if err != nil {
		return nil, err
	}
	v, err := openSurvivor(h, disk, names, Config{Bits: m.bits, Range: m.held, Workers: workers}, spares)
	if err == nil && v.hiddenEnd != nil {
		return nil, errors.Join(v.hiddenEnd, v.Close())
	}
	return v, err
}

// SalvageSurvivor is OpenSurvivor for a log with some partition bits. It also opens a store whose journal may have gone on:
// see Survivor.HiddenEnd. If the list of its partitions is damaged, it takes those that have files or are in the journal's last epoch.
// The journal's heads then check each.
func SalvageSurvivor(h host.Host, disk host.Disk, bits epoch.Bits, workers int, spares ...host.Disk) (*Survivor, error) {
	names, m, err := listStore(disk)
	if errors.Is(err, ErrDamaged) && slices.Contains(names, manifestFile) {
		followed, errJournal := lastFollowed(h, disk, names)
		if errJournal != nil {
			return nil, errors.Join(err, errJournal)
		}
		if m = (manifest{bits, spanOfFiles(names, bits).Span(followed)}); m.held.Len() > 0 && bits.All().Covers(m.held) {
			err = nil
		}
	}
	if err != nil {
		return nil, err
	}
	return openSurvivor(h, disk, names, Config{Bits: m.bits, Range: m.held, Workers: workers}, spares)
}

// lastFollowed returns the partitions of the last epoch that can be read in a folder's journal. In a young store they have no files yet.
func lastFollowed(h host.Host, disk host.Disk, names []string) (followed epoch.Range, err error) {
	remains, err := journal.OpenRemains(h, firstVolume(disk), names)
	if err != nil {
		return followed, err
	}
	if remains.Last != nil {
		followed = remains.Last.Range
	}
	return followed, remains.Close()
}

// spanOfFiles returns the least range of all the partitions that are among a folder's files, which are in order.
func spanOfFiles(names []string, bits epoch.Bits) (span epoch.Range) {
	for p := range bits.All().End {
		if _, found := slices.BinarySearch(names, PartitionFile(p)); found && span.Len() == 0 {
			span = p.Range()
		} else if found {
			span.End = p + 1
		}
	}
	return span
}

func openSurvivor(h host.Host, disk host.Disk, names []string, config Config, spares []host.Disk) (*Survivor, error) {
	if err := needsOfScratch(disk).check(scratchRoom()); err != nil {
		return nil, err
	}
	s, err := newStore(h, disk, config, names, false)
	if err != nil {
		return nil, err
	}
	v := &Survivor{store: s, scratch: host.NewScratch(), lost: map[epoch.Partition]error{}, replaced: map[string]epoch.Publication{}}
	others := &folders{host: h, disks: append([]host.Disk{disk}, spares...)}
	defer others.close()
	if err := v.load(names, others); err != nil {
		return nil, errors.Join(err, v.Close())
	}
	return v, nil
}

func (v *Survivor) load(names []string, all *folders) error {
	if err := v.openPartitions(names); err != nil {
		return err
	}
	if err := v.openLog(all); err != nil {
		return err
	}
	switch s, err := v.store, v.replay(all); {
	case errors.Is(err, ErrForked), errors.Is(err, ErrDiverged):
		return checked.Damaged("the journal does not fit the other files: %v", err)
	case err != nil:
		return err
	case s.Head() == nil:
		return errors.New("the replica never had a head, or has lost its journal")
	case s.newestSave() > s.Head().Size(), s.log.Size() != s.Head().Size():
		return checked.Damaged("the journal ends before the other files")
	}
	return nil
}

func (v *Survivor) openPartitions(names []string) (failure error) {
	s := v.store
	opened, errs := make([]*content, s.config.Range.Len()), make([]error, s.config.Range.Len())
	failure = host.Each(s.host, len(opened), s.config.Workers, func(i int) error {
		opened[i], errs[i] = s.openContent(s.config.Range.First+epoch.Partition(i), names)
		return nil
	})
	for i, err := range errs {
		switch {
		case err == nil:
			s.partitions = append(s.partitions, opened[i])
		case errors.Is(err, ErrDamaged):
			v.lost[s.config.Range.First+epoch.Partition(i)] = err
		default:
			failure = err
		}
	}
	s.publish(s.config.Range, s.config.Range)
	return failure
}

// lose gives up each partition for which damage returns an error.
func (v *Survivor) lose(damage func(*content) error) {
	s, before := v.store, len(v.lost)
	s.partitions = slices.DeleteFunc(s.partitions, func(c *content) bool {
		err := damage(c)
		if err != nil {
			v.lost[c.partition] = err
			c.close()
		}
		return err != nil
	})
	if len(v.lost) > before {
		s.publish(s.config.Range, s.config.Range)
	}
}

// openLog reads the log tree up to the journal's last segment. The replay compares its root with a head's.
func (v *Survivor) openLog(all *folders) (err error) {
	s, size := v.store, v.store.journal.Rotated()
	if s.log, err = logfile.Open(s.disk, size); err == nil {
		if _, err = s.log.Verify(size, checked.Unpaced); err != nil {
			err, s.log = errors.Join(err, s.log.Close()), nil
		}
	}
	if errors.Is(err, ErrDamaged) {
		s.log, err = all.rebuildLog(v.scratch, size, err)
	}
	s.reader.Log, s.reader.Failed = s.log, func(err error) { _ = s.fail(err) } // for Err to report
	return err
}

// replay applies each epoch only once its head has come, so that it knows the last one if that has none.
func (v *Survivor) replay(all *folders) error {
	var pending *epoch.Epoch
	replayer := journal.Replayer{
		Epoch: func(e *epoch.Epoch) error { pending = e; return nil },
		Head: func(head *epoch.Head) error {
			defer func() { pending = nil }()
			return v.advance(pending, head)
		},
	}
	err := v.store.journal.Replay(false, replayer)
	if errors.Is(err, ErrDamaged) {
		damage := err
		pending = nil
		if err = all.replayAfter(v.store.Cursor().Heads, v.Range(), replayer, damage); err == nil && !all.journals[0].EndsSoundly() {
			v.hiddenEnd = damage
		}
	}
	if err != nil || pending == nil || v.Head() == nil {
		return err
	}
	v.lose(func(c *content) error { return v.notePublications(c, pending) })
	return v.apply(pending)
}

// advance takes a head and its epoch. The journal's first head comes with none.
func (v *Survivor) advance(e *epoch.Epoch, head *epoch.Head) error {
	if e == nil {
		v.store.tip.Store(&tip{last: &head.Header})
	} else if err := v.apply(e); err != nil {
		return err
	}
	v.lose(func(c *content) error {
		if int(c.partition) < len(head.States) && c.differs(head) {
			return checked.Damaged("partition %d differs from head %d, so one of its files or part of the journal is lost", c.partition, head.Size())
		}
		return nil
	})
	return v.store.acceptHead(head)
}

func (v *Survivor) apply(e *epoch.Epoch) error {
	s := v.store
	if err := s.admit(e); err != nil {
		return err
	}
	_ = s.applySlices(e) // each partition keeps its own failure
	v.lose(func(c *content) error { return c.failure })
	s.tip.Store(&tip{last: new(e.Header), head: s.Head()})
	return nil
}

// notePublications keeps those that an epoch with no head is about to replace in a partition.
func (v *Survivor) notePublications(c *content, e *epoch.Epoch) error {
	if !e.Range.Contains(c.partition) {
		return nil
	}
	for _, w := range e.Slices[c.partition-e.Range.First].Writes {
		if w.Published.IsZero() {
			continue
		}
		var r Record
		err := r.load(v.store, c, w.Hash, v.Head().Size())
		v.replaced[string(w.Label)], _ = r.Published()
		if r.Release(); err != nil {
			return err
		}
	}
	return nil
}
