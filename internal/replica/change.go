package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/model/write"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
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
	// tokenKey authorised a user's update. It is zero for the operator's writes.
	tokenKey tokenkey.Use
	// rule returns what to write, or nil to wait for the next head, until it calls settle.
	rule func(*labelAtHead) *write.Draft
	// isCopy marks a value from the previous log. A full log takes it, since it can be moved itself only once that move has ended.
	isCopy bool
	// class is the write's class. All changes that are driven together have one class.
	// A lone write goes with the users' updates, whatever its class.
	class protocol.WriteClass

	settled  bool
	cleared  bool // the label is known to have left the previous log, or need not have
	notMoved bool // it was stopped because the label has not
	onlyBars bool // it is an erasure with no value to destroy
	// afterMark says that the label's last version is a mark of erasure.
	afterMark bool
	// proposal is kept from round to round, so that its openings stay the same.
	proposal *proposal
	due      bool // proposal is to be submitted in this round
}

// labelAtHead is a label as one head shows it.
type labelAtHead struct {
	store.Record
	*change
	head   *epoch.Head
	frozen bool // below the fence
}

func (s *labelAtHead) settle() *write.Draft {
	s.settled = true
	return nil
}

// draft returns the write that adds one of the operator's values to the label.
func (s *labelAtHead) draft(kind epoch.Kind, value []byte) *write.Draft {
	return &write.Draft{Kind: kind, Label: s.label, First: kt.Version(s.Count()), Values: write.Open(value)}
}

// add returns what brings a user's values a step closer to being saved. Below the fence they
// belong in the next log, so a label with a value waits for a mover to tombstone it, and one
// without gets a tombstone with nothing to copy.
func (s *labelAtHead) add(values []epoch.OpenedValue) *write.Draft {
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
	return w.driveWhile(ctx, changes, size, nil)
}

// driveWhile is drive, with a guard that may be nil. No write is submitted unless the guard has passed since its view was taken.
func (w *writer) driveWhile(ctx context.Context, changes []*change, size kt.Size, guard func(context.Context) error) (*follow.View, error) {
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
		pending = slices.DeleteFunc(pending, func(c *change) bool { return c.settled })
		if len(pending) == 0 {
			return v, nil
		}
		if guard != nil {
			if err := guard(ctx); err != nil {
				return nil, err
			}
		}
		size, err = w.submit(ctx, v, pending, deadline)
		if err != nil {
			if w.env.Host.Uptime() > deadline || api.Is(err, api.Halted) || errors.Is(err, tokenkey.ErrDropped) || host.Sleep(ctx, w.env.Host, resubmit) != nil {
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
	full := w.refusalOfValues(v.Head)
	if len(changes) == 1 {
		c := changes[0]
		err := w.decide(v, c, new(labelAtHead), full)
		// One value's proofs are far cheaper with those of its round of submissions. Many would hold that up.
		if err == nil && c.due && len(c.proposal.Values) > 1 {
			w.prepare([]*proposal{c.proposal}, nil)
		}
		return err
	}
	return inTurns(ctx, w.env.Scheduler, admission.Write, changes, func(chunk []*change, yield func()) error {
		s, due := new(labelAtHead), make([]*proposal, 0, len(chunk))
		for _, c := range chunk {
			if err := w.decide(v, c, s, full); err != nil {
				return err
			}
			if c.due {
				due = append(due, c.proposal)
			}
		}
		w.prepare(due, yield)
		return nil
	})
}

// labelsPerTurn is how many of the operator's writes are prepared before other bulk work may go ahead.
// Their VRF inputs are evaluated together, and those of new labels just fill the vector code's batch.
const labelsPerTurn = 16

// inTurns does a job for each chunk of items, as bulk work. The job yields between its steps.
func inTurns[T any](ctx context.Context, s *admission.Scheduler, class admission.Class, items []T, job func(chunk []T, yield func()) error) error {
	chunks := slices.Collect(slices.Chunk(items, labelsPerTurn))
	return s.Each(ctx, class, len(chunks), func(i int, turn *admission.Turn) error { return job(chunks[i], turn.Yield) })
}

// decide applies a change's rule to the label as v shows it. It overwrites s, which is too large to make for each label.
func (w *writer) decide(v *follow.View, c *change, s *labelAtHead, full error) error {
	s.change, s.head, s.frozen = c, v.Head, w.bits.Rank(c.hash) < v.Head.Marks.Fenced
	if err := loadLabel(v, w.bits, c.hash, v.Size(), &s.Record); err != nil {
		return err
	}
	defer s.Release()
	draft := c.rule(s)
	if full != nil && draft != nil && draft.Kind == epoch.Value && !c.isCopy {
		return full
	}
	c.due = draft != nil
	c.afterMark = c.due && s.Count() > 1 && s.endsErased()
	switch {
	case c.due && (c.proposal == nil || c.proposal.Kind != draft.Kind || c.proposal.First != draft.First || len(c.proposal.Values) != len(draft.Values) ||
		c.proposal.Published != draft.Published):
		c.proposal = propose(draft, c.hash, &s.Record)
	case c.settled: // not sooner, or a mover's retry would cost the VRF just when the log is slow
		w.precomputations.drop(c.hash)
	}
	return v.Store.Err()
}
