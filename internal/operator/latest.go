package operator

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// Greatest returns the greatest version of each label in one log, which may be sealed.
func (o Operator) Greatest(ctx context.Context, log *layout.Log, labels ...[]byte) ([]*kt.Found, error) {
	return o.greatestFrom(ctx, log, 0, labels)
}

// greatestFrom is Greatest at a head of at least some size.
func (o Operator) greatestFrom(ctx context.Context, log *layout.Log, size kt.Size, labels [][]byte) ([]*kt.Found, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	found := make([]*kt.Found, len(labels))
	_ = host.Each(o.Host, len(labels), questionsAtOnce, func(i int) (err error) { // the first failure is the cause
		if found[i], err = o.verifiedSearch(ctx, log, size, kt.SearchRequest{Label: labels[i]}); err != nil {
			stop(err)
		}
		return nil
	})
	return found, context.Cause(ctx)
}

// verifiedSearch returns a log's verified answer, at a head of at least some size.
func (o Operator) verifiedSearch(ctx context.Context, log *layout.Log, size kt.Size, search kt.SearchRequest) (*kt.Found, error) {
	verifier, err := kt.NewVerifier(log.Config(), nil)
	if err != nil {
		return nil, err
	}
	question := protocol.Question{Request: api.Request{Op: api.OpSearch, Body: search.Encode(), MinSize: size}}
	answer, err := insist(ctx, o, func() (*protocol.Answer, error) {
		return ToAny(ctx, o.Net, protocol.Ask, InTurn(log.Cells, Draw()), &question, ReadLimit)
	})
	if err != nil {
		return nil, err
	}
	return verifier.Search(kt.Basis{AnyAge: true}, search, answer.Body, answer.Absent)
}
