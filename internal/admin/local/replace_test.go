package local_test

import (
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/kt"
)

func TestASuccessorWithAWrongSettingIsReplaced(t *testing.T) {
	r := up(t, local.Shape{Cells: 1})
	r.must(r.AddLog())
	r.settle()
	wrong := r.Layout().Logs[1]
	r.must(r.Change(func(s *deploy.Spec) {
		s.Logs[0].Movers = []*deploy.NodeSpec{{Name: "ferry"}}
		s.Logs[1] = &deploy.LogSpec{
			Name: "right", Suite: kt.P256, Period: s.Logs[0].Period, PartitionBits: 2, Sequencers: []*deploy.NodeSpec{{Name: "right-seq"}},
			Cells: []*deploy.CellSpec{{Name: "a", Replicas: []*deploy.NodeSpec{{Name: "right-a"}}}},
		}
	}))
	r.settle()
	o := move.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}
	r.must(o.Start(t.Context(), wrong.Predecessor, move.Pace{}))
	_, err := o.Await(t.Context(), wrong.Predecessor, func(move.Progress) {})
	if r.must(err); r.update().Log.ID != r.Layout().Log("right").ID() {
		t.Error("Alice did not move to the log that replaced the other")
	}
}
