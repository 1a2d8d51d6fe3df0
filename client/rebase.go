package client

import (
	"fmt"
	"slices"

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
	for label, a := range c.accounts {
		c.accounts[label] = a.rebased(dropped)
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

// rebased returns the account without the first logs.
func (a *account) rebased(dropped int) *account {
	a = a.clone()
	pending := a.pending // any of them may have been copied
	a.rebaseLeaps(dropped)
	if a.landedAt.log < dropped {
		if a.landed == a.value { // or a copy of it has undone a later version
			pending = append(pending, a.landed)
		}
		a.landed = kt.Hash{}
	}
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
	a.pending = slices.DeleteFunc(pending, func(value kt.Hash) bool { return value == kt.Hash{} })
	a.foreign, a.landedAt, a.joined = a.foreign.rebased(dropped), a.landedAt.rebased(dropped), a.joined.rebased(dropped)
	return a
}

func (m mark) rebased(dropped int) mark {
	if m.log < dropped {
		return mark{}
	}
	return mark{m.log - dropped, m.versions}
}

// rebaseLeaps takes the last value that a leap saved in the first logs for the account's own.
func (a *account) rebaseLeaps(dropped int) {
	leaps := a.leaps
	a.leaps = nil
	for _, l := range leaps {
		if l.at.log >= dropped {
			l.at = l.at.rebased(dropped)
			a.leaps = append(a.leaps, l)
		} else if l.saved() {
			a.value, a.content = l.value, contentValue
		}
	}
}

// markNow returns the place of an answer that may be from before the logs were renumbered.
// One that the caller has rebuilt without its log's name can only be taken at its index.
func (c *Client) markNow(a Answer) (_ mark, known bool) {
	if a.Log.ID == (kt.Hash{}) {
		return a.mark(), true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := c.find(a.Log.ID); l != nil {
		return mark{l.Index, a.mark().versions}, true
	}
	return mark{}, false
}
