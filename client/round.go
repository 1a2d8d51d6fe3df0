package client

import (
	"context"
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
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
	probe       bool   // it may go to a retired log
	ahead       *ahead // if set, its question has been sent already

	view       *kt.View   // the head of the answers
	heir       kt.Hash    // the successor that the answers name, if any does
	showsFinal bool       // an answer holds the record of a final head
	deferred   *api.Error // why some question has to be asked again
	reviews    []func() error
	changes    []change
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
			found, err := readSearch(reply, func(absent bool) (*kt.Found, error) {
				return r.log.verifier.Search(r.basis, request, reply.Body, absent)
			})
			if err != nil {
				return nil, err
			}
			r.acceptUnsealed(found.View, reply.Unsealed)
			return found.View, use(found)
		}})
	return &r.questions[len(r.questions)-1]
}

// readSearch checks a reply as a proof of absence or of a version. The flag that says which is
// unsigned, and a proxy may drop it, so it only chooses the reading that is tried first.
func readSearch(reply *api.Reply, read func(absent bool) (*kt.Found, error)) (*kt.Found, error) {
	found, err := read(reply.Absent)
	if unreadable(err) {
		if other, otherErr := read(!reply.Absent); !unreadable(otherErr) {
			return other, otherErr
		}
	}
	return found, err
}

func unreadable(err error) bool {
	return errors.Is(err, kt.ErrMalformed) || errors.Is(err, kt.ErrProof) && !errors.Is(err, kt.ErrFork)
}

// greatest is the version that asks a search for the greatest.
var greatest kt.Optional[kt.Version]

// work runs rounds against a log until plan asks nothing. It calls plan under Client.mu, so what
// plan reads of the state is no newer than the view that the answers will extend.
func (c *Client) work(ctx context.Context, log int, e effort, plan func(*round) error) error {
	behind := false
	for d := (*delivery)(nil); ; {
		r, err := c.plan(log, func(r *round) error {
			err := plan(r)
			r.complete(behind)
			return err
		})
		if err != nil || len(r.questions) == 0 {
			return err
		}
		if !r.ahead.fits(r) {
			r.ahead = nil
		}
		if r.ahead != nil {
			d = r.ahead.resume()
		} else if d == nil {
			d = c.deliveryDuring(ctx, r.log.endpoint, e, r.subject())
		}
		err = r.run(ctx, d)
		behind = r.deferred != nil && r.deferred.Code == api.Behind
		if err == nil && r.deferred != nil {
			err = d.Retry(ctx, r.deferred)
		} else {
			d = nil
		}
		if err != nil {
			return c.consultArchive(ctx, log, c.reportRollback(ctx, log, err))
		}
	}
}

// complete adds the questions that any round may need. behind says that the last round's head was
// too old, as a sealed log's soon is.
func (r *round) complete(behind bool) {
	if len(r.questions) == 0 {
		return
	}
	if !r.basis.AnyAge && (behind || r.log.expectedFinal().size > 0) {
		r.askSeal()
	}
	if len(r.questions) == 1 && r.questions[0].request.Closing {
		r.askHead() // a batch has the closing flag in its body, where no proxy drops it
	}
}

func (c *Client) plan(log int, plan func(*round) error) (*round, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if log < 0 || log >= len(c.logs) {
		return nil, ErrNoLog
	}
	l := c.logs[log]
	r := &round{c: c, log: l, basis: kt.Basis{View: l.view, Final: l.final, Closing: l.final != nil}, minSize: c.recovery.leastSize(log)}
	err := plan(r)
	if err == nil && l.retired && !r.probe && len(r.questions) > 0 {
		err = errRetired
	}
	return r, err
}

// subject returns the label that best tells which replica to ask, or nil.
func (r *round) subject() []byte {
	if r.owned || len(r.questions) > 1 {
		return r.owner
	}
	if label := r.questions[0].label; !chain.IsReserved(label) { // which every replica answers for
		return label
	}
	return nil
}

func (r *round) run(ctx context.Context, d *delivery) error {
	if err := r.verify(ctx, d); err != nil {
		return err
	}
	return r.commit(ctx)
}
