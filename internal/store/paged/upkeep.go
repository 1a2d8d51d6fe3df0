package paged

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/kt"
)

const (
	// lag is how many of the latest heads can be read, if they came within a segmentLife.
	lag = 4
	// The journal starts a new segment after segmentLife, or sooner at segmentBytes. A closed one can be blanked or dropped.
	segmentLife  = 5 * time.Second
	segmentBytes = 32 << 20

	sweepRate = 128 << 20 // bytes a second, while the heap has room
	scrubRate = 1 << 20   // likewise. A scrub hashes what it reads, at about a fortieth of a core.
	scrubRest = 10 * time.Second
)

// Run records epochs, sweeps, takes erased values off the disk, scrubs, backfills and takes up new shares. It returns when ctx ends, which ends the
// store's use too, or with the store's failure.
func (s *Store) Run(ctx context.Context) error {
	tasks := []func() error{s.keepRecording, s.keepTrimming, s.keepPurging, s.keepSweeping, s.saveAtSeal, s.warmAtSeal, s.keepScrubbing, s.keepHistory, s.keepShare, func() error {
		_ = s.host.Wait(ctx, s.life.Done(), host.Forever) // either way, the store's use has ended
		return store.ErrClosed
	}}
	err := host.Each(s.host, len(tasks), len(tasks), func(i int) error { return s.fail(tasks[i]()) })
	return cmp.Or(ctx.Err(), err)
}

// keepRecording is the only writer of the journal and the log tree's file. It settles only what the journal has
// durably, so no partition's files are ever ahead of the journal.
func (s *Store) keepRecording() error {
	recorded := s.opened
	var aged, aging kt.Size // what was recorded when the segment before this one began, and when this one did
	for due := s.host.Uptime() + segmentLife; ; {
		err := s.changed.Until(s.life, s.host, max(due-s.host.Uptime(), 0), func() bool { return len(s.backlog()) > 0 || !s.isClosedTo(s.hurriedSize()) })
		if err != nil && !errors.Is(err, host.ErrTimeout) {
			return err
		}
		hurried := s.hurriedSize() // read first, so that the backlog reaches it
		if backlog := s.backlog(); len(backlog) > 0 {
			if err := s.record(backlog); err != nil {
				return err
			}
			recorded = backlog[len(backlog)-1].head
		}
		size, old := recorded.Size(), s.host.Uptime() >= due
		if old {
			aged, aging, due = aging, size, s.host.Uptime()+segmentLife
		}
		if old || s.rotated < hurried || s.journal.TailBytes() > segmentBytes {
			if err := s.rotate(recorded); err != nil {
				return err
			}
		}
		// A log that has stopped is settled to its end, so that an erasure in its last epoch reaches the files.
		if err := s.settle(s.Log(), max(aged, hurried, size-min(size, lag-1))); err != nil {
			return err
		}
	}
}

func (s *Store) record(backlog []signedEpoch) error {
	for _, next := range backlog {
		// Open takes each entry from its head's states, which the signature does not cover.
		if !s.log.Extend(kt.LogEntry{Timestamp: next.head.Timestamp, PrefixRoot: next.head.Top().Root()}, next.head.Root) {
			return diverged("the states of head %d do not add up to its root", next.head.Size())
		}
		if err := s.journal.Append(next.epoch); err != nil {
			return err
		}
		if err := s.journal.Append(next.head); err != nil {
			return err
		}
		noteErasures(s.erasing, next.epoch)
	}
	if err := s.journal.Sync(); err != nil {
		return err
	}
	s.mu.Lock()
	s.unrecorded = slices.Clone(s.unrecorded[len(backlog):])
	s.mu.Unlock()
	s.changed.Fire()
	return nil
}

// rotate closes the journal's last segment, which ends with a head, and hands its erasures to trim.
func (s *Store) rotate(head *epoch.Head) error {
	if s.rotated == head.Size() { // which no other task changes
		return nil
	}
	if err := s.log.Flush(); err != nil {
		return err
	}
	if s.journal.Rotated() < head.Size() {
		if err := s.journal.Rotate(head); err != nil {
			return err
		}
	}
	defer s.changed.Fire()
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.Copy(s.blanking, s.erasing) // a later erasure of a label covers an earlier
	s.erasing, s.rotated = journal.Erasures{}, head.Size()
	return nil
}

