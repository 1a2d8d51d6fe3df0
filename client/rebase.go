package client

import (
	"fmt"

	"keyferry.example/keyferry/kt/chain"
)

// rebase adapts a state that began at an earlier log than the one that the app now ships. The logs
// before that one are forgotten, since the device can no longer verify the first of them, and the rest
// are numbered from zero, as on a device that has just installed the app.
func (c *Client) rebase() error {
	start := c.find(c.first.ID)
	if start == nil {
		return fmt.Errorf("%w: it has never seen the log of Options.Configuration; if that is a later log of the same "+
			"directory, ship the first log's configuration and a pin instead", ErrState)
	}
	dropped := start.Index
	c.touchAll()
	for _, l := range c.logs[:dropped] {
		if c.leftUnchecked(l) {
			c.notify(Change{Log: l.Log, Caveat: CaveatSkipped})
		}
	}
	for label, a := range c.accounts {
		c.accounts[label] = a.rebased(dropped)
	}
	for i := range c.notices {
		c.notices[i].Log.Index = max(c.notices[i].Log.Index-dropped, 0)
	}
	c.logs, start.endpoint = c.logs[dropped:], c.first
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

// rebased returns the account without the first logs.
func (a *account) rebased(dropped int) *account {
	a = a.clone()
	for log := range dropped {
		if a.livesIn(log) {
			a = a.past(log)
		}
		a.drop(log)
	}
	for i := range a.tracks {
		a.tracks[i].log -= dropped
	}
	if t := a.track(0); t != nil {
		t.arrival = chain.Tombstone{}
		if t.copy == copyDue { // nothing says any more by when
			t.copy = copyPossible
		}
	}
	a.foreign, a.landedAt = a.foreign.rebased(dropped), a.landedAt.rebased(dropped)
	return a
}

func (m mark) rebased(dropped int) mark {
	if m.log < dropped {
		return mark{}
	}
	return mark{m.log - dropped, m.versions}
}
