package client

import (
	"context"
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// A log that was restored from a backup, witnesses and all, lacks heads that only phones still hold.
// At first it refuses those phones as being ahead of it. Once it has grown past them, its proofs fail.

// reportRollback shows the log this device's head, if a failure could mean that the log has lost it.
// A log that has lost it halts. The result is the failure, or a better account of it.
func (c *Client) reportRollback(ctx context.Context, log int, failure error) error {
	lie, lied := errors.AsType[*MisbehaviorError](failure)
	if !api.Is(failure, api.Behind) && (!lied || lie.Lie != LieProof) {
		return failure
	}
	l, _ := c.snapshot(log)
	head := l.head().SignedRoot
	url := c.pick(l.endpoint, c.replicas(l.endpoint, nil), nil)
	if head.Size == 0 || url == "" {
		return failure
	}
	// One attempt is enough, since the device's next call would fail and report again.
	reply, err := c.options.Transport.RoundTrip(ctx, url, &api.Request{Op: api.OpReport, Body: api.EncodeReport(head)})
	if err == nil {
		_, err = l.verifier.Consistency(kt.Basis{AnyAge: true}, head, reply.Body)
	}
	switch {
	case errors.As(err, new(*kt.ForkError)):
		return l.forked(head.Size, exhibit{head: head}, exhibit{op: api.OpConsistency, response: reply.Body})
	case api.Is(err, api.Halted) && !lied:
		return &RefusedError{Log: l.Log, RetryAfter: mostBackoff, Err: err}
	}
	return failure
}

// SignedHeads returns the latest head that this device holds of each log, in the form of
// [Client.Testify]. It makes no request, so it works when a log has lost those heads and refuses
// the device. It holds no label.
func (c *Client) SignedHeads() []byte {
	var t testimony
	for log := range c.Logs() {
		l, _ := c.snapshot(log)
		t = append(t, deposition{log: l.ID, head: l.head().SignedRoot})
	}
	return wire.Append([]byte(testimonyMagic), &t)
}
