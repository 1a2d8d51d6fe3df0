package client

import (
	"context"
	"errors"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// reach follows the chain until the client knows the log with this index.
func (c *Client) reach(ctx context.Context, log int) error {
	for i := 0; ; i++ {
		if _, known := c.snapshot(log); known {
			return nil
		}
		if _, known := c.snapshot(i); !known || i >= log {
			return ErrNoLog
		}
		if err := c.survey(ctx, i, effortLookup, aimSuccessor); err != nil {
			return err
		}
		if l, _ := c.snapshot(i); l.final != nil || l.unsupported != nil {
			if err := c.successor(ctx, i); err != nil {
				return err
			}
		}
	}
}

// Record returns what the directory has recorded about a log, such as its retirement receipt.
// It reads the first log that is not sealed, since records are copied forward. A record never
// changes, so from then on Monitor holds the log to it.
func (c *Client) Record(ctx context.Context, topic chain.Topic, about kt.Hash) (Answer, error) {
	q := &query{label: topic.Label(about)}
	c.resolve(ctx, effortLookup, []*query{q})
	return q.Answer, q.Err
}

func ignoreRetired(err error) error {
	if errors.Is(err, errRetired) {
		return nil
	}
	return err
}
