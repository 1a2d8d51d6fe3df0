package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
)

// Place is a flat set of named objects. It is safe for concurrent use.
type Place interface {
	// Get fails with fs.ErrNotExist if there is no such object.
	Get(ctx context.Context, name string) ([]byte, error)
	// Put returns once the object is durable.
	Put(ctx context.Context, name string, content []byte) error
	// Swap atomically and durably replaces an object, if it holds old, or if old is nil and there is none. Otherwise it fails with ErrBusy.
	// The caller must hold the lock.
	Swap(ctx context.Context, name string, old, content []byte) error
	// List returns the length of each object, by name.
	List(ctx context.Context) (map[string]int64, error)
	// Remove returns once the objects are gone for good. It passes over those that are missing.
	Remove(ctx context.Context, names ...string) error
	// Lock keeps other backups out until unlock is called or the process dies. It fails with ErrBusy, or with
	// the result of Unwritable if the lock is free and cannot be written.
	// If the lock can lapse, the Place calls lost on finding that another backup has taken it.
	Lock(ctx context.Context, lost func()) (unlock func(), _ error)
}

// ErrBusy reports that two backups have met.
var ErrBusy = api.Errorf(api.Unfinished, "another backup is writing to that place")

var errUnwritable = errors.New("the place refuses a write")

// Unwritable marks the failure of a write that comes before a run's objects, so that the run advises on room.
func Unwritable(failure error) error {
	if errors.Is(failure, ErrBusy) || errors.Is(failure, context.Canceled) {
		return failure
	}
	return fmt.Errorf("%w: %w", errUnwritable, failure)
}

// IsBegun reports whether any run has begun in a place. It changes nothing.
func IsBegun(ctx context.Context, place Place) (bool, error) {
	_, err := place.Get(ctx, rootName)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Folder is a Place on a file system.
type Folder string

// Get implements Place.
func (f Folder) Get(_ context.Context, name string) ([]byte, error) {
	return fs.ReadFile(os.DirFS(string(f)), name)
}

// Put implements Place.
func (f Folder) Put(_ context.Context, name string, content []byte) error {
	return durable.Replace(host.Dir(f), name, content)
}

// Swap implements Place. The lock lasts as long as its process, so nothing comes between the comparison and the write.
func (f Folder) Swap(ctx context.Context, name string, old, content []byte) error {
	held, err := f.Get(ctx, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if !bytes.Equal(held, old) {
		return ErrBusy
	}
	if err := f.Put(ctx, name, content); err != nil {
		return err
	}
	// Only a run that has replaced the root may remove a killed run's objects, which may have filled the disk.
	// So the next replacement's draft takes its block now. The swap has succeeded whether or not there is room for that.
	_ = os.WriteFile(filepath.Join(string(f), name+".new"), content, 0o600)
	return nil
}

// List implements Place.
func (f Folder) List(context.Context) (map[string]int64, error) {
	entries, err := os.ReadDir(string(f))
	lengths := make(map[string]int64, len(entries))
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		lengths[entry.Name()] = info.Size()
	}
	delete(lengths, rootName+".new") // see Swap
	return lengths, err
}

// Remove implements Place.
func (f Folder) Remove(_ context.Context, names ...string) error {
	for _, name := range names {
		if err := host.Dir(f).Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return host.Dir(f).Sync()
}

// Lock implements Place. It makes the folder if there is none.
func (f Folder) Lock(context.Context, func()) (unlock func(), _ error) {
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(string(f), LockName))
	if locked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, ErrBusy
	}
	return func() { lock.Close() }, nil
}
