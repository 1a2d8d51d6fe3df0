package client

import (
	"context"
	"slices"

	"keyferry.example/keyferry/kt"
)

// recentHeads is how many of its earlier heads a client remembers for each log.
const recentHeads = 32

// commit makes a round's changes and saves them.
//
// Rounds run side by side, so another may have moved the view on since this one began. Both heads
// then extend the view that they began with, but the log could have forked in between. So unless
// the client has been at this round's head before, it has the log prove the two consistent.
func (r *round) commit(ctx context.Context) error {
	for ancestor := r.basis.View; ; {
		done, err := r.tryCommit(ancestor)
		if err != nil {
			return err
		}
		if done {
			return r.c.flush(ctx)
		}
		ancestor, err = r.c.reconcile(ctx, r.log, r.view)
		if err != nil {
			return err
		}
	}
}

// tryCommit commits if the round's head is known to be consistent with the current view.
// ancestor is a view that the head is known to be consistent with.
func (r *round) tryCommit(ancestor *kt.View) (done bool, err error) {
	r.c.mu.Lock()
	defer r.c.mu.Unlock()
	l := r.log
	if r.view != nil {
		if l.view != ancestor && r.view != r.basis.View && !l.knows(r.view.Head()) {
			return false, nil
		}
		if l.final != nil && r.view.Size() > l.final.Size {
			return false, l.lied(LieFinalHead, nil, "it signed a head after its final one")
		}
	}
	if err := applyAll(r.changes); err != nil {
		return false, err
	}
	if r.view.Size() > l.view.Size() {
		r.c.advance(l, r.view)
	}
	return true, nil
}

// applyAll makes every change, or none if one is not allowed.
func applyAll(changes []change) error {
	for _, change := range changes {
		if change.allow != nil {
			if err := change.allow(); err != nil {
				return err
			}
		}
	}
	for _, change := range changes {
		change.apply()
	}
	return nil
}

func (c *Client) advance(l *logState, view *kt.View) {
	if l.view != nil {
		l.remember(l.view.Head())
	} else if !l.lived {
		l.since, l.lived = l.verifier.RightmostDistinguished(view), l.final == nil
	}
	l.view = view
	c.touchLog(l)
}

// knows reports whether the view is known to be at head, or to extend it.
func (l *logState) knows(head kt.SignedRoot) bool {
	return l.view != nil && pointOf(l.view.Head()) == pointOf(head) || slices.Contains(l.recent, pointOf(head))
}

func (l *logState) remember(head kt.SignedRoot) {
	if len(l.recent) == recentHeads {
		l.recent = slices.Delete(l.recent, 0, 1)
	}
	l.recent = append(l.recent, pointOf(head))
}

// reconcile proves view consistent with the client's current one, and returns the latter.
// Tasks take turns, since those that met the same head then need only one proof between them.
func (c *Client) reconcile(ctx context.Context, l *logState, view *kt.View) (linked *kt.View, err error) {
	leave, err := c.enter(ctx, logKey(l.Index))
	if err != nil {
		return nil, err
	}
	defer leave()
	err = c.work(ctx, l.Index, effortLookup, func(r *round) error {
		if linked != nil || l.knows(view.Head()) {
			return nil
		}
		r.askHead()
		r.askLink(view.Head(), func() {
			linked = r.basis.View
			if view.Size() <= linked.Size() {
				l.remember(view.Head())
			}
		})
		// The head that extends both is not kept, or it might need reconciling in its turn.
		// So its age does not matter either.
		r.basis.AnyAge = true
		r.reviews = append(r.reviews, func() error { r.view = nil; return nil })
		return nil
	})
	return linked, err
}
