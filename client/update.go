package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

const (
	// mostPending bounds the unanswered values that a device can still recognise as its own.
	mostPending = 16
	// trustFor is how long a device writes without first asking what is new. After a lost reply, it
	// can tell its own version only by the value. Had it written blind after a long sleep, it could
	// take another device's equal value, long since replaced, for its own.
	trustFor = time.Minute
)

// Update saves a new value for a label, which it first owns if it does not yet. It returns once the
// client holds a signed head that includes the value.
//
// It returns a [*ConflictError] if another device has written since this one last caught up. If the
// error is [ErrOutcomeUnknown], call it again with the same value, even after a restart: the value
// is then saved once, whichever of the two calls got through. That holds while the value is the
// latest. Once another device has written over it, the same value is a new update, as when the user
// revokes that device's key, and it is saved again or ends in a conflict.
func (c *Client) Update(ctx context.Context, label, value []byte) (Answer, error) {
	return c.write(ctx, func() *writer { return &writer{label: label, value: value} })
}

// Replace is Update for a value that was derived from an earlier answer. It returns a
// [*ConflictError] if another device has written since that answer, even if this one has heard of it.
func (c *Client) Replace(ctx context.Context, previous Answer, value []byte) (Answer, error) {
	return c.write(ctx, func() *writer {
		w := &writer{label: previous.Label, value: value, anchored: true, replaces: true}
		var known bool
		if w.since, known = c.markNow(previous); !known {
			former, _ := previous.stored()
			w.former = &former
		}
		return w
	})
}

// writer is one call to Update.
type writer struct {
	*Client
	label, value []byte
	stored       []byte
	digest       kt.Hash
	nonce        string
	since        mark     // a foreign version after this is a conflict
	former       *kt.Hash // the caller's answer, if its log is forgotten
	anchored     bool     // since is set
	replaces     bool     // since is that of the caller's answer
	caughtUp     bool
	inherited    bool // an earlier call sent the value, and did not report it saved
	applied      bool // the log has said that this call's request saved the value
	doubtful     bool // it may have, without saying so
	overtaken    bool // the value turned up, but was no longer the latest
	sent         bool // the log may have applied the value, because of this call
}

// write starts again after a recovery. What an earlier attempt sent may be among the copies.
func (c *Client) write(ctx context.Context, start func() *writer) (Answer, error) {
	unknown := false
	return guarded(ctx, c, pollRoutinely, func(ctx context.Context) (Answer, error) {
		answer, err := c.attempt(ctx, start())
		if err != nil && unknown && !errors.Is(err, ErrOutcomeUnknown) && !isConflict(err) {
			err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		}
		unknown = errors.Is(err, ErrOutcomeUnknown)
		return c.qualified(ctx, answer, err)
	})
}

func (c *Client) attempt(ctx context.Context, w *writer) (Answer, error) {
	if err := checkLabel(w.label); err != nil {
		return Answer{}, err
	}
	if len(w.value) > api.MaxValue {
		return Answer{}, api.Errorf(api.TooLarge, "a value has at most %d bytes, and this one has %d", api.MaxValue, len(w.value))
	}
	leave, err := c.enter(ctx, accountKey(w.label))
	if err != nil {
		return Answer{}, err
	}
	defer leave()
	w.Client, w.stored = c, chain.Value{Kind: chain.KindUser, Bytes: w.value}.Encode()
	w.digest, w.nonce = digest(w.stored), rand.Text()
	if a := c.account(w.label); a != nil {
		w.inherited = a.landed == w.digest || a.awaits(w.digest)
		if a.untold == w.digest && !w.anchored {
			w.since, w.anchored = mark{log: -1}, true // before any version, even after a recovery
		}
	}
	answer, err := w.run(during(ctx, effortUpdate))
	if errors.Is(err, errFarBehind) {
		answer, err = w.leap(during(ctx, effortUpdate))
	}
	w.noteUntold(err)
	if err = worse(err, w.flush(context.WithoutCancel(ctx))); err != nil {
		return Answer{}, w.failed(ctx, err)
	}
	return answer, nil
}

// noteUntold keeps a repeat from writing over a version that this call met, and did not report.
func (w *writer) noteUntold(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	a := w.accounts[string(w.label)]
	if a == nil {
		return
	}
	untold := a.untold
	switch {
	case err == nil, isConflict(err):
		untold = kt.Hash{}
	case w.anchored && a.foreign.after(w.since):
		untold = w.digest
	}
	if untold != a.untold {
		a = a.clone()
		a.untold = untold
		w.setAccount(a)
	}
}

