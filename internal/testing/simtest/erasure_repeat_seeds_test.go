package simtest

import (
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/erasurelog"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// repeatErasures erases each label, may give it to a next holder, and repeats the erasure twice, each step at a random moment.
// Further attempts at the same request run beside those, from any folder and with any clock, and stall or fail.
// The returned check waits for all that, and then requires each next holder's key, and an erasure of every other label.
func (c *cluster) repeatErasures(folder *deploy.Folder, labels []string) (check func()) {
	want := map[string]string{}
	for _, label := range labels {
		c.Operator.Host.Go(func() {
			pause := func() { c.Sleep(c.Between(0, 15*time.Second)) }
			q, strays := request{label: label, reference: "first"}, 0
			stray := func() {
				for c.Chance(0.5) {
					strays++
					attempt := q
					c.Operator.Host.Go(func() { c.strayAttempt(folder, attempt); strays-- })
					c.Sleep(c.Between(0, 2*time.Second))
				}
			}
			pause()
			completed := !c.Chance(0.3) || !c.recordUnsentErasure(folder, q)
			if completed {
				stray()
				c.persist(func() error { return c.eraseFirst(folder, &q) })
			}
			current := "erased"
			for range 2 {
				for pause(); c.Chance(0.6); {
					current += "+"
					c.persist(func() error { return c.overwrite(label, current) })
				}
				if completed { // until then, another folder may rightly take its attempt for the first
					stray()
				}
				pause()
				c.persist(func() error { return c.eraseSparingLater(folder, q) })
				completed = true
				c.checkPurged(label)
			}
			for strays > 0 {
				c.Sleep(time.Second)
			}
			want[label] = current
		})
	}
	return func() {
		c.eventually(5*time.Minute, "all repeats have ended", func() bool { return len(want) == len(labels) })
		for _, label := range labels {
			if got := c.currentValue(label); got != want[label] {
				c.fail("after the repeats %s is %q, want %q", label, got, want[label])
			}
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

// recordUnsentErasure makes an attempt with a fast clock that reaches no log. It reports whether every log told its latest head.
func (c *cluster) recordUnsentErasure(folder *deploy.Folder, q request) bool {
	o := c.operator
	o.Host, o.Net = skewedHost{o.Host, time.Hour}, watched{o.Net, func(string, *protocol.Puts) error { return errFillKilled }}
	_, _ = q.attempt(o, folder, func() {})
	erasureLog := folder.ErasureLog(c.operator)
	c.must(second(erasureLog.Gather(ctx, nil, false)))
	return !slices.ContainsFunc(erasureLog.List([]byte(q.label)), isUndated)
}

func isUndated(e erasurelog.Entry) bool { return e.Sizes["old"] == 0 || e.Sizes["new"] == 0 }

// strayAttempt is a run of a job that nobody waits for.
func (c *cluster) strayAttempt(folder *deploy.Folder, q request) {
	o, stalled := c.operator, false
	stall := func(chance float64) {
		if !stalled && c.Chance(chance) {
			stalled = true
			c.Sleep(c.Between(0, time.Minute))
		}
	}
	if o.Host = (skewedHost{o.Host, pick(c, []time.Duration{-time.Hour, 0, time.Hour})}); c.Chance(0.5) {
		folder = colleagueOf(c.t, folder)
	}
	if c.Chance(0.3) {
		o.Net = ofLastRelease(o.Net)
	}
	fails := c.Chance(0.3)
	o.Net = watched{o.Net, func(string, *protocol.Puts) error {
		if stall(0.5); fails {
			return errFillKilled
		}
		return nil
	}}
	_, _ = q.attempt(o, folder, func() { stall(0.4) })
}

// eraseFirst is an attempt before which the label has had no next holder. So a repeat may refuse only if no head dates an earlier attempt,
// and the operator then makes a new erasure, as the refusal says.
func (c *cluster) eraseFirst(folder *deploy.Folder, q *request) error {
	_, err := q.attempt(c.operator, folder, func() {})
	if !errors.Is(err, errLater) {
		return err
	}
	erasureLog := folder.ErasureLog(c.operator)
	if whole, err := erasureLog.Gather(ctx, nil, false); !whole {
		return api.Errorf(api.Unavailable, "the record is partial: %v", err)
	}
	if !slices.ContainsFunc(erasureLog.List([]byte(q.label)), isUndated) {
		c.fail("the erasure of %s is refused, though every attempt has its heads and nothing was saved", q.label)
	}
	q.reference += " again"
	return api.Errorf(api.Unfinished, "%v", err)
}

// eraseSparingLater repeats a request with --sparing-later.
func (c *cluster) eraseSparingLater(folder *deploy.Folder, q request) error {
	q.sparing = true
	_, err := q.attempt(c.operator, folder, func() {})
	if errors.Is(err, errUnsparable) {
		return api.Errorf(api.Unfinished, "the label is moving")
	}
	return err
}
