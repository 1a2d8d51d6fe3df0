package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt/archive"
)

// How a call gets from one log to the next. Package monitor has the reasons.

// recordTime is how long after a seal a phone waits for the record of the final head. It usually takes a second
// or two, and this outlasts an election in the successor.
const recordTime = 30 * time.Second

// reach follows the chain until the device knows the log with this index.
func (d *device) reach(ctx context.Context, log int) error {
	for i := 0; ; i++ {
		switch known := d.logs(); {
		case log >= 0 && log < known:
			return nil
		case i >= known || i >= log:
			return ErrNoLog
		}
		if err := ignoreRetired(d.work(ctx, i, fetch.Lookup, monitor.Survey())); err != nil {
			return err
		}
		if l, _ := d.snapshot(i); l.Final != nil || l.Cache.Unsupported != nil {
			if err := d.successor(ctx, i); err != nil {
				return err
			}
		}
	}
}

// successor makes sure that the device knows the log after one that has spoken of it.
func (d *device) successor(ctx context.Context, log int) error {
	if d.logs() > log+1 {
		return nil
	}
	return ignoreRetired(d.work(ctx, log, fetch.Lookup, monitor.Successor()))
}

// arrive makes sure that the device knows the log to which an owned label has gone, and that any seal
// which has sent it there is confirmed, and stands.
func (d *device) arrive(ctx context.Context, log int, byTombstone bool) error {
	if err := requireConfirmed(ctx, d, log); err != nil { // so that no update is saved whose outcome would be withheld
		return err
	}
	switch before, ok := d.snapshot(log - 1); {
	case !ok:
		return nil
	case !byTombstone && before.Final != nil && !before.Stands(): // with no seal it was a tombstone, which release 0.3.0 may not have kept
		return d.requireRecord(ctx, log-1)
	}
	return d.successor(ctx, log-1)
}

// passed reports whether a log no longer needs asking where a label lives.
//
// The record of its final head also comes after every copy, so a device that has seen it accepts no lagging
// replica that would deny one. Until then, tombstones say how new a head must be.
func (d *device) passed(ctx context.Context, log int) (bool, error) {
	if l, _ := d.snapshot(log); l.Final == nil {
		return false, nil
	}
	return d.confirm(ctx, log, false)
}

// firstUnpassed returns the first log that has to be asked where a label lives.
func (d *device) firstUnpassed(ctx context.Context) (log int, _ error) {
	for ; ; log++ {
		if passed, err := d.passed(ctx, log); err != nil || !passed {
			return log, err
		}
	}
}

// confirm looks for the record of a sealed log's final head, and reports whether the seal now
// stands. If insistent, it asks again for as long as the call's patience lasts, and is then refused.
//
// If the successor is retired too, a later log's copy is all that there is. The device goes on even
// without one, since it reports both histories as unverified.
func (d *device) confirm(ctx context.Context, log int, insistent bool) (bool, error) {
	if l, _ := d.snapshot(log); l.Stands() {
		return true, nil
	}
	for in := log + 1; ; in++ {
		if err := d.successor(ctx, in-1); err != nil {
			return false, err
		}
		if err := d.work(ctx, in, fetch.Lookup, monitor.ReadFinal(log, insistent)); !errors.Is(err, errRetired) {
			l, _ := d.snapshot(log)
			return err == nil && (l.Stands() || in > log+1), err
		}
	}
}

// requireRecord is confirm for a call that cannot go on without the record.
func (d *device) requireRecord(ctx context.Context, log int) error {
	stands, err := d.awaitRecord(ctx, log, fetch.BatchPatience)
	if !stands && err == nil {
		_, err = d.confirm(ctx, log, true)
	}
	return err
}

