package cli_test

import (
	"encoding/json"
	"slices"

	"github.com/rogpeppe/go-internal/testscript"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/platform/durable"
)

// dismiss is "dismiss FILE": it marks the first log of a cluster file that has cells as sealed, and removes its nodes.
func dismiss(ts *testscript.TestScript, _ bool, args []string) {
	spec, err := deploy.ReadSpec(ts.MkAbs(args[0]))
	ts.Check(err)
	first := spec.Logs[slices.IndexFunc(spec.Logs, func(l *deploy.LogSpec) bool { return len(l.Cells) > 0 })]
	first.Sealed, first.Sequencers, first.Cells, first.Movers = true, nil, nil, nil
	ts.Check(deploy.WriteSpec(ts.MkAbs(args[0]), spec))
}

// age is "age FILE": it takes from a manifest what no release before 0.5.0 wrote.
func age(ts *testscript.TestScript, _ bool, args []string) {
	var fields map[string]json.RawMessage
	ts.Check(json.Unmarshal([]byte(ts.ReadFile(args[0])), &fields))
	for _, name := range []string{"digest", "authorities", "earlier"} {
		delete(fields, name)
	}
	text, err := json.Marshal(fields)
	ts.Check(err)
	ts.Check(durable.Save(ts.MkAbs(args[0]), text))
}

// crash is "crash DIR NODE": it kills one node of a local cluster.
func crash(ts *testscript.TestScript, _ bool, args []string) {
	c, err := local.Open(ts.MkAbs(args[0]))
	ts.Check(err)
	defer c.Close()
	ts.Check(c.Kill(args[1]))
}
