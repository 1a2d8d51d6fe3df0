package retire

import (
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// Release 0.2.0 kept cohorts only on the registrar's disk, and a log that goes back to a backup forgets the latest. If that
// disk is old too, nothing shows what is missing. Only the operator knows, so such a list is frozen only on their count.

func errUncounted(cause string) error {
	return api.Errorf(api.Unfinished, "%s, so the list may lack some: count the cohorts that you have enrolled, by your own records, and repeat this with --cohorts N", cause)
}

func (o Operator) imports(log *layout.Log) *series { return o.series("imported-1", log, nil) }

// noteImport marks a list that is about to get cohorts which only the disk knows of. It comes before those, since
// afterwards nothing tells them from the others.
func (h *history) noteImport(ctx context.Context, held, recorded *manifest) error {
	id := h.log.ID()
	if recorded.frozen(id) || !slices.ContainsFunc(held.of(id), func(e *entry) bool { return recorded.named(id, e.Cohort.Name) == nil }) {
		return nil
	}
	return h.changes.logs.imports(h.log).append(ctx, []byte("imported"))
}

// checkComplete refuses to freeze a list that has not the expected number of cohorts, or that needs a count and has none.
func (d *retirement) checkComplete(ctx context.Context, expected int) error {
	roll, err := callRegistrar(ctx, d.Operator, protocol.Cohorts, new(d.log.ID()), callLimit) // which waits for any import
	switch {
	case err != nil:
		return err
	case expected > 0 && expected != len(roll.Cohorts):
		return api.Errorf(api.Unfinished, "the registrar has %d cohorts, and not %d: see `keyferry cohort list`, and enrol any that it lacks", len(roll.Cohorts), expected)
	case expected > 0 || roll.Frozen:
		return nil
	case d.Uncounted:
		return errUncounted("this directory began before release 0.5.0 or has been recovered, and its logs may have missed an enrolment")
	}
	return d.imports(d.log).read(ctx, func([]byte) error { return errUncounted("some cohorts were known only to the registrar's folder") })
}
