package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/fork"
	"keyferry.example/keyferry/kt"
)

// A log can keep two phones on two branches only while it can tell them apart. So once for each new
// distinguished head, Monitor asks for the log's distinguished heads as a stranger would, and compares them
// with the device's view. The view commits the log to its root at each frontier entry, so the comparison
// and its evidence usually need no further help from the log.

var (
	errOlderHead  = api.Errorf(api.Behind, "an anonymous request was answered at an older head than the one to compare")
	errUncompared = api.Errorf(api.Unavailable, "the device has heads that it has yet to compare")
)

// comparison is the search for a fork in one log, during one call to Monitor.
type comparison struct {
	c   *Client
	log *endpoint

	stranger *fetch.Delivery
	request  *api.Request
	done     chan struct{} // closed once the first request has ended; nil until that is sent
	// The outcome of the latest request.
	theirs fork.Shown
	err    error
}

// startComparison sends the anonymous request at once if it is likely to be needed, so that it travels
// beside the log's other monitoring.
func (c *Client) startComparison(ctx context.Context, log int) *comparison {
	l, _ := c.snapshot(log)
	m := &comparison{c: c, log: l.endpoint}
	if !l.retired && !l.audited && (l.view == nil || l.owesComparison() || c.expectsDistinguished(&l)) {
		m.start(ctx, &l)
	}
	return m
}

// owesComparison reports whether the view has a head that has yet to be compared. Closing the log does not
// end that duty. An audited log has none, since its auditor signs only one branch.
func (l *logState) owesComparison() bool {
	return !l.audited && l.view != nil && l.compared < l.toCompare()
}

// recallComparisons marks the comparisons that a loaded state owes. The duty is stored, but not why it is undone.
func (c *Client) recallComparisons() {
	for _, l := range c.logs {
		if l.owesComparison() {
			l.uncompared = errUncompared
		}
	}
}

// toCompare returns the size of the view's last distinguished head. None follows a final head, so that counts as one.
func (l *logState) toCompare() kt.Size {
	if l.final != nil {
		return l.view.Size()
	}
	if last := l.verifier.RightmostDistinguished(l.view); last.Set {
		return last.Value.Size()
	}
	return 0
}

func (c *Client) expectsDistinguished(l *logState) bool {
	_, due := l.verifier.NextDistinguished(l.view)
	return l.final == nil && kt.Timestamp(c.options.Runtime.Now().UnixMilli()) >= due
}

func (m *comparison) start(ctx context.Context, l *logState) {
	m.stranger, m.request, m.done = m.c.network.Stranger(ctx, l.target), fork.Request(l.final != nil), make(chan struct{})
	m.c.options.Runtime.Go(func() {
		defer close(m.done)
		m.ask(ctx)
	})
}

// ask asks again while the answer is not the log's.
func (m *comparison) ask(ctx context.Context) {
	for m.err = nil; m.err == nil; m.err = m.stranger.Retry(ctx, errGarbled) {
		var reply *api.Reply
		if reply, m.err = m.stranger.Send(ctx, m.request); m.err != nil {
			return
		}
		if m.theirs, m.err = fork.Read(m.log.verifier, m.request.Op, reply.Body); m.err == nil {
			return
		}
	}
}

// finish compares the view that monitoring has left. It fails only for a lie that the log has signed, or
// with the context.
func (m *comparison) finish(ctx context.Context) error {
	l, _ := m.c.snapshot(m.log.Index)
	if l.endpoint != m.log || !l.owesComparison() {
		return m.await(ctx)
	}
	size, err := m.conclude(ctx, &l)
	return worse(m.c.noteComparison(ctx, m.log, size, err), ctx.Err())
}

func (m *comparison) await(ctx context.Context) error {
	if m.done == nil {
		return nil
	}
	return clock.Pause(ctx, m.c.options.Runtime, m.done, clock.Forever)
}

