package local_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/node"
	"keyferry.example/keyferry/internal/store/legacy"
)

func TestAReplicaWithNoRoomToConvertWritesNothing(t *testing.T) {
	t.Parallel()
	r := stoppedCluster(t)
	data := r.Data("old-a-1")
	r.must(errors.Join(r.Wipe("old-a-1"), node.Claim(data, r.Layout(), r.Node("old-a-1")), os.CopyFS(data, os.DirFS("../../store/testdata/0.5.0-sealed"))))
	r.must(os.Truncate(filepath.Join(data, legacy.File(0, 0)), 2*must(host.Dir(data).Free()))) // which takes no room
	before := must(host.Dir(data).List())
	err := r.startOnce("old-a-1")
	if after := must(host.Dir(data).List()); err == nil || !strings.Contains(err.Error(), "make room") || !slices.Equal(before, after) {
		t.Errorf("it gave %v, and left %v of %v", err, after, before)
	}
}
