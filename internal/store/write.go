package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// Apply applies the next epoch, which should be for FeedRange. It keeps nothing of e.
// If sweeping has fallen behind, it first does enough of that to come within the budget.
func (s *Store) Apply(e *epoch.Epoch) error {
	if err := s.admit(e); err != nil {
		return err
	}
	if err := s.saveEach(context.Background(), s.overdue); err != nil {
		return err
	}
	return s.exclusively(func() error {
		if !e.Range.Covers(s.holding.Load().attachedRange()) {
			return ErrNarrow
		}
		if s.journal.TailBytes() >= s.segmentBytes() {
			if err := s.rotate(); err != nil {
				return s.fail(err)
			}
		}
		// The journal comes second, so that it holds no epoch that would fail again on replay.
		if err := s.applyEpoch(e); err != nil {
			return s.fail(err)
		}
		return s.fail(s.journal.Append(e))
	})
}

// GiveWay waits, for at most some time, while an epoch is being applied or synced. A head waits for those, so work that nothing
// waits for should call it between its steps. That would otherwise take the processor whenever the epoch waits for the disk.
// It takes no place in the writer's queue, where the epoch's sync would then wait for it.
func (s *Store) GiveWay(ctx context.Context, limit time.Duration) {
	_ = s.written.Until(ctx, s.host, limit, func() bool { return s.writers.Load() == 0 }) // either way, the work goes on
}

// admit checks that an epoch may come next.
func (s *Store) admit(e *epoch.Epoch) error {
	t := s.tip.Load()
	switch {
	case len(e.Slices) != e.Range.Len():
		return diverged("epoch %d is for other partitions", e.Position)
	case !t.settled():
		return fmt.Errorf("epoch %d came before the head of the one before", e.Position)
	case kt.Size(e.Position) != t.cursor().Epochs, t.last != nil && (t.last.Final || e.Previous != t.last.Chain()):
		return ErrForked
	case e.Position.Size() > tree.MaxSize:
		return errors.New("the log has as many entries as a store can hold: move to a new log")
	}
	return nil
}

func (s *Store) applyEpoch(e *epoch.Epoch) error {
	if err := s.admit(e); err != nil {
		return err
	}
	if err := s.applySlices(e); err != nil {
		return err
	}
	for i := range e.Slices {
		for k := range e.Slices[i].Writes {
			if w := &e.Slices[i].Writes[k]; w.Kind == epoch.Erase {
				s.erasing[w.Hash] = max(s.erasing[w.Hash], w.First)
			}
		}
	}
	if s.lastRange.Len() > 0 && !e.Range.Covers(s.lastRange) {
		s.lapses = append(s.lapses, journal.Limit{Before: kt.Size(e.Position), Range: e.Range})
	}
	s.journaled, s.lastRange = s.journaled.Span(e.Range), e.Range
	s.tip.Store(&tip{last: new(e.Header), head: s.Head()})
	return nil
}

// segmentBytes is the length at which a segment of the journal is closed.
func (s *Store) segmentBytes() int64 { return min(s.config.Budget/8, 32<<20) }

// rotate starts a segment of the journal. A restart takes the log tree's file on trust up to the
// start of the last segment, so the file must be durable first.
func (s *Store) rotate() error {
	head := s.Head()
	if head == nil || head.Size() == s.journal.Rotated() {
		return nil
	}
	if err := s.journal.Sync(); err != nil {
		return err
	}
	if err := s.log.Flush(); err != nil {
		return err
	}
	return s.journal.Rotate(head)
}

// Confirm takes the head of the last epoch, and keeps it. It fails with ErrDiverged, and changes
// nothing, unless the head agrees with the store's partitions and its log tree.
// The caller checks the signature.
func (s *Store) Confirm(head *epoch.Head) error {
	return s.exclusively(func() error {
		if err := s.acceptHead(head); err != nil {
			return err
		}
		err := s.fail(s.journal.Append(head))
		s.serveWaiting()
		return err
	})
}

func (s *Store) acceptHead(head *epoch.Head) error {
	if t := s.tip.Load(); t.settled() || head.Header != *t.last {
		return diverged("head %d is not that of the epoch held", head.Size())
	}
	if err := s.agree(head); err != nil {
		return err
	}
	// Only a replay brings heads that the log tree has already.
	switch size := s.log.Size(); {
	case head.Size() > size && !s.log.Extend(entryOf(head), head.Root),
		head.Size() == size && s.log.Root() != head.Root:
		return diverged("the log tree differs from head %d", head.Size())
	}
	s.tip.Store(&tip{last: &head.Header, head: head})
	return s.settle(head.Size())
}

func entryOf(head *epoch.Head) kt.LogEntry {
	return kt.LogEntry{Timestamp: head.Timestamp, PrefixRoot: head.Top().Root()}
}

// Sync makes every epoch and head so far durable.
func (s *Store) Sync() error {
	return s.exclusively(func() error { return s.fail(s.journal.Sync()) })
}

// States returns the state of each partition of Range after the last epoch.
func (s *Store) States() []epoch.State {
	_, states := s.RangeStates()
	return states
}

// RangeStates returns Range and States as of one moment.
func (s *Store) RangeStates() (epoch.Range, []epoch.State) {
	h := s.holding.Load()
	states := make([]epoch.State, 0, h.held.Len())
	for _, c := range h.byNumber[h.held.First:h.held.End] {
		states = append(states, c.state())
	}
	return h.held, states
}

// DiskBytes returns the length of the store's files.
func (s *Store) DiskBytes() int64 {
	return s.journal.DiskBytes() + s.log.DiskBytes() + s.fileBytes()
}
