// Package erasurelog keeps the record of erasures: in an operator's folder, and encrypted at the replicas and witnesses.
// A recovery reads it, so that no erased value comes back.
package erasurelog

import (
	"io/fs"
	"os"
	"path/filepath"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt"
)

// Folder is what the record needs of an operator's folder.
type Folder struct {
	Dir string
	// Key returns the secret that every operator of the directory shares. It fails in a node's folder.
	Key func() ([]byte, error)
	// KnownSize returns the largest head of a log that the folder has seen or pins.
	KnownSize func(*layout.Log) (kt.Size, error)
}

func (f *Folder) erasureLogKey() (erasureLogKey, error) { return f.Key() }

// LinkKeys lets one folder read the erasures that release 0.4.0 or earlier recorded in another.
func LinkKeys(from, to string) error {
	names, err := fs.Glob(os.DirFS(from), erasureLogKeyFiles)
	for i := 0; i < len(names) && err == nil; i++ {
		err = os.Symlink(filepath.Join(from, names[i]), filepath.Join(to, names[i]))
	}
	return err
}
