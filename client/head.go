package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fork"
	"keyferry.example/keyferry/kt"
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
	return guarded(ctx, c, pollRoutinely, func(ctx context.Context) (Head, error) { return c.refresh(ctx, log) })
}

func (c *Client) refresh(ctx context.Context, log int) (Head, error) {
	ctx = during(ctx, effortCatchUp)
	err := c.reach(ctx, log)
	if err == nil {
		err = c.survey(ctx, log, effortCatchUp, aimHead)
	}
	return c.headAfter(log, err)
}

// ProveHead proves that the latest head of a log, which it returns, extends both the client's own
// and a head that the log signed at any time in the past. If the log is retired it uses the archive.
func (c *Client) ProveHead(ctx context.Context, log int, head kt.SignedRoot) (Head, error) {
	return guarded(ctx, c, pollRoutinely, func(ctx context.Context) (Head, error) { return c.proveHead(ctx, log, head) })
}

func (c *Client) proveHead(ctx context.Context, log int, head kt.SignedRoot) (Head, error) {
	ctx = during(ctx, effortCatchUp)
	if err := c.reach(ctx, log); err != nil {
		return Head{}, err
	}
	l, _ := c.snapshot(log)
	if head.Size == 0 || l.config.VerifyHead(head) != nil {
		return Head{}, fmt.Errorf("%w: %v", ErrNotSigned, l.Log)
	}
	proven := false
	err := c.work(ctx, log, effortBatch, func(r *round) error {
		if proven {
			return nil
		}
		if err := r.log.contradicts(head); err != nil {
			return err
		}
		r.askSeal()
		if len(r.questions) == 0 {
			r.askHead()
		}
		r.askLink(head, func() { proven = true })
		return nil
	})
	if errors.Is(err, errRetired) {
		err = c.proveFromArchive(ctx, l.endpoint, head)
	}
	return c.headAfter(log, err)
}

func (c *Client) headAfter(log int, err error) (Head, error) {
	if err != nil {
		return Head{}, err
	}
	l, _ := c.snapshot(log)
	return l.head(), nil
}

// contradicts reports a signed head that no proof could reconcile with the client's.
func (l *logState) contradicts(head kt.SignedRoot) error {
	own := l.head()
	if own.Sealed && head.Size > own.Size {
		return l.lied(LieFinalHead, nil, "it signed a head after its final one")
	}
	return l.forked(fork.TwoHeads(own.SignedRoot, head))
}

// askHead asks for nothing but a newer view.
func (r *round) askHead() {
	r.ask(question{
		request: api.Request{Op: api.OpHead, Body: kt.HeadRequest{Last: r.last()}.Encode()},
		check:   func(reply *api.Reply) (*kt.View, error) { return r.log.verifier.Head(r.basis, reply.Body) },
	})
}

// askLink asks for proof that the round's head extends a bare one. The round needs another
// question, which ties that head to the client's view.
func (r *round) askLink(head kt.SignedRoot, linked func()) {
	r.ask(question{
		request: api.Request{Op: api.OpConsistency, Body: kt.ConsistencyRequest{Size: head.Size}.Encode()},
		check: func(reply *api.Reply) (*kt.View, error) {
			view, evidence, err := fork.Link(r.log.verifier, r.basis, head, reply.Body)
			return view, cmp.Or(r.log.forked(evidence), err)
		},
	})
	r.stageIfWhole(linked)
}