func (s *Store) keepTrimming() error {
	for host.Sleep(s.life, s.host, time.Second) == nil {
		if err := s.trim(); err != nil {
			return err
		}
	}
	return s.Err()
}

// trim drops the segments that no partition needs, and takes erased values and dropped partitions out of the others.
// If a crash cuts that short, the journal still has the erasure, since it follows the values.
func (s *Store) trim() (err error) {
	if err := s.trimming.Take(s.life, host.Forever); err != nil {
		return err
	}
	defer s.trimming.Release()
	defer func() { err = cmp.Or(s.fail(err), s.Err()) }() // so that no later call takes the work of one that failed for done
	s.mu.Lock()
	erasures, narrowings, rotated := s.blanking, s.takeNarrowings(), s.rotated
	s.blanking = journal.Erasures{}
	s.mu.Unlock()
	for end, bytes := s.journal.Stale(0); bytes > 0 && end <= min(rotated, s.tree.Saved()); end, bytes = s.journal.Stale(0) {
		if err := s.journal.DropFirst(); err != nil {
			return err
		}
	}
	for _, n := range narrowings {
		if err := s.journal.KeepShare(n.share, n.size); err != nil {
			return in(errJournal, err)
		}
	}
	if len(erasures) == 0 {
		return nil
	}
	return in(errJournal, s.journal.Blank(erasures, rotated))
}

func (s *Store) keepSweeping() error { return s.tree.Run(s.life) }

// saveAtSeal lets the journal's last epochs go. An erasure in a sealed log comes in no epoch, so nothing would blank them.
func (s *Store) saveAtSeal() error {
	if err := s.changed.Until(s.life, s.host, host.Forever, func() bool { return s.Head().Final && s.tree.Settled() == s.Head().Size() }); err != nil {
		return err
	}
	return s.tree.Save()
}

// pace returns a checked.Pace that holds some work to a rate, in bytes a second, and lets requests go first between its steps.
// Its rests shorten as the work's urgency rises from 0, and end at 1.
func (s *Store) pace(rate time.Duration, urgency func() float64) checked.Pace {
	step := s.config.steps(func() bool { return urgency() == 1 })
	return func(bytes int) error {
		if step(); bytes == 0 {
			return nil
		}
		if rested := int(float64(bytes) * (1 - urgency())); rested > 0 {
			return s.rest(time.Duration(rested) * time.Second / rate)
		}
		return s.Err()
	}
}

// steps returns a function that gives way to requests once in each slice of time.
func (c *Config) steps(urgent func() bool) (step func()) {
	if c.Scheduler == nil {
		return func() {}
	}
	return c.Scheduler.Steps(urgent)
}

func never() bool { return false }

func (s *Store) rest(d time.Duration) error { return s.fail(host.Sleep(s.life, s.host, d)) }

// keepScrubbing finds damage where nobody reads. It starts at a partition that varies, so that restarts starve none.
func (s *Store) keepScrubbing() error {
	s.warm()
	pace := s.pace(scrubRate, func() float64 { return 0 })
	partitions := s.config.Bits.All().Len()
	for turn := store.ScrubStart(s.host, s.opened); ; turn++ {
		err := s.rest(scrubRest)
		switch p := turn % (partitions + 1); {
		case err != nil:
		case p < partitions:
			err = s.tree.Check(epoch.Partition(p), pace)
		default:
			err = s.scrubLog(pace)
		}
		if err != nil {
			return err
		}
	}
}

func (s *Store) scrubLog(pace checked.Pace) error {
	size, _ := s.journal.Span()
	root, err := s.log.Verify(size, pace)
	if err == nil && root != kt.LogRoot(s.Log(), size) {
		err = checked.Damaged("its entries do not add up to head %d", size)
	}
	return cmp.Or(in(errLogTree, err), in(errJournal, s.journal.Scrub(pace)))
}
