package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
)

// Heads returns the latest head that the client holds of each log it knows. It makes no request.
// A head's Size is zero if the log has been introduced but has not answered yet.
func (c *Client) Heads() []Head {
	var heads []Head
	for _, log := range c.Logs() {
		heads = append(heads, log.Head)
	}
	return heads
}

// Refresh proves the client's head of a log consistent with the latest, which it returns.
// For a sealed log that is the final head.
func (c *Client) Refresh(ctx context.Context, log int) (Head, error) {
	return c.headAfter(ctx, log, func(ctx context.Context) error {
		return ignoreRetired(c.d.work(ctx, log, fetch.CatchUp, monitor.Refresh()))
	})
}

// ProveHead proves that the latest head of a log, which it returns, extends both the client's own
// and a head that the log signed at any time in the past. If the log is retired it uses the archive.
func (c *Client) ProveHead(ctx context.Context, log int, head kt.SignedRoot) (Head, error) {
	return c.headAfter(ctx, log, func(ctx context.Context) error { return proveHead(ctx, c.d, log, head) })
}

// headAfter reaches a log, does some work there, and returns its head.
func (c *Client) headAfter(ctx context.Context, log int, work func(context.Context) error) (Head, error) {
	return guarded(fetch.During(ctx, fetch.CatchUp), c.d, pollRoutinely, func(ctx context.Context) (Head, error) {
		err := c.d.reach(ctx, log)
		if err == nil {
			err = work(ctx)
		}
		if err != nil {
			return Head{}, err
		}
		l, _ := c.d.snapshot(log)
		return headOf(&l), nil
	})
}

func proveHead(ctx context.Context, d *device, log int, head kt.SignedRoot) error {
	l, _ := d.snapshot(log)
	if head.Size == 0 || l.Config.VerifyHead(head) != nil {
		return fmt.Errorf("%w: %v", ErrNotSigned, Log(l.Name))
	}
	if err := d.work(ctx, log, fetch.Batch, monitor.Prove(head)); !errors.Is(err, errRetired) || d.options.Archive == nil {
		return err
	}
	files, err := archive.Open(ctx, d.options.Archive, l.Config)
	if err != nil {
		return Log(l.Name).refused(time.Minute, err)
	}
	if l, _ = d.snapshot(log); state.PointOf(files.Final) != state.PointOf(*l.Final) {
		return d.lied(Log(l.Name), LieFinalHead, nil, "its archive has another final head than before")
	}
	return d.proveWith(ctx, &l, files, head)
}
