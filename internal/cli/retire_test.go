package cli_test

import (
	"slices"

	"github.com/rogpeppe/go-internal/testscript"

	"keyferry.example/keyferry/internal/admin/deploy"
)

// dismiss is "dismiss FILE": it marks the first log of a cluster file that has cells as sealed, and removes its nodes.
func dismiss(ts *testscript.TestScript, _ bool, args []string) {
	spec, err := deploy.ReadSpec(ts.MkAbs(args[0]))
	ts.Check(err)
	first := spec.Logs[slices.IndexFunc(spec.Logs, func(l *deploy.LogSpec) bool { return len(l.Cells) > 0 })]
	first.Sealed, first.Sequencers, first.Cells, first.Movers = true, nil, nil, nil
	ts.Check(deploy.WriteSpec(ts.MkAbs(args[0]), spec))
}
