package simtest

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// repeatErasures erases each label, may give it to a next holder, and repeats the erasure twice, each step at a random moment.
// The returned check waits for all that, and then requires each next holder's key, and an erasure of every other label.
func (c *cluster) repeatErasures(folder *deploy.Folder, labels []string) (check func()) {
	want := map[string]string{}
	for _, label := range labels {
		c.Operator.Host.Go(func() {
			pause := func() { c.Sleep(c.Between(0, 15*time.Second)) }
			erase := func() error { return c.eraseOrRepeat(folder, label) }
			if pause(); !c.Chance(0.3) || !c.recordUnsentErasure(folder, label) {
				c.persist(erase)
			}
			current := "erased"
			for range 2 {
				for pause(); c.Chance(0.6); {
					current += "+"
					c.persist(func() error { return c.overwrite(label, current) })
				}
				pause()
				c.persist(erase)
				c.checkPurged(label)
			}
			want[label] = current
		})
	}
	return func() {
		c.eventually(5*time.Minute, "all repeats have ended", func() bool { return len(want) == len(labels) })
		for _, label := range labels {
			c.persist(func() error {
				answer, err := c.newPhone().Lookup(ctx, []byte(label))
				if err == nil && shown(answer) != want[label] {
					c.fail("after the repeats %s is %q, want %q", label, shown(answer), want[label])
				}
				return err
			})
		}
	}
}

// overwrite saves a value from a new phone. A conflict is worth another try, since a first answer may be a head behind.
func (c *cluster) overwrite(label, value string) error {
	_, err := apptest.Save(ctx, c.newPhone(), []byte(label), []byte(value))
	if _, lost := errors.AsType[*client.ConflictError](err); lost {
		return api.Errorf(api.Unfinished, "%v", err)
	}
	return err
}

// recordUnsentErasure makes an erasure that reaches no log. It reports whether the logs told their sizes, so that no clock dates it.
func (c *cluster) recordUnsentErasure(folder *deploy.Folder, label string) bool {
	o := c.operator
	o.Host, o.Net = skewedHost{o.Host, time.Hour}, watched{o.Net, func(string, *protocol.Puts) error { return errFillKilled }}
	entry, _, _ := folder.ErasureLog(o).Erase(ctx, [][]byte{[]byte(label)}, "", context.Cause)
	return !slices.ContainsFunc(entry.Logs, func(l operator.LogErasure) bool { return entry.Sizes[l.Log] == 0 })
}

// eraseOrRepeat is `keyferry erase`, with --sparing-later for a repeat.
func (c *cluster) eraseOrRepeat(folder *deploy.Folder, label string) error {
	erasureLog, labels := folder.ErasureLog(c.operator), [][]byte{[]byte(label)}
	if _, err := erasureLog.Browse(ctx); err != nil {
		return err
	}
	if erasureLog.Repeats(labels[0], false, "") {
		repeat, err := (&recovery.Recovery{Operator: c.operator, ErasureLog: erasureLog, State: sim.NewDisk(0)}).PlanRepeat(ctx, labels)
		if err != nil {
			return err
		} else if len(repeat.Unsparable) > 0 {
			return api.Errorf(api.Unfinished, "the label is moving")
		}
		erasureLog.Spared = repeat.Spared
	}
	_, _, err := erasureLog.Erase(ctx, labels, "", context.Cause)
	return err
}
