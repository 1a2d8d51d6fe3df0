// Package phone makes a simulated phone's calls through the real client. Each call is timed from
// when it was scheduled, judged by the ledger, and written to the history.
package phone

import (
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/testing/fleet/check"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/kt"
)

// Phone is one device.
type Phone struct {
	Name string
	*client.Client
	Mindful *Mindful // nil for one that knows only what its client does
	Server  string   // the only one of its log that it asks, if it is tied to one
}

// Observer makes calls for any number of phones at once.
type Observer struct {
	Record  *measure.Recorder
	Ledger  *Ledger
	History *check.Recorder
	// Keep chooses the labels that go in the history. If it is nil, all do.
	Keep func(label []byte) bool
	// Logs names the logs, oldest first.
	Logs  []string
	Moves *Moves
	// SharedBudget has clones spend one budget of retries, as an app's server does. Otherwise each call has a phone's own.
	SharedBudget bool

	before float64
}

// Lookup looks up a label's current value.
func (o *Observer) Lookup(ctx context.Context, p Phone, label []byte, scheduled time.Time) {
	ctx, c := o.begin(ctx, p, measure.Lookup, scheduled)
	floor := o.Ledger.Floor(label)
	answer, err := p.Lookup(ctx, label)
	c.end(err)
	c.Searches, c.Tries = c.meter.Searches(), c.meter.Tries()
	if err == nil {
		c.Head = time.UnixMilli(int64(answer.Timestamp))
	}
	if c.TwoLogs() && answer.Log.Index > 0 {
		o.Moves.note(label)
	}
	c.current(label, &answer, floor, err)
	c.record()
}

// LookupVersion looks up one version of a label in the first log.
func (o *Observer) LookupVersion(ctx context.Context, p Phone, label []byte, version kt.Version, scheduled time.Time) {
	ctx, c := o.begin(ctx, p, measure.Lookup, scheduled)
	answer, err := p.LookupVersion(ctx, 0, label, version)
	if answer.Moved {
		err = client.ErrNoVersion // a tombstone is not a version of the user's
	}
	if errors.Is(err, client.ErrNoVersion) {
		c.end(nil) // the right answer, though an unproven one
	} else {
		c.end(err)
	}
	if err == nil {
		c.judged(label, o.Ledger.Fixed(&answer))
	}
	c.write(check.Record{Op: check.Lookup, Fixed: true, Version: version}, label, &answer, err)
	c.record()
}

// Sync looks up many labels in one call.
func (o *Observer) Sync(ctx context.Context, p Phone, labels [][]byte, scheduled time.Time) {
	ctx, c := o.begin(ctx, p, measure.Sync, scheduled)
	c.sync(ctx, labels)
	c.record()
}

// conflictRetries is how often a phone overwrites what another device saved first.
const conflictRetries = 5

// Update saves a value.
func (o *Observer) Update(ctx context.Context, p Phone, label, value []byte, scheduled time.Time) {
	ctx, c := o.begin(ctx, p, measure.Update, scheduled)
	unswept, write := o.Moves.Unswept(label), o.Ledger.Send(label, value)
	answer, err := apptest.Save(ctx, p, label, value)
	for i := 0; i < conflictRetries && is[*client.ConflictError](err); i++ {
		answer, err = apptest.Save(ctx, p, label, value)
	}
	c.end(err)
	switch outcome(&answer, err) {
	case check.OK:
		c.judged(label, o.Ledger.Save(write, &answer))
		c.SavedIn = o.Logs[answer.Log.Index]
		if unswept && answer.Log.Index > 0 {
			c.Kind = measure.UpdateMidMove
		}
	case check.Refused:
		o.Ledger.Refuse(write)
	}
	c.write(check.Record{Op: check.Update, Value: value}, label, &answer, err)
	c.record()
}

// Monitor catches a phone up on every log, and repeats that while it is refused.
func (o *Observer) Monitor(ctx context.Context, p Phone, scheduled time.Time) (report client.Report, err error) {
	ctx, c := o.begin(ctx, p, measure.Monitor, scheduled)
	err = Persist(ctx, c.Sent.Add(c.Timeout), func() (err error) {
		report, err = p.Monitor(ctx)
		return err
	})
	if err == nil {
		err = p.Acknowledge(ctx, report)
	}
	c.end(err)
	if is[*client.MisbehaviorError](err) {
		o.Record.Violate("%s, monitoring: %v", p.Name, err)
	}
	for _, owned := range report.Owned {
		c.judged(owned.Label, o.Ledger.Current(&owned, 0))
		c.Followed = owned.Log.Index > 0
	}
	c.Closed, c.Versions = report.Closed(0), len(report.Changes)
	c.record()
	return report, err
}

// Loaded enters in the ledger and the history an update of the past, and the head that held it.
func (o *Observer) Loaded(device string, answer *client.Answer) {
	c := &call{Observer: o, phone: Phone{Name: device}}
	c.judged(answer.Label, o.Ledger.Save(o.Ledger.Send(answer.Label, answer.Value), answer))
	c.write(check.Record{Op: check.Update}, answer.Label, answer, nil)
}

// Before returns an observer of calls made at a negative time. It measures none of them.
func (o Observer) Before(seconds float64) *Observer {
	o.before = seconds
	return &o
}
