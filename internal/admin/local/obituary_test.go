package local_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
)

func TestANodesLastWordsAreAwaitedAfterItLetsGoOfItsFolder(t *testing.T) {
	r := up(t, local.Shape{})
	name := r.Layout().Logs[0].Replicas()[0].Name
	program, err := os.Executable()
	r.must(err)
	r.must(os.Symlink(program, filepath.Join(deploy.NodeFolder(r.Dir, name), "program")))
	r.Program = "testdata/slow-to-end"
	r.must(r.Stop(t.Context(), name))
	r.must(r.Start(t.Context(), name))
	r.must(r.Kill(name))
	if err := r.WaitReady(t.Context(), name); err == nil || !strings.Contains(err.Error(), "the cause") {
		t.Errorf("got %v", err)
	}
}
