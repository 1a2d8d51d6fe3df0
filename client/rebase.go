package client

import (
	"fmt"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// rebase adapts a state that began at an earlier log than the one that the app now ships. The logs
// before that one are forgotten, since the device can no longer verify the first of them, and the rest
// are numbered from zero, as on a device that has just installed the app.
func (c *Client) rebase() error {
	start := c.find(c.first.ID)
	if start == nil && c.recovery.first && c.recovery.lists(c.first.ID) { // the device is further on than the app
		c.touchAll()
		return nil
	}
	if start == nil {
		return fmt.Errorf("%w: it has never seen the log of Options.Configuration; if that is a later log of the same "+
			"directory, ship the first log's configuration and a pin instead", ErrState)
	}
	for _, l := range c.logs[:start.Index] {
		if c.leftUnchecked(l) {
			c.notify(Change{Log: l.Log, Caveat: CaveatSkipped})
		}
	}
	c.recovery.first = false
	return c.startFrom(start.Index, c.first)
}

// startFrom forgets some logs, and gives the next one a new endpoint as the first.
func (c *Client) startFrom(dropped int, first *endpoint) error {
	c.touchAll()
	c.inherit(dropped)
	var names []kt.Hash
	for _, l := range c.logs[:dropped] {
		names = append(names, l.ID)
	}
	for label, a := range c.accounts {
		c.accounts[label] = a.rebased(names)
	}
	for i := range c.notices {
		c.notices[i].Log.Index = max(c.notices[i].Log.Index-dropped, 0)
	}
	c.logs, c.guesses = c.logs[dropped:], guesses{}
	c.logs[0].endpoint = first
	for i, l := range c.logs[1:] {
		renumbered, err := c.introduced(i+1, l.introduction)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrState, err)
		}
		l.endpoint = renumbered
	}
	c.touchAll()
	return nil
}

func (c *Client) touchAll() {
	for _, key := range c.keys() {
		c.touch(func() string { return key })
	}
}

// rebased returns the account without the first logs, whose names are given.
func (a *account) rebased(names []kt.Hash) *account {
	a, dropped := a.clone(), len(names)
	for log := range dropped {
		if a.livesIn(log) {
			a = a.past(log)
		}
		a.writes.Pass(log)
		a.drop(log)
	}
	a.writes.Forget(names)
	for i := range a.tracks {
		a.tracks[i].log -= dropped
	}
	if t := a.track(0); t != nil {
		t.arrival = chain.Tombstone{}
		if t.copy == copyDue { // nothing says any more by when
			t.copy = copyPossible
		}
	}
	return a
}
