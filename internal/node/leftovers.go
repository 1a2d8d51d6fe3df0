package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/store"
)

// checkFolders implements role.Env.CheckFolders.
func (n *node) checkFolders() error {
	if err := n.held.check(); err != nil {
		return err
	}
	return checkFolders(n.folder.Layout(), n.self, n.Data, n.mirror, n.folder.FormerFolders(n.self.Name))
}

func checkFolders(cluster *layout.Cluster, self *layout.Node, data, mirror string, former []string) error {
	if link, linked := overflowLink(data); linked {
		if err := cmp.Or(checkPairing(data, link), refuseFiles(link, store.IsOnlyInFirstFolder)); err != nil {
			return err
		}
	}
	unused, err := unusedFolders(cluster, self, data, mirror, former)
	for _, folder := range unused {
		err = errors.Join(err, refuseFiles(folder, store.IsFile))
	}
	return err
}

// unusedFolders returns those in which a node has kept a store, or may have, and no longer does. Former are its earlier
// settings of overflow or mirror_data.
func unusedFolders(cluster *layout.Cluster, self *layout.Node, data, mirror string, former []string) ([]string, error) {
	if self.Role == layout.Replica {
		return slices.DeleteFunc(otherFolders(former, []string{data, filepath.Join(data, store.OverflowFolder)}), func(folder string) bool {
			var mark owner // another node may have taken the folder since, and then answers for its files
			return ownerFile.Load(host.ReadOnlyDir{Dir: host.Dir(folder)}, &mark) == nil && mark != ownerOf(cluster, self.Identity)
		}), nil
	}
	owners, all, used := []*layout.Node{self}, []string(nil), []string{data, MirrorFolder(mirror, self)}
	for _, instance := range cluster.Instances(self.Name) {
		used = append(used, deploy.InstanceData(data, instance.Log), MirrorFolder(mirror, instance))
	}
	if self.IsShared() {
		entries, err := os.ReadDir(deploy.InstanceData(data, ""))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		logs := slices.Clone(cluster.Logs)
		for _, entry := range entries {
			if cluster.Log(entry.Name()) == nil && !entry.Type().IsRegular() && entry.Name() != "lost+found" {
				logs = append(logs, &layout.Log{Name: entry.Name()})
			}
		}
		for _, log := range logs {
			owners, all = append(owners, self.Instance(log)), append(all, deploy.InstanceData(data, log.Name))
		}
	}
	for _, setting := range append(slices.Clone(former), mirror) {
		for _, owner := range owners {
			all = append(all, MirrorFolder(setting, owner))
		}
	}
	return otherFolders(all, used), nil
}

// otherFolders returns the paths that do not lead to one of some folders.
func otherFolders(paths, folders []string) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		this, _ := os.Stat(path) // one that cannot be seen is the same as no other
		return path == "" || slices.ContainsFunc(folders, func(folder string) bool {
			other, _ := os.Stat(folder)
			return path == folder || os.SameFile(this, other)
		})
	})
}

// refuseFiles fails if a folder has a file of some kind, or cannot be read.
func refuseFiles(folder string, ofStore func(name string) bool) error {
	names, err := host.Dir(folder).List()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("this node has kept values in a folder that it cannot read: make that readable, or remove or unmount it: %w", err)
	}
	if i := slices.IndexFunc(names, ofStore); i >= 0 {
		return fmt.Errorf("%s has files that this node no longer uses, such as %s, and no erasure reaches the values in them: delete them", folder, names[i])
	}
	return nil
}
