package local_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/kt"
)

func TestAServerWhoseWholeDiskWentBackTrustsNoDroppedKey(t *testing.T) {
	r := up(t, local.Shape{Cells: 3})
	name := r.Layout().Logs[0].Replicas()[0].Name
	nodeDir, backup := deploy.NodeFolder(r.Dir, name), filepath.Join(t.TempDir(), "backup")
	r.must(r.Stop(t.Context(), name))
	r.must(os.CopyFS(backup, os.DirFS(nodeDir)))
	leaked := r.Minter().Owner([]byte("bea"), time.Hour)
	for _, step := range []deploy.Step{deploy.Add, deploy.Switch} {
		r.must((deploy.Options{AskNodes: true}).RotateTokenKey(r.Dir, step))
		r.settle()
	}
	transport := r.ClientOptions().Transport
	// restoreAndSend returns the restored server's refusal of an update.
	restoreAndSend := func(token string) error {
		r.must(r.Stop(t.Context(), name))
		r.must(os.RemoveAll(nodeDir))
		r.must(os.CopyFS(nodeDir, os.DirFS(backup)))
		r.must(r.Start(t.Context(), name))
		r.must(r.WaitReady(t.Context(), name))
		update := kt.UpdateRequest{Label: []byte("bea"), Values: [][]byte{[]byte("\x00keys")}}
		var refusal error
		r.eventually("the update is saved, or refused for its key", func() bool {
			_, refusal = transport.RoundTrip(t.Context(), r.Layout().Node(name).URL(), &api.Request{Op: api.OpUpdate, Body: update.Encode(), Token: token})
			return refusal == nil || strings.Contains(refusal.Error(), tokenkey.ErrDropped.Message)
		})
		return refusal
	}
	r.must(restoreAndSend(leaked)) // the server is only behind
	r.must((deploy.Options{AskNodes: true}).RotateTokenKey(r.Dir, deploy.Drop))
	r.settle()
	if restoreAndSend(leaked) == nil {
		t.Error("it took an update under a dropped key")
	}
}
