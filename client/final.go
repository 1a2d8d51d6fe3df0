package client

import (
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/fork"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A seal is shown to one phone at a time, and the log could drop it from its next entry. The record
// of the final head is in the successor, which every phone watches once it has been announced. So a
// seal sends no label to the next log until that record is there.

// overdueAfter is how long a successor may run without the record before that is an alarm. Calls
// that need it are refused all the while, so this only has to outlast any honest operator's outage.
const overdueAfter = 90 * 24 * time.Hour

// recordTime is how long after a seal a phone waits for the record. It usually takes a second or two,
// and this outlasts an election in the successor.
const recordTime = 30 * time.Second

var errUnrecorded = api.Errorf(api.Behind, "it has yet to record the final head of the log before it")

// passed reports whether a log no longer needs asking where a label lives.
//
// The record also comes after every copy, so a client that has seen it accepts no lagging replica
// that would deny one. Until then, tombstones say how new a head must be.
func (c *Client) passed(ctx context.Context, log int) (bool, error) {
	if l, _ := c.snapshot(log); l.final == nil {
		return false, nil
	}
	return c.confirm(ctx, log, false)
}

// confirm looks for the record of a sealed log's final head, and reports whether the seal now
// stands. With wait, it asks again for as long as the call's patience lasts, and is then refused.
//
// If the successor is retired too, a later log's copy is all that there is. The device goes on even
// without one, since it reports both histories as unverified.
func (c *Client) confirm(ctx context.Context, log int, wait bool) (bool, error) {
	if l, _ := c.snapshot(log); l.confirmed {
		return true, nil
	}
	for in := log + 1; ; in++ {
		if err := c.successor(ctx, in-1); err != nil {
			return false, err
		}
		err := c.readFinal(ctx, log, in, wait && in == log+1)
		if !errors.Is(err, errRetired) {
			l, _ := c.snapshot(log)
			return err == nil && (l.confirmed || in > log+1), err
		}
	}
}

// requireRecord is confirm for a call that cannot go on without the record.
func (c *Client) requireRecord(ctx context.Context, log int) error {
	stands, err := c.awaitRecord(ctx, log, fetch.BatchPatience)
	if !stands && err == nil {
		_, err = c.confirm(ctx, log, true)
	}
	return err
}

// awaitRecord is confirm for a phone that may be ahead of the record. It looks again for as long as
// the seal is recent and its patience lasts, and so is not refused for the operator's last few seconds.
func (c *Client) awaitRecord(ctx context.Context, log int, patience time.Duration) (bool, error) {
	l, _ := c.snapshot(log)
	rt := c.options.Runtime
	deadline := rt.Uptime() + min(l.head().Time().Add(recordTime).Sub(rt.Now()), recordTime, patience)
	for {
		stands, err := c.confirm(ctx, log, false)
		if stands || err != nil || rt.Uptime() >= deadline {
			return stands, err
		}
		if err := clock.Pause(ctx, rt, nil, clock.Jitter(time.Second)); err != nil {
			return false, err
		}
	}
}

// placeRecord makes sure that the device knows which entry of the successor added the record of a log's final
// head, as it must to tell a late copy. A search shows only some entry that holds the record.
func (c *Client) placeRecord(ctx context.Context, log int) error {
	l, _ := c.snapshot(log)
	task := &labelTask{label: chain.TopicFinal.Label(l.ID), monitor: true, create: true}
	if a := c.account(task.label); l.recordedBy == 0 || a != nil && a.settled {
		return nil
	}
	return ignoreRetired(c.work(ctx, log+1, effortCatchUp, task.plan))
}

// readFinal searches the log in for the final head of an earlier one.
func (c *Client) readFinal(ctx context.Context, log, in int, wait bool) error {
	answered := false
	return c.work(ctx, in, effortLookup, func(r *round) error {
		l := c.logs[log]
		if answered || l.comparedIn >= in {
			return nil
		}
		sealed := l.head()
		r.askRecord(chain.TopicFinal.Label(l.ID), func() { answered = true })
		r.reviews = append(r.reviews, func() error {
			switch {
			case r.view == nil || r.showsFinal || in > log+1:
			case sealed.Timestamp > 0 && r.log.headAt(r.view, nil).Time().Sub(sealed.Time()) > overdueAfter:
				return r.log.lied(LieFinalHead, nil, "it has run for months without recording the final head of the log before it")
			case wait:
				return r.abandon(errUnrecorded)
			}
			return nil
		})
		return nil
	})
}

// learnFinal compares a recorded final head with what this device has been shown of that log.
// If the device has yet to see the seal, it accepts nothing else from that log from now on.
func (r *round) learnFinal(about kt.Hash, record []byte, at kt.Position) error {
	recorded, err := chain.ParseFinal(record)
	if err != nil {
		return r.log.lied(LieMalformed, nil, "an earlier log's final head: "+err.Error())
	}
	var l *logState
	r.showsFinal = true
	r.changes = append(r.changes, change{
		allow: func() error {
			l = r.c.find(about)
			if l == nil { // it came before the first log that the app ships
				return nil
			}
			if l.Index >= r.log.Index {
				return r.log.lied(LieFinalHead, nil, "it records the end of a log that does not come before it")
			}
			return l.requireFinal(recorded)
		},
		apply: func() {
			if l == nil {
				return
			}
			l.recorded, l.confirmed, l.comparedIn = &recorded, l.final != nil, max(l.comparedIn, r.log.Index)
			if r.log.Index == l.Index+1 && (l.recordedBy == 0 || at.Size() < l.recordedBy) {
				l.recordedBy = at.Size()
			}
			r.c.touchLog(l)
		},
	})
	return nil
}

func (l *logState) requireFinal(recorded kt.SignedRoot) error {
	own := l.head()
	switch {
	case l.recorded != nil && pointOf(*l.recorded) != pointOf(recorded):
		return l.twoFinalHeads(*l.recorded, recorded)
	case own.Size < recorded.Size && !own.Sealed, pointOf(own.SignedRoot) == pointOf(recorded):
		return nil
	}
	return l.twoFinalHeads(own.SignedRoot, recorded)
}

func (l *logState) twoFinalHeads(shown, recorded kt.SignedRoot) error {
	lie := l.lied(LieFinalHead, nil, "a later log records another final head than this device was shown")
	if evidence := fork.TwoHeads(shown, recorded); evidence != nil && l.config.VerifyHead(shown) == nil && l.config.VerifyHead(recorded) == nil {
		lie.Evidence = evidence.Encode(l.config)
	}
	return lie
}

// compareCopies compares the device's view of each earlier log with its final head as copied to the live
// log, which every phone reads. A fork then cannot heal by way of logs that are gone.
func (c *Client) compareCopies(ctx context.Context) error {
	logs := c.Logs()
	live := len(logs) - 1
	for live > 0 && !logs[live-1].Sealed {
		live--
	}
	for log := range live - 1 {
		if err := ignoreRetired(c.readFinal(ctx, log, live, false)); err != nil {
			return err
		}
	}
	return nil
}
