package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

const testimonyMagic = "keyferry testimony 1\n"

// testimony is what one phone tells another: for each log in its chain, the recent distinguished
// heads as the log signed them.
type testimony []deposition

type deposition struct {
	log kt.Hash
	// response is a DistinguishedResponse to a client with no view. It is empty for a log that
	// the phone no longer asks.
	response []byte
	// head is the phone's own. Its size is zero if it has none.
	head kt.SignedRoot
}

func (d deposition) signed() bool { return d.head.Size > 0 }

// Testify returns a few kilobytes that describe the logs as this device sees them, for another
// device's Compare. They hold no label. Send them by a channel that the operator cannot alter.
func (c *Client) Testify(ctx context.Context) ([]byte, error) {
	return guarded(ctx, c, pollRoutinely, func(ctx context.Context) ([]byte, error) { return c.testify(ctx) })
}

func (c *Client) testify(ctx context.Context) ([]byte, error) {
	var t testimony
	for log := range c.Logs() {
		d, err := c.depose(ctx, log)
		if err != nil {
			return nil, err
		}
		t = append(t, d)
	}
	return wire.Append([]byte(testimonyMagic), &t), nil
}

func (c *Client) depose(ctx context.Context, log int) (deposition, error) {
	var response []byte
	err := c.work(ctx, log, effortBatch, func(r *round) error {
		if response == nil && r.log.history == HistoryOpen {
			r.askDistinguished(&response)
		}
		return nil
	})
	l, _ := c.snapshot(log)
	return deposition{l.ID, response, l.head().SignedRoot}, ignoreRetired(err)
}

// askDistinguished asks as a client with no view, so that anyone can check the response. A second
// question ties it to this client's view.
func (r *round) askDistinguished(response *[]byte) {
	r.askHead()
	r.ask(question{
		request: api.Request{Op: api.OpDistinguished, Body: kt.DistinguishedRequest{}.Encode()},
		check: func(reply *api.Reply) (*kt.View, error) {
			testified, err := readTestimony(r.log.verifier, reply.Body)
			r.stageIfWhole(func() { *response = reply.Body })
			return testified.view, err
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
	var theirs testimony
	if body, ok := bytes.CutPrefix(encoded, []byte(testimonyMagic)); !ok || wire.Parse(body, &theirs) != nil {
		return fmt.Errorf("%w: the testimony is damaged", ErrNotSigned)
	}
	// One of the two apps may ship a later log than the other.
	ours := c.Logs()[0].Log.ID
	theirs = theirs[max(slices.IndexFunc(theirs, func(d deposition) bool { return d.log == ours }), 0):]
	if !slices.ContainsFunc(theirs, deposition.signed) {
		return fmt.Errorf("%w: the testimony lacks a head", ErrNotSigned)
	}
	first := max(slices.IndexFunc(c.Logs(), func(l LogReport) bool { return l.Log.ID == theirs[0].log }), 0)
	for i, d := range theirs {
		if !d.signed() {
			continue
		}
		if err := c.compareLog(ctx, first+i, d); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) compareLog(ctx context.Context, log int, theirs deposition) error {
	err := c.reach(ctx, log)
	if err != nil && !errors.Is(err, ErrNoLog) {
		return err
	}
	l, known := c.snapshot(log)
	if !known || l.ID != theirs.log {
		// The other phone's word is no proof, so this is no alarm. But nor do the two agree.
		return fmt.Errorf("%w: the other device follows a log that this one has not been shown", ErrNotSigned)
	}
	ours, err := c.depose(ctx, log)
	if err != nil {
		return err
	}
	if len(ours.response) > 0 && len(theirs.response) > 0 {
		if err := l.compareDistinguished(ours.response, theirs.response); err != nil {
			return err
		}
	}
	if pointOf(theirs.head) == pointOf(ours.head) {
		return nil
	}
	// Distinguished heads are a window apart, and a fork may be younger than the last of them.
	_, err = c.ProveHead(ctx, log, theirs.head)
	return err
}

// compareDistinguished needs no help from the log.
func (e *endpoint) compareDistinguished(ourResponse, theirResponse []byte) error {
	ours, ourErr := readTestimony(e.verifier, ourResponse)
	theirs, theirErr := readTestimony(e.verifier, theirResponse)
	if err := errors.Join(ourErr, theirErr); err != nil {
		return fmt.Errorf("%w: %v: %w", ErrNotSigned, e.Log, err)
	}
	for _, head := range ours.heads {
		if root, ok := theirs.rootAt(head.Position.Size()); ok && root != head.Root {
			return e.forked(head.Position.Size(),
				exhibit{op: api.OpDistinguished, response: ourResponse}, exhibit{op: api.OpDistinguished, response: theirResponse})
		}
	}
	return nil
}

// testified is a verified DistinguishedResponse.
type testified struct {
	view  *kt.View
	heads []kt.DistinguishedHead
}

func readTestimony(verifier *kt.Verifier, response []byte) (t testified, err error) {
	t.view, t.heads, err = verifier.Distinguished(kt.Basis{AnyAge: true}, kt.DistinguishedRequest{}, response)
	return t, err
}

func (t testified) rootAt(size kt.Size) (kt.Hash, bool) {
	for _, head := range t.heads {
		if head.Position.Size() == size {
			return head.Root, true
		}
	}
	return t.view.Subtrees().RootAt(size)
}

func (t *testimony) Code(c *wire.Codec) {
	wire.Slice(c, (*[]deposition)(t), func(d *deposition, c *wire.Codec) {
		c.Fixed(d.log[:])
		c.Bytes(&d.response)
		codeHead(c, &d.head)
	})
}

func codeHead(c *wire.Codec, head *kt.SignedRoot) {
	wire.Uint(c, &head.Size)
	c.Fixed(head.Root[:])
	c.Bytes(&head.Signature)
}
