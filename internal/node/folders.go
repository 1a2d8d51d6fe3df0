package node

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/paged"
)

// closers has what must be released when a role ends.
type closers []func()

func (c *closers) add(release func()) { *c = append(*c, release) }

func (c *closers) close() {
	for _, release := range *c {
		release()
	}
}

// Close implements io.Closer.
func (c *closers) Close() error {
	c.close()
	return nil
}

// takeFolder makes a folder if need be, and locks and claims it. An empty path gives a nil disk.
func takeFolder(path string, cluster *layout.Cluster, owner *layout.Node, held *holdings) (host.Disk, error) {
	if path == "" {
		return nil, nil
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	folder, err := held.open(path)
	if err != nil {
		return nil, err
	}
	lock, err := Lock(path)
	if err != nil {
		return nil, err
	}
	held.add(func() { lock.Close() })
	return folder, cmp.Or(Claim(path, cluster, owner), deploy.Flush(filepath.Dir(path)))
}

// prepareStore takes a replica's second folder, and refuses a conversion that would not fit before anything else is written.
func (n *node) prepareStore() (err error) {
	if n.self.Role != layout.Replica {
		return nil
	}
	if n.overflow, err = takeOverflow(n.data, n.folder, n.self, n.held); err != nil {
		return err
	}
	return store.CheckRoomToConvert(n.disk())
}

// disk returns the node's data folder. A replica's may continue on a second volume.
func (n *node) disk() host.Disk {
	if n.overflow != nil {
		return store.TwoFolders(n.data, n.overflow)
	}
	return n.data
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
	if err := n.data.Check(); err != nil {
		return err
	}
	data := deploy.InstanceData(n.Data, self.Log)
	return errors.Join(n.deleteFolder(data, self), n.deleteFolder(n.mirrorOf(self), self), MarkStopped(data, false))
}

// deleteFolder removes the files that an instance wrote, and the folder if that leaves it empty. The folder may be the root
// of a disk, so anything else in it stays. It deletes nothing from a folder that belongs to another.
func (n *node) deleteFolder(path string, owner *layout.Node) error {
	entries, err := os.ReadDir(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if _, err := checkOwner(path, n.folder.Layout(), owner); err != nil { // which writes nothing, since the disk may be full
		return err
	}
	files := slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return e.IsDir() || !paged.IsFile(e.Name()) })
	for _, file := range files {
		err = errors.Join(err, os.Remove(filepath.Join(path, file.Name())))
	}
	if err != nil {
		return err
	}
	for _, rest := range []string{filepath.Join(path, follow.RosterFile), filepath.Join(path, ownerFile.Name), lockPath(path), filepath.Dir(lockPath(path)), path} {
		_ = os.Remove(rest) // none of these holds a value, and a mount point stays
	}
	if len(files) > 0 {
		n.Logger.Info("deleted the files of a log that has retired", "log", owner.Log, "folder", path)
	}
	return nil
}
