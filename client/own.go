package client

import (
	"context"

	"keyferry.example/keyferry/client/internal/update"
)

// Own returns a label's current value as its owner, and learns what other devices have written.
// From the first call on, Monitor watches the label, and reports each version that this device
// did not write.
func (c *Client) Own(ctx context.Context, label []byte) (Answer, error) {
	return guarded(ctx, c, pollRoutinely, func(ctx context.Context) (Answer, error) { return c.own(ctx, label) })
}

func (c *Client) own(ctx context.Context, label []byte) (Answer, error) {
	if err := checkLabel(label); err != nil {
		return Answer{}, err
	}
	answer, err := c.catchUp(during(ctx, effortBatch), label)
	if err == nil {
		err = c.tellOf(ctx, answer)
	}
	if err != nil {
		return Answer{}, err
	}
	answer, _ = c.qualified(ctx, answer, nil)
	c.mu.Lock()
	defer c.mu.Unlock()
	return answer, c.alarmFor(label)
}

// Disown stops monitoring a label, as when its user signs out of this device.
func (c *Client) Disown(ctx context.Context, label []byte) error {
	if err := checkLabel(label); err != nil {
		return err
	}
	c.mu.Lock()
	delete(c.accounts, string(label))
	c.touch(func() string { return accountKey(label) })
	c.mu.Unlock()
	return c.flush(ctx)
}

// tellOf makes an answer that the app is about to be given the base of its next Update.
func (c *Client) tellOf(ctx context.Context, current Answer) error {
	return c.tell(ctx, current.Label, func(s *update.State) { s.Tell(current.version().Place) })
}

// tell stores what the app is about to be told. If that fails the app will not be, so it is taken back.
func (c *Client) tell(ctx context.Context, label []byte, edit func(*update.State)) error {
	var before update.State
	c.amend(label, func(a *account) {
		before = a.writes
		edit(&a.writes)
	})
	err := c.flush(context.WithoutCancel(ctx))
	if err != nil {
		c.amend(label, func(a *account) { a.writes.Base, a.writes.Landed = before.Base, before.Landed })
	}
	return err
}

// catchUp follows a label to the log where it lives, and learns every version on the way.
func (c *Client) catchUp(ctx context.Context, label []byte) (Answer, error) {
	for {
		log, owned, err := c.whereToCatchUp(ctx, label)
		if err != nil {
			return Answer{}, err
		}
		e := &labelTask{label: label, create: !owned}
		if err := ignoreRetired(c.work(ctx, log, effortBatch, e.plan)); err != nil {
			return Answer{}, err
		}
		if a := c.account(label); a != nil && a.livesIn(log) && e.current {
			return e.answer, nil
		}
	}
}

// whereToCatchUp returns the first log that has something to tell the owner, and makes sure that
// the client knows it.
func (c *Client) whereToCatchUp(ctx context.Context, label []byte) (log int, owned bool, err error) {
	a := c.account(label)
	if a == nil {
		log, err = c.firstUnpassed(ctx)
		return log, false, err
	}
	c.mu.Lock()
	log = c.firstUnfinished(a)
	awaits := c.awaitsSeal(a, log)
	c.mu.Unlock()
	if awaits {
		err = c.requireRecord(ctx, log-1)
	} else if log > 0 {
		err = c.successor(ctx, log-1)
	}
	return log, true, err
}

// firstUnpassed returns the first log that has to be asked where a label lives.
func (c *Client) firstUnpassed(ctx context.Context) (log int, _ error) {
	for ; ; log++ {
		if passed, err := c.passed(ctx, log); err != nil || !passed {
			return log, err
		}
	}
}

func (c *Client) account(label []byte) *account {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.accounts[string(label)]
}

// amend edits an account under Client.mu, and reports whether there is one. An edit that
// changes nothing costs no save, and does not make a round that is under way start again.
func (c *Client) amend(label []byte, edit func(*account)) (owned bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.accounts[string(label)]
	if before == nil {
		return false
	}
	a := before.clone()
	if edit(a); !a.writes.Equal(&before.writes) {
		c.setAccount(a)
	}
	return true
}
