package local_test

import (
	"path/filepath"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/move"
)

func TestASealedLogThatIsLostCanLeaveTheClusterFile(t *testing.T) {
	r := up(t, local.Shape{Cells: 1})
	r.must(r.AddLog())
	r.change(func(l *deploy.LogSpec) { l.Movers = []*deploy.NodeSpec{{Name: "ferry"}} })
	o := move.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}
	r.must(o.Start(t.Context(), "old", move.Pace{}))
	_, err := o.Await(t.Context(), "old", func(move.Progress) {})
	r.must(err)
	spec, err := deploy.ReadSpec(filepath.Join(r.Dir, "local.toml"))
	r.must(err)
	old := spec.Logs[0]
	old.Sealed, old.Sequencers, old.Cells, old.Movers, old.Witnesses = true, nil, nil, nil, nil
	letGo := func(lost ...string) error {
		return deploy.Init(r.Dir, spec, deploy.Options{AskNodes: true, Lost: lost})
	}
	if err := letGo("old"); err == nil || !strings.Contains(err.Error(), "no later log records its end") {
		t.Fatalf("before the seal, init gave %v", err)
	}
	_, err = o.SealNow(t.Context(), "old")
	r.must(err)
	r.must(r.Kill(r.Layout().Logs[0].Replicas()[0].Name))
	if err := letGo(); err == nil || !strings.Contains(err.Error(), "--lost old") {
		t.Fatalf("without the operator's word, init gave %v", err)
	}
	r.must(letGo("old"))
}
