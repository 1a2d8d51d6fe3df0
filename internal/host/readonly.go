package host

import (
	"io/fs"
	"os"
)

// ReadOnlyDir is a Dir that is only read, so it may be on a file system that takes no writes.
type ReadOnlyDir struct{ Dir }

// Open implements Disk.
func (d ReadOnlyDir) Open(name string) (File, error) { return asFile(os.Open(d.path(name))) }

// Create implements Disk.
func (ReadOnlyDir) Create(string) (File, error) { return nil, fs.ErrPermission }

// Rename implements Disk.
func (ReadOnlyDir) Rename(_, _ string) error { return fs.ErrPermission }

// Remove implements Disk.
func (ReadOnlyDir) Remove(string) error { return fs.ErrPermission }
