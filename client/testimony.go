package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/fork"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
)

// Testify returns a few kilobytes that describe the logs as this device sees them, for another
// device's Compare. They hold no label. Send them by a channel that the operator cannot alter.
func (c *Client) Testify(ctx context.Context) ([]byte, error) {
	return guarded(ctx, c.d, pollRoutinely, func(ctx context.Context) ([]byte, error) {
		t := make(fork.Testimony, c.d.logs())
		for log := range t {
			var err error
			if t[log], err = depose(ctx, c.d, log); err != nil {
				return nil, err
			}
		}
		return t.Encode(), nil
	})
}

// SignedHeads returns the latest head that this device holds of each log, in the form of
// [Client.Testify]. It makes no request, so it works when a log has lost those heads and refuses
// the device. It holds no label.
func (c *Client) SignedHeads() []byte {
	var t fork.Testimony
	for _, head := range c.Heads() {
		t = append(t, fork.Deposition{Log: head.Log.ID, Head: head.SignedRoot})
	}
	return t.Encode()
}

func depose(ctx context.Context, d *device, log int) (fork.Deposition, error) {
	var response []byte
	err := d.work(ctx, log, fetch.Batch, monitor.Depose(&response))
	l, _ := d.snapshot(log)
	return fork.Deposition{Log: l.ID, Response: response, Head: l.Head()}, ignoreRetired(err)
}

// Compare checks that another device's testimony is consistent with this device's view of every log
// that the other knows. A fork is a [*MisbehaviorError] with Evidence. A device that is on the shorter
// branch of a fork may only be refused, so both should compare.
func (c *Client) Compare(ctx context.Context, encoded []byte) error {
	theirs, ok := fork.ParseTestimony(encoded)
	if !ok {
		return fmt.Errorf("%w: the testimony is damaged", ErrNotSigned)
	}
	_, err := guarded(ctx, c.d, pollRoutinely, func(ctx context.Context) (any, error) { return nil, compareTestimony(ctx, c.d, theirs) })
	return err
}

func compareTestimony(ctx context.Context, d *device, theirs fork.Testimony) error {
	// One of the two apps may ship a later log than the other.
	ours := read(d, logReports)
	theirs = theirs[max(slices.IndexFunc(theirs, func(d fork.Deposition) bool { return d.Log == ours[0].Log.ID }), 0):]
	if !slices.ContainsFunc(theirs, fork.Deposition.Signed) {
		return fmt.Errorf("%w: the testimony lacks a head", ErrNotSigned)
	}
	first := max(slices.IndexFunc(ours, func(l LogReport) bool { return l.Log.ID == theirs[0].Log }), 0)
	for i, deposition := range theirs {
		if !deposition.Signed() {
			continue
		}
		if err := compareDeposition(ctx, d, first+i, deposition); err != nil {
			return err
		}
	}
	return nil
}

func compareDeposition(ctx context.Context, d *device, log int, theirs fork.Deposition) error {
	if err := d.reach(ctx, log); err != nil && !errors.Is(err, ErrNoLog) {
		return err
	}
	l, known := d.snapshot(log)
	if !known || l.ID != theirs.Log {
		// The other phone's word is no proof, so this is no alarm. But nor do the two agree.
		return fmt.Errorf("%w: the other device follows a log that this one has not been shown", ErrNotSigned)
	}
	ours, err := depose(ctx, d, log)
	if err == nil && len(ours.Response) > 0 && len(theirs.Response) > 0 {
		err = compareDistinguished(d, &l, ours.Response, theirs.Response)
	}
	if err != nil || state.PointOf(theirs.Head) == state.PointOf(ours.Head) {
		return err
	}
	// Distinguished heads are a window apart, and a fork may be younger than the last of them.
	return proveHead(fetch.During(ctx, fetch.CatchUp), d, log, theirs.Head)
}

// compareDistinguished needs no help from the log.
func compareDistinguished(d *device, l *state.Log, ourResponse, theirResponse []byte) error {
	ours, ourErr := fork.Read(l.Verifier, api.OpDistinguished, ourResponse)
	theirs, theirErr := fork.Read(l.Verifier, api.OpDistinguished, theirResponse)
	if err := errors.Join(ourErr, theirErr); err != nil {
		return fmt.Errorf("%w: %v: %w", ErrNotSigned, Log(l.Name), err)
	}
	return d.raise(monitor.Forked(l, ours.Against(theirs)))
}
