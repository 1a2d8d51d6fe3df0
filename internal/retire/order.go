package retire

import (
	"context"
	"fmt"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt/chain"
)

// Logs retire oldest first. A log's receipt is proved through the seal of every log between it and
// the newest, and those logs hold its rosters and statements. A phone that is still to close it
// needs them too.

// retiredSeries has a record once a log's archive has been exported.
func (o Operator) retiredSeries(log *layout.Log) *series {
	return o.seriesAfterSeal("retired-1", log, nil)
}

func (d *retirement) noteRetired(ctx context.Context) error {
	return d.retiredSeries(d.log).append(ctx, []byte("retired"))
}

// hasRetired takes a log with no cells as retired, since the record may have gone with a later log.
func (o Operator) hasRetired(ctx context.Context, log *layout.Log) (bool, error) {
	if len(log.Cells) == 0 {
		return true, nil
	}
	return o.RecordsRetirement(ctx, log)
}

// RecordsRetirement reports whether a later log that still has cells says that a log has retired.
func (o Operator) RecordsRetirement(ctx context.Context, log *layout.Log) (retired bool, err error) {
	s := o.retiredSeries(log)
	err = s.read(ctx, func([]byte) error {
		retired = true
		return nil
	})
	if err == nil || retired {
		return retired, err
	}
	for _, later := range o.Layout().After(s.in) { // a sealed log that is silent must not hide their word
		if len(later.Cells) == 0 {
			continue
		}
		if record, _ := o.read(ctx, later, o.retiredSeries(log).label(0)); record != nil {
			return true, nil
		}
	}
	return false, err
}

// Step is a part of a sealed log's retirement.
type Step int

// The steps, in order.
const (
	Freezing Step = iota
	Closing
	Exporting
	Leaving
)

// NextStep returns the first that the later logs do not show as done.
func (o Operator) NextStep(ctx context.Context, log string) (Step, error) {
	d, err := o.open(ctx, log)
	switch {
	case err != nil, !d.has(chain.TopicEnrolment):
		return Freezing, err
	case !d.has(chain.TopicReceipt):
		return Closing, nil
	}
	if retired, err := o.RecordsRetirement(ctx, d.log); !retired {
		return Exporting, err
	}
	return Leaving, nil
}

// awaitedEarlier returns a blocker if the log before this one still has nodes and has not retired.
func (d *retirement) awaitedEarlier(ctx context.Context) ([]string, error) {
	before := d.Layout().Log(d.log.Predecessor)
	for before != nil && len(before.Cells) == 0 { // a recovery may have left it, ahead of an earlier one
		before = d.Layout().Log(before.Predecessor)
	}
	// With no nodes of its own left, this log is past the question, and has taken the record with it.
	if before == nil || len(d.log.Cells) == 0 {
		return nil, nil
	}
	retired, err := d.hasRetired(ctx, before)
	if err != nil || retired {
		return nil, err
	}
	return []string{fmt.Sprintf("the earlier log %q must retire first: run `keyferry retire --log %s`", before.Name, before.Name)}, nil
}
