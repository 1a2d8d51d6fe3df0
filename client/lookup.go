package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Lookup returns a label's current value, or proves that it has none. It follows the label to the
// log where it lives, and is refused rather than answered from a log that the label has left.
// It returns a [*RevertedError] in place of an answer that a recovery may have taken back.
func (c *Client) Lookup(ctx context.Context, label []byte) (Answer, error) {
	if err := checkLabel(label); err != nil {
		return Answer{}, err
	}
	result := withheldIfReverted(c.lookUp(ctx, label))
	return result.Answer, result.Err
}

// withheldIfReverted moves a flagged answer into an error, so that no app uses it by accident.
func withheldIfReverted(answer Answer, err error) Result {
	if err == nil && answer.Reverted {
		return Result{Answer{Label: answer.Label}, &RevertedError{answer}}
	}
	return Result{answer, err}
}

// Record returns what the directory has recorded about a log, such as its retirement receipt.
// It reads the first log that is not sealed, since records are copied forward. A record never
// changes, so from then on Monitor holds the log to it.
func (c *Client) Record(ctx context.Context, topic chain.Topic, about kt.Hash) (Answer, error) {
	return c.lookUp(ctx, topic.Label(about))
}

func (c *Client) lookUp(ctx context.Context, label []byte) (Answer, error) {
	answer, err := guarded(ctx, c.d, pollRoutinely, func(ctx context.Context) (Answer, error) {
		results, err := resolve(ctx, c.d, fetch.Lookup, []*monitor.Query{{Label: label}})
		return results[0].Answer, err
	})
	answer.Label = label
	return answer, err
}

// Result is the outcome of looking up one label in a Sync.
type Result struct {
	Answer
	Err error
}

// Sync looks up many labels in few requests. It always returns one result for each label, in order.
// The error is that of a result: the first misbehaviour if there is one, or else the first of any kind.
// A failed save comes before a refusal, and a [*RevertedError] after every other error.
func (c *Client) Sync(ctx context.Context, labels [][]byte) ([]Result, error) {
	results, err := guarded(ctx, c.d, pollRoutinely, func(ctx context.Context) ([]Result, error) {
		queries := make([]*monitor.Query, len(labels))
		for i, label := range labels {
			err := checkLabel(label)
			queries[i] = &monitor.Query{Label: label, Done: err != nil, Err: err}
		}
		return resolve(fetch.During(ctx, fetch.Batch), c.d, fetch.Batch, queries)
	})
	for i, result := range results {
		results[i] = withheldIfReverted(result.Answer, result.Err)
		err = cmp.Or(err, results[i].Err)
	}
	for _, label := range labels[len(results):] { // the call did not begin
		results = append(results, Result{Answer{Label: label}, err})
	}
	return results, err
}

// LookupVersion returns one version of a label in one log. It says nothing of what is current.
// The answer is not monitored afterwards if the client has closed that log.
// The scope lookup-latest forbids it, unless the device owns the label, in which case it uses the owner's token.
func (c *Client) LookupVersion(ctx context.Context, log int, label []byte, version kt.Version) (Answer, error) {
	if err := checkLabel(label); err != nil {
		return Answer{}, err
	}
	ctx = fetch.During(ctx, fetch.Batch) // history may be on disk, so a server takes seconds to give up on a peer that keeps it
	return guarded(ctx, c.d, pollRoutinely, func(ctx context.Context) (Answer, error) {
		if err := c.d.reach(ctx, log); err != nil {
			return Answer{}, err
		}
		var found monitor.Sighting
		if err := c.d.work(ctx, log, fetch.Lookup, monitor.LookUpVersion(label, version, &found)); err != nil {
			return Answer{}, err
		}
		if err := c.d.work(ctx, log, fetch.Lookup, monitor.Bind(label)); err != nil { // now, before an erasure can prevent it
			return Answer{}, err
		}
		answer, err := c.d.answer(ctx, found)
		if err != nil {
			return Answer{}, err
		}
		return answer, nil
	})
}

// resolver takes the labels of one call along the chain.
type resolver struct {
	d      *device
	effort fetch.Effort
	open   []*monitor.Query // those that are not done
	ahead  *delivery        // a search that is on its way to the next log, or nil
}

// resolve finishes every query, and returns the worst of their errors.
func resolve(ctx context.Context, d *device, e fetch.Effort, queries []*monitor.Query) ([]Result, error) {
	newResolver(d, e, queries).followChain(ctx)
	return resultsOf(ctx, d, queries)
}

func newResolver(d *device, e fetch.Effort, queries []*monitor.Query) *resolver {
	return &resolver{d: d, effort: e, open: slices.Clone(queries)}
}

// resultsOf turns finished queries into results, after checking them against recoveries and unconfirmed seals.
func resultsOf(ctx context.Context, d *device, queries []*monitor.Query) (results []Result, err error) {
	judgeLosses(ctx, d, queries)
	results = make([]Result, len(queries))
	unconfirmed := map[int]error{} // by log, so that one which does not answer is asked once
	for i, q := range queries {
		if _, known := unconfirmed[q.Log]; !known && q.Err == nil {
			unconfirmed[q.Log] = requireConfirmed(ctx, d, q.Log)
		}
		if q.Err = cmp.Or(q.Err, unconfirmed[q.Log]); q.Err != nil {
			results[i] = Result{Answer{Label: q.Label}, d.raise(q.Err)}
			err = worse(err, results[i].Err)
			continue
		}
		answer := answerOf(q.Sighting)
		if answer.Reverted = q.Reverted || q.Distrusted; answer.Reverted {
			answer.Outcome = read(d, func(s *state.State) kt.Hash { return state.CheckID(s, answer.version().Digest) })
		}
		results[i].Answer = answer
	}
	return results, err
}

