package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	held     bool          // the first request waits for the log's other monitoring
	done     chan struct{} // closed once the first request has ended; nil until that is sent
	// The outcome of the latest request.
	theirs fork.Shown
	err    error
}

// startComparison sends the anonymous request at once if it is likely to be needed, so that it travels
// beside the log's other monitoring. After a long sleep it leaves that to proceed. Such devices return in crowds,
// and a server can put off their monitoring, but must pay for a handshake before it knows what that is for.
func startComparison(ctx context.Context, d *device, log int) *comparison {
	l, _ := d.snapshot(log)
	m := &comparison{d: d, log: l.Identity}
	switch now := d.options.Runtime.Now(); {
	case l.Retired, l.Audited:
	case l.View != nil && expectsDistinguished(&l, now.Add(-l.Config.Window)):
		m.held = true
	case l.View == nil, l.OwesComparison(), expectsDistinguished(&l, now):
		m.start(ctx)
	}
	return m
}

// proceed sends a request that has been held until the log's other monitoring ended.
func (m *comparison) proceed(ctx context.Context) {
	if m.held {
		m.start(ctx)
	}
}

func expectsDistinguished(l *state.Log, by time.Time) bool {
	_, due := l.Verifier.NextDistinguished(l.View)
	return l.Final == nil && kt.Timestamp(max(by.UnixMilli(), 0)) >= due
}

func (m *comparison) start(ctx context.Context) {
	m.stranger, m.done = m.d.network.Stranger(ctx, *m.d.target(m.log)), make(chan struct{})
	m.d.options.Runtime.Go(func() {
		defer close(m.done)
		clock.Contain(&m.err, func() { m.ask(ctx) }) // which calls the app's Locate
	})
}

