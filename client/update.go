package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Update saves a new value for a label, which it first owns if it does not yet. It returns once the
// client holds a signed head that includes the value.
//
// It returns a [*ConflictError] if another device has written since the last version that Own, Monitor or
// an update returned. If the error is [ErrOutcomeUnknown], call it again with the same value, even after a
// restart: the value is then saved once, whichever of the two calls got through. That holds while the value
// is the latest. Once another device has written over it, the same value is a new update, as when the user
// revokes that device's key, and it is saved again or ends in a conflict.
func (c *Client) Update(ctx context.Context, label, value []byte) (Answer, error) {
	return (&writer{c: c, label: label, value: value}).write(ctx)
}

// Replace is Update for a value that was derived from an earlier answer. It returns a
// [*ConflictError] if another device has written since that answer, even if this one has heard of it.
func (c *Client) Replace(ctx context.Context, previous Answer, value []byte) (Answer, error) {
	return (&writer{c: c, label: previous.Label, value: value, previous: &previous}).write(ctx)
}

// writer takes the steps of one update.Call: search, write, search. Package update decides what they mean.
type writer struct {
	c            *Client
	label, value []byte
	previous     *Answer // Replace's
	stored       []byte
	nonce        string

	call      update.Call
	forgotten int                     // how many logs the device had forgotten when the call last started
	answers   map[update.Place]Answer // what its searches have shown
	sending   *delivery               // keeps one allowance of time over the offers to a log
	redirect  *api.Error              // the log's refusal of the last offer, if it said that the label lives in another
	// least is the size at which the log says that the slot is filled, and doubtsSeal that it has
	// given cause to look for its seal. Neither is proven, so they only shape the next search.
	least      kt.Size
	doubtsSeal bool
}

var errDisowned = api.Errorf(api.Invalid, "the label was disowned during the update")

