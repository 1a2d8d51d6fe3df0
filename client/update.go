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
	"keyferry.example/keyferry/kt/chain"
)

// Replace saves a value in place of an earlier answer, its base. It first owns the label if the device does not yet,
// and returns once the client holds a signed head that includes the value. The base may come from any call, and may be an absence.
//
// It returns a [*ConflictError] if any version has been written since the base, even by this device, or may have been, in a log that is gone.
//
// Store the base beside the value. After [ErrOutcomeUnknown] or a crash, make the same call again. That repeat never saves
// the value twice. It succeeds if the first call saved the value and this device has saved nothing since, whatever other devices
// have written. If that version can no longer be read, the repeat conflicts, with MaybeSaved set.
//
// Once the app has recorded the outcome, it should pass the answer or the conflict's Winner to [Client.Acknowledge].
// Otherwise, after a restart, the device takes the next call with that value for a repeat.
func (c *Client) Replace(ctx context.Context, previous Answer, value []byte) (Answer, error) {
	return (&writer{Writer: monitor.Writer{Label: previous.Label}, d: c.d, value: value, previous: previous}).write(ctx)
}

// writer takes the steps of one update.Call: search, write, search. Package update decides what they mean.
type writer struct {
	monitor.Writer
	d        *device
	value    []byte
	previous Answer
	stored   []byte
	header   string // for api.Request.Nonce

	forgotten int        // how many logs the device had forgotten when the call last started
	sending   *delivery  // keeps one allowance of time over the offers to a log
	redirect  *api.Error // the log's refusal of the last offer, if it said that the label lives in another
}

var (
	errDisowned   = api.Errorf(api.Invalid, "the label was disowned during the update")
	errSlotUnseen = api.Errorf(api.Unavailable, "the version that it was sent for can no longer be read")
)

func checkValue(value []byte) error {
	if len(value) > api.MaxValue {
		return api.Errorf(api.TooLarge, "a value has at most %d bytes, and this one has %d", api.MaxValue, len(value))
	}
	return nil
}

