package phone

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/fleet/check"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

const (
	// auditBatch is small enough that the servers have memory for every generator's batches at once.
	auditBatch    = 128
	auditPatience = time.Minute
	auditPause    = 200 * time.Millisecond
)

// Audit checks, once all updates have ended, that each label has its last saved value.
// After a move each must also be current in the new log. New phones look them up, which get there only if
// the old log has given the label up. Labels of one partition go in one batch, so the server that gets it holds them all.
func (o *Observer) Audit(ctx context.Context, options client.Options, labels iter.Seq[[]byte], partition func([]byte) epoch.Partition, moved bool) error {
	template, err := client.New(options)
	if err != nil {
		return err
	}
	batches, failed := errgroup.WithContext(ctx)
	batches.SetLimit(2 * runtime.GOMAXPROCS(0)) // so each core checks one batch while another is on its way
	groups := map[epoch.Partition][][]byte{}
	start := func(p epoch.Partition) {
		batch := groups[p]
		delete(groups, p)
		batches.Go(func() error { return o.insist(failed, Phone{Name: "audit", Client: template.Clone()}, batch, moved) })
	}
	for label := range labels {
		if failed.Err() != nil {
			return errors.Join(batches.Wait(), ctx.Err())
		}
		p := partition(label)
		if groups[p] = append(groups[p], label); len(groups[p]) == auditBatch {
			start(p)
		}
	}
	for p := range groups {
		start(p)
	}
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