func isConflict(err error) bool { return errors.As(err, new(*ConflictError)) }

// failed says whether the value may have been saved despite an error.
func (w *writer) failed(ctx context.Context, err error) error {
	switch {
	case isConflict(err) && (w.sent || w.inherited):
	case w.overtaken && w.doubtful: // what turned up may be this call's
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	case w.ruledOut():
	case w.sent:
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	case !w.inherited:
		w.amend(w.withdraw)
		return worse(err, w.flush(ctx))
	}
	return err
}

// withdraw stops the value from being taken for this device's if it turns up.
func (w *writer) withdraw(a *account) {
	a.pending = slices.DeleteFunc(a.pending, func(value kt.Hash) bool { return value == w.digest })
	a.dropOpenLeap(w.digest)
}

// ruledOut reports whether the log has shown something else in the place that the value was sent for.
func (w *writer) ruledOut() bool {
	a := w.account(w.label)
	return a == nil && !w.sent || a != nil && a.landed != w.digest && !a.awaits(w.digest)
}

// savedDespite reports whether a step was refused after this call had seen its value in the log. The call must
// then succeed, or a repeat would write the value over any version that the device learned of with it.
func (w *writer) savedDespite(err error) bool {
	_, refused := errors.AsType[*RefusedError](err)
	w.mu.Lock()
	defer w.mu.Unlock()
	return refused && w.saved()
}

// saved reports whether this call has proven its value to be in the log, wherever the label lives now. Client.mu must be held.
func (w *writer) saved() bool {
	a := w.accounts[string(w.label)]
	if a == nil || a.landed != w.digest || w.inherited || w.alarmFor(w.label) != nil {
		return false
	}
	t := a.track(a.landedAt.log)
	return t != nil && t.proven()
}

// writeStep is what an update has to do next.
type writeStep int

const (
	stepCatchUp writeStep = iota
	stepSend
	stepRecheck // an earlier call has saved the value
	stepSaved
	stepConflict
)

func (w *writer) run(ctx context.Context) (Answer, error) {
	deliveries := map[int]*delivery{}
	for {
		step, answer, err := w.next()
		switch {
		case err != nil:
		case step == stepCatchUp:
			_, err = w.catchUp(ctx)
			w.caughtUp = true
		case step == stepRecheck:
			err = w.recheck(ctx)
		case step == stepSend:
			log := answer.Log.Index
			if l, _ := w.snapshot(log); deliveries[log] == nil {
				deliveries[log] = w.newDelivery(l.endpoint, effortUpdate, w.label)
			}
			err = w.send(ctx, deliveries[log])
		case step == stepConflict:
			answer, err = w.catchUp(ctx)
			if err == nil {
				err = &ConflictError{Winner: answer}
			}
		default:
			if err = w.reportSaved(ctx); err == nil {
				return answer, nil
			}
		}
		if err != nil && !w.savedDespite(err) {
			return Answer{}, err
		}
	}
}

// next returns the next step. For stepSend the answer names the log, and for stepSaved it is whole.
func (w *writer) next() (writeStep, Answer, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	a := w.accounts[string(w.label)]
	if a != nil && a.settled && !w.anchored {
		w.since, w.anchored = a.foreign, true
	}
	switch alarm := w.alarmFor(w.label); {
	case a == nil || !w.saved() && !w.writable(a):
		return stepCatchUp, Answer{}, alarm
	case a.landed == w.digest && w.inherited && !w.applied:
		return stepRecheck, Answer{}, alarm
	case a.landed == w.digest:
		head, version := w.logs[a.landedAt.log].head(), kt.Version(a.landedAt.versions-1)
		return stepSaved, Answer{Head: head, Label: w.label, Found: true, Version: version, Value: w.value}, nil
	case a.foreign.after(w.since), w.former != nil && *w.former != a.value:
		return stepConflict, Answer{}, alarm
	case !w.caughtUp && w.options.Runtime.Now().Sub(time.UnixMilli(int64(a.confirmed))) > trustFor:
		return stepCatchUp, Answer{}, alarm
	default:
		return stepSend, Answer{Head: Head{Log: w.logs[a.home().log].Log}}, alarm
	}
}

