package local_test

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/transport/protocol"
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
	cells := old.Cells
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

	// Its disk turns up, after an erasure by release 0.4.0, which left no word for it.
	entry, err := r.StartErasure([][]byte{[]byte("alice")}, "")
	r.must(err)
	r.must(r.FinishErasure(entry, move.Erasure{Logs: []move.LogErasure{{Log: "new", Size: 1}}}, true))
	old.Cells = cells
	r.must(letGo())
	if record, err := o.Read(t.Context(), "new", protocol.ErasuresLabel(r.Layout().Logs[0].ID(), 0)); !bytes.Equal(record, protocol.MissedErasures) {
		t.Errorf("the log is put back with no word of the erasure that it missed: %v", err)
	}
}
