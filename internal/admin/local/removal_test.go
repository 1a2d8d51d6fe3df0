package local_test

import (
	"path/filepath"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
)

// dryInit makes every check of init on the cluster file with an edit. It has the operator's word that silent nodes are down.
func (r *rig) dryInit(edit func(*deploy.Spec)) error {
	spec, err := deploy.ReadSpec(filepath.Join(r.Dir, "local.toml"))
	r.must(err)
	edit(spec)
	_, err = deploy.DryRun(r.Dir, spec, deploy.Options{AskNodes: true, NodesDown: true})
	return err
}

func (r *rig) initRefuses(why string, edit func(*deploy.Spec)) {
	r.Helper()
	if err := r.dryInit(edit); err == nil || !strings.Contains(err.Error(), why) {
		r.Fatalf("init gave %v, and not %q", err, why)
	}
}

func withoutFirstCell(s *deploy.Spec) { s.Logs[0].Cells = s.Logs[0].Cells[1:] }

const unshown = "no replica that stays has shown"

func TestAStoppedLogLosesNoReplica(t *testing.T) {
	r := up(t, local.Shape{Cells: 3})
	r.must(r.Stop(t.Context(), "old-a-1"))
	r.must(r.dryInit(withoutFirstCell))
	r.must(r.Stop(t.Context(), "old-seq-1"))
	r.must(r.dryInit(withoutFirstCell))
	r.must(r.Stop(t.Context(), "old-b-1")) // the one that is left cannot tell how far the others came
	r.initRefuses(unshown, withoutFirstCell)
	r.must(r.Down(t.Context()))
	r.initRefuses(unshown, withoutFirstCell)
	r.must(r.dryInit(func(s *deploy.Spec) {
		s.Logs[0].Cells = append(s.Logs[0].Cells, &deploy.CellSpec{Name: "d", Replicas: []*deploy.NodeSpec{{Name: "d-1", Address: "127.0.0.1:1", Public: "127.0.0.1:2"}}})
	}))
}

func TestASealedLogKeepsItsLastWholeCell(t *testing.T) {
	r := up(t, local.Shape{Cells: 2})
	r.must(r.AddLog(t.Context()))
	r.change(func(l *deploy.LogSpec) { l.Movers = []*deploy.NodeSpec{{Name: "ferry"}} })
	o := operator.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}
	r.must(o.Start(t.Context(), "old", operator.Pace{}))
	_, err := o.Await(t.Context(), "old", func(operator.Progress) {})
	r.must(err)
	_, err = o.SealNow(t.Context(), "old")
	r.must(err)
	r.must(r.Stop(t.Context(), "old-seq-1", "old-witness-1", "ferry"))
	r.change(func(l *deploy.LogSpec) { l.Sealed, l.Sequencers, l.Witnesses, l.Movers = true, nil, nil, nil })
	r.must(r.Wipe("old-b-1"))
	r.initRefuses(unshown, withoutFirstCell)
	r.settle()
	r.must(r.Stop(t.Context(), "old-a-1"))
	r.must(r.dryInit(withoutFirstCell))
}

func TestAllLookupServersGoAtOnceOnlyIfTheyAreDead(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Lookups: 2})
	renamed := func(s *deploy.Spec) {
		for _, n := range s.Lookups {
			n.Name = "other-" + n.Name
		}
	}
	r.initRefuses("the only lookup servers", renamed)
	r.must(r.Stop(t.Context(), "lookup-1", "lookup-2"))
	r.must(r.dryInit(renamed))
	r.must(r.Stop(t.Context(), "old-a-1"))
	r.initRefuses(unshown, renamed)
}
