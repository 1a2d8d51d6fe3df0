package client

import (
	"context"

	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/kt"
)

// Own returns a label's current value as its owner, and learns what other devices have written.
// From the first call on, Monitor watches the label, and reports each version that this device
// did not write. Pass the answer to [Client.Replace] to change the value.
func (c *Client) Own(ctx context.Context, label []byte) (Answer, error) {
	if err := checkLabel(label); err != nil {
		return Answer{}, err
	}
	return guarded(ctx, c.d, pollRoutinely, func(ctx context.Context) (Answer, error) {
		current, err := c.d.catchUp(fetch.During(ctx, fetch.Batch), label)
		if err != nil {
			return Answer{}, err
		}
		answer, err := ownersAnswer(ctx, c.d, current)
		if err = worse(err, c.d.flush(context.WithoutCancel(ctx))); err != nil {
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

// placed returns an answer's version, which may be from before the logs were renumbered. One that the
// caller has rebuilt without its log's name can only be taken at its index.
func placed(s *state.State, writes *update.State, answer Answer) update.Version {
	v, id := answer.version(), answer.Log.ID
	if l := s.Find(id); l != nil {
		v.Log = l.Index
	} else if id != (kt.Hash{}) {
		v.Log = writes.Recall(id)
	}
	return v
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
