package client

import (
	"context"
	"errors"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// syncPage is how many labels one request of a Sync asks about.
const syncPage = 500

// Lookup returns a label's current value, or proves that it has none. It follows the label to the
// log where it lives, and is refused rather than answered from a log that the label has left.
func (c *Client) Lookup(ctx context.Context, label []byte) (Answer, error) {
	if err := checkLabel(label); err != nil {
		return Answer{}, err
	}
	q := &query{label: label}
	c.resolve(ctx, effortLookup, []*query{q})
	return q.Answer, q.Err
}

// Result is the outcome of looking up one label in a Sync.
type Result struct {
	Answer
	Err error
}

// Sync looks up many labels in few requests. It always returns one result for each label, in order.
// The error is that of a result: the first misbehaviour if there is one, or else the first of any kind.
func (c *Client) Sync(ctx context.Context, labels [][]byte) ([]Result, error) {
	queries := make([]*query, len(labels))
	for i, label := range labels {
		queries[i] = &query{label: label}
		if err := checkLabel(label); err != nil {
			queries[i].fail(err)
		}
	}
	c.resolve(during(ctx, effortBatch), effortBatch, slices.Clone(queries))
	var err error
	results := make([]Result, len(labels))
	for i, q := range queries {
		results[i], err = q.Result, worse(err, q.Err)
	}
	return results, err
}

// worse returns the error that matters more, or the first of equals.
func worse(first, second error) error {
	lie := func(err error) bool { return errors.As(err, new(*MisbehaviorError)) }
	if first == nil || second != nil && !lie(first) && lie(second) {
		return second
	}
	return first
}

// LookupVersion returns one version of a label in one log. It says nothing of what is current.
// The answer is not monitored afterwards if the client has closed that log.
func (c *Client) LookupVersion(ctx context.Context, log int, label []byte, version kt.Version) (Answer, error) {
	return guarded(ctx, c, pollRoutinely, func(ctx context.Context) (Answer, error) { return c.lookupVersion(ctx, log, label, version) })
}

func (c *Client) lookupVersion(ctx context.Context, log int, label []byte, version kt.Version) (Answer, error) {
	if err := checkLabel(label); err != nil {
		return Answer{}, err
	}
	if err := c.reach(ctx, log); err != nil {
		return Answer{}, err
	}
	var result Answer
	err := c.work(ctx, log, effortLookup, func(r *round) error {
		if result.Size > 0 {
			return nil
		}
		r.search(label, kt.Some(version), func(found *kt.Found) error {
			answer, _, err := r.answer(label, found)
			r.noteContact(label, contact{watch: found.Watch})
			r.stage(func() { result = answer })
			return err
		}).refused = explainVersion
		return nil
	})
	if err != nil {
		return Answer{}, err
	}
	return c.qualified(ctx, result, nil)
}

func explainVersion(refusal *api.Error) error {
	switch refusal.Code {
	case api.NotFound:
		return ErrNoVersion
	case api.Erased:
		return ErrErased
	default:
		return refusal
	}
}

// query is one label on its way along the chain.
type query struct {
	Result
	label []byte
	done  bool
	log   int             // the next to ask
	left  chain.Tombstone // what sent it there; zero if a seal did
	// absent is the size at which that log has proven the label absent. It is the answer only if the
	// log had no seal then, since a label that is made after the seal is absent from it too.
	absent kt.Size
	ahead  *ahead // a search that is already on its way to that log
}

func (q *query) fail(err error) { q.Result, q.done = Result{Answer{Label: q.label}, err}, true }

func (q *query) moveOn(tombstone chain.Tombstone) { q.log, q.left, q.absent = q.log+1, tombstone, 0 }

// resolve finishes every query that is not done.
func (c *Client) resolve(ctx context.Context, e effort, queries []*query) {
	queries = slices.DeleteFunc(queries, func(q *query) bool { return q.done })
	asked := false
	_, err := guarded(ctx, c, pollRoutinely, func(ctx context.Context) (_ struct{}, err error) {
		for _, q := range queries {
			*q = query{label: q.label}
		}
		c.followChain(ctx, e, slices.Clone(queries))
		c.compareFormer(ctx, queries)
		unconfirmed := map[int]bool{0: false} // by log
		for _, q := range queries {
			if _, known := unconfirmed[q.Log.Index]; !known {
				unconfirmed[q.Log.Index] = c.restsOnUnconfirmed(ctx, q.Log.Index)
			}
			q.Unconfirmed, err = unconfirmed[q.Log.Index], worse(err, q.Err)
		}
		asked = true
		return struct{}{}, err
	})
	for _, q := range queries {
		if !asked {
			q.fail(err)
		}
	}
}

// followChain asks one log after another, and overwrites the slice.
func (c *Client) followChain(ctx context.Context, e effort, open []*query) {
	for log := 0; ; log++ {
		var next *ahead
		if len(open) == 1 && !open[0].done { // most of a Sync's labels are absent, so it does not guess
			next = c.searchAhead(ctx, log, open[0].label)
		}
		err := c.searchLog(ctx, log, e, open)
		for _, q := range open {
			q.ahead = next
			// An answer that is committed but not saved must not be acted on.
			if err != nil && (q.log == log && !q.done || errors.Is(err, errNotSaved)) {
				q.fail(err)
			}
		}
		open = slices.DeleteFunc(open, func(q *query) bool { return q.done })
		if len(open) == 0 {
			return
		}
		if err := c.successor(ctx, log); err != nil {
			for _, q := range open {
				q.fail(err)
			}
			return
		}
		c.confirmFor(ctx, log, open)
	}
}

// confirmFor refuses the queries that only a seal has sent on, unless the successor confirms that seal.
func (c *Client) confirmFor(ctx context.Context, log int, open []*query) {
	bySeal := func(q *query) bool { return q.left == chain.Tombstone{} }
	if !slices.ContainsFunc(open, bySeal) {
		return
	}
	err := c.requireRecord(ctx, log)
	for _, q := range open {
		if err != nil && bySeal(q) {
			q.fail(err)
		}
	}
}

// searchLog finishes each open query, or moves it on to the next log.
func (c *Client) searchLog(ctx context.Context, log int, e effort, open []*query) error {
	passed, err := c.passed(ctx, log)
	if err != nil {
		return err
	}
	err = c.work(ctx, log, e, func(r *round) error {
		for _, q := range open {
			if !q.done && q.log == log && len(r.questions) < syncPage {
				q.plan(r, passed)
			}
		}
		if len(r.questions) > 1 { // in a batch it costs no round trip, and any absence would need it
			r.askSeal()
		}
		return nil
	})
	if errors.Is(err, errRetired) {
		return c.searchLog(ctx, log, e, open) // which now passes it
	}
	return err
}

func (q *query) plan(r *round, passed bool) {
	known := r.log.contacts[string(q.label)]
	if err := r.log.requireHeir(q.left.Successor, r.log.ID); err != nil {
		q.fail(r.c.logs[q.log-1].lied(LieSuccessor, q.label, "a tombstone names another log than the one introduced"))
		return
	}
	switch {
	case passed || known.moved() || r.log.retired:
		q.moveOn(known.tombstone)
		return
	case q.absent > 0 && (q.absent <= r.log.unsealed || r.basis.Final != nil && q.absent < r.basis.Final.Size):
		q.done = true
		return
	case q.absent > 0 && r.basis.Final != nil:
		q.moveOn(chain.Tombstone{})
		return
	case q.absent > 0:
		r.askSeal()
		return
	}
	r.minSize = max(r.minSize, q.left.CopiedBy)
	r.ahead, q.ahead = q.ahead, nil
	r.search(q.label, greatest, func(found *kt.Found) error {
		return q.learn(r, found, known)
	}).refused = func(refusal *api.Error) error {
		r.stage(func() { q.fail(refusal) })
		return nil
	}
}

// learn takes a verified search. known is what the client knew before it asked.
func (q *query) learn(r *round, found *kt.Found, known contact) error {
	answer, tombstone, err := r.answer(q.label, found)
	switch {
	case err != nil:
		return err
	case found.View.Size() < r.minSize:
		return kt.ErrStale
	case found.Absent && q.left.CopiedBy > 0:
		return r.log.lied(LieCopy, q.label, "it lacks a label that the previous log says was copied")
	case versionsIn(found) < known.versions:
		return r.log.lied(LieRewritten, q.label, "its greatest version is lower than one it showed before")
	}
	r.noteContact(q.label, contact{watch: found.Watch, versions: versionsIn(found), tombstone: tombstone, value: r.c.contactValue(found)})
	r.stage(func() {
		if r.c.guesses.log == r.log && !found.Absent {
			r.c.guesses.note(answer.Moved)
		}
		switch {
		case answer.Moved || answer.Sealed:
			q.moveOn(tombstone)
		case found.Absent:
			q.Answer, q.absent = answer, answer.Size
		default:
			q.Answer, q.done = answer, true
		}
	})
	if answer.Found && chain.IsReserved(q.label) {
		return r.keepRecord(q.label, found)
	}
	return nil
}
