package client

import (
	"cmp"
	"context"
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/fork"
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
	if head.Size == 0 {
		return failure
	}
	// One attempt is enough, since the device's next call would fail and report again.
	reply, err := c.network.Once(ctx, &l.target, c.order, &api.Request{Op: api.OpReport, Body: api.EncodeReport(head)})
	switch {
	case err == nil:
		_, evidence, _ := fork.Link(l.verifier, kt.Basis{AnyAge: true}, head, reply.Body)
		return cmp.Or(l.forked(evidence), failure)
	case api.Is(err, api.Halted) && !lied:
		return l.refused(fetch.MostBackoff, err)
	}
	return failure
}

// SignedHeads returns the latest head that this device holds of each log, in the form of
// [Client.Testify]. It makes no request, so it works when a log has lost those heads and refuses
// the device. It holds no label.
func (c *Client) SignedHeads() []byte {
	var t fork.Testimony
	for log := range c.Logs() {
		l, _ := c.snapshot(log)
		t = append(t, fork.Deposition{Log: l.ID, Head: l.head().SignedRoot})
	}
	return t.Encode()
}
