package local_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

func TestASealedLogThatIsLostCanLeaveTheClusterFile(t *testing.T) {
	r := up(t, local.Shape{Cells: 1})
	r.must(r.AddLog(t.Context()))
	r.change(func(l *deploy.LogSpec) { l.Movers = []*deploy.NodeSpec{{Name: "ferry"}} })
	o := operator.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}
	r.must(o.Start(t.Context(), "old", operator.Pace{}))
	_, err := o.Await(t.Context(), "old", func(operator.Progress) {})
	r.must(err)
	spec, err := deploy.ReadSpec(filepath.Join(r.Dir, "local.toml"))
	r.must(err)
	old := spec.Logs[0]
	cells, sequencers := old.Cells, old.Sequencers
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
	loss, err := receipt.Trust{Configs: r.Layout().Configs()}.VerifyLoss(os.DirFS(deploy.ReceiptFolder(r.Dir, "old")))
	if err != nil || loss.Log != r.Layout().Logs[0].ID() || loss.In != r.Layout().Logs[1].ID() {
		t.Fatalf("the public record of the loss is %+v: %v", loss, err)
	}

	// Its disk turns up, after an erasure by release 0.4.0, which left no word for it.
	r.must(durable.Save(filepath.Join(r.Dir, "erasures", "earlier.json"), []byte(`{"version": 1, "complete": true, "logs": [{"log": "new", "tree_size": 1}]}`)))
	old.Cells = cells
	r.must(letGo())
	if record, err := o.Read(t.Context(), "new", protocol.ErasuresLabel(r.Layout().Logs[0].ID(), 0)); !bytes.Equal(record, protocol.MissedErasures) {
		t.Errorf("the log is put back with no word of the erasure that it missed: %v", err)
	}

	// A sequencer that answers may be one that was started from its first, empty node folder.
	old.Sealed, old.Sequencers = false, sequencers
	if err := letGo(); err == nil || !strings.Contains(err.Error(), "no sequencers again") {
		t.Errorf("with its sequencers back, init gave %v", err)
	}
}

// A log whose auditor never signs its final head is sealed, and yet is left by a recovery.
func TestASealedLogThatARecoveryLeftStaysWhileAnEarlierOneNeedsIt(t *testing.T) {
	r := up(t, local.Shape{Cells: 1})
	o := operator.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}
	for i, log := range []string{"old", "new"} {
		r.must(r.AddLog(t.Context()))
		r.must(r.Change(func(s *deploy.Spec) { s.Logs[i].Movers = []*deploy.NodeSpec{{Name: log + "-ferry"}} }))
		r.settle()
		r.must(o.Start(t.Context(), log, operator.Pace{}))
		_, err := o.Await(t.Context(), log, func(operator.Progress) {})
		if r.must(err); log == "old" {
			_, err = o.SealNow(t.Context(), log)
			r.must(err)
		}
	}
	middle, last := r.Layout().Logs[1], r.Layout().Logs[2]
	_, err := o.Put(t.Context(), last.Name, protocol.Record, []protocol.Item{protocol.RecordItem(chain.TopicRecovery, last.ID(), []byte("a notice"))})
	r.must(err)
	for _, n := range last.Replicas() { // so that it has seen the notice, and looks for no seal
		r.must(r.Kill(n.Name))
		r.must(r.Start(t.Context(), n.Name))
	}
	r.settle()
	r.must(o.Announce(t.Context(), middle))
	_, err = o.Put(t.Context(), middle.Name, protocol.Seal, []protocol.Item{protocol.RecordItem(chain.TopicSealed, middle.ID(), new(last.ID())[:])})
	r.must(err)
	spec, err := deploy.ReadSpec(filepath.Join(r.Dir, "local.toml"))
	r.must(err)
	left := spec.Logs[1]
	left.Sealed, left.Sequencers, left.Cells, left.Movers, left.Witnesses = true, nil, nil, nil, nil
	if err := deploy.Init(r.Dir, spec, deploy.Options{AskNodes: true}); err == nil || !strings.Contains(err.Error(), "the registrar's records") {
		t.Fatalf("init gave %v", err)
	}
	r.must(deploy.Init(r.Dir, spec, deploy.Options{AskNodes: true, Lost: []string{middle.Name}}))
}

func TestInitNamesAWayOnForASealedLogThatDiedWithItsAbandonedSuccessor(t *testing.T) {
	r := up(t, local.Shape{Cells: 1})
	o := operator.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}
	r.must(r.AddLog(t.Context()))
	r.change(func(l *deploy.LogSpec) { l.Movers = []*deploy.NodeSpec{{Name: "ferry"}} })
	r.must(o.Start(t.Context(), "old", operator.Pace{}))
	must(o.Await(t.Context(), "old", func(operator.Progress) {}))
	must(o.SealNow(t.Context(), "old"))
	r.must(r.AddLog(t.Context()))
	r.settle()
	logs := r.Layout().Logs
	final := must(o.Read(t.Context(), "new", chain.TopicFinal.Label(logs[0].ID())))
	must(o.Put(t.Context(), logs[2].Name, protocol.Record, []protocol.Item{ // as a recovery does
		protocol.RecordItem(chain.TopicFinal, logs[0].ID(), final), protocol.RecordItem(chain.TopicRecovery, logs[2].ID(), []byte("a notice")),
	}))
	spec := must(deploy.ReadSpec(filepath.Join(r.Dir, "local.toml")))
	for i, l := range spec.Logs[:2] {
		for _, n := range logs[i].Replicas() {
			r.must(r.Kill(n.Name))
		}
		l.Sealed, l.Sequencers, l.Cells, l.Movers, l.Witnesses = true, nil, nil, nil, nil
	}
	if err := deploy.Init(r.Dir, spec, deploy.Options{AskNodes: true}); err == nil || !strings.Contains(err.Error(), "--lost old") {
		t.Fatalf("init gave %v", err)
	}
	r.must(deploy.Init(r.Dir, spec, deploy.Options{AskNodes: true, Lost: []string{"old"}}))
}

func TestALogThatIsDownDoesNotHideALaterOnesWordOfARetirement(t *testing.T) {
	r := up(t, local.Shape{Cells: 1})
	r.must(r.AddLog(t.Context()))
	r.must(r.AddLog(t.Context()))
	r.settle()
	logs := r.Layout().Logs
	label := slices.Concat([]byte(protocol.RegistrarPrefix+"retired-1/"), new(logs[0].ID())[:], make([]byte, 4))
	record := protocol.Item{Label: label, Value: chain.Value{Kind: chain.KindRecord, Bytes: []byte("retired")}.Encode()}
	must(operator.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}.Put(t.Context(), logs[2].Name, protocol.Record, []protocol.Item{record}))
	for _, n := range logs[1].Replicas() {
		r.must(r.Kill(n.Name))
	}
	if retired, err := (retire.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}).RecordsRetirement(t.Context(), logs[0]); !retired {
		t.Errorf("the log does not count as retired: %v", err)
	}
}
