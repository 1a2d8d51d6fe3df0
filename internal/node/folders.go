package node

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
)

// closers has what must be released when a role ends.
type closers []func()

func (c *closers) add(release func()) { *c = append(*c, release) }

func (c *closers) close() {
	for _, release := range *c {
		release()
	}
}

// takeFolder makes a folder if need be, and locks and claims it. An empty path gives a nil disk.
func takeFolder(path string, cluster *layout.Cluster, owner *layout.Node, held *closers) (host.Disk, error) {
	if path == "" {
		return nil, nil
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	lock, err := Lock(path)
	if err != nil {
		return nil, err
	}
	held.add(func() { lock.Close() })
	return host.Dir(path), cmp.Or(Claim(path, cluster, owner), deploy.Flush(filepath.Dir(path)))
}

func (n *node) mirrorOf(self *layout.Node) string { return MirrorFolder(n.mirror, self) }

// MirrorFolder returns the second folder of a lookup server or an instance, given its mirror_data. It is empty if that is.
func MirrorFolder(mirrorData string, self *layout.Node) string {
	if mirrorData == "" {
		return ""
	}
	return filepath.Join(mirrorData, self.Name)
}

// deleteInstance implements shared.Options.Delete.
func (n *node) deleteInstance(self *layout.Node) error {
	data := deploy.InstanceData(n.Data, self.Log)
	return errors.Join(n.deleteFolder(data, self), n.deleteFolder(n.mirrorOf(self), self), MarkStopped(data, false))
}

// deleteFolder deletes nothing from a folder that belongs to another.
func (n *node) deleteFolder(path string, owner *layout.Node) error {
	if entries, err := os.ReadDir(path); errors.Is(err, fs.ErrNotExist) || err == nil && len(entries) == 0 {
		return nil
	}
	if _, err := checkOwner(path, n.folder.Layout(), owner); err != nil { // which writes nothing, since the disk may be full
		return err
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(path, entry.Name())))
	}
	if err == nil {
		_ = os.Remove(path) // an empty mount point stays
		n.Logger.Info("deleted the files of a log that has retired", "log", owner.Log, "folder", path)
	}
	return err
}
