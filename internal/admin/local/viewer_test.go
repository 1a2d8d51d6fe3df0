package local_test

import (
	"path/filepath"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestNodesLetAViewerWatchAndNoMore(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	shape := local.Shape{Sequencers: 1, Cells: 1, PartitionBits: 2, Cores: 2, Period: 100 * time.Millisecond}
	r := &rig{T: t, Cluster: must(local.Up(ctx, t.TempDir(), shape))}
	t.Cleanup(r.close)
	viewer := must(deploy.Open(filepath.Join(r.Dir, deploy.ViewerDir)))
	defer viewer.Close()

	if status := must(retire.Operator{Host: host.OS{}, Net: viewer.Net(), Layout: viewer.Layout}.Status(ctx, "old")); len(status.Blockers) == 0 {
		t.Errorf("the status page would show %+v", status)
	}
	for node, methods := range map[string][]string{
		"old-seq-1": {protocol.Steer.Name, protocol.Amend.Name, protocol.Sweep.Name, protocol.Submit.Name, protocol.Vouch.Name, protocol.Report.Name, protocol.Pull.Name},
		"old-a-1":   {protocol.Ask.Name, protocol.Put.Name, protocol.Frozen.Name, protocol.HashLabels.Name, protocol.Pull.Name},
		"registrar": {protocol.Enrol.Name, protocol.Except.Name, protocol.Freeze.Name},
	} {
		for _, method := range methods {
			if _, err := viewer.Net().Call(ctx, node, method, nil, time.Minute); !api.Is(err, api.Forbidden) {
				t.Errorf("%s of %s: got %v", method, node, err)
			}
		}
	}
	if _, err := (operator.Operator{Host: host.OS{}, Net: viewer.Net(), Layout: viewer.Layout}).Read(ctx, "old", []byte("alice")); !api.Is(err, api.Invalid) {
		t.Errorf("reading a user's label: got %v", err)
	}
	search := &api.Request{Op: api.OpSearch, Token: viewer.Minter().Lookup(time.Hour, 0)}
	if _, err := r.ClientOptions().Transport.RoundTrip(ctx, r.Node("old-a-1").URL(), search); !api.Is(err, api.Unauthenticated) {
		t.Errorf("a token of the viewer's: got %v", err)
	}
}
