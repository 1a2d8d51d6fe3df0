package phone

import (
	"context"
	"encoding/hex"
	"errors"
	"regexp"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/fleet/check"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/transport/peer"
)

// missCosts is the least wait that a missed operation counts as.
var missCosts = map[measure.Kind]time.Duration{
	measure.Lookup: time.Second, measure.Sync: 5 * time.Second, measure.Update: 15 * time.Second, measure.Monitor: 2 * time.Minute,
}

// Drop records an operation that was never sent, because too many were in flight.
func (o *Observer) Drop(kind measure.Kind, scheduled time.Time) {
	o.Record.Add(unsent(kind, scheduled))
}

// GiveUp records an operation that was never sent, because the generator came to it too late.
func (o *Observer) GiveUp(kind measure.Kind, scheduled time.Time) {
	sample := unsent(kind, scheduled)
	sample.Overdue = true
	o.Record.Add(sample)
}

func unsent(kind measure.Kind, scheduled time.Time) *measure.Sample {
	return &measure.Sample{Kind: kind, Scheduled: scheduled, Ended: time.Now(), Timeout: missCosts[kind], Missed: "never sent"}
}

// call is one operation under way.
type call struct {
	measure.Sample
	*Observer
	phone       Phone
	meter       Meter
	unconnected bool
}

func (o *Observer) begin(ctx context.Context, p Phone, kind measure.Kind, scheduled time.Time) (context.Context, *call) {
	c := &call{Sample: measure.Sample{Kind: kind, Scheduled: scheduled, Sent: time.Now(), Timeout: missCosts[kind]}, Observer: o, phone: p}
	c.unconnected = isUnconnected(ctx)
	if !o.SharedBudget {
		ctx = peer.WithOwnBudget(ctx)
	}
	return c.meter.On(ctx), c
}

func (c *call) end(err error) {
	c.Ended, c.Bytes = time.Now(), c.meter.Bytes.Load()
	if err != nil {
		c.Missed, c.Server = cause(err), c.meter.Blamed()
	}
	if err != nil && c.unconnected {
		c.Missed = "on a new connection: " + c.Missed
	}
}

func (c *call) record() {
	if c.before == 0 {
		c.Record.Add(&c.Sample)
	} else if c.Missed != "" {
		c.Record.Violate("P4: %s got no answer at the head of time %v: %s", c.phone.Name, c.before, c.Missed)
	}
}

func (c *call) sync(ctx context.Context, labels [][]byte) []client.Result {
	floors := make([]int, len(labels))
	for i, label := range labels {
		floors[i] = c.Ledger.Floor(label)
	}
	results, err := c.phone.Sync(ctx, labels)
	c.end(err)
	for i := range results {
		c.current(labels[i], &results[i].Answer, floors[i], results[i].Err)
	}
	return results
}

// current judges and writes the result of looking up a label's greatest version.
func (c *call) current(label []byte, a *client.Answer, floor int, err error) {
	if err == nil {
		c.judged(label, c.Ledger.Current(a, floor))
	}
	c.write(check.Record{Op: check.Lookup}, label, a, err)
}

func (c *call) judged(label []byte, err error) {
	if err != nil {
		c.Record.Violate("%s, label %q: %v", c.phone.Name, label, err)
	}
}

// write completes a record from the call and its result, and adds it to the history.
func (c *call) write(r check.Record, label []byte, a *client.Answer, err error) {
	r.Outcome = outcome(a, err)
	if r.Outcome == check.Invalid {
		c.judged(label, err)
	}
	if c.History == nil || c.Keep != nil && !c.Keep(label) {
		return
	}
	r.Client, r.Server, r.Label = c.phone.Name, c.phone.Server, string(label)
	r.Start, r.End = c.before, c.before
	if c.before == 0 {
		r.Start, r.End = c.Sent.Sub(c.Record.Start).Seconds(), c.Ended.Sub(c.Record.Start).Seconds()
	}
	if err == nil {
		r.Log, r.Version, r.Value = c.Logs[a.Log.Index], a.Version, a.Value
		r.TreeSize, r.Root, r.Timestamp, r.Signature = a.Size, hex.EncodeToString(a.Root[:]), a.Timestamp, a.Signature
	}
	c.History.Add(new(r))
}

func outcome(a *client.Answer, err error) check.Outcome {
	switch {
	case is[*client.MisbehaviorError](err):
		return check.Invalid
	case errors.Is(err, client.ErrOutcomeUnknown):
		return check.Unknown
	case err != nil:
		return check.Refused
	case !a.Found:
		return check.Absent
	}
	return check.OK
}

// cause describes a miss without the details that would make every one different.
func cause(err error) string {
	if is[*client.ConflictError](err) {
		return "other devices kept saving first"
	}
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		err = refusal
	}
	return numbers.ReplaceAllString(err.Error(), "N")
}

var numbers = regexp.MustCompile(`[0-9]+`)

func is[E error](err error) bool {
	_, ok := errors.AsType[E](err)
	return ok
}
