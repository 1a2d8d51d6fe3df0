package phone

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/fleet/check"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

const (
	auditBatch    = 500
	auditPatience = time.Minute
	auditPause    = 200 * time.Millisecond
)

// Audit checks, once all updates have ended, that each label has its last saved value.
// After a move each must also be current in the new log. The template must not have met any of
// their tombstones, so that its clones get there only if the old log has given the label up.
func (o *Observer) Audit(ctx context.Context, template *client.Client, labels iter.Seq[[]byte], moved bool) error {
	batches, failed := errgroup.WithContext(ctx)
	batches.SetLimit(2 * runtime.GOMAXPROCS(0)) // so each core checks one batch while another is on its way
	start := func(batch [][]byte) {
		batches.Go(func() error { return o.insist(failed, Phone{Name: "audit", Client: template.Clone()}, batch, moved) })
	}
	var batch [][]byte
	for label := range labels {
		if failed.Err() != nil {
			break
		}
		batch = append(batch, label)
		if len(batch) == auditBatch {
			start(batch)
			batch = nil
		}
	}
	start(batch)
	return batches.Wait()
}

func (o *Observer) insist(ctx context.Context, p Phone, labels [][]byte, moved bool) error {
	for deadline := time.Now().Add(auditPatience); len(labels) > 0; {
		if time.Now().After(deadline) {
			return fmt.Errorf("the final check got no current answer for label %q in %v", labels[0], auditPatience)
		}
		labels = o.audit(ctx, p, labels, moved)
		if len(labels) > 0 {
			if err := host.Sleep(ctx, host.OS{}, auditPause); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// audit returns the labels that got no answer, or one at a head from before their last update.
func (o *Observer) audit(ctx context.Context, p Phone, labels [][]byte, moved bool) (again [][]byte) {
	ctx, c := o.begin(ctx, p, measure.Sync, time.Now())
	for i, r := range c.sync(ctx, labels) {
		switch {
		case outcome(&r.Answer, r.Err) == check.Refused, r.Err == nil && o.Ledger.Outdated(&r.Answer):
			again = append(again, labels[i])
		case moved && r.Found && r.Log.Index == 0:
			o.Record.Violate("P3: label %q is still current in the old log after the move", labels[i])
		}
	}
	o.Record.Note(func(run *measure.Run) { run.Checked += uint64(len(labels) - len(again)) })
	return again
}