func (w *writer) write(ctx context.Context) (Answer, error) {
	if err := cmp.Or(checkLabel(w.Label), checkValue(w.value)); err != nil {
		return Answer{}, err
	}
	w.stored, w.header = chain.Value{Kind: chain.KindUser, Bytes: w.value}.Encode(), rand.Text()
	rand.Read(w.Nonce[:])
	found := cmp.Or(w.d.account(w.Label), new(state.Account))
	w.Call, w.forgotten = update.NewCall(&found.Writes, update.ContentOf(w.stored)), len(found.Writes.Forgotten)
	leave, err := w.d.enter(ctx, gateLabel+string(w.Label))
	if err != nil {
		return Answer{}, err
	}
	defer leave()
	owned := w.d.account(w.Label) != nil
	answer, err := guarded(ctx, w.d, pollRoutinely, func(ctx context.Context) (Answer, error) {
		answer, err := w.run(fetch.During(ctx, fetch.Update))
		if d := w.sending; err != nil && d != nil && !d.Replied() && !d.Doubtful() {
			w.d.amend(w.Label, func(a *state.Account) { w.Call.Withdraw(&a.Writes) })
			err = worse(err, w.d.flush(context.WithoutCancel(ctx)))
		}
		return answer, err
	})
	if conflict, ok := errors.AsType[*ConflictError](err); ok {
		w.noteOutcome(conflict.Winner)
		return Answer{}, err
	}
	if err == nil {
		w.noteOutcome(answer)
		return answer, nil
	}
	switch a := w.d.account(w.Label); {
	case w.Call.InDoubt(&cmp.Or(a, new(state.Account)).Writes): // Disown takes the account, but not what the call has sent
		return Answer{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	case !owned: // or a wrong token would leave a label that cannot be monitored
		w.d.edit(func(s *state.State) {
			if a := s.Accounts[string(w.Label)]; a != nil && a.Untouched() {
				s.Disown(a.Label)
			}
		})
		return Answer{}, worse(err, w.d.flush(context.WithoutCancel(ctx)))
	}
	return Answer{}, err
}

// noteOutcome notes that the app is being given the call's outcome. It is the call's last step.
func (w *writer) noteOutcome(answer Answer) {
	w.d.edit(func(s *state.State) {
		s.Amend(w.Label, func(a *state.Account) { w.Call.Return(&a.Writes, placed(s, &a.Writes, answer).Place) })
		state.DropUnsent(s, w.Label, w.value)
	})
}

// run starts from what is stored, as it does again after a recovery.
func (w *writer) run(ctx context.Context) (Answer, error) {
	if err := w.begin(ctx); err != nil {
		return Answer{}, err
	}
	for last := (update.Step{Action: update.Search}); ; {
		step, err := w.next()
		if err == nil {
			step, err = w.heedLoss(ctx, step)
		}
		if err != nil {
			return Answer{}, worse(err, w.d.flush(context.WithoutCancel(ctx)))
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
			_, err = w.d.catchUp(ctx, w.Label)
			last = step
		case update.Contradicted:
			err = w.lied(step.At, LieRewritten, "it has shown this device two values for one version")
		case update.Undecided:
			err = errSlotUnseen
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
	if d.account(w.Label) == nil {
		if first, err = d.firstUnpassed(ctx); err != nil {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	s := &d.state
	if s.Accounts[string(w.Label)] == nil {
		a := state.NewAccount(w.Label, first)
		a.Provisional = true
		s.SetAccount(a)
	}
	if w.previous.Found || w.previous.Erased { // an absence cannot be a revocation
		state.GuardUnsent(s, w.Label, w.value)
	}
	writes := &s.Accounts[string(w.Label)].Writes
	w.Call.Forget(max(len(writes.Forgotten)-w.forgotten, 0)) // those that a recovery has ended since the call began, or last started
	if w.Answers == nil {
		w.Call.Follow(placed(s, writes, w.previous), w.previous.Reverted)
	}
	w.forgotten, w.Answers, w.sending = len(writes.Forgotten), map[update.Place]monitor.Sighting{}, nil
	return nil
}

// next returns an alarm about the label in place of any step that would act on its value.
func (w *writer) next() (step update.Step, alarm error) {
	owned := w.d.amend(w.Label, func(a *state.Account) {
		step = w.Call.Next(&a.Writes)
		a.Join()
	})
	if !owned {
		return step, errDisowned
	}
	if step.Action == update.Send || step.Action == update.Conflict || step.Action == update.Audit {
		alarm = w.d.decide(func(s *state.State) error { return monitor.StandingFor(s, w.Label) })
	}
	return step, alarm
}

// heedLoss lets no call build on a copy that the directory or this device knows to have been replaced. It may look like the
// base or the call's own value, but another device had written since, and a write would end the warning that contacts are given.
func (w *writer) heedLoss(ctx context.Context, step update.Step) (update.Step, error) {
	a := w.d.account(w.Label)
	if a == nil {
		return step, nil
	}
	copied, rests := w.Call.RestsOn(&a.Writes, step)
	if !rests {
		return w.heedList(ctx, step)
	}
	flagged, err := ownersAnswer(ctx, w.d, w.Answers[copied])
	if err == nil && step.Action == update.Saved { // a saved value differs from the last one verified even if nothing was lost
		flagged.Reverted, err = readDoubt(ctx, w.d, w.Answers[copied])
	}
	if err != nil {
		return step, err
	}
	w.d.amend(w.Label, func(a *state.Account) { w.Call.HeedLoss(&a.Writes, step, flagged.Reverted) })
	return w.next()
}

// heedList lets no call build on a copy that the directory lists, until the app has been given that copy with its flag.
func (w *writer) heedList(ctx context.Context, step update.Step) (update.Step, error) {
	copied, unwarned := w.Call.Unwarned(step)
	if !unwarned {
		return step, nil
	}
	if listed, err := readDoubt(ctx, w.d, w.Answers[copied]); err != nil || !listed {
		return step, err
	}
	w.Call.Overrule()
	return w.next()
}

func (w *writer) lied(at update.Place, lie Lie, detail string) error {
	l, _ := w.d.snapshot(at.Log)
	return w.d.lied(Log(l.Name), lie, w.Label, detail)
}

// search finds the label's greatest version in a log, unless that log turns out to be retired.
func (w *writer) search(ctx context.Context, log int) error {
	if a := w.d.account(w.Label); a != nil {
		if err := w.d.arrive(ctx, log, a.Writes.Arrival != chain.Tombstone{}); err != nil {
			return err
		}
	}
	return ignoreRetired(w.d.work(ctx, log, fetch.Lookup, w.Search(w.previous.Log.ID, w.previous.Size)))
}

// read finds one version. If it is erased or its log is gone, the call is told that it cannot be seen.
func (w *writer) read(ctx context.Context, at update.Place) error {
	sight := update.Sight{Version: update.Version{Place: at}}
	err := w.d.work(ctx, at.Log, fetch.Lookup, w.Read(at, &sight))
	if ignoreRetired(err) != nil && !errors.Is(err, ErrErased) {
		return err
	}
	w.Call.Fetched(sight)
	return nil
}

// send offers the value for a slot. If it has done so before, and the slot is still empty, the log first gets some time.
func (w *writer) send(ctx context.Context, slot update.Place, again bool) error {
	if l, _ := w.d.snapshot(slot.Log); w.sending == nil || w.sending.log != l.Identity {
		w.sending = w.d.deliver(ctx, l.Identity, fetch.Update, w.Label)
	}
	if again {
		if err := w.sending.Retry(ctx, w.unshown()); err != nil {
			return err
		}
	}
	if err := trustSent(ctx, w.d, w.Answers[update.Place{Log: slot.Log, Versions: slot.Versions - 1}], w.value); err != nil {
		return err
	}
	r, err := w.d.plan(slot.Log, w.Offer(slot, w.stored, w.header), false)
	if err != nil || r.Empty() {
		return err
	}
	// The intent is stored before the value is sent, so a crash from here on changes nothing.
	if err = w.d.flush(ctx); err == nil {
		err = w.d.run(ctx, r, w.sending)
	}
	if w.redirect = nil; api.Is(err, api.Moved) || api.Is(err, api.NotMoved) { // which is unproven, so the device looks for itself
		w.redirect, w.DoubtsSeal = api.AsError(err), true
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

// conclude returns an outcome once all that it rests on is stored.
func (w *writer) conclude(ctx context.Context, outcome update.Step) (answer Answer, err error) {
	if found := w.Answers[outcome.At]; outcome.Action == update.Saved {
		if answer, err = w.d.answer(ctx, found); err == nil {
			w.d.edit(func(s *state.State) { state.SeeCurrent(s, w.Label, answer.version().Digest, false) })
		}
	} else {
		answer, err = ownersAnswer(ctx, w.d, found)
	}
	if err = worse(err, w.d.flush(context.WithoutCancel(ctx))); err != nil {
		return Answer{}, err
	}
	answer.Outcome = update.ContentOf(w.stored).Digest
	if outcome.Action == update.Conflict {
		a := w.d.account(w.Label)
		return Answer{}, &ConflictError{Winner: answer, MaybeSaved: a == nil || w.Call.MaybeSaved(&a.Writes), Repeat: w.Call.IsRepeat()}
	}
	return answer, nil
}
