package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/store"
)

const shardFile = "tree-0001.1.versions"

// wantRefusalFor requires that a check fails while a file is there, and only then.
func wantRefusalFor(t *testing.T, check func() error, path ...string) {
	t.Helper()
	file := filepath.Join(path...)
	if err := durable.Save(file, nil); err != nil {
		t.Fatal(err)
	}
	if check() == nil {
		t.Errorf("the node would confirm an erasure beside %s", file)
	}
	if err := errors.Join(os.Remove(file), check()); err != nil {
		t.Errorf("without %s: %v", file, err)
	}
}

func TestAReplicaConfirmsNoErasureBesideFilesThatItDoesNotUse(t *testing.T) {
	self := &layout.Node{Identity: layout.Identity{Name: "a-1", Role: layout.Replica, Log: "old"}}
	data, second, former, passedOn := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	cluster := &layout.Cluster{Logs: []*layout.Log{{Name: "old"}}}
	check := func() error { return checkFolders(cluster, self, data, "", []string{former, data, passedOn}) }
	neighbour := &layout.Node{Identity: layout.Identity{Name: "b-1", Role: layout.Replica, Log: "old"}}
	if err := errors.Join(pair(mustHold(t, data), mustHold(t, second), filepath.Join(data, store.OverflowFolder)),
		Claim(former, cluster, self), Claim(passedOn, cluster, neighbour), durable.Save(filepath.Join(passedOn, shardFile), nil),
		durable.Save(filepath.Join(data, shardFile), nil), durable.Save(filepath.Join(second, shardFile), nil)); err != nil {
		t.Fatal(err)
	}
	wantRefusalFor(t, check, former, shardFile)
	wantRefusalFor(t, check, second, "journal-0000000001")
	if err := errors.Join(os.Rename(second, filepath.Join(t.TempDir(), "hidden")), os.Mkdir(second, 0o700)); err != nil {
		t.Fatal(err)
	}
	if err := check(); !errors.Is(err, store.ErrWrongOverflow) {
		t.Errorf("with another folder in the place of the second: %v", err)
	}
}

func TestALookupServerConfirmsNoErasureBesideFilesThatItDoesNotUse(t *testing.T) {
	self := &layout.Node{Identity: layout.Identity{Name: "l", Role: layout.Lookup}}
	running := &layout.Log{Name: "new"}
	running.Lookups = []*layout.Node{self.Instance(running)}
	cluster := &layout.Cluster{Logs: []*layout.Log{{Name: "abandoned"}, running}}
	data, mirror, former := t.TempDir(), t.TempDir(), t.TempDir()
	check := func() error { return checkFolders(cluster, self, data, mirror, []string{former}) }
	if err := errors.Join(durable.Save(filepath.Join(deploy.InstanceData(data, "new"), shardFile), nil), durable.Save(filepath.Join(mirror, "l.new", shardFile), nil)); err != nil {
		t.Fatal(err)
	}
	wantRefusalFor(t, check, deploy.InstanceData(data, "abandoned"), shardFile)
	wantRefusalFor(t, check, deploy.InstanceData(data, "unlisted"), shardFile)
	wantRefusalFor(t, check, mirror, "l.abandoned", shardFile)
	wantRefusalFor(t, check, former, "l.new", shardFile)
}
