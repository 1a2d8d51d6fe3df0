package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"
	"time"

	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// How a client hears of a recovery. The notice comes with the app or from the archive, and never from a
// log, since the logs that it ends may be dead or in a thief's hands. recovery.go has what follows.

// freshness is how lately the archive must have been asked for a notice before a call goes on.
type freshness time.Duration

const (
	pollAlways freshness = 0
	// A thief's log answers well, so even calls that succeed have to look now and then.
	pollRoutinely    = freshness(time.Hour)
	pollAfterFailure = freshness(10 * time.Second)
	// pollLimit keeps an archive that is down from holding up any call but Monitor.
	pollLimit = 2 * time.Second
)

// noticeBoard holds the latest notice that the app or its recovery keys have given.
type noticeBoard struct {
	options *Options
	first   kt.Hash // the app's first log
	doubts  *monitor.Doubts

	mu     sync.Mutex
	latest *chain.Notice
	at     clock.Moment // when the last poll began
	// lasts is how long that poll counts for, which is less if it got no answer. pause is the last such time after a silence.
	lasts, pause freshness
	// overdue is closed at the end of the last poll that came after an hour without one. It is nil before the first.
	overdue chan struct{}
}

// open posts the app's own notice. That needs no signature, since the app could as well have shipped any configuration.
func (b *noticeBoard) open(options *Options, first kt.Hash, doubts *monitor.Doubts) error {
	b.options, b.first, b.doubts = options, first, doubts
	if keys := options.RecoveryKeys; keys.Threshold != 0 || len(keys.Keys) > 0 {
		if err := keys.Check(); err != nil {
			return fmt.Errorf("client: Options.RecoveryKeys: %w", err)
		}
	}
	if len(options.Notice) == 0 {
		return nil
	}
	notice, err := chain.ParseNotice(options.Notice)
	if err != nil {
		return fmt.Errorf("client: Options.Notice: %w", err)
	}
	doubts.Shipped = notice
	b.post(notice)
	return nil
}

// post has no device follow a notice that neither ends the app's first log nor leads to it. It is another directory's, or older than the app.
func (b *noticeBoard) post(notice *chain.Notice) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if known := b.doubts.Newest.Load(); known == nil || notice.Number > known.Number {
		b.doubts.Newest.Store(notice)
	}
	if _, ends := notice.End(b.first); (ends || sha256.Sum256(notice.Successor.Configuration) == b.first) && (b.latest == nil || notice.Number > b.latest.Number) {
		b.latest = notice
	}
}

// poll returns the latest notice, or nil. Whatever the archive says without enough signatures is no news.
func (b *noticeBoard) poll(ctx context.Context, within freshness) *chain.Notice {
	if b.options.Archive != nil && len(b.options.RecoveryKeys.Keys) > 0 {
		b.pollIfDue(ctx, within)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.latest
}

// pollIfDue waits for a poll, but no longer than ctx lasts. The poll itself runs to its end on a task of its own, so a
// caller that gives up neither loses it nor makes the next call begin another.
func (b *noticeBoard) pollIfDue(ctx context.Context, within freshness) {
	runtime := b.options.Runtime
	b.mu.Lock()
	now := clock.Read(runtime)
	age, overdue := now.Since(b.at), b.overdue
	if overdue != nil && age < time.Duration(min(within, b.lasts)) {
		b.mu.Unlock()
		if age < pollLimit { // an app that wakes makes many calls at once, and none may go ahead of the poll that the first began
			_ = clock.Pause(ctx, runtime, overdue, pollLimit-age)
		}
		return
	}
	done, limit := make(chan struct{}), pollLimit
	if overdue == nil || age >= time.Duration(b.lasts) {
		b.overdue = done
	}
	if within == pollAlways {
		limit = b.options.MonitorPatience
	}
	b.at, b.lasts = now, pollRoutinely
	b.mu.Unlock()
	runtime.Go(func() {
		defer close(done)
		limited, cancel := context.WithTimeout(context.WithoutCancel(ctx), limit)
		defer cancel()
		name := archive.NoticeName
		if b.options.RecoveryKeys.Hybrid() {
			name = archive.HybridNoticeName
		}
		encoded, err := b.options.Archive(limited, name)
		if notice, err := chain.ParseNotice(encoded); err == nil && b.options.RecoveryKeys.Verify(notice) == nil {
			b.post(notice)
		}
		b.discount(err, clock.Read(runtime).Since(now))
	})
	_ = clock.Pause(ctx, runtime, done, clock.Forever)
}

// discount brings the next poll forward unless the archive has answered this one. Polls that keep calls waiting
// in vain grow rarer, and those that fail at once, as without a network, do not.
func (b *noticeBoard) discount(err error, took time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case err == nil, errors.Is(err, fs.ErrNotExist):
		b.pause = 0
	case took < pollLimit/4:
		b.lasts = pollAfterFailure
	default:
		b.pause = min(max(2*b.pause, pollAfterFailure), pollRoutinely)
		b.lasts = b.pause
	}
}