// conclude returns the size up to which the view is proven to be the one that others are shown. For a retired
// log the archive settles that: its files are the same for everyone, and retiring proves the view against them.
func (m *comparison) conclude(ctx context.Context, l *logState) (size kt.Size, err error) {
	if l.retired {
		return l.view.Size(), nil
	}
	if m.done == nil {
		m.start(ctx, l)
	}
	if err = m.await(ctx); err == nil {
		size, err = m.compare(ctx, l)
	}
	if err != nil && l.history != HistoryOpen { // nothing else asks a closed log, so nothing else would find it gone
		err = m.c.consultArchive(ctx, l.Index, err)
	}
	if errors.Is(err, errRetired) {
		return l.view.Size(), nil
	}
	return size, err
}

// compare returns the size up to which the view is proven to be the stranger's. It asks again for as long as
// the answer comes from a replica that lags.
func (m *comparison) compare(ctx context.Context, l *logState) (kt.Size, error) {
	m.stranger.Prolong() // its time ran while the log was monitored
	for m.err == nil {
		size, evidence := m.theirs.Agreement(l.view)
		head, err := m.theirs.View.Head(), l.forked(evidence)
		if err != nil || size >= l.toCompare() && l.contradicts(head) == nil {
			return size, err
		}
		if size < head.Size {
			err = m.link(ctx, l, head)
		}
		if err != nil {
			return 0, err
		}
		if head.Size >= l.toCompare() {
			return min(head.Size, l.view.Size()), nil
		}
		m.err = m.stranger.Retry(ctx, errOlderHead)
		if m.err == nil {
			m.ask(ctx)
		}
	}
	return 0, m.err
}

// link has the log prove the stranger's head consistent with the view, when the two share no recent root.
// The log has signed that head already, so it no longer matters that it learns who asked.
func (m *comparison) link(ctx context.Context, l *logState, head kt.SignedRoot) error {
	err := l.contradicts(head)
	if err == nil {
		linked := false
		err = m.c.work(during(ctx, effortBatch), l.Index, effortBatch, func(r *round) error {
			if !linked {
				r.askHead()
				r.askLink(head, func() { linked = true })
				r.reviews = append(r.reviews, func() error { r.view = nil; return nil }) // monitoring has not covered it
			}
			return nil
		})
	}
	if err == nil || head.Size <= l.view.Size() {
		return err
	}
	// The shorter branch of a fork can only refuse, but the longer one may answer.
	own := l.view.Head()
	request := &api.Request{Op: api.OpConsistency, Body: kt.ConsistencyRequest{Size: own.Size}.Encode(), Anonymous: true}
	if reply, failure := m.c.network.Stranger(ctx, l.target).Send(ctx, request); failure == nil {
		_, evidence, _ := fork.Link(l.verifier, kt.Basis{AnyAge: true}, own, reply.Body)
		return cmp.Or(l.forked(evidence), err)
	}
	return err
}

// noteComparison records an outcome. An alarm is saved with its evidence, since the log may never show
// the other branch again.
func (c *Client) noteComparison(ctx context.Context, log *endpoint, size kt.Size, outcome error) (alarm error) {
	c.mu.Lock()
	if l := c.find(log.ID); l != nil {
		l.compared, l.uncompared = max(l.compared, size), nil
		c.touchLog(l)
		switch lie, lied := errors.AsType[*MisbehaviorError](outcome); {
		case lied && (lie.Lie == LieFork || lie.Lie == LieFinalHead):
			alarm = lie
			c.notifyOnce(Change{Log: l.Log, Lie: lie.Lie, Evidence: lie.Evidence})
		case lied: // it rests on unsigned bytes
			l.uncompared = api.Errorf(api.Unavailable, "no proof linked the two heads: %s", lie.Detail)
		default:
			l.uncompared = outcome
		}
	}
	c.mu.Unlock()
	return worse(alarm, c.flush(context.WithoutCancel(ctx)))
}

// notifyOnce reports a lie about a whole log, unless the same report is waiting to be acknowledged.
func (c *Client) notifyOnce(change Change) {
	if !slices.ContainsFunc(c.notices, func(n notice) bool { return n.Log == change.Log && n.Lie == change.Lie }) {
		c.notify(change)
	}
}

// OfLog reports whether a change is an alarm about a log's heads, and so has no label, version or value.
func (c Change) OfLog() bool { return c.Lie == LieFork || c.Lie == LieFinalHead }
