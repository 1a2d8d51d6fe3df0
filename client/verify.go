package client

import (
	"cmp"
	"context"
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

// verify sends the questions and checks the answers.
func (r *round) verify(ctx context.Context, d *delivery) error {
	results, err := r.send(ctx, d)
	if errors.Is(err, kt.ErrMalformed) {
		return r.blame(ctx, d, nil, err)
	}
	if err == nil {
		err = r.expectSeal(ctx, results)
	}
	if err != nil {
		return err
	}
	r.basis.Now = r.c.options.Runtime.Now()
	for i := range results {
		err := r.check(&r.questions[i], &results[i])
		if errors.Is(err, kt.ErrStale) && r.ahead != nil { // it went out before the least size was known
			return r.abandon(nil)
		}
		if errors.Is(err, kt.ErrStale) || errors.Is(err, kt.ErrAhead) {
			return r.abandon(api.Errorf(api.Behind, "%v; check this device's clock", err))
		}
		if err != nil {
			return r.blame(ctx, d, r.questions[i].label, err)
		}
		// Without the seal, the other answers may be too old to accept.
		if r.deferred != nil && (r.indivisible || r.asksSeal && i == 0) {
			return r.abandon(r.deferred)
		}
	}
	for _, review := range r.reviews {
		if err := review(); err != nil {
			return err
		}
	}
	return nil
}

// abandon makes the round change nothing, so that all of it is asked again.
func (r *round) abandon(why *api.Error) error {
	r.view, r.changes, r.deferred = nil, nil, why
	return nil
}

func (r *round) send(ctx context.Context, d *delivery) (_ []api.BatchResult, err error) {
	request := r.questions[0].request
	if len(r.questions) > 1 {
		requests := make([]api.Request, len(r.questions))
		for i, q := range r.questions {
			requests[i] = q.request
		}
		request = api.Request{Op: api.OpBatch, Body: api.EncodeBatch(requests)}
	}
	request.MinSize = r.minSize
	if !request.Op.Public() {
		request.Token, err = r.c.token(ctx, r.owner)
		if err != nil {
			return nil, err
		}
	}
	reply, err := meterOf(ctx).send(ctx, d, &request)
	if refusal, lasting := err.(*api.Error); lasting && len(r.questions) == 1 { //nolint:errorlint // not one inside a RefusedError
		return []api.BatchResult{{Err: refusal}}, nil
	}
	switch {
	case err != nil:
		return nil, err
	case len(r.questions) == 1:
		return []api.BatchResult{{Reply: *reply}}, nil
	}
	results, err := api.ParseBatchResults(reply.Body)
	if err != nil || len(results) != len(r.questions) {
		return nil, kt.ErrMalformed
	}
	return results, nil
}

func (r *round) check(q *question, result *api.BatchResult) error {
	switch refusal := result.Err; {
	case refusal == nil:
	case refusal.Code.Temporary():
		r.deferred = cmp.Or(r.deferred, refusal)
		return nil
	case q.refused != nil && refusal.Code != api.Retired:
		return q.refused(refusal)
	default:
		return refusal
	}
	view, err := q.check(&result.Reply)
	switch {
	case view == nil:
		return err
	case view.Size() < r.minSize:
		return kt.ErrStale
	case r.view != nil && pointOf(r.view.Head()) != pointOf(view.Head()):
		return suspicion{r.log.lied(LieProof, nil, "one batch was answered at two heads")}
	}
	r.view = view
	return err
}
