package local_test

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/node"
	"keyferry.example/keyferry/internal/store"
)

func TestAReplicaRunsOnlyOnItsOwnSecondFolder(t *testing.T) {
	t.Parallel()
	r, volume := stoppedCluster(t), t.TempDir()
	stopped, stop := context.WithCancel(t.Context())
	stop()
	run := func(name string) error { return node.Run(stopped, deploy.Bundle(r.Dir, name), node.Options{}) }
	for name, folder := range map[string]string{"old-a-1": volume, "old-b-1": volume, "old-a-2": filepath.Join(volume, "absent")} {
		r.must(os.Symlink(folder, filepath.Join(r.data(r.Layout().Node(name)), store.OverflowFolder)))
	}
	r.must(run("old-a-1"))
	r.must(os.WriteFile(filepath.Join(volume, "tree-0000.999.hot"), []byte("a shard of the first replica"), 0o600))
	before := r.contents(volume)
	for name, refusal := range map[string]string{"old-b-1": "it belongs to the replica old-a-1", "old-a-2": "second volume"} {
		err := run(name)
		if kept := maps.Equal(before, r.contents(volume)); err == nil || !strings.Contains(err.Error(), refusal) || !kept {
			t.Errorf("%s gave %v, and left the volume as it was: %v", name, err, kept)
		}
	}
	r.must(run("old-a-1"))
}