// guarded runs the body of an exported method, and runs it again if it failed on a log that a notice ends.
func guarded[T any](ctx context.Context, d *device, within freshness, call func(context.Context) (T, error)) (result T, err error) {
	body := func(ctx context.Context) (result T, err error) {
		if err = d.holdToPins(ctx, within != pollAlways); err == nil {
			result, err = call(ctx)
		}
		return result, d.addEvidence(ctx, err)
	}
	if !d.trust.Recoverable {
		return body(ctx)
	}
	for notice := d.board.poll(ctx, within); ; {
		inner, followed, end, failure := admit(ctx, d, notice, within == pollAlways)
		if failure != nil {
			return result, errors.Join(failure, err)
		}
		if err = nil; within == pollAlways && followed > 0 { // outside the gate, so that no other call waits for the archive
			err = judgeHeads(inner, d)
		}
		if err == nil {
			result, err = body(inner)
		}
		end()
		if err == nil {
			return result, nil
		}
		within = pollRoutinely
		if errors.As(err, new(*RefusedError)) || errors.As(err, new(*MisbehaviorError)) || errors.Is(err, ErrUnsupported) || ctx.Err() != nil {
			within = pollAfterFailure
		}
		if notice = d.board.poll(ctx, within); notice == nil || notice.Number <= followed || ctx.Err() != nil {
			return result, err
		}
	}
}

// admit follows a notice if it is new, and then lets a call begin. followed is the number of the last notice.
func admit(ctx context.Context, d *device, notice *chain.Notice, thorough bool) (_ context.Context, followed uint64, end func(), _ error) {
	leave, err := d.enter(ctx, gateRecovery)
	if err != nil {
		return nil, 0, nil, err
	}
	defer leave()
	if notice != nil {
		err = follow(ctx, d, notice)
	} else if earlier := d.doubts.Shipped; earlier != nil {
		d.edit(func(s *state.State) { monitor.Inherit(s, earlier) })
	}
	d.network.Heed(ctx, d.doubts.Shipped)
	d.network.Heed(ctx, read(d, func(s *state.State) *chain.Notice { return s.Recovery.Notice }))
	if err == nil && notice != nil && !thorough && !d.calls.judged {
		err = awaitTrial(ctx, d)
		d.calls.judged = err == nil
	}
	if err != nil {
		return nil, 0, nil, err
	}
	ctx, end = d.calls.begin(ctx)
	return ctx, read(d, followedNotice), end, nil
}

func followedNotice(s *state.State) uint64 { return s.Recovery.Number() }

// calls has the exported methods that are under way. Following a notice renumbers the logs, so it
// first ends them all, and they start again afterwards.
type calls struct {
	// judged says that the archive has been asked about the heads that notices left. gateRecovery guards it and trial.
	judged bool
	trial  *trial

	mu      sync.Mutex
	running map[chan struct{}]func() // how to cancel each, by the channel that its end closes
}

func (c *calls) begin(ctx context.Context) (_ context.Context, end func()) {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running == nil {
		c.running = map[chan struct{}]func(){}
	}
	c.running[ended] = cancel
	return ctx, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.running, ended)
		cancel()
		close(ended)
	}
}

// endAll returns once no call is under way. The caller's gate keeps new ones out.
func (c *calls) endAll(ctx context.Context, r Runtime) error {
	c.mu.Lock()
	running := maps.Clone(c.running)
	c.mu.Unlock()
	for _, cancel := range running {
		cancel()
	}
	for ended := range running {
		if err := clock.Pause(ctx, r, ended, clock.Forever); err != nil {
			return err
		}
	}
	return nil
}
