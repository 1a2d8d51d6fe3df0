package host

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// Scratch is a Disk whose files have no names in their folder, so nothing outlasts Close or the process.
type Scratch struct {
	folder Dir
	pack   pack

	mu    sync.Mutex
	named map[string]File
	holds map[File]int // the names and the handles of each file that is open
}

// NewScratch returns an empty one in the system's temporary folder.
func NewScratch() *Scratch { return Dir(os.TempDir()).NewScratch() }

// NewScratch returns an empty one that takes its room from d.
func (d Dir) NewScratch() *Scratch {
	return &Scratch{folder: d, named: map[string]File{}, holds: map[File]int{}}
}

// scratchFile is one handle. Its file stays open while that has a name or another handle.
type scratchFile struct {
	File
	release func()
}

func (f *scratchFile) Close() error { f.release(); return nil }
func (*scratchFile) Sync() error    { return nil }

// hold returns a new handle. The caller holds s.mu.
func (s *Scratch) hold(file File) *scratchFile {
	s.holds[file]++
	return &scratchFile{file, sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.release(file)
	})}
}

// release drops one name or handle of a file, and frees the file with the last. The caller holds s.mu.
func (s *Scratch) release(file File) {
	if held := s.holds[file]; held > 1 {
		s.holds[file]--
	} else if held == 1 {
		delete(s.holds, file)
		_ = file.Close() // its bytes are no longer wanted
	}
}

// Open implements Disk.
func (s *Scratch) Open(name string) (File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.named[name] == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return s.hold(s.named[name]), nil
}

// Create implements Disk.
func (s *Scratch) Create(name string) (File, error) {
	file, err := s.createUnnamed()
	if err != nil {
		return nil, err
	}
	s.name(name, file.File)
	return file, nil
}

func (s *Scratch) name(name string, file File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holds[file]++
	s.release(s.named[name])
	s.named[name] = file
}

func (s *Scratch) createUnnamed() (*scratchFile, error) {
	claimed, err := os.CreateTemp(string(s.folder), "keyferry-") // which takes no name that another process has
	if err != nil {
		return nil, err
	}
	_ = claimed.Close() // nothing was written
	passing := filepath.Base(claimed.Name())
	file, err := s.folder.Open(passing)
	if err != nil {
		return nil, errors.Join(err, s.folder.Remove(passing))
	}
	if err := s.folder.Remove(passing); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hold(file), nil
}

// Rename implements Disk.
func (s *Scratch) Rename(from, to string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	file := s.named[from]
	if file == nil {
		return &fs.PathError{Op: "rename", Path: from, Err: fs.ErrNotExist}
	}
	delete(s.named, from)
	s.release(s.named[to])
	s.named[to] = file
	return nil
}

// Remove implements Disk.
func (s *Scratch) Remove(name string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.named[name] == nil {
		return &fs.PathError{Op: "remove", Path: name, Err: fs.ErrNotExist}
	}
	s.release(s.named[name])
	delete(s.named, name)
	return nil
}

// List implements Disk.
func (s *Scratch) List() ([]string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.named)), nil
}

// Sync implements Disk. It does nothing, since no file outlasts a power cut.
func (s *Scratch) Sync() error { return nil }

// Free implements Disk.
func (s *Scratch) Free() (int64, error) { return s.folder.Free() }

// Close frees every file, and ends the use of those that are open.
func (s *Scratch) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for file := range s.holds {
		_ = file.Close() // its bytes are no longer wanted
	}
	clear(s.holds)
	clear(s.named)
}
