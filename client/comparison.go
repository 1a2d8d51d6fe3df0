package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/fork"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
)

// A log can keep two phones on two branches only while it can tell them apart. So once for each new
// distinguished head, Monitor asks for the log's distinguished heads as a stranger would, and compares them
// with the device's view. The view commits the log to its root at each frontier entry, so the comparison
// and its evidence usually need no further help from the log.

var errOlderHead = api.Errorf(api.Behind, "an anonymous request was answered at an older head than the one to compare")

// comparison is the search for a fork in one log, during one call to Monitor.
type comparison struct {
	d   *device
	log *state.Identity

	stranger *fetch.Delivery
	request  *api.Request
	done     chan struct{} // closed once the first request has ended; nil until that is sent
	// The outcome of the latest request.
	theirs fork.Shown
	err    error
}

// startComparison sends the anonymous request at once if it is likely to be needed, so that it travels
// beside the log's other monitoring.
func startComparison(ctx context.Context, d *device, log int) *comparison {
	l, _ := d.snapshot(log)
	m := &comparison{d: d, log: l.Identity}
	if !l.Retired && !l.Audited && (l.View == nil || l.OwesComparison() || expectsDistinguished(&l, d.options.Runtime.Now())) {
		m.start(ctx, &l)
	}
	return m
}

func expectsDistinguished(l *state.Log, now time.Time) bool {
	_, due := l.Verifier.NextDistinguished(l.View)
	return l.Final == nil && kt.Timestamp(now.UnixMilli()) >= due
}

func (m *comparison) start(ctx context.Context, l *state.Log) {
	m.stranger, m.request, m.done = m.d.network.Stranger(ctx, *m.d.target(m.log)), fork.Request(l.Final != nil), make(chan struct{})
	m.d.options.Runtime.Go(func() {
		defer close(m.done)
		m.ask(ctx)
	})
}

// ask asks again while the answer is not the log's. That is short, so a limited call does not wait while one trickles in.
func (m *comparison) ask(ctx context.Context) {
	ctx, stop := fetch.Limit(ctx, m.d.options.Runtime)
	defer stop()
	for m.err = nil; m.err == nil; m.err = m.stranger.Retry(ctx, errGarbled) {
		var reply *api.Reply
		if reply, m.err = m.stranger.Send(ctx, m.request); m.err != nil {
			return
		}
		if m.theirs, m.err = fork.Read(m.log.Verifier, m.request.Op, reply.Body); m.err == nil {
			return
		}
	}
}

// finish compares the view that monitoring has left. It fails only for a lie that the log has signed, or
// with the context.
func (m *comparison) finish(ctx context.Context) error {
	l, _ := m.d.snapshot(m.log.Index)
	if !l.OwesComparison() {
		return m.await(ctx)
	}
	size, err := m.conclude(ctx, &l)
	return worse(m.note(ctx, size, err), ctx.Err())
}

func (m *comparison) await(ctx context.Context) error {
	if m.done == nil {
		return nil
	}
	return clock.Pause(ctx, m.d.options.Runtime, m.done, clock.Forever)
}

// conclude returns the size up to which the view is proven to be the one that others are shown. For a retired
// log the archive settles that: its files are the same for everyone, and retiring proves the view against them.
func (m *comparison) conclude(ctx context.Context, l *state.Log) (size kt.Size, err error) {
	if l.Retired {
		return l.View.Size(), nil
	}
	if m.done == nil {
		m.start(ctx, l)
	}
	if err = m.await(ctx); err == nil {
		size, err = m.compare(ctx, l)
	}
	if err != nil && l.History != state.Open { // nothing else asks a closed log, so nothing else would find it gone
		err = m.d.consultArchive(ctx, l.Index, err)
	}
	if errors.Is(err, errRetired) {
		return l.View.Size(), nil
	}
	return size, err
}

// compare returns the size up to which the view is proven to be the stranger's. It asks again for as long as
// the answer comes from a replica that lags.
func (m *comparison) compare(ctx context.Context, l *state.Log) (kt.Size, error) {
	m.stranger.Prolong() // its time ran while the log was monitored
	for m.err == nil {
		size, evidence := m.theirs.Agreement(l.View)
		head, err := m.theirs.View.Head(), public(monitor.Forked(l, evidence))
		if err != nil || size >= l.ToCompare() && monitor.Contradicts(l, head) == nil {
			return size, err
		}
		if size < head.Size {
			err = m.link(ctx, l, head)
		}
		if err != nil {
			return 0, err
		}
		if head.Size >= l.ToCompare() {
			return min(head.Size, l.View.Size()), nil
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
func (m *comparison) link(ctx context.Context, l *state.Log, head kt.SignedRoot) error {
	err := public(monitor.Contradicts(l, head))
	if err == nil {
		err = m.d.work(fetch.During(ctx, fetch.Batch), l.Index, fetch.Batch, monitor.Link(head))
	}
	if err == nil || head.Size <= l.View.Size() {
		return err
	}
	// The shorter branch of a fork can only refuse, but the longer one may answer.
	own := l.View.Head()
	request := &api.Request{Op: api.OpConsistency, Body: kt.ConsistencyRequest{Size: own.Size}.Encode(), Anonymous: true}
	if reply, failure := m.d.network.Stranger(ctx, *m.d.target(m.log)).Send(ctx, request); failure == nil {
		return cmp.Or(refutes(l, own, reply), err)
	}
	return err
}

// note stores an outcome, and returns it if it is an alarm.
func (m *comparison) note(ctx context.Context, size kt.Size, outcome error) (alarm error) {
	var signed *monitor.Alarm
	switch lie, lied := errors.AsType[*MisbehaviorError](outcome); {
	case lied && state.Lie(lie.Lie).OfLog():
		alarm, signed, outcome = lie, &monitor.Alarm{Lie: state.Lie(lie.Lie), Evidence: lie.Evidence}, nil
	case lied: // it rests on unsigned bytes
		outcome = api.Errorf(api.Unavailable, "no proof linked the two heads: %s", lie.Detail)
	}
	m.d.edit(func(s *state.State) { monitor.NoteComparison(s, s.Logs[m.log.Index], size, outcome, signed) })
	return worse(alarm, m.d.flush(context.WithoutCancel(ctx)))
}
