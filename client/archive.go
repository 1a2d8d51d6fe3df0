package client

import (
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
)

var errRetired = api.Errorf(api.Retired, "the log is retired, and its archive holds no labels")

// consultArchive is given the error that ended some work. If that says that the log is gone, and its
// archive agrees, the client goes on without the log and the result is errRetired.
func (c *Client) consultArchive(ctx context.Context, log int, cause error) error {
	refused, ok := errors.AsType[*RefusedError](cause)
	silent := ok && refused.Log.Index == log && api.Is(refused.Err, api.Unavailable)
	if c.options.Archive == nil || errors.Is(cause, errRetired) || !silent && !api.Is(cause, api.Retired) {
		return cause
	}
	l, _ := c.snapshot(log)
	if l.retired {
		return errRetired
	}
	files, err := archive.Open(ctx, c.options.Archive, l.config)
	if err != nil {
		return cause
	}
	if own := l.head(); own.Size > 0 {
		if err := l.proveWith(ctx, files, own.SignedRoot); err != nil {
			return err
		}
	}
	if err := c.retire(log, files); err != nil {
		return err
	}
	if err := c.flush(ctx); err != nil {
		return err
	}
	return errRetired
}

func (c *Client) proveFromArchive(ctx context.Context, log *endpoint, head kt.SignedRoot) error {
	if c.options.Archive == nil {
		return errRetired
	}
	files, err := archive.Open(ctx, c.options.Archive, log.config)
	if err != nil {
		return &RefusedError{Log: log.Log, RetryAfter: time.Minute, Err: err}
	}
	if l, _ := c.snapshot(log.Index); pointOf(files.Final) != pointOf(*l.final) {
		return l.lied(LieFinalHead, nil, "its archive has another final head than before")
	}
	return log.proveWith(ctx, files, head)
}

func (e *endpoint) proveWith(ctx context.Context, files *archive.Archive, head kt.SignedRoot) error {
	switch err := files.Prove(ctx, head.Size, head.Root); {
	case errors.Is(err, archive.ErrFork):
		return e.lied(LieFork, nil, "its archive does not extend a head that it signed")
	case err != nil:
		return &RefusedError{Log: e.Log, RetryAfter: time.Minute, Err: err}
	}
	return nil
}

// retire takes a log's seal and successor from its archive. What the device had yet to check there it
// keeps, since a log could publish its archive early and fall silent just to escape those checks.
func (c *Client) retire(log int, files *archive.Archive) error {
	record, err := files.Successor.Encode()
	if err != nil {
		return err
	}
	next, err := c.supported(log+1, record)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	l, final := c.logs[log], files.Final
	if err := applyAll([]change{c.sealing(l, &final, next.ID), c.introducing(l, next)}); err != nil {
		return err
	}
	l.retired, l.announced = true, l.announced || files.Announced
	if l.history == HistoryOpen {
		l.history = HistoryUnverified
	}
	for _, a := range c.accounts {
		c.setAccount(a)
	}
	return nil
}

// revive asks a retired log once, briefly and with no token, whether it is there after all. If it is,
// the device takes up the checks that it had to leave.
func (c *Client) revive(ctx context.Context, log int) {
	// Whatever has taken over the log's address says nothing of the log, so no failure is reported.
	_ = c.work(ctx, log, effortLookup, func(r *round) error {
		if l := r.log; l.retired && l.history == HistoryUnverified && (c.tracked(log) || len(l.contacts) > 0) {
			r.probe, r.minSize = true, l.final.Size
			r.askHead()
			r.stageIfWhole(func() {
				l.retired, l.history, l.copyUnchecked = false, HistoryOpen, l.copyUnchecked || c.skippedBySome(log)
				c.touchLog(l)
			})
		}
		return nil
	})
}

// skippedBySome reports whether some owned label has left a log unread. Client.mu must be held.
func (c *Client) skippedBySome(log int) bool {
	for _, a := range c.accounts {
		if t := a.track(log); t != nil && t.copy == copySkipped {
			return true
		}
	}
	return false
}
