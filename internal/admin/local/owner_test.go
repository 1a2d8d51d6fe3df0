package local_test

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/node"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// stoppedCluster returns a cluster in which every role but the mover has stored something.
func stoppedCluster(t *testing.T) *rig {
	c, err := local.Up(t.Context(), t.TempDir(), local.Shape{Sequencers: 1, Cells: 2, Replicas: 2, Witnesses: 1, PartitionBits: 1, Period: 100 * time.Millisecond})
	r := &rig{T: t, Cluster: c}
	r.must(err)
	t.Cleanup(r.close)
	for _, log := range c.Layout().Logs {
		r.eventually("the witness holds a head", func() bool {
			seen, err := protocol.WitnessStatus.Call(t.Context(), c.Net(), log.Witnesses[0].Name, &rpc.None{}, time.Minute)
			r.must(err)
			return seen.Head.Size > 0
		})
	}
	r.must(c.Down(t.Context()))
	return r
}

func (r *rig) data(n *layout.Node) string { return deploy.Data(deploy.NodeFolder(r.Dir, n.Name)) }

func (r *rig) contents(dir string) map[string]string {
	all := map[string]string{}
	r.must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var content []byte
			content, err = os.ReadFile(path)
			all[path] = string(content)
		}
		return err
	}))
	return all
}

// refuses checks that a node does not start on a folder, and leaves it as it was.
func (r *rig) refuses(n *layout.Node, data string) {
	before := r.contents(data)
	stopped, stop := context.WithCancel(r.Context())
	stop()
	err := node.Run(stopped, deploy.NodeFolder(r.Dir, n.Name), node.Options{Data: data})
	if err == nil || !strings.Contains(err.Error(), "is not the data folder of "+n.Name) || !maps.Equal(before, r.contents(data)) {
		r.Fatalf("%s on %s gave %v, or changed it", n.Name, data, err)
	}
}

func TestANodeRunsOnlyOnItsOwnFolder(t *testing.T) {
	t.Parallel()
	ours, theirs := stoppedCluster(t), stoppedCluster(t)
	for _, owner := range ours.Layout().Nodes() {
		data, moved := ours.data(owner), t.TempDir()
		strangers := func(data string, skip func(*layout.Node) bool) {
			for _, r := range []*rig{ours, theirs} {
				for _, n := range r.Layout().Nodes() {
					if n != owner && !skip(n) {
						r.refuses(n, data)
					}
				}
			}
		}
		none := func(*layout.Node) bool { return false }
		ours.must(os.CopyFS(moved, os.DirFS(data)))
		strangers(moved, none)

		// With no mark, as 0.2.0 left it, a data folder is known by the node folder that holds it.
		ours.must(os.Remove(filepath.Join(data, "owner")))
		strangers(data, none)

		// Outside its node's folder, it passes only for a node that could have stored the same.
		ours.must(os.Remove(filepath.Join(moved, "owner")))
		strangers(moved, func(n *layout.Node) bool {
			twin := n == ours.Node(n.Name) && n.Log == owner.Log && n.Partitions == owner.Partitions
			return owner.Role == layout.Mover || n.Role == owner.Role && (twin || n.Role == layout.Registrar)
		})
		ours.must(node.Claim(moved, ours.Layout(), owner))
	}
	ours.must(ours.Start(t.Context()))
	ours.must(ours.WaitReady(t.Context()))
}
