package node

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"keyferry.example/keyferry/internal/host"
)

// throwawayMark is the file in a node folder that MarkThrowaway writes.
const throwawayMark = "throwaway"

// MarkThrowaway has a node keep its data in files that have no names, so that nothing outlasts its process.
// Such a node forgets all that it has promised, and must be started only once. It is for the log of a backup's check.
func MarkThrowaway(nodeDir string) error {
	return os.WriteFile(filepath.Join(nodeDir, throwawayMark), nil, 0o600)
}

// roleDisk returns the disk on which the node's role runs. A throwaway's begins as a copy of the data folder.
func (n *node) roleDisk() (host.Disk, error) {
	if _, err := os.Stat(filepath.Join(n.folder.Dir, throwawayMark)); errors.Is(err, fs.ErrNotExist) {
		return n.disk(), nil
	} else if err != nil {
		return nil, err
	}
	data := host.Dir(n.Data)
	scratch := data.NewScratch()
	names, err := data.List()
	for i := 0; i < len(names) && err == nil; i++ {
		err = copyInto(scratch, n.Data, names[i])
	}
	return scratch, err
}

func copyInto(disk host.Disk, folder, name string) error {
	content, err := fs.ReadFile(os.DirFS(folder), name)
	if err != nil {
		return err
	}
	file, err := disk.Create(name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	return cmp.Or(err, file.Close())
}
