package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

// round is one round trip to one log: some questions, all answered at one head and checked against
// one view, and then the changes to the state that they justify, made all together or not at all.
type round struct {
	c     *Client
	log   *logState // only its endpoint may be read without Client.mu
	basis kt.Basis

	questions   []question
	minSize     kt.Size
	owner       []byte // the label whose token is needed, if any
	owned       bool
	asksSeal    bool // the first question is the search for the seal
	indivisible bool

	view     *kt.View   // the head of the answers
	heir     kt.Hash    // the successor that the answers name, if any does
	deferred *api.Error // why some question has to be asked again
	reviews  []func() error
	changes  []change
}

// question is a request, and what to make of its answer.
type question struct {
	request api.Request
	label   []byte
	// check verifies a reply and returns its head, or nil if it has no use for the reply.
	check func(reply *api.Reply) (*kt.View, error)
	// refused, if set, is shown a refusal that will not pass. Returning nil lets the round go on.
	refused func(refusal *api.Error) error
}

// change is made under Client.mu, once every change of its round has been allowed.
type change struct {
	allow func() error // may be nil
	apply func()
}

func (r *round) ask(q question)     { r.questions = append(r.questions, q) }
func (r *round) stage(apply func()) { r.changes = append(r.changes, change{apply: apply}) }
func (r *round) last() kt.Size      { return r.basis.View.Size() }

// stageIfWhole is stage for a round that must change nothing unless every question is answered.
func (r *round) stageIfWhole(apply func()) {
	r.indivisible = true
	r.stage(apply)
}

// claim reports whether the round can carry the owner's token for a label. It has room for one.
func (r *round) claim(label []byte) bool {
	if r.owned {
		return false
	}
	r.owner, r.owned = append([]byte{}, label...), true
	return true
}

// search asks for a version of a label, or for its greatest.
func (r *round) search(label []byte, version kt.Optional[kt.Version], use func(*kt.Found) error) *question {
	request := kt.SearchRequest{Last: r.last(), Label: label, Version: version}
	r.ask(question{request: api.Request{Op: api.OpSearch, Body: request.Encode()}, label: label,
		check: func(reply *api.Reply) (*kt.View, error) {
			found, err := r.log.verifier.Search(r.basis, request, reply.Body, reply.Absent)
			if err != nil {
				return nil, err
			}
			return found.View, use(found)
		}})
	return &r.questions[len(r.questions)-1]
}

// greatest is the version that asks a search for the greatest.
var greatest kt.Optional[kt.Version]

// work runs rounds against a log until plan asks nothing. It calls plan under Client.mu, so what
// plan reads of the state is no newer than the view that the answers will extend.
func (c *Client) work(ctx context.Context, log int, e effort, plan func(*round) error) error {
	for d := (*delivery)(nil); ; {
		r, err := c.plan(log, plan)
		if err != nil || len(r.questions) == 0 {
			return err
		}
		if d == nil {
			d = c.newDelivery(r.log.endpoint, e, r.subject())
		}
		if err = r.run(ctx, d); err == nil && r.deferred != nil {
			err = d.retry(ctx, r.deferred)
		} else {
			d = nil
		}
		if err != nil {
			return c.consultArchive(ctx, log, err)
		}
	}
}

func (c *Client) plan(log int, plan func(*round) error) (*round, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if log < 0 || log >= len(c.logs) {
		return nil, ErrNoLog
	}
	l := c.logs[log]
	r := &round{c: c, log: l, basis: kt.Basis{View: l.view, Final: l.final}}
	err := plan(r)
	if err == nil && l.retired && len(r.questions) > 0 {
		err = errRetired
	}
	return r, err
}

// subject returns the label that best tells which replica to ask, or nil.
func (r *round) subject() []byte {
	if r.owned || len(r.questions) > 1 {
		return r.owner
	}
	return r.questions[0].label
}

func (r *round) run(ctx context.Context, d *delivery) error {
	if err := r.verify(ctx, d); err != nil {
		return err
	}
	return r.commit(ctx)
}

// verify sends the questions and checks the answers.
func (r *round) verify(ctx context.Context, d *delivery) error {
	results, err := r.send(ctx, d)
	if err == nil {
		err = r.expectSeal(ctx, results)
	}
	if err != nil {
		return err
	}
	r.basis.Now = r.c.options.Runtime.Now()
	for i := range results {
		err := r.check(&r.questions[i], &results[i])
		if errors.Is(err, kt.ErrStale) || errors.Is(err, kt.ErrAhead) {
			return r.abandon(api.Errorf(api.Behind, "%v; check this device's clock", err))
		}
		if err != nil {
			return r.blame(r.questions[i].label, err)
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
	if request.MinSize = r.minSize; !request.Op.Public() {
		if request.Token, err = r.c.token(ctx, r.owner); err != nil {
			return nil, err
		}
	}
	reply, err := d.send(ctx, &request)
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
		return nil, r.log.lied(LieProof, nil, "a batch was not answered item by item")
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
		return r.log.lied(LieProof, nil, "one batch was answered at two heads")
	}
	r.view = view
	return err
}

// disowned handles the refusal of a request that states only what the log has proven before.
// If that were no alarm, a log could get out of any proof by calling the request invalid.
func (r *round) disowned(label []byte) func(*api.Error) error {
	return func(refusal *api.Error) error {
		if refusal.Code == api.Invalid || refusal.Code == api.NotFound || refusal.Code == api.Erased {
			return r.log.lied(LieRewritten, label, fmt.Sprintf("it denies a version that it has shown: %q", refusal.Message))
		}
		return refusal
	}
}

// blame turns a failed check into an accusation.
func (r *round) blame(label []byte, err error) error {
	switch {
	case errors.Is(err, kt.ErrFork):
		return r.log.lied(LieFinalHead, label, err.Error())
	case errors.Is(err, kt.ErrProof), errors.Is(err, kt.ErrMalformed):
		return r.log.lied(LieProof, label, err.Error())
	}
	return err
}
