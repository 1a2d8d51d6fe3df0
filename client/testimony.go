package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fork"
	"keyferry.example/keyferry/kt"
)

// Testify returns a few kilobytes that describe the logs as this device sees them, for another
// device's Compare. They hold no label. Send them by a channel that the operator cannot alter.
func (c *Client) Testify(ctx context.Context) ([]byte, error) {
	return guarded(ctx, c, pollRoutinely, func(ctx context.Context) ([]byte, error) { return c.testify(ctx) })
}

func (c *Client) testify(ctx context.Context) ([]byte, error) {
	var t fork.Testimony
	for log := range c.Logs() {
		d, err := c.depose(ctx, log)
		if err != nil {
			return nil, err
		}
		t = append(t, d)
	}
	return t.Encode(), nil
}

func (c *Client) depose(ctx context.Context, log int) (fork.Deposition, error) {
	var response []byte
	err := c.work(ctx, log, effortBatch, func(r *round) error {
		if response == nil && r.log.history == HistoryOpen {
			r.askDistinguished(&response)
		}
		return nil
	})
	l, _ := c.snapshot(log)
	return fork.Deposition{Log: l.ID, Response: response, Head: l.head().SignedRoot}, ignoreRetired(err)
}

// askDistinguished asks as a client with no view, so that anyone can check the response. A second
// question ties it to this client's view.
func (r *round) askDistinguished(response *[]byte) {
	r.askHead()
	r.ask(question{
		request: api.Request{Op: api.OpDistinguished, Body: kt.DistinguishedRequest{}.Encode()},
		check: func(reply *api.Reply) (*kt.View, error) {
			shown, err := fork.Read(r.log.verifier, api.OpDistinguished, reply.Body)
			r.stageIfWhole(func() { *response = reply.Body })
			return shown.View, err
		},
	})
}

// Compare checks that another device's testimony is consistent with this device's view of every log
// that the other knows. A fork is a [*MisbehaviorError] with Evidence. A device that is on the shorter
// branch of a fork may only be refused, so both should compare.
func (c *Client) Compare(ctx context.Context, encoded []byte) error {
	_, err := guarded(ctx, c, pollRoutinely, func(ctx context.Context) (struct{}, error) { return struct{}{}, c.compareTestimony(ctx, encoded) })
	return err
}

func (c *Client) compareTestimony(ctx context.Context, encoded []byte) error {
	theirs, ok := fork.ParseTestimony(encoded)
	if !ok {
		return fmt.Errorf("%w: the testimony is damaged", ErrNotSigned)
	}
	// One of the two apps may ship a later log than the other.
	ours := c.Logs()[0].Log.ID
	theirs = theirs[max(slices.IndexFunc(theirs, func(d fork.Deposition) bool { return d.Log == ours }), 0):]
	if !slices.ContainsFunc(theirs, fork.Deposition.Signed) {
		return fmt.Errorf("%w: the testimony lacks a head", ErrNotSigned)
	}
	first := max(slices.IndexFunc(c.Logs(), func(l LogReport) bool { return l.Log.ID == theirs[0].Log }), 0)
	for i, d := range theirs {
		if !d.Signed() {
			continue
		}
		if err := c.compareLog(ctx, first+i, d); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) compareLog(ctx context.Context, log int, theirs fork.Deposition) error {
	err := c.reach(ctx, log)
	if err != nil && !errors.Is(err, ErrNoLog) {
		return err
	}
	l, known := c.snapshot(log)
	if !known || l.ID != theirs.Log {
		// The other phone's word is no proof, so this is no alarm. But nor do the two agree.
		return fmt.Errorf("%w: the other device follows a log that this one has not been shown", ErrNotSigned)
	}
	ours, err := c.depose(ctx, log)
	if err != nil {
		return err
	}
	if len(ours.Response) > 0 && len(theirs.Response) > 0 {
		if err := l.compareDistinguished(ours.Response, theirs.Response); err != nil {
			return err
		}
	}
	if pointOf(theirs.Head) == pointOf(ours.Head) {
		return nil
	}
	// Distinguished heads are a window apart, and a fork may be younger than the last of them.
	_, err = c.ProveHead(ctx, log, theirs.Head)
	return err
}

// compareDistinguished needs no help from the log.
func (e *endpoint) compareDistinguished(ourResponse, theirResponse []byte) error {
	ours, ourErr := fork.Read(e.verifier, api.OpDistinguished, ourResponse)
	theirs, theirErr := fork.Read(e.verifier, api.OpDistinguished, theirResponse)
	if err := errors.Join(ourErr, theirErr); err != nil {
		return fmt.Errorf("%w: %v: %w", ErrNotSigned, e.Log, err)
	}
	return e.forked(ours.Against(theirs))
}
