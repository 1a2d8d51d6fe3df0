package local_test

import (
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/admin/status"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

func TestStatusSaysThatASealsPaddingIsUnderWay(t *testing.T) {
	const symptom = "status does not mention the padding"
	knownbug.Expect(t, symptom)
	r := up(t, local.Shape{Cells: 1})
	r.must(r.AddLog(t.Context()))
	r.change(func(l *deploy.LogSpec) { l.Movers = []*deploy.NodeSpec{{Name: "ferry"}} })
	o := operator.Operator{Host: host.OS{}, Net: r.Net(), Layout: r.Layout}
	r.must(o.Start(t.Context(), "old", operator.Pace{}))
	must(o.Await(t.Context(), "old", func(operator.Progress) {}))
	must(protocol.Sweep.CallAny(t.Context(), r.Net(), new(rpc.Rotation), layout.Names(r.Layout().Logs[0].Sequencers), &protocol.Swept{PadTo: 1 << 16}, time.Minute))
	if next := status.Collect(t.Context(), r.Net(), r.Layout()).Log("old").Next; !strings.Contains(next, "empty entries") {
		t.Fatal(symptom, ": ", next)
	}
}
