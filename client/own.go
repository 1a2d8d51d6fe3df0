package client

import (
	"context"
	"slices"

	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/client/internal/update"
)

// Own returns a label's current value as its owner, and learns what other devices have written.
// From the first call on, Monitor watches the label, and reports each version that this device
// did not write. The answer becomes the base of the next Update.
func (c *Client) Own(ctx context.Context, label []byte) (Answer, error) {
	if err := checkLabel(label); err != nil {
		return Answer{}, err
	}
	return guarded(ctx, c.d, pollRoutinely, func(ctx context.Context) (Answer, error) {
		current, err := c.d.catchUp(fetch.During(ctx, fetch.Batch), label)
		if err != nil {
			return Answer{}, err
		}
		answer := c.d.answer(ctx, current)
		if err := c.d.tell(ctx, label, func(s *update.State) { s.Own(current.Place()) }); err != nil {
			return Answer{}, err
		}
		return answer, c.d.decide(func(s *state.State) error { return monitor.StandingFor(s, label) })
	})
}

// Disown stops monitoring a label, as when its user signs out of this device. An app with recovery keys keeps
// a digest of the last value, as it would after a lookup, so that it can tell if a recovery takes that back.
func (c *Client) Disown(ctx context.Context, label []byte) error {
	if err := checkLabel(label); err != nil {
		return err
	}
	c.d.edit(func(s *state.State) { s.Disown(label) })
	return c.d.flush(ctx)
}

// telling is a call that has moved a label's base, and is storing that before it returns.
type telling struct {
	label  string
	before update.Place
}

// tell stores what the app is about to be told. If that fails the app will not be, so the base is taken back.
func (d *device) tell(ctx context.Context, label []byte, edit func(*update.State)) error {
	t := &telling{label: string(label)}
	d.amend(label, func(a *state.Account) {
		t.before, d.tellings = asTold(a, d.tellings).Base, append(d.tellings, t)
		edit(&a.Writes)
	})
	err := d.flush(context.WithoutCancel(ctx))
	d.edit(func(s *state.State) {
		d.tellings = slices.DeleteFunc(d.tellings, func(other *telling) bool { return other == t })
		if err != nil {
			s.Amend(label, func(a *state.Account) { a.Writes.Base = t.before })
		}
	})
	return err
}

// asTold returns the state of an account's updates, with the base that the app has been given by now.
func asTold(a *state.Account, tellings []*telling) update.State {
	writes := a.Writes
	for _, t := range tellings {
		if t.label == string(a.Label) && writes.Base.After(t.before) {
			writes.Base = t.before
		}
	}
	return writes
}

func (d *device) amend(label []byte, edit func(*state.Account)) (owned bool) {
	return read(d, func(s *state.State) bool { return s.Amend(label, edit) })
}

// catchUp follows a label to the log where it lives, and learns every version on the way.
func (d *device) catchUp(ctx context.Context, label []byte) (current monitor.Sighting, _ error) {
	for found := false; !found; {
		log, owner, err := d.whereToCatchUp(ctx, label)
		if err == nil {
			err = ignoreRetired(d.work(ctx, log, fetch.Batch, owner.Plan))
		}
		if err != nil {
			return current, err
		}
		d.edit(func(s *state.State) { current, found = owner.Current(s, log) })
	}
	return current, nil
}

// whereToCatchUp returns the first log that has something to tell the owner, and makes sure that
// the device knows it.
func (d *device) whereToCatchUp(ctx context.Context, label []byte) (log int, owner *monitor.Owner, err error) {
	var a *state.Account
	d.edit(func(s *state.State) {
		if a = s.Accounts[string(label)]; a != nil {
			log = monitor.NextLog(s, a)
		}
	})
	if a == nil {
		log, err = d.firstUnpassed(ctx)
	} else {
		err = d.arrive(ctx, log, a.ByTombstone(log))
	}
	return log, monitor.CatchUp(label, a == nil), err
}
