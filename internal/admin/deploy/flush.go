package deploy

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Flush makes a folder's files, and its own name, survive a loss of power. It skips subfolders.
// Bundles arrive by cp or rsync, which sync nothing, so a node does this before it relies on them.
func Flush(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !entry.IsDir() {
			err = errors.Join(err, flushPath(filepath.Join(dir, entry.Name())))
		}
	}
	return errors.Join(err, flushPath(dir), flushPath(filepath.Dir(filepath.Clean(dir))))
}

func flushPath(path string) error {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil // a copy's temporary file, or something else that the node does not read
	} else if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Sync(); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) { // a read-only image has nothing to lose
		return err
	}
	return nil
}
