package local_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A copy of the operator's files keeps a connection to every node and instance in use, and never reloads.
func TestALeakedCertificateLosesItsOpenConnections(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Lookups: 1})
	copied := t.TempDir()
	r.must(os.CopyFS(filepath.Join(copied, "config"), os.DirFS(filepath.Join(r.Dir, "config"))))
	leaked, err := deploy.Open(copied)
	r.must(err)
	defer leaked.Close()
	leaked.Net().Idle = 0
	answered := func(name string) bool {
		_, err := deploy.Vitals.Call(t.Context(), leaked.Net(), name, &rpc.None{}, time.Minute)
		return err == nil
	}
	names := layout.Names(r.Layout().NodesAndInstances())
	for _, step := range []deploy.Step{deploy.Add, deploy.Switch, deploy.Drop} {
		for _, name := range names {
			r.eventually(name+" answers the copy before "+string(step), func() bool { return answered(name) })
		}
		r.must((deploy.Options{AskNodes: true}).RotateAuthority(r.Dir, step))
		r.settle()
	}
	for _, name := range names {
		r.eventually(name+" cuts the copy off", func() bool { return !answered(name) })
	}
	r.update()
}