// awaitRecord is confirm for a phone that may be ahead of the record. It looks again for as long as
// the seal is recent and its patience lasts, and so is not refused for the operator's last few seconds.
func (d *device) awaitRecord(ctx context.Context, log int, patience time.Duration) (bool, error) {
	l, _ := d.snapshot(log)
	runtime := d.options.Runtime
	deadline := runtime.Uptime() + min(l.Time().Add(recordTime).Sub(runtime.Now()), recordTime, fetch.Patience(ctx, patience))
	for {
		stands, err := d.confirm(ctx, log, false)
		if stands || err != nil || runtime.Uptime() >= deadline {
			return stands, err
		}
		if err := clock.Pause(ctx, runtime, nil, clock.Jitter(time.Second)); err != nil {
			return false, err
		}
	}
}

// requireConfirmed fails unless every seal before a log is confirmed. Otherwise a label's owner may still be watching
// an earlier log, and nobody would check what this one says.
func requireConfirmed(ctx context.Context, d *device, log int) error {
	for before := range log {
		err := examineSeal(ctx, d, before)
		if l, _ := d.snapshot(before); l.Unconfirmed() {
			return cmp.Or(err, fmt.Errorf("%v: %w", Log(l.Name), ErrUnconfirmed))
		}
	}
	return nil
}

// examineSeal has a sealed log, or its archive, show whether the seal is confirmed, unless the device knows.
func examineSeal(ctx context.Context, d *device, log int) error {
	switch l, _ := d.snapshot(log); {
	case !l.Unconfirmed() || l.SealExamined || l.Retired && d.options.Archive == nil:
		return nil
	case !l.Retired:
		return ignoreRetired(d.work(ctx, log, fetch.Lookup, monitor.ExamineSeal))
	default:
		files, err := archive.Open(ctx, d.options.Archive, l.Config)
		if err != nil {
			return Log(l.Name).refused(time.Minute, err)
		}
		return d.decide(func(s *state.State) error { return monitor.Retire(s, s.Logs[log], files) })
	}
}

// answer returns what the app is told of one version, which may not be the latest.
func (d *device) answer(ctx context.Context, s monitor.Sighting) (Answer, error) {
	listed, err := readDoubt(ctx, d, s)
	if err != nil {
		return Answer{}, err
	}
	return vetted(ctx, d, s, listed || read(d, func(st *state.State) bool { return monitor.Reverted(st, s) || monitor.Distrusted(st, s) }))
}

// ownersAnswer returns what an owner is told of its label's latest version, which is what a lookup would say.
func ownersAnswer(ctx context.Context, d *device, s monitor.Sighting) (Answer, error) {
	return ownersAnswerTo(ctx, d, &monitor.Query{Label: s.Label, Owned: true, Sighting: s})
}

func ownersAnswerTo(ctx context.Context, d *device, q *monitor.Query) (Answer, error) {
	if judgeLosses(ctx, d, []*monitor.Query{q}); q.Err != nil {
		return Answer{}, q.Err
	}
	return vetted(ctx, d, q.Sighting, q.Reverted || q.Distrusted)
}

// vetted returns the answer for a sighting, unless that rests on an unconfirmed seal.
func vetted(ctx context.Context, d *device, s monitor.Sighting, reverted bool) (Answer, error) {
	if err := requireConfirmed(ctx, d, s.Log.Index); err != nil {
		return Answer{}, err
	}
	answer := answerOf(s)
	answer.Reverted = reverted
	return answer, nil
}

// holdToPins fails while the device holds anything that a pin rules out. A pin names no successor, so with prove it
// first has each pinned log show its seal, if the device has gone past that log without. Monitor asks for that anyway.
func (d *device) holdToPins(ctx context.Context, prove bool) error {
	if len(d.trust.Pins) == 0 {
		return nil
	}
	err := d.decide(monitor.AgainstPins)
	for log := 0; prove && err == nil && log < d.logs()-1; log++ {
		if l, _ := d.snapshot(log); l.Pin.Size > 0 && l.Final == nil {
			err = ignoreRetired(d.work(ctx, log, fetch.Lookup, monitor.Refresh()))
		}
	}
	return err
}