// ask asks again while the answer is not the log's. That is short, so a limited call does not wait while one trickles in.
func (m *comparison) ask(ctx context.Context) {
	ctx, stop := fetch.Limit(ctx, m.d.options.Runtime)
	defer stop()
	request := fork.Request()
	for m.err = nil; m.err == nil; m.err = m.stranger.Retry(ctx, errGarbled) {
		var reply *api.Reply
		if reply, m.err = m.stranger.Send(ctx, request); m.err != nil {
			return
		}
		if m.theirs, m.err = fork.Read(m.log.Verifier, request.Op, reply.Body); m.err == nil {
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
	if !l.Retired {
		if m.done == nil {
			m.start(ctx)
		}
		if err = m.await(ctx); err == nil {
			size, err = m.compare(ctx, l)
		}
	}
	if err != nil && l.History != state.Open { // nothing else asks a closed log, so nothing else would find it gone
		err = m.d.consultArchive(ctx, l.Index, err)
	}
	if l.Retired || errors.Is(err, errRetired) {
		size, err = l.View.Size(), nil
	}
	if len(l.Strangers) > 0 || err == nil {
		err = worse(err, m.linkKept(ctx))
	}
	if err != nil {
		return 0, err
	}
	return size, nil
}

// linkKept sees to the strangers' heads that have been kept unlinked, until one fails. The log may never show
// that branch again, so no later comparison excuses them.
func (m *comparison) linkKept(ctx context.Context) error {
	l, _ := m.d.snapshot(m.log.Index)
	for _, kept := range l.Strangers {
		theirs, err := fork.Read(l.Verifier, kept.Op, kept.Response)
		if err != nil {
			return fmt.Errorf("%w: a kept head: %s", ErrState, err.Error())
		}
		if err = m.link(ctx, &l, theirs); errors.Is(err, errRetired) {
			err = proveHead(ctx, m.d, l.Index, theirs.View.Head())
			m.keep(theirs, err != nil && !proven(err))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mostKept bounds a log's unlinked heads. To get that many, it must leave as many comparisons in a row unmade.
const mostKept = 16

// keep stores a stranger's head that is unlinked, or drops it.
func (m *comparison) keep(theirs fork.Shown, unlinked bool) {
	m.d.edit(func(s *state.State) {
		l := s.Logs[m.log.Index]
		same := func(kept state.Stranger) bool { return bytes.Equal(kept.Response, theirs.Response) }
		if !unlinked {
			l.Strangers = slices.DeleteFunc(slices.Clone(l.Strangers), same)
		} else if !slices.ContainsFunc(l.Strangers, same) && len(l.Strangers) < mostKept {
			l.Strangers = append(slices.Clip(l.Strangers), state.Stranger{Op: theirs.Op, Response: theirs.Response})
		}
		s.TouchLog(l)
	})
}

// compare returns the size up to which the view is proven to be the stranger's. It asks again for as long as
// the answer comes from a replica that lags.
func (m *comparison) compare(ctx context.Context, l *state.Log) (kt.Size, error) {
	m.stranger.Prolong() // its time ran while the log was monitored
	for m.err == nil {
		size, evidence := m.theirs.Agreement(l.View)
		head, err := m.theirs.View.Head(), m.d.raise(monitor.Forked(l, evidence))
		if err != nil || size >= l.ToCompare() && monitor.Contradicts(l, head) == nil {
			return size, err
		}
		if size < head.Size {
			err = m.link(ctx, l, m.theirs)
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
func (m *comparison) link(ctx context.Context, l *state.Log, theirs fork.Shown) error {
	head := theirs.View.Head()
	err := m.d.raise(monitor.Contradicts(l, head))
	if err == nil {
		m.keep(theirs, true)
		err = m.d.work(fetch.During(ctx, fetch.Batch), l.Index, fetch.Batch, monitor.Link(head))
	}
	if err != nil && head.Size > l.View.Size() && !errors.Is(err, errRetired) {
		err = cmp.Or(m.outrun(ctx, l, theirs, err), err)
	}
	if lie, lied := errors.AsType[*MisbehaviorError](err); err == nil || lied && len(lie.Evidence) > 0 { // which is stored in its place
		m.keep(theirs, false)
	}
	return err
}

// outrun handles an anonymously fetched head that is longer than any that the device can get. The shorter branch of a fork can only
// refuse to link the two. It returns an alarm if it can show a fork in some other way.
func (m *comparison) outrun(ctx context.Context, l *state.Log, theirs fork.Shown, failure error) error {
	d, own := m.d, l.View.Head()
	request := &api.Request{Op: api.OpConsistency, Body: kt.ConsistencyRequest{Size: own.Size}.Encode(), Anonymous: true}
	if reply, err := d.network.Stranger(ctx, *d.target(m.log)).Send(ctx, request); err == nil { // the longer branch may answer
		if alarm := d.refutes(l, own, reply); alarm != nil {
			return alarm
		}
	}
	var alarm error
	if theirs.View.Predates(l.View) && !proven(failure) {
		alarm = d.raise(monitor.OutOfOrder(l, m.outOfOrder(ctx, theirs)))
	}
	if api.Is(failure, api.Behind) { // a log that lacks a head which it has signed halts on being shown it
		_, _ = d.network.Once(ctx, d.target(m.log), d.order, &api.Request{Op: api.OpReport, Body: api.EncodeReport(theirs.View.Head())})
	}
	return alarm
}

// outOfOrder returns evidence, or nil. A view does not prove its times to others, so this asks the device's branch again.
func (m *comparison) outOfOrder(ctx context.Context, theirs fork.Shown) *fork.Evidence {
	ours, err := askHead(ctx, m.d, m.log)
	if err != nil {
		return nil
	}
	return fork.OutOfOrder(ours, theirs)
}

// note stores an outcome, and returns it if it is an alarm.
func (m *comparison) note(ctx context.Context, size kt.Size, outcome error) (alarm error) {
	if proven(outcome) {
		alarm, outcome = outcome, nil
	} else if lie, lied := errors.AsType[*MisbehaviorError](outcome); lied {
		outcome = api.Errorf(api.Unavailable, "no proof linked the two heads: %s", lie.Detail)
	}
	m.d.edit(func(s *state.State) { monitor.NoteComparison(s, s.Logs[m.log.Index], size, outcome) })
	return worse(alarm, m.d.flush(context.WithoutCancel(ctx)))
}
