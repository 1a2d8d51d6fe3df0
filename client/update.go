package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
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
	return (&writer{d: c.d, label: label, value: value}).write(ctx)
}

// Replace is Update for a value that was derived from an earlier answer. It returns a
// [*ConflictError] if another device has written since that answer, even if this one has heard of it.
func (c *Client) Replace(ctx context.Context, previous Answer, value []byte) (Answer, error) {
	return (&writer{d: c.d, label: previous.Label, value: value, previous: &previous}).write(ctx)
}

// writer takes the steps of one update.Call: search, write, search. Package update decides what they mean.
type writer struct {
	d            *device
	label, value []byte
	previous     *Answer // Replace's
	stored       []byte
	nonce        string

	call      update.Call
	forgotten int                               // how many logs the device had forgotten when the call last started
	answers   map[update.Place]monitor.Sighting // what its searches have shown
	sending   *delivery                         // keeps one allowance of time over the offers to a log
	redirect  *api.Error                        // the log's refusal of the last offer, if it said that the label lives in another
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
	leave, err := w.d.enter(ctx, gateLabel+string(w.label))
	if err != nil {
		return Answer{}, err
	}
	defer leave()
	owned := w.d.account(w.label) != nil
	answer, err := guarded(ctx, w.d, pollRoutinely, func(ctx context.Context) (Answer, error) {
		answer, err := w.run(fetch.During(ctx, fetch.Update))
		if d := w.sending; err != nil && d != nil && !d.Replied() && !d.Doubtful() {
			w.d.amend(w.label, func(a *state.Account) { w.call.Withdraw(&a.Writes) })
			err = worse(err, w.d.flush(context.WithoutCancel(ctx)))
		}
		return answer, err
	})
	if err == nil || errors.As(err, new(*ConflictError)) {
		return answer, err
	}
	switch a := w.d.account(w.label); {
	case a == nil && errors.Is(err, errDisowned) && w.sending != nil, a != nil && w.call.InDoubt(&a.Writes):
		return Answer{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	case a != nil && !owned && a.Untouched(): // or a wrong token would leave a label that cannot be monitored
		w.d.edit(func(s *state.State) { s.Disown(w.label) })
		return Answer{}, worse(err, w.d.flush(context.WithoutCancel(ctx)))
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
			_, err = w.d.catchUp(ctx, w.label)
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
	d, first := w.d, 0
	if d.account(w.label) == nil {
		if first, err = d.firstUnpassed(ctx); err != nil {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	s := &d.state
	if s.Accounts[string(w.label)] == nil {
		s.SetAccount(state.NewAccount(w.label, first))
	}
	writes, value := &s.Accounts[string(w.label)].Writes, update.ContentOf(w.stored)
	switch {
	case w.answers != nil: // this is the call's new start after a recovery
		w.call.Forget(len(writes.Forgotten) - w.forgotten)
	case w.previous != nil:
		w.call = update.Replace(w.base(s, writes), value)
	default:
		w.call = writes.Update(value)
	}
	w.forgotten, w.answers, w.sending, w.least = len(writes.Forgotten), map[update.Place]monitor.Sighting{}, nil, 0
	return nil
}

// base places Replace's answer, which may be from before the logs were renumbered. One that the
// caller has rebuilt without its log's name can only be taken at its index.
func (w *writer) base(s *state.State, writes *update.State) update.Version {
	base, id := w.previous.version(), w.previous.Log.ID
	if l := s.Find(id); l != nil {
		base.Log = l.Index
	} else if id != (kt.Hash{}) {
		base.Log = writes.Recall(id)
	}
	return base
}

// next returns an alarm about the label in place of any step that would act on its value.
func (w *writer) next() (step update.Step, alarm error) {
	owned := w.d.amend(w.label, func(a *state.Account) {
		step = w.call.Next(&a.Writes)
		a.Join()
		if step.Action == update.Send || step.Action == update.Conflict || step.Action == update.Audit {
			alarm = public(monitor.StandingFor(&w.d.state, w.label))
		}
	})
	if !owned {
		return step, errDisowned
	}
	return step, alarm
}

func (w *writer) lied(at update.Place, lie Lie, detail string) error {
	l, _ := w.d.snapshot(at.Log)
	return Log(l.Name).lied(lie, w.label, detail)
}

// search finds the label's greatest version in a log, unless that log turns out to be retired.
func (w *writer) search(ctx context.Context, log int) error {
	if err := w.reach(ctx, log); err != nil {
		return err
	}
	var answered kt.Size
	return ignoreRetired(w.d.work(ctx, log, fetch.Lookup, func(r *monitor.Round) error {
		a := r.State.Accounts[string(w.label)]
		// An absence means that the label lives here only if the log had no seal then.
		unsure := w.doubtsSeal && r.Basis.Final == nil && r.Log.Cache.Unsealed < answered
		if a == nil || a.Writes.Latest.Log != log || answered > 0 && !unsure {
			w.doubtsSeal = false
			return nil
		}
		if err := r.RequireArrival(w.label, a.Writes.Arrival); err != nil {
			return err
		}
		r.Claim(w.label)
		r.MinSize = max(r.MinSize, w.least)
		if p := w.previous; p != nil && p.Log.ID == r.Log.ID { // or a slot before that answer could pass for empty
			r.MinSize = max(r.MinSize, p.Size)
		}
		if w.doubtsSeal {
			r.AskSeal()
		}
		r.Search(w.label, monitor.Greatest, func(found monitor.Sighting) error {
			r.Stage(func() { answered, w.doubtsSeal = found.View.Size(), found.Absent })
			return w.takeGreatest(r, a, found)
		})
		return nil
	}))
}

// reach makes sure that the client knows a log, and that any seal which has sent the label there stands.
func (w *writer) reach(ctx context.Context, log int) error {
	a := w.d.account(w.label)
	before, known := w.d.snapshot(log - 1)
	switch {
	case a == nil || !known:
		return nil
	case a.Writes.Arrival == chain.Tombstone{} && !before.Stands():
		return w.d.requireRecord(ctx, log-1)
	}
	return w.d.successor(ctx, log-1)
}

// takeGreatest takes a search for the greatest version. a is the account as it was before the request.
func (w *writer) takeGreatest(r *monitor.Round, a *state.Account, found monitor.Sighting) error {
	if known := a.Writes.Latest; known.Log == r.Log.Index && found.Versions() < known.Versions {
		return Log(r.Log.Name).lied(LieRewritten, w.label, "its greatest version is lower than one it showed before")
	}
	return w.take(r, a, found, func(sight update.Sight) {
		w.call.Found(sight)
		w.least = 0
		if current := r.State.Accounts[string(w.label)]; current != nil && !current.Settled {
			r.State.SetAccount(current.StartingAt(sight, r.Log.Verifier.RightmostDistinguished(found.View)))
		}
	})
}

// take passes on what a search showed, once its round commits. The ownership has yet to reach a version that is new to the
// device, so until then it is watched as a contact's would be: from the entry at which the search ended, up to a distinguished one.
func (w *writer) take(r *monitor.Round, a *state.Account, found monitor.Sighting, use func(update.Sight)) error {
	sight := update.Sight{Version: found.Place(), Commitment: found.Commitment, Size: found.View.Size(), Sealed: found.Sealed, Tombstone: found.Opened.Tombstone}
	if sight.Kind == update.Tombstone {
		r.Note(w.label, state.Contact{Watch: found.Watch, Versions: sight.Versions, Tombstone: sight.Tombstone})
	} else if sight.After(a.Writes.Latest.Place) {
		r.Note(w.label, state.Contact{Watch: found.Watch})
	}
	r.Stage(func() {
		w.answers[sight.Place] = found
		use(sight)
	})
	return nil
}

// read finds one version. If it is erased or its log is gone, the call is told that it cannot be seen.
func (w *writer) read(ctx context.Context, at update.Place) error {
	sight, answered := update.Sight{Version: update.Version{Place: at}}, false
	err := w.d.work(ctx, at.Log, fetch.Lookup, func(r *monitor.Round) error {
		if a := r.State.Accounts[string(w.label)]; a != nil && !answered {
			r.Claim(w.label)
			r.Search(w.label, kt.Some(at.Number()), func(found monitor.Sighting) error {
				return w.take(r, a, found, func(shown update.Sight) { sight, answered = shown, true })
			}).Refused = explainVersion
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
	if l, _ := w.d.snapshot(slot.Log); w.sending == nil || w.sending.log != l.Identity {
		w.sending = w.d.deliver(ctx, l.Identity, fetch.Update, w.label)
	}
	if again {
		if err := w.sending.Retry(ctx, w.unshown()); err != nil {
			return err
		}
	}
	r, err := w.d.plan(slot.Log, func(r *monitor.Round) error {
		if a := r.State.Accounts[string(w.label)]; a != nil && a.Writes.Latest.Next() == slot && !r.Log.Retired { // or Monitor has been quicker
			a = a.Clone()
			w.call.Offer(&a.Writes)
			r.State.SetAccount(a)
			w.offer(r, a, slot)
		}
		return nil
	}, false)
	if err != nil || len(r.Questions) == 0 {
		return err
	}
	// The intent is stored before the value is sent, so a crash from here on changes nothing.
	if err = w.d.flush(ctx); err == nil {
		err = w.d.run(ctx, r, w.sending)
	}
	if w.redirect = nil; api.Is(err, api.Moved) || api.Is(err, api.NotMoved) { // which is unproven, so the device looks for itself
		w.redirect, w.doubtsSeal = api.AsError(err), true
		return nil
	}
	if err != nil {
		return ignoreRetired(w.d.explain(ctx, slot.Log, err))
	}
	return nil
}

func (w *writer) unshown() *api.Error {
	return cmp.Or(w.redirect, api.Errorf(api.Behind, "no search shows the update yet"))
}

// offer asks the log to add the value, and to answer with the search that follows. Any other
// answer, such as the draft's from an earlier release, only says which head to search.
func (w *writer) offer(r *monitor.Round, a *state.Account, slot update.Place) {
	request, search := kt.UpdateRequest{Last: r.Basis.View.Size(), Label: w.label, Values: [][]byte{w.stored}}, kt.SearchRequest{Last: r.Basis.View.Size(), Label: w.label}
	if slot.Versions > 1 {
		request.Greatest = kt.Some(slot.Number() - 1)
	}
	r.Claim(w.label)
	r.Ask(monitor.Question{
		Request: api.Request{Op: api.OpUpdate, Body: request.Encode(), Nonce: w.nonce, ThenSearch: true}, Label: w.label,
		Check: func(reply *api.Reply) (*kt.View, error) {
			found, err := r.Log.Verifier.Search(r.Basis, search, reply.Body, false)
			switch {
			case errors.Is(err, kt.ErrFork):
				return nil, err
			case err != nil:
				w.least = kt.UnverifiedSize(reply.Body)
				return nil, nil
			}
			return found.View, r.Sight(w.label, found, func(s monitor.Sighting) error { return w.takeGreatest(r, a, s) })
		},
	})
}

// conclude returns an outcome once that is stored.
func (w *writer) conclude(ctx context.Context, outcome update.Step) (Answer, error) {
	if err := w.d.tell(ctx, w.label, func(s *update.State) { w.call.Conclude(s, outcome) }); err != nil {
		return Answer{}, err
	}
	answer := w.d.answer(ctx, w.answers[outcome.At])
	if outcome.Action == update.Conflict {
		return Answer{}, &ConflictError{Winner: answer}
	}
	return answer, nil
}
