package client

import "context"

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
	answer, err := c.catchUp(during(ctx, effortBatch), labelTask{label: label})
	answer, err = c.qualified(ctx, answer, err)
	if err != nil {
		return Answer{}, err
	}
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

// catchUp follows a label to the log where it lives, and learns every version on the way.
func (c *Client) catchUp(ctx context.Context, each labelTask) (Answer, error) {
	for label := each.label; ; {
		log, owned, err := c.whereToCatchUp(ctx, label)
		if err != nil {
			return Answer{}, err
		}
		e := new(each)
		e.create = !owned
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
	if a := c.account(label); a != nil {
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
	for ; ; log++ {
		if passed, err := c.passed(ctx, log); err != nil || !passed {
			return log, false, err
		}
	}
}

func (c *Client) account(label []byte) *account {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.accounts[string(label)]
}
