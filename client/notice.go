package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"keyferry.example/keyferry/client/internal/clock"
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
	mu     sync.Mutex
	latest *chain.Notice
	at     clock.Moment // when the last poll began
	// overdue is closed at the end of the last poll that came after an hour without one. It is nil before the first.
	overdue chan struct{}
}

func (f *family) recoverable() bool {
	return len(f.options.RecoveryKeys.Keys) > 0 || len(f.options.Notice) > 0
}

// readShippedNotice needs no signature, since the app could as well have shipped any configuration.
func (f *family) readShippedNotice() error {
	if keys := f.options.RecoveryKeys; keys.Threshold != 0 || len(keys.Keys) > 0 {
		if err := keys.Check(); err != nil {
			return fmt.Errorf("client: Options.RecoveryKeys: %w", err)
		}
	}
	if len(f.options.Notice) == 0 {
		return nil
	}
	notice, err := chain.ParseNotice(f.options.Notice)
	if err != nil {
		return fmt.Errorf("client: Options.Notice: %w", err)
	}
	f.post(notice)
	return nil
}

// post ignores a notice that does not end the app's first log. It is another directory's, or older than the app.
func (f *family) post(notice *chain.Notice) {
	b := &f.board
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, ends := notice.End(f.first.ID); ends && (b.latest == nil || notice.Number > b.latest.Number) {
		b.latest = notice
	}
}

// poll returns the latest notice, or nil. Whatever the archive says without enough signatures is no news.
func (f *family) poll(ctx context.Context, within freshness) *chain.Notice {
	if f.options.Archive != nil && len(f.options.RecoveryKeys.Keys) > 0 {
		f.pollIfDue(ctx, within)
	}
	f.board.mu.Lock()
	defer f.board.mu.Unlock()
	return f.board.latest
}

func (f *family) pollIfDue(ctx context.Context, within freshness) {
	b := &f.board
	b.mu.Lock()
	now := clock.Read(f.options.Runtime)
	age, overdue := now.Since(b.at), b.overdue
	if overdue != nil && age < time.Duration(within) {
		b.mu.Unlock()
		// An app that wakes makes many calls at once, and none may go ahead of the poll that the first began.
		if age < pollLimit {
			_ = clock.Pause(ctx, f.options.Runtime, overdue, pollLimit-age) // the caller sees to ctx
		}
		return
	}
	b.at = now
	if overdue == nil || age >= time.Duration(pollRoutinely) {
		b.overdue = make(chan struct{})
		defer close(b.overdue)
	}
	b.mu.Unlock()
	if within != pollAlways {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, pollLimit)
		defer cancel()
	}
	encoded, _ := f.options.Archive(ctx, archive.NoticeName)
	if notice, err := chain.ParseNotice(encoded); err == nil && f.options.RecoveryKeys.Verify(notice) == nil {
		f.post(notice)
	}
}

// call is one of the client's exported methods under way. Following a notice renumbers the logs, so it
// first ends every call, and they start again afterwards.
type call struct {
	client *Client
	cancel func()
	ended  chan struct{}
}

type runningKey struct{}

// guarded runs the body of an exported method, and runs it again if it failed on a log that a notice ends.
func guarded[T any](ctx context.Context, c *Client, within freshness, body func(context.Context) (T, error)) (result T, err error) {
	if outer, _ := ctx.Value(runningKey{}).(*call); !c.recoverable() || outer != nil && outer.client == c {
		return body(ctx)
	}
	for notice := c.poll(ctx, within); ; {
		inner, followed, end, failure := c.begin(ctx, notice, within == pollAlways)
		if failure != nil {
			return result, errors.Join(failure, err)
		}
		result, err = body(inner)
		end()
		if err == nil || ctx.Err() != nil {
			return result, err
		}
		within = pollAfterFailure
		if !blamesLog(err) {
			within = pollRoutinely
		}
		notice = c.poll(ctx, within)
		if notice == nil || notice.Number <= followed {
			return result, err
		}
	}
}

func blamesLog(err error) bool {
	return errors.As(err, new(*RefusedError)) || errors.As(err, new(*MisbehaviorError))
}

// begin follows a notice if it is new, and then admits a call. followed is the number of the last notice.
func (c *Client) begin(ctx context.Context, notice *chain.Notice, thorough bool) (_ context.Context, followed uint64, end func(), _ error) {
	leave, err := c.enter(ctx, recoveryKey)
	if err != nil {
		return nil, 0, nil, err
	}
	defer leave()
	if notice != nil {
		if err := c.follow(ctx, notice, thorough); err != nil {
			return nil, 0, nil, err
		}
	}
	running := &call{client: c, ended: make(chan struct{})}
	ctx, running.cancel = context.WithCancel(context.WithValue(ctx, runningKey{}, running))
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.calls == nil {
		c.calls = map[*call]struct{}{}
	}
	c.calls[running] = struct{}{}
	return ctx, c.recovery.number(), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.calls, running)
		running.cancel()
		close(running.ended)
	}, nil
}

// endCalls returns once no call is under way. The caller's gate keeps new ones out.
func (c *Client) endCalls(ctx context.Context) error {
	var ended []chan struct{}
	c.mu.Lock()
	for running := range c.calls {
		running.cancel()
		ended = append(ended, running.ended)
	}
	c.mu.Unlock()
	for _, done := range ended {
		if err := clock.Pause(ctx, c.options.Runtime, done, clock.Forever); err != nil {
			return err
		}
	}
	return nil
}