func (w *writer) write(ctx context.Context) (Answer, error) {
	if err := checkLabel(w.label); err != nil {
		return Answer{}, err
	}
	if len(w.value) > api.MaxValue {
		return Answer{}, api.Errorf(api.TooLarge, "a value has at most %d bytes, and this one has %d", api.MaxValue, len(w.value))
	}
	w.stored, w.nonce = chain.Value{Kind: chain.KindUser, Bytes: w.value}.Encode(), rand.Text()
	leave, err := w.c.enter(ctx, accountKey(w.label))
	if err != nil {
		return Answer{}, err
	}
	defer leave()
	owned := w.c.account(w.label) != nil
	answer, err := guarded(ctx, w.c, pollRoutinely, func(ctx context.Context) (Answer, error) {
		answer, err := w.run(during(ctx, effortUpdate))
		if d := w.sending; err != nil && d != nil && !d.Replied() && !d.Doubtful() {
			w.c.amend(w.label, func(a *account) { w.call.Withdraw(&a.writes) })
			err = worse(err, w.c.flush(context.WithoutCancel(ctx)))
		}
		return w.c.qualified(ctx, answer, err)
	})
	if err == nil || errors.As(err, new(*ConflictError)) {
		return answer, err
	}
	switch a := w.c.account(w.label); {
	case a == nil && errors.Is(err, errDisowned) && w.sending != nil, a != nil && w.call.InDoubt(&a.writes):
		return Answer{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	case a != nil && !owned && a.untouched(): // or a wrong token would leave a label that cannot be monitored
		return Answer{}, worse(err, w.c.Disown(context.WithoutCancel(ctx), w.label))
	}
	return Answer{}, err
}

// run starts from what is stored, as it does again after a recovery.
func (w *writer) run(ctx context.Context) (Answer, error) {
	if err := w.begin(ctx); err != nil {
		return Answer{}, err
	}
	for last := (update.Step{Action: update.Search}); ; {
		step, err := w.next()
		if err != nil {
			return Answer{}, err
		}
		switch step.Action {
		case update.Search:
			err = w.search(ctx, step.At.Log)
		case update.Read:
			err = w.read(ctx, step.At)
		case update.Send:
			err = w.send(ctx, step.At, step == last)
			last = step
		case update.Audit:
			if step == last {
				return Answer{}, w.lied(step.At, LieCopy, "it does not begin with the value that the previous log had")
			}
			_, err = w.c.catchUp(ctx, w.label)
			last = step
		case update.Contradicted:
			err = w.lied(step.At, LieRewritten, "it has shown this device two values for one version")
		case update.Saved, update.Conflict:
			return w.conclude(ctx, step)
		}
		if err != nil {
			return Answer{}, err
		}
	}
}

// begin owns the label, if the device does not yet, from the first log that may hold it.
func (w *writer) begin(ctx context.Context) (err error) {
	c, first := w.c, 0
	if c.account(w.label) == nil {
		if first, err = c.firstUnpassed(ctx); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.accounts[string(w.label)] == nil {
		c.setAccount(newAccount(w.label, first))
	}
	state, value := &c.accounts[string(w.label)].writes, update.ContentOf(w.stored)
	switch {
	case w.answers != nil: // this is the call's new start after a recovery
		w.call.Forget(len(state.Forgotten) - w.forgotten)
	case w.previous != nil:
		w.call = update.Replace(w.base(state), value)
	default:
		w.call = state.Update(value)
	}
	w.forgotten, w.answers, w.sending, w.least = len(state.Forgotten), map[update.Place]Answer{}, nil, 0
	return nil
}

// base places Replace's answer, which may be from before the logs were renumbered. One that the
// caller has rebuilt without its log's name can only be taken at its index. Client.mu must be held.
func (w *writer) base(state *update.State) update.Version {
	base, id := w.previous.version(), w.previous.Log.ID
	if l := w.c.find(id); l != nil {
		base.Log = l.Index
	} else if id != (kt.Hash{}) {
		base.Log = state.Recall(id)
	}
	return base
}

// next returns an alarm about the label in place of any step that would act on its value.
func (w *writer) next() (step update.Step, alarm error) {
	owned := w.c.amend(w.label, func(a *account) {
		step = w.call.Next(&a.writes)
		a.join()
		if step.Action == update.Send || step.Action == update.Conflict || step.Action == update.Audit {
			alarm = w.c.alarmFor(w.label)
		}
	})
	if !owned {
		return step, errDisowned
	}
	return step, alarm
}

func (w *writer) lied(at update.Place, lie Lie, detail string) error {
	l, _ := w.c.snapshot(at.Log)
	return l.lied(lie, w.label, detail)
}

// search finds the label's greatest version in a log, unless that log turns out to be retired.
func (w *writer) search(ctx context.Context, log int) error {
	if err := w.reach(ctx, log); err != nil {
		return err
	}
	var answered kt.Size
	return ignoreRetired(w.c.work(ctx, log, effortLookup, func(r *round) error {
		a := w.c.accounts[string(w.label)]
		// An absence means that the label lives here only if the log had no seal then.
		unsure := w.doubtsSeal && r.basis.Final == nil && r.log.unsealed < answered
		if a == nil || a.writes.Latest.Log != log || answered > 0 && !unsure {
			w.doubtsSeal = false
			return nil
		}
		if r.log.requireHeir(a.writes.Arrival.Successor, r.log.ID) != nil {
			return w.c.logs[log-1].lied(LieSuccessor, w.label, "a tombstone names another log than the one introduced")
		}
		r.claim(w.label)
		r.minSize = max(r.minSize, w.least, a.writes.Arrival.CopiedBy)
		if p := w.previous; p != nil && p.Log.ID == r.log.ID { // or a slot before that answer could pass for empty
			r.minSize = max(r.minSize, p.Size)
		}
		if w.doubtsSeal {
			r.askSeal()
		}
		r.search(w.label, greatest, func(found *kt.Found) error {
			r.stage(func() { answered, w.doubtsSeal = found.View.Size(), found.Absent })
			return w.takeGreatest(r, a, found)
		})
		return nil
	}))
}

// reach makes sure that the client knows a log, and that any seal which has sent the label there stands.
func (w *writer) reach(ctx context.Context, log int) error {
	a := w.c.account(w.label)
	before, known := w.c.snapshot(log - 1)
	switch {
	case a == nil || !known:
		return nil
	case a.writes.Arrival == chain.Tombstone{} && !before.confirmed:
		return w.c.requireRecord(ctx, log-1)
	}
	return w.c.successor(ctx, log-1)
}

// takeGreatest takes a search for the greatest version. a is the account as it was before the request.
func (w *writer) takeGreatest(r *round, a *account, found *kt.Found) error {
	switch known := a.writes.Latest; {
	case found.View.Size() < r.minSize:
		return kt.ErrStale
	case known.Log == r.log.Index && versionsIn(found) < known.Versions:
		return r.log.lied(LieRewritten, w.label, "its greatest version is lower than one it showed before")
	}
	return w.take(r, a, found, func(sight update.Sight) {
		w.call.Found(sight)
		w.least = 0
		if current := w.c.accounts[string(w.label)]; current != nil && !current.settled {
			w.c.setAccount(current.startingAt(sight, r.log.verifier.RightmostDistinguished(found.View)))
		}
	})
}

// take passes on what a search showed, once its round commits. The ownership has yet to reach a version that is new to the
// device, so until then it is watched as a contact's would be: from the entry at which the search ended, up to a distinguished one.
func (w *writer) take(r *round, a *account, found *kt.Found, use func(update.Sight)) error {
	answer, tombstone, err := r.answer(w.label, found)
	if err != nil {
		return err
	}
	sight := update.Sight{Version: answer.version(), Commitment: found.Commitment, Size: answer.Size, Sealed: answer.Sealed, Tombstone: tombstone}
	if answer.Moved {
		r.noteContact(w.label, contact{watch: found.Watch, versions: sight.Versions, tombstone: tombstone})
	} else if sight.After(a.writes.Latest.Place) {
		r.noteContact(w.label, contact{watch: found.Watch})
	}
	r.stage(func() {
		w.answers[sight.Place] = answer
		use(sight)
	})
	return nil
}

// read finds one version. If it is erased or its log is gone, the call is told that it cannot be seen.
func (w *writer) read(ctx context.Context, at update.Place) error {
	sight, answered := update.Sight{Version: update.Version{Place: at}}, false
	err := w.c.work(ctx, at.Log, effortLookup, func(r *round) error {
		if a := w.c.accounts[string(w.label)]; a != nil && !answered {
			r.claim(w.label)
			r.search(w.label, kt.Some(at.Number()), func(found *kt.Found) error {
				return w.take(r, a, found, func(shown update.Sight) { sight, answered = shown, true })
			}).refused = explainVersion
		}
		return nil
	})
	if ignoreRetired(err) != nil && !errors.Is(err, ErrErased) {
		return err
	}
	w.call.Fetched(sight)
	return nil
}

// send offers the value for a slot. If it has done so before, and the slot is still empty, the log first gets some time.
func (w *writer) send(ctx context.Context, slot update.Place, again bool) error {
	c := w.c
	if l, _ := c.snapshot(slot.Log); w.sending == nil || w.sending.log != l.endpoint {
		w.sending = c.newDelivery(l.endpoint, effortUpdate, w.label)
	}
	d := w.sending
	if again {
		if err := d.Retry(ctx, w.unshown()); err != nil {
			return err
		}
	}
	r, err := c.plan(slot.Log, func(r *round) error {
		if a := c.accounts[string(w.label)]; a != nil && a.writes.Latest.Next() == slot && !r.log.retired { // or Monitor has been quicker
			a = a.clone()
			w.call.Offer(&a.writes)
			c.setAccount(a)
			w.offer(r, a, slot)
		}
		return nil
	})
	if err != nil || len(r.questions) == 0 {
		return err
	}
	// The intent is stored before the value is sent, so a crash from here on changes nothing.
	if err = c.flush(ctx); err == nil {
		err = r.run(ctx, d)
	}
	if w.redirect = nil; api.Is(err, api.Moved) || api.Is(err, api.NotMoved) { // which is unproven, so the device looks for itself
		w.redirect, w.doubtsSeal = api.AsError(err), true
		return nil
	}
	if err != nil {
		return ignoreRetired(c.consultArchive(ctx, slot.Log, c.reportRollback(ctx, slot.Log, err)))
	}
	return nil
}

func (w *writer) unshown() *api.Error {
	return cmp.Or(w.redirect, api.Errorf(api.Behind, "no search shows the update yet"))
}

// offer asks the log to add the value, and to answer with the search that follows. Any other
// answer, such as the draft's from an earlier release, only says which head to search.
func (w *writer) offer(r *round, a *account, slot update.Place) {
	request, search := kt.UpdateRequest{Last: r.last(), Label: w.label, Values: [][]byte{w.stored}}, kt.SearchRequest{Last: r.last(), Label: w.label}
	if slot.Versions > 1 {
		request.Greatest = kt.Some(slot.Number() - 1)
	}
	r.claim(w.label)
	r.ask(question{
		request: api.Request{Op: api.OpUpdate, Body: request.Encode(), Nonce: w.nonce, ThenSearch: true}, label: w.label,
		check: func(reply *api.Reply) (*kt.View, error) {
			found, err := r.log.verifier.Search(r.basis, search, reply.Body, false)
			switch {
			case errors.Is(err, kt.ErrFork):
				return nil, err
			case err != nil:
				w.least = kt.UnverifiedSize(reply.Body)
				return nil, nil
			}
			return found.View, w.takeGreatest(r, a, found)
		},
	})
}

// conclude returns an outcome once that is stored.
func (w *writer) conclude(ctx context.Context, outcome update.Step) (Answer, error) {
	if err := w.c.tell(ctx, w.label, func(s *update.State) { w.call.Conclude(s, outcome) }); err != nil {
		return Answer{}, err
	}
	if outcome.Action == update.Conflict {
		return Answer{}, &ConflictError{Winner: w.answers[outcome.At]}
	}
	return w.answers[outcome.At], nil
}
