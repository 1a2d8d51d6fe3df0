package local_test

import (
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/node"
	"keyferry.example/keyferry/internal/store"
)

func (r *rig) giveOverflows(folders map[string]string) {
	r.must(r.Change(func(s *deploy.Spec) {
		for _, cell := range s.Logs[0].Cells {
			for _, replica := range cell.Replicas {
				replica.Overflow = folders[replica.Name]
			}
		}
	}))
}

// startOnce runs a node that stops as soon as it has started.
func (r *rig) startOnce(name string) error {
	stopped, stop := context.WithCancel(r.Context())
	stop()
	return node.Run(stopped, deploy.NodeFolder(r.Dir, name), node.Options{})
}

func TestAReplicaRunsOnlyWithItsOwnSecondFolder(t *testing.T) {
	t.Parallel()
	r, volume := stoppedCluster(t), t.TempDir()
	own, other, aside := filepath.Join(volume, "own"), filepath.Join(volume, "other"), filepath.Join(volume, "aside")
	data := r.Data("old-a-1")
	link := filepath.Join(data, store.OverflowFolder)
	refused := func(name, why string) {
		t.Helper()
		before := r.contents(volume)
		if err := r.startOnce(name); err == nil || !strings.Contains(err.Error(), why) || !maps.Equal(before, r.contents(volume)) {
			t.Fatalf("%s gave %v and not %q, or changed the volume", name, err, why)
		}
	}
	links := func(folder string) {
		t.Helper()
		r.must(r.startOnce("old-a-1"))
		if target, _ := os.Readlink(link); target != folder {
			t.Fatalf("the link leads to %q, and not to %q", target, folder)
		}
	}
	// These are the locks of fsck and of recover.
	commandsGet := func(want error) {
		t.Helper()
		for _, lock := range []func(string) (io.Closer, error){node.LockToRead, node.LockStore} {
			if held, err := lock(data); !errors.Is(err, want) {
				t.Fatalf("got %v, and not %v", err, want)
			} else if err == nil {
				r.must(held.Close())
			}
		}
	}
	unpaired := func() {
		t.Helper()
		refused("old-a-1", store.ErrWrongOverflow.Error())
		commandsGet(store.ErrWrongOverflow)
	}

	r.must(errors.Join(os.Mkdir(own, 0o700), os.Mkdir(other, 0o700)))
	r.giveOverflows(map[string]string{"old-a-1": own, "old-b-1": own, "old-b-2": other, "old-a-2": aside})
	links(own)
	commandsGet(nil)
	r.must(r.startOnce("old-b-2"))
	r.must(os.WriteFile(filepath.Join(own, "tree-0000.999.hot"), []byte("a shard of the first replica"), 0o600))
	refused("old-b-1", "it belongs to the replica old-a-1")
	refused("old-a-2", "mount its volume")

	// Another replica's volume is mounted there, and then none.
	r.must(errors.Join(os.Rename(own, aside), os.Rename(other, own)))
	unpaired()
	r.must(errors.Join(os.RemoveAll(own), os.Mkdir(own, 0o700)))
	unpaired()

	// The replica is told to use the bare mount point, and its earlier volume is later mounted over that.
	r.must(os.Remove(link))
	links(own)
	r.must(errors.Join(os.Rename(own, other), os.Rename(aside, own)))
	unpaired()

	r.must(r.Wipe("old-a-1"))
	links(own)

	for _, changed := range []string{other, ""} {
		r.giveOverflows(map[string]string{"old-a-1": changed})
		refused("old-a-1", "no erasure would reach them")
	}
	r.must(os.Remove(link))
	links("")

	alias := filepath.Join(t.TempDir(), "alias")
	r.must(os.Symlink(data, alias))
	for _, same := range []string{data, alias} {
		r.giveOverflows(map[string]string{"old-a-1": same})
		refused("old-a-1", "is its data folder")
	}
}

func TestACopyThatSharesARunningReplicasSecondFolderIsNotRead(t *testing.T) {
	t.Parallel()
	r, copied := stoppedCluster(t), t.TempDir()
	r.giveOverflows(map[string]string{"old-a-1": t.TempDir()})
	r.must(errors.Join(r.startOnce("old-a-1"), os.CopyFS(copied, os.DirFS(r.Data("old-a-1"))), r.Start(t.Context(), "old-a-1")))
	r.eventually("the replica has its second folder", func() bool { return node.Holder(filepath.Join(copied, store.OverflowFolder)) != 0 })
	if _, err := node.LockToRead(copied); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("got %v", err)
	}
}

func TestAReplicaMendsADamagedPairing(t *testing.T) {
	t.Parallel()
	r, second := stoppedCluster(t), t.TempDir()
	r.giveOverflows(map[string]string{"old-a-1": second})
	r.must(r.startOnce("old-a-1"))
	for _, folder := range []string{r.Data("old-a-1"), second} {
		r.must(os.Truncate(filepath.Join(folder, "pairing"), 30))
		r.must(r.startOnce("old-a-1"))
		r.must(must(node.LockToRead(r.Data("old-a-1"))).Close())
	}
}
