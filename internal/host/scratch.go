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

// Scratch is a Disk in the system's temporary folder. Its files have no names there, so nothing outlasts Close or the process.
type Scratch struct {
	folder Dir
	pack   pack

	mu    sync.Mutex
	named map[string]File
	all   []File
}

// NewScratch returns an empty one.
func NewScratch() *Scratch { return &Scratch{folder: Dir(os.TempDir()), named: map[string]File{}} }

// scratchFile stays open until its Scratch is closed.
type scratchFile struct{ File }

func (scratchFile) Close() error { return nil }
func (scratchFile) Sync() error  { return nil }

// Open implements Disk.
func (s *Scratch) Open(name string) (File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.named[name] == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return s.named[name], nil
}

// Create implements Disk.
func (s *Scratch) Create(name string) (File, error) {
	file, err := s.createUnnamed()
	if err == nil {
		s.name(name, file)
	}
	return file, err
}

func (s *Scratch) name(name string, file File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.named[name] = file
}

func (s *Scratch) createUnnamed() (File, error) {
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
	s.all = append(s.all, file)
	return scratchFile{file}, nil
}

// Rename implements Disk.
func (s *Scratch) Rename(from, to string) error {
	file, err := s.Open(from)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.named, from)
		s.named[to] = file
	}
	return err
}

// Remove implements Disk. The file's bytes are freed by Close.
func (s *Scratch) Remove(name string) error {
	_, err := s.Open(name)
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.named, name)
	return err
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
	for _, file := range s.all {
		_ = file.Close() // its bytes are no longer wanted
	}
	s.all = nil
	clear(s.named)
}
