package client

import (
	"cmp"
	"context"
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fetch"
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
	requests := make([]api.Request, 0, 1)
	for _, q := range r.questions {
		requests = append(requests, q.request)
	}
	request := fetch.Join(requests)
	request.MinSize = r.minSize
	if !request.Op.Public() {
		request.Token, err = r.c.token(ctx, r.owner)
		if err != nil {
			return nil, err
		}
	}
	reply, err := meterOf(ctx).send(ctx, d, &request)
	return fetch.Split(len(r.questions), reply, err)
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