func (w *writer) catchUp(ctx context.Context) (Answer, error) {
	return w.Client.catchUp(ctx, labelTask{label: w.label, hurried: true})
}

// recheck decides whether this call repeats the one that saved the value. It does only if the value
// is still the latest, and the caller has not derived it from an answer that already held it.
func (w *writer) recheck(ctx context.Context) error {
	latest, err := w.catchUp(ctx)
	if err != nil {
		return err
	}
	w.caughtUp, w.inherited = true, false
	w.amend(func(a *account) {
		seen := w.replaces && !a.landedAt.after(w.since)
		if seen || a.foreign.after(a.landedAt) || !latest.Found || !bytes.Equal(latest.Value, w.value) {
			a.landed, w.overtaken = kt.Hash{}, true
		}
	})
	return nil
}

// reportSaved makes the next Update with this value a new one, and no longer a repeat.
func (w *writer) reportSaved(ctx context.Context) error {
	w.amend(func(a *account) { a.landed = kt.Hash{} })
	if err := w.flush(ctx); err != nil {
		w.amend(func(a *account) { a.landed = w.digest })
		return err
	}
	return nil
}

func (w *writer) amend(edit func(*account)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if a := w.accounts[string(w.label)]; a != nil {
		a = a.clone()
		edit(a)
		w.setAccount(a)
	}
}

// send offers the value to one log, to follow the latest version that the device knows. Whatever
// the answer shows is in the account afterwards.
func (w *writer) send(ctx context.Context, d *delivery) error {
	r, err := w.plan(d.log.Index, func(r *round) error { return w.ask(r, d) })
	if err != nil || len(r.questions) == 0 {
		return ignoreRetired(err)
	}
	// The value is saved as pending before it is sent, so it is recognised after a crash from here on.
	if err := w.flush(ctx); err != nil {
		return err
	}
	err = r.run(ctx, d)
	w.sent, w.doubtful = w.sent || d.replied || d.doubtful, w.doubtful || d.doubtful
	if err == nil && r.deferred != nil {
		err = d.retry(ctx, r.deferred)
		w.doubtful = w.doubtful || d.doubtful
	}
	if api.Is(err, api.Moved) || api.Is(err, api.NotMoved) {
		return w.redirect(ctx, d, api.AsError(err))
	}
	if err != nil {
		return ignoreRetired(w.consultArchive(ctx, d.log.Index, w.reportRollback(ctx, d.log.Index, err)))
	}
	return nil
}

func (w *writer) ask(r *round, sending *delivery) error {
	a := w.accounts[string(w.label)]
	if a == nil || !w.writable(a) || !a.livesIn(r.log.Index) || a.landed == w.digest || a.foreign.after(w.since) {
		return nil // a concurrent call has changed the account, so think again
	}
	a = a.clone()
	repeated := slices.Contains(a.pending, w.digest) && (w.inherited || w.sent)
	a.landed = kt.Hash{}
	if !slices.Contains(a.pending, w.digest) {
		a.pending = append(a.pending[max(len(a.pending)+1-mostPending, 0):], w.digest)
	}
	w.setAccount(a)
	r.claim(a.label)
	r.minSize = a.home().arrival.CopiedBy
	d, values := r.edit(a, func() {}), [][]byte{w.stored}
	r.ask(question{
		request: api.Request{Op: api.OpUpdate, Body: a.home().owner.UpdateRequest(r.basis.View, values).Encode(), Nonce: w.nonce},
		label:   a.label,
		check: func(reply *api.Reply) (*kt.View, error) {
			updated, err := r.log.verifier.Update(r.basis, a.home().owner, values, reply.Body)
			if err != nil {
				return nil, err
			}
			r.stage(func() { w.applied = w.applied || updated.Own })
			// The log disregarded the only request that it got, so an equal value is another device's.
			if !updated.Own && !repeated && !sending.doubtful {
				w.withdraw(d.account)
			}
			return updated.View, d.learn(updated)
		},
	})
	return nil
}

// redirect handles a log that says the label lives in another. That is unproven, so the device
// looks for itself, and if it finds nothing new the logs get time to agree.
func (w *writer) redirect(ctx context.Context, d *delivery, refusal *api.Error) error {
	answer, err := w.catchUp(ctx)
	if err != nil || answer.Log != d.log.Log {
		return err
	}
	return d.retry(ctx, refusal)
}
