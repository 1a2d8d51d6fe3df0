package phone

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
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
// the old log has given the label up. Labels that the same servers hold go in one batch, so none is passed on.
func (o *Observer) Audit(ctx context.Context, options client.Options, labels iter.Seq[[]byte], moved bool) error {
	batches, failed := errgroup.WithContext(ctx)
	batches.SetLimit(2 * runtime.GOMAXPROCS(0)) // so each core checks one batch while another is on its way
	start := func(g *auditGroup) {
		batch := g.labels
		g.labels = nil
		batches.Go(func() error { return o.insist(failed, Phone{Name: "audit", Client: g.template.Clone()}, batch, moved) })
	}
	groups := auditGroups{options, len(o.Logs), map[string]*auditGroup{}}
	for label := range labels {
		g, err := groups.of(label)
		if err != nil || failed.Err() != nil {
			return errors.Join(batches.Wait(), err, ctx.Err())
		}
		if g.labels = append(g.labels, label); len(g.labels) == auditBatch {
			start(g)
		}
	}
	for _, g := range groups.byHolders {
		start(g)
	}
	return batches.Wait()
}

// auditGroup is labels that have the same holders in every log, and a new phone that asks only those.
type auditGroup struct {
	labels   [][]byte
	template *client.Client
}

type auditGroups struct {
	options   client.Options
	logs      int
	byHolders map[string]*auditGroup
}

func (a *auditGroups) of(label []byte) (g *auditGroup, err error) {
	options, holders := a.options, make([][]string, a.logs)
	if options.Route != nil {
		for i := range holders {
			holders[i] = slices.Sorted(slices.Values(options.Route(client.Log{Index: i}, label)))
		}
		options.Locate = func(log client.Log) []string { return holders[log.Index] }
	}
	key := strings.Join(slices.Concat(holders...), " ")
	if g = a.byHolders[key]; g == nil {
		g = new(auditGroup)
		g.template, err = client.New(options)
		a.byHolders[key] = g
	}
	return g, err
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
