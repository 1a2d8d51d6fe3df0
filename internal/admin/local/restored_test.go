package local_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
)

func TestAServerWhoseWholeDiskWentBackTrustsNoDroppedKey(t *testing.T) {
	r := up(t, local.Shape{Cells: 3})
	name := r.Layout().Logs[0].Replicas()[0].Name
	bundle, backup := deploy.Bundle(r.Dir, name), filepath.Join(t.TempDir(), "backup")
	r.must(r.Stop(t.Context(), name))
	r.must(os.CopyFS(backup, os.DirFS(bundle)))
	restore := func() error {
		r.must(r.Stop(t.Context(), name))
		r.must(os.RemoveAll(bundle))
		r.must(os.CopyFS(bundle, os.DirFS(backup)))
		if err := r.Start(t.Context(), name); err != nil {
			return err
		}
		return r.WaitReady(t.Context(), name)
	}
	for _, step := range []deploy.Step{deploy.Add, deploy.Switch} {
		r.must(deploy.RotateTokenKey(r.Dir, step))
		r.settle()
	}
	r.must(restore()) // it is only behind
	r.must(deploy.RotateTokenKey(r.Dir, deploy.Drop))
	r.settle()
	if err := restore(); err == nil || !strings.Contains(err.Error(), "has since dropped") {
		t.Errorf("with a dropped key, it started with %v", err)
	}
}
