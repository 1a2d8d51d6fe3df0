package local_test

import (
	"os"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/kt"
)

func TestASuccessorWithAWrongSettingIsReplaced(t *testing.T) {
	r := up(t, local.Shape{Cells: 1})
	r.must(r.AddLog(t.Context()))
	wrong, asMade := r.Layout().Logs[1], t.TempDir()
	data := deploy.Data(deploy.NodeFolder(r.Dir, wrong.Sequencers[0].Name))
	r.must(os.CopyFS(asMade, os.DirFS(data)))
	r.settle()
	var again *deploy.LogSpec
	r.must(r.Change(func(s *deploy.Spec) {
		again = s.Logs[1]
		s.Logs[0].Movers = []*deploy.NodeSpec{{Name: "ferry"}}
		s.Logs[1] = &deploy.LogSpec{
			Name: "right", Suite: kt.P256, Period: s.Logs[0].Period, PartitionBits: 2, Sequencers: []*deploy.NodeSpec{{Name: "right-seq"}},
			Cells: []*deploy.CellSpec{{Name: "a", Replicas: []*deploy.NodeSpec{{Name: "right-a"}}}},
		}
	}))
	r.settle()
	r.must(r.Stop(t.Context(), wrong.Sequencers[0].Name))
	r.must(os.RemoveAll(deploy.NodeFolder(r.Dir, wrong.Sequencers[0].Name)))
	if err := r.Change(func(s *deploy.Spec) { s.Logs[1] = again }); err == nil || !strings.Contains(err.Error(), "a new name") {
		t.Fatalf("putting it back with no data gave %v", err)
	}
	r.must(os.CopyFS(data, os.DirFS(asMade))) // as the operator's folder has it, where the nodes run on other machines
	if err := r.Change(func(s *deploy.Spec) { s.Logs[1] = again }); err == nil || !strings.Contains(err.Error(), "a new name") {
		t.Fatalf("putting it back with the empty log that init made gave %v", err)
	}
	o := operator.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}
	r.must(o.Start(t.Context(), wrong.Predecessor, operator.Pace{}))
	_, err := o.Await(t.Context(), wrong.Predecessor, func(operator.Progress) {})
	if r.must(err); r.update().Log.ID != r.Layout().Log("right").ID() {
		t.Error("Alice did not move to the log that replaced the other")
	}
}
