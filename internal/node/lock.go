package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// The lock is in a folder of its own, because every file in the data folder is the role's.
// It is a POSIX record lock, because the kernel names the process that holds one.
func lockPath(data string) string { return filepath.Join(data, "lock", "lock") }

// Lock keeps every other process out of a data folder until it is closed, or this one ends.
func Lock(data string) (io.Closer, error) {
	path := lockPath(data)
	if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, errNoDataFolder(err)
	}
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return hold(data, f, unix.F_WRLCK)
}

func errNoDataFolder(cause error) error {
	return fmt.Errorf("the data folder must exist, even if it is empty: %w", cause)
}

// lockToRead is Lock, but writes nothing. A folder that no node has ever run on has no lock to take.
func lockToRead(data string) (io.Closer, error) {
	f, err := os.Open(lockPath(data))
	if errors.Is(err, fs.ErrNotExist) {
		return os.Open(data)
	} else if err != nil {
		return nil, err
	}
	return hold(data, f, unix.F_RDLCK)
}

func hold(data string, f *os.File, kind int16) (io.Closer, error) {
	if err := unix.FcntlFlock(f.Fd(), unix.F_SETLK, &unix.Flock_t{Type: kind}); err != nil {
		f.Close()
		return nil, fmt.Errorf("%s is in use by process %d: stop that node first", data, Holder(data))
	}
	return f, nil
}

// Holder returns the other process that has locked a data folder, or zero.
// The holder must not call it: closing any descriptor of the file drops its lock.
func Holder(data string) int {
	f, err := os.Open(lockPath(data))
	if err != nil {
		return 0
	}
	defer f.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if unix.FcntlFlock(f.Fd(), unix.F_GETLK, &lock) != nil || lock.Type == unix.F_UNLCK {
		return 0
	}
	return int(lock.Pid)
}
