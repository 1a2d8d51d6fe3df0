package replica

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/write"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Every write goes round one loop: look at the label in a signed head, decide, submit, and wait
// for the head that shows what came of it. A verdict is never trusted in place of that head, so
// a lost answer, a repeated submission and a lost race all end the same way.

const resubmit = 100 * time.Millisecond

// change is one label's way round the loop.
type change struct {
	label []byte
	hash  epoch.LabelHash
	// rule returns what to write, or nil to wait for the next head, until it calls settle.
	rule func(*standing) *write.Draft

	settled  bool
	cleared  bool // the label is known to have left the previous log, or need not have
	notMoved bool // it was stopped because the label has not
	// prepared is kept from round to round, which saves evaluating the VRF again.
	prepared *epoch.Write
	due      bool // prepared is to be submitted in this round
}

// standing is a label as one head shows it.
type standing struct {
	store.Record
	*change
	head   *epoch.Head
	frozen bool // below the fence
}

func (s *standing) settle() *write.Draft {
	s.settled = true
	return nil
}

// draft returns the write that adds one of the operator's values to the label.
func (s *standing) draft(kind epoch.Kind, value []byte) *write.Draft {
	return &write.Draft{Kind: kind, Label: s.label, First: kt.Version(s.Count()), Values: write.Open(value)}
}

// add returns what brings a user's values a step closer to being saved. Below the fence they
// belong in the next log, so a label with a value waits for a mover to tombstone it, and one
// without gets a tombstone with nothing to copy.
func (s *standing) add(values []epoch.OpenedValue) *write.Draft {
	switch {
	case !s.frozen:
		return &write.Draft{Kind: epoch.Value, Label: s.label, First: kt.Version(s.Count()), Values: values}
	case s.Count() == 0:
		tombstone := chain.Value{Kind: chain.KindTombstone, Tombstone: chain.Tombstone{Successor: s.head.Marks.Successor}}
		return s.draft(epoch.Tombstone, tombstone.Encode())
	default:
		return nil
	}
}

// drive takes changes round the loop, from a view of at least the given size, until all are
// settled. It returns the last view. After an error, any of them may yet take effect.
func (w *writer) drive(ctx context.Context, changes []*change, size kt.Size) (*follow.View, error) {
	deadline, pending := w.env.Host.Uptime()+protocol.WriteLimit, slices.Clone(changes)
	for {
		v, err := w.awaitOrFinal(ctx, size, deadline)
		if err == nil {
			err = w.decideAll(ctx, v, pending)
		}
		if err == nil {
			err = w.gate(ctx, pending)
		}
		if err != nil {
			return nil, err
		}
		if pending = slices.DeleteFunc(pending, func(c *change) bool { return c.settled }); len(pending) == 0 {
			return v, nil
		}
		if size, err = w.submit(ctx, v, pending); err != nil {
			if w.env.Host.Uptime() > deadline || api.Is(err, api.Halted) || host.Sleep(ctx, w.env.Host, resubmit) != nil {
				return nil, err
			}
		}
	}
}

// awaitOrFinal returns a view of the given size, or of the final head if the log ends sooner.
func (w *writer) awaitOrFinal(ctx context.Context, size kt.Size, deadline time.Duration) (*follow.View, error) {
	v, err := w.follower.Await(ctx, size, max(deadline-w.env.Host.Uptime(), 0))
	if err != nil {
		if last, _ := w.follower.Await(ctx, 0, 0); last != nil && last.Head.Final {
			return last, nil
		}
	}
	return v, err
}

// decideAll has bulk work wait for processors that updates and lookups leave idle.
func (w *writer) decideAll(ctx context.Context, v *follow.View, changes []*change) error {
	if len(changes) == 1 {
		return w.decide(v, changes[0])
	}
	return inTurns(ctx, w.env.Scheduler, admission.Write, changes, func(c *change) error { return w.decide(v, c) })
}

// labelsPerTurn is how many of the operator's writes are prepared before other bulk work may go ahead.
const labelsPerTurn = 16

// inTurns does a job for each item, as bulk work.
func inTurns[T any](ctx context.Context, s *admission.Scheduler, class admission.Class, items []T, job func(T) error) error {
	chunks := slices.Collect(slices.Chunk(items, labelsPerTurn))
	return s.Each(ctx, class, len(chunks), func(i int, turn *admission.Turn) error {
		for _, item := range chunks[i] {
			if err := job(item); err != nil {
				return err
			}
			turn.Yield()
		}
		return nil
	})
}

// decide applies a change's rule to the label as v shows it, and prepares the write if there is one.
func (w *writer) decide(v *follow.View, c *change) error {
	s := standing{change: c, head: v.Head, frozen: w.bits.Rank(c.hash) < v.Head.Marks.Fenced}
	if err := loadLabel(v, w.bits, c.hash, v.Size(), &s.Record); err != nil {
		return err
	}
	defer s.Release()
	draft := c.rule(&s)
	if c.due = draft != nil; c.due {
		if c.prepared == nil || c.prepared.Kind != draft.Kind || c.prepared.First != draft.First {
			c.prepared = new(w.preparer.Prepare(*draft, s.StoredStep, w.rehearsals.find(c.hash)...))
			if w.rehearsals.haveRoom(w.env.Host.Uptime()) { // for a retry
				w.rehearsals.put(c.hash, c.prepared.Steps)
			}
		}
		c.prepared.Checked = v.Size()
	} else if c.settled { // not sooner, or a mover's retry would cost the VRF just when the log is slow
		w.rehearsals.drop(c.hash)
	}
	return v.Store.Err()
}
