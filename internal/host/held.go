package host

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// ErrMoved reports that the path of a folder in use has come to lead to another folder, or to none.
// It is not fs.ErrNotExist, so no caller takes it for a file that was never written.
var ErrMoved = errors.New("the path no longer leads to the folder that was opened, as when a volume is mounted or unmounted there")

// Held is the Disk in a folder that stays open. Every name is resolved in that folder, whatever becomes of its path,
// so the files of two folders are never mixed. It is tethered to its path: see Tether.
type Held struct {
	Disk
	Path string

	root  *os.Root
	check func() error
}

// Hold opens an existing folder.
func Hold(path string) (*Held, error) {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	opened, err := root.Stat(".")
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	var moved atomic.Bool // for good, since the path may have been written to meanwhile
	check := func() error {
		now, err := os.Stat(absolute)
		if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(opened, now) {
			moved.Store(true)
		}
		if moved.Load() {
			return &fs.PathError{Op: "use", Path: path, Err: ErrMoved}
		}
		return err
	}
	return &Held{Tether(openFolder{root}, check), path, root, check}, nil
}

// Check fails with ErrMoved if the path has been seen to lead elsewhere, now or earlier.
func (h *Held) Check() error { return h.check() }

// Close lets the folder go. Files that are open stay so.
func (h *Held) Close() error { return h.root.Close() }

// Within gives use a folder inside this one, which it makes durably if need be.
func (h *Held) Within(name string, use func(Disk) error) error {
	if err := h.check(); err != nil {
		return err
	}
	if err := h.root.MkdirAll(name, 0o700); err != nil {
		return err
	}
	inner, err := h.root.OpenRoot(name)
	if err != nil {
		return err
	}
	defer inner.Close()
	return cmp.Or(use(Tether(openFolder{inner}, h.check)), h.Sync())
}

// openFolder is the Disk in an open folder.
type openFolder struct{ root *os.Root }

// located puts the folder's path in an error, since a Root gives only the file's name.
func (d openFolder) located(err error) error {
	if failure, ok := errors.AsType[*fs.PathError](err); ok {
		failure.Path = filepath.Join(d.root.Name(), failure.Path)
	}
	return err
}

// open follows a link to another volume, which a Root would refuse.
func (d openFolder) open(name string, flags int) (file File, err error) {
	path := filepath.Join(d.root.Name(), name)
	err = d.itself(func(folder *os.File) error {
		fd, err := unix.Openat(int(folder.Fd()), name, os.O_RDWR|unix.O_CLOEXEC|flags, 0o600)
		if err != nil {
			return &fs.PathError{Op: "open", Path: path, Err: err}
		}
		file = &osFile{File: os.NewFile(uintptr(fd), path)}
		return nil
	})
	return file, err
}

func (d openFolder) Open(name string) (File, error)   { return d.open(name, 0) }
func (d openFolder) Create(name string) (File, error) { return createAnew(d, name) }
func (d openFolder) Rename(from, to string) error     { return d.root.Rename(from, to) }
func (d openFolder) Remove(name string) error         { return d.located(d.root.Remove(name)) }
func (d openFolder) Sync() error                      { return d.itself((*os.File).Sync) }

func (d openFolder) itself(use func(*os.File) error) error {
	f, err := d.root.Open(".")
	if err != nil {
		return d.located(err)
	}
	return errors.Join(use(f), f.Close())
}

// List reads through a second descriptor, since one from a Root would look up every entry as well.
func (d openFolder) List() (names []string, err error) {
	err = d.itself(func(f *os.File) error {
		fd, err := unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return &fs.PathError{Op: "dup", Path: d.root.Name(), Err: err}
		}
		plain := os.NewFile(uintptr(fd), d.root.Name())
		defer plain.Close()
		entries, err := plain.ReadDir(-1)
		names = regularFiles(entries)
		return err
	})
	slices.Sort(names)
	return names, err
}

func (d openFolder) Free() (int64, error) {
	var info unix.Statfs_t
	err := d.itself(func(f *os.File) error {
		if err := unix.Fstatfs(int(f.Fd()), &info); err != nil {
			return &fs.PathError{Op: "statfs", Path: d.root.Name(), Err: err}
		}
		return nil
	})
	return freeBytes(&info), err
}
