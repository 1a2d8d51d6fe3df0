package local_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/node"
)

// moves counts how often a process has said that one of its folders has moved.
func (r *rig) moves(process string) int {
	log, _ := os.ReadFile(r.LogFile(process))
	return strings.Count(string(log), host.ErrMoved.Error())
}

// exitsUnderAMount makes the path of a running node's folder lead to another, as a mount would. The node must exit,
// and leave that folder empty. It is then started on its own again.
func (r *rig) exitsUnderAMount(name, path string) {
	r.Helper()
	pid, hidden, before := r.PID(name), path+".hidden", r.moves(name)
	r.must(os.Rename(path, hidden))
	r.must(os.Mkdir(path, 0o700))
	exited := false
	defer func() {
		if !exited { // Down would not find it
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	}()
	r.eventually(name+" exits", func() bool {
		if written := r.contents(path); len(written) > 0 {
			r.Fatalf("%s wrote %d files to the folder that was mounted at %s", name, len(written), path)
		}
		exited = r.moves(name) > before && node.Holder(hidden) == 0 && syscall.Kill(pid, 0) != nil
		return exited
	})
	r.must(os.Remove(path))
	r.must(os.Rename(hidden, path))
	r.settle()
}

func TestEveryRoleExitsWhenItsDataFolderIsCovered(t *testing.T) {
	t.Parallel()
	c, err := local.Up(t.Context(), t.TempDir(), local.Shape{Sequencers: 1, Cells: 1, Lookups: 1, ClosingAuditor: true, PartitionBits: 1, Cores: 2})
	r := &rig{T: t, Cluster: c}
	r.must(err)
	t.Cleanup(r.close)
	tried := map[layout.Role]bool{}
	for _, n := range r.Layout().Nodes() {
		if !tried[n.Role] {
			tried[n.Role] = true
			r.exitsUnderAMount(n.Name, r.Data(n.Name))
		}
	}
	if len(tried) != 7 {
		t.Errorf("only these roles were tried: %v", tried)
	}
}

func TestANodeExitsWhenItsSecondFolderIsCovered(t *testing.T) {
	r, volume := up(t, local.Shape{Cells: 1, Lookups: 1, Unshared: true}), t.TempDir()
	overflow, mirror := filepath.Join(volume, "overflow"), filepath.Join(volume, "mirror")
	r.must(os.Mkdir(overflow, 0o700))
	r.must(r.Stop(t.Context(), "old-a-1", "old-lookup-1"))
	r.change(func(l *deploy.LogSpec) { l.Cells[0].Replicas[0].Overflow, l.Lookups[0].MirrorData = overflow, mirror })
	r.exitsUnderAMount("old-a-1", overflow)
	r.exitsUnderAMount("old-lookup-1", node.MirrorFolder(mirror, r.Node("old-lookup-1")))
	r.update()
}

// The process has other logs to serve, so only the instance starts again.
func TestAnInstanceStartsAgainWhenItsFolderIsCovered(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Lookups: 1})
	pid, path := r.PID("lookup-1"), deploy.InstanceData(r.Data("lookup-1"), "old")
	r.must(os.Rename(path, filepath.Join(t.TempDir(), "hidden")))
	r.eventually("the instance ends", func() bool { return r.moves("lookup-1") > 0 })
	r.eventually("the instance holds the new folder", func() bool { return node.Holder(path) == pid })
	r.must(r.WaitReady(t.Context()))
	r.update()
}
