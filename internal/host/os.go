package host

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// OS is the real machine.
type OS struct{}

// Now implements Host.
func (OS) Now() time.Time { return time.Now().Round(0) }

// Uptime implements Host.
func (OS) Uptime() time.Duration { return uptime() }

var processStart = time.Now()

// Monotonic implements Host.
func (OS) Monotonic() time.Duration { return time.Since(processStart) }

// Go implements Host.
func (OS) Go(task func()) { go task() }

// After implements Host.
func (OS) After(delay time.Duration, task func()) (stop func() bool) {
	return time.AfterFunc(delay, task).Stop
}

// Wait implements Host.
func (OS) Wait(ctx context.Context, done <-chan struct{}, limit time.Duration) error {
	select {
	case <-done:
		return nil
	default:
	}
	var expired <-chan time.Time
	if limit != Forever {
		timer := time.NewTimer(limit)
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-done:
		return nil
	case <-expired:
		return ErrTimeout
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Dir is the Disk in an existing folder of the real file system. It follows its path at each call, so a
// process that keeps using a folder must Hold it instead.
type Dir string

func (d Dir) path(name string) string { return filepath.Join(string(d), name) }

func (d Dir) open(name string, flags int) (File, error) {
	return asFile(os.OpenFile(d.path(name), os.O_RDWR|flags, 0o600))
}

func asFile(f *os.File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return &osFile{File: f}, nil
}

// Open implements Disk.
func (d Dir) Open(name string) (File, error) { return d.open(name, 0) }

// Create implements Disk.
func (d Dir) Create(name string) (File, error) { return createAnew(d, name) }

// osFolder is a Disk of the real file system.
type osFolder interface {
	Disk
	open(name string, flags int) (File, error)
}

// createAnew unlinks the old file, whose readers must not see it shrink.
func createAnew(d osFolder, name string) (File, error) {
	if err := d.Remove(name); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return d.open(name, os.O_CREATE|os.O_EXCL)
}

// Rename implements Disk.
func (d Dir) Rename(from, to string) error { return os.Rename(d.path(from), d.path(to)) }

// Remove implements Disk.
func (d Dir) Remove(name string) error { return os.Remove(d.path(name)) }

// List implements Disk.
func (d Dir) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	return regularFiles(entries), err
}

func regularFiles(entries []os.DirEntry) (names []string) {
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			names = append(names, entry.Name())
		}
	}
	return names
}

// Sync implements Disk.
func (d Dir) Sync() error {
	f, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Free implements Disk.
func (d Dir) Free() (int64, error) {
	var info unix.Statfs_t
	if err := unix.Statfs(string(d), &info); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: string(d), Err: err}
	}
	return freeBytes(&info), nil
}

type osFile struct {
	*os.File
	mu    sync.Mutex
	views [][]byte
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *osFile) Map(length int) ([]byte, error) {
	f.mu.Lock() // or a Close could miss the view
	defer f.mu.Unlock()
	view, err := unix.Mmap(int(f.Fd()), 0, length, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, &os.PathError{Op: "mmap", Path: f.Name(), Err: err}
	}
	_ = unix.Madvise(view, unix.MADV_RANDOM) // only advice
	if !f.inMemory() {
		follow(view)
	}
	f.noteView(view)
	f.views = append(f.views, view)
	return view, nil
}

func (f *osFile) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	err := f.File.Close()
	for _, view := range f.views {
		unfollow(view)
		forgetView(view)
		err = errors.Join(err, unix.Munmap(view))
	}
	f.views = nil
	return err
}

// ExpectAll advises the system that all of a view will be read, so that it reads around each fault.
func ExpectAll(view []byte) { _ = unix.Madvise(view, unix.MADV_NORMAL) } // only advice
