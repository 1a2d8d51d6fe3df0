package retire

import (
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// Release 0.2.0 kept cohorts only on the registrar's disk, so a folder that was restored from a backup lacks some, and
// nothing shows it. Only the operator knows. So a list with cohorts from such a folder is frozen only on their count.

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
	}
	return d.imports(d.log).read(ctx, func([]byte) error {
		return api.Errorf(api.Unfinished, "some cohorts were known only to the registrar's folder, as after a recovery or release 0.2.0, and that lacks others "+
			"if it was ever restored from a backup: count the cohorts that you have enrolled, by your own records, and repeat this with --cohorts N")
	})
}