// followChain asks one log after another.
func (v *resolver) followChain(ctx context.Context) {
	for log := 0; v.prune(); log++ {
		arrived := v.ahead
		v.ahead = v.searchAhead(ctx, log)
		err := v.search(ctx, log, arrived)
		// An answer that is committed but not saved must not be acted on.
		unsaved := errors.Is(err, ErrNotSaved) || errors.Is(err, errSaveAbandoned)
		v.fail(err, func(q *monitor.Query) bool { return unsaved || q.At(log) })
		if !v.prune() {
			return
		}
		v.fail(v.d.successor(ctx, log), func(*monitor.Query) bool { return true })
		// Those that only a seal has sent on are refused, unless the successor confirms that seal.
		bySeal := func(q *monitor.Query) bool { return !q.Done && q.Left == chain.Tombstone{} }
		if slices.ContainsFunc(v.open, bySeal) {
			v.fail(v.d.requireRecord(ctx, log), bySeal)
		}
	}
}

// prune reports whether any query is still open.
func (v *resolver) prune() bool {
	v.open = slices.DeleteFunc(v.open, func(q *monitor.Query) bool { return q.Done })
	return len(v.open) > 0
}

// fail ends some queries, unless err is nil.
func (v *resolver) fail(err error, which func(*monitor.Query) bool) {
	for _, q := range v.open {
		if err != nil && which(q) {
			q.Fail(err)
		}
	}
}

// search sees to every query that is at a log. If via is set, it has sent the first search already.
// Each time that a long reply breaks off, it goes on with a quarter as many labels at once.
func (v *resolver) search(ctx context.Context, log int, via *delivery) error {
	for most := len(v.open); slices.ContainsFunc(v.open, func(q *monitor.Query) bool { return q.At(log) }); via = nil {
		var last *monitor.Round
		stage, err := v.stage(ctx, log)
		if err == nil {
			lookUp := monitor.LookUp(v.first(most, log), stage)
			err = v.d.resume(ctx, log, v.effort, func(r *monitor.Round) error { last = r; return lookUp(r) }, via)
		}
		if errors.As(err, new(*RefusedError)) && last != nil && last.CutShort && most > 1 {
			most = max(min(most, len(last.Requests))/4, 1)
		} else if ignoreRetired(err) != nil { // the next turn passes a retired log
			return err
		}
	}
	return nil
}

// first returns some queries, which include the first so many of those that are at a log, and no others of them.
func (v *resolver) first(most, log int) []*monitor.Query {
	for i, q := range v.open {
		if q.At(log) {
			if most--; most == 0 {
				return v.open[:i+1]
			}
		}
	}
	return v.open
}

// stage looks for the record of a sealed log's final head. It tries to have that come with a lone label's answer.
func (v *resolver) stage(ctx context.Context, log int) (monitor.Stage, error) {
	l, _ := v.d.snapshot(log)
	if l.Final == nil {
		return monitor.Running, nil
	}
	if q, via := v.open[0], v.ahead; !l.Stands() && len(v.open) == 1 && !chain.IsReserved(q.Label) && v.d.logs() > log+1 {
		v.ahead = nil
		if err := ignoreRetired(v.d.resume(ctx, log+1, v.effort, monitor.Cross(q), via)); err != nil {
			return 0, err
		}
	}
	if passed, err := v.d.passed(ctx, log); !passed {
		return monitor.Sealed, err
	}
	return monitor.Passed, nil
}

// searchAhead asks the next log about a label that has probably moved there, while the log before it is asked
// whether it has. The search is neither hedged nor retried unless it proves to be needed.
func (v *resolver) searchAhead(ctx context.Context, log int) *delivery {
	d, label := v.d, v.open[0].Label
	if len(v.open) > 1 || chain.IsReserved(label) { // most of a Sync's labels are absent, so it does not guess
		return nil
	}
	var (
		here   state.Name
		next   *state.Identity
		last   kt.Size
		likely bool
	)
	d.edit(func(s *state.State) {
		if l := s.Logs[log]; len(s.Logs) > log+1 && l.Final == nil && !l.Contacts[string(label)].Moved() && s.Logs[log+1].Final == nil {
			here, next, last, likely = l.Name, s.Logs[log+1].Identity, s.Logs[log+1].View.Size(), monitor.GuessesMoved(l)
		}
	})
	if next != nil && d.options.Moved != nil {
		likely = d.options.Moved(Log(here), label)
	}
	if !likely {
		return nil
	}
	token, err := d.token(ctx, nil)
	if err != nil {
		return nil // the round will meet the error too
	}
	via := d.deliver(ctx, next, fetch.Lookup, label)
	via.ahead = kt.SearchRequest{Last: last, Label: label}.Encode()
	via.Start(ctx, &api.Request{Op: api.OpSearch, Body: via.ahead, Token: token, Crossing: true, Nonce: api.TimeNonce(d.options.Runtime.Now())})
	return via
}
