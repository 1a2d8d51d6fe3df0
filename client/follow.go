package client

import (
	"context"
	"errors"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// successor makes sure that the client knows the log after one that has spoken of it.
func (c *Client) successor(ctx context.Context, log int) error {
	answered := false
	return c.work(ctx, log, effortLookup, func(r *round) error {
		switch {
		case len(c.logs) > log+1:
		case answered:
			return r.log.lied(LieSuccessor, nil, "it sends users on to a log that it has not introduced")
		default:
			r.askRecord(chain.TopicSuccessor.Label(r.log.ID), func() { answered = true })
		}
		return nil
	})
}

// confirm looks in a sealed log's successor for the record of its final head.
func (c *Client) confirm(ctx context.Context, log int) error {
	if err := ignoreRetired(c.successor(ctx, log)); err != nil {
		return err
	}
	answered := false
	return ignoreRetired(c.work(ctx, log+1, effortLookup, func(r *round) error {
		if l := c.logs[log]; !l.confirmed && !answered {
			r.askRecord(chain.TopicFinal.Label(l.ID), func() { answered = true })
		}
		return nil
	}))
}

// passed reports whether a log no longer needs asking where a label lives.
//
// The seal alone is not enough, because a lagging replica of the next log could deny a label whose
// copy it has yet to receive. The record of the final head comes after every copy, so a client
// that has seen it accepts no such replica. Until then, tombstones say how new a head must be.
func (c *Client) passed(ctx context.Context, log int) (bool, error) {
	l, _ := c.snapshot(log)
	if l.final == nil || l.confirmed {
		return l.confirmed, nil
	}
	err := c.confirm(ctx, log)
	l, _ = c.snapshot(log)
	return l.confirmed || l.retired, err
}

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
		if l, _ := c.snapshot(i); l.final != nil {
			if err := c.successor(ctx, i); err != nil {
				return err
			}
		}
	}
}

// Record returns what the directory has recorded about a log, such as its retirement receipt.
// It reads the first log that is not sealed, since records are copied forward.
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
