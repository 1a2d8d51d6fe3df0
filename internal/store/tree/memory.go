package tree

import (
	"bytes"
	"io/fs"
	"maps"
	"math"
	"slices"

	"keyferry.example/keyferry/internal/host"
)

// memoryDisk is a folder in the heap, for the few hundred bytes of a partition that has never been saved.
// One task fills it. After that any may read it.
type memoryDisk map[string]*memoryFile

func (d memoryDisk) Open(name string) (host.File, error) {
	if d[name] == nil {
		return nil, fs.ErrNotExist
	}
	return d[name], nil
}

func (d memoryDisk) Create(name string) (host.File, error) {
	d[name] = new(memoryFile)
	return d[name], nil
}

func (d memoryDisk) Rename(from, to string) error {
	d[to] = d[from]
	return d.Remove(from)
}

func (d memoryDisk) Remove(name string) error {
	delete(d, name)
	return nil
}

func (d memoryDisk) List() ([]string, error) { return slices.Sorted(maps.Keys(d)), nil }
func (memoryDisk) Sync() error               { return nil }
func (memoryDisk) Free() (int64, error)      { return math.MaxInt64, nil }

type memoryFile struct{ data []byte }

func (f *memoryFile) ReadAt(b []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(b, offset)
}

func (f *memoryFile) WriteAt(b []byte, offset int64) (int, error) {
	err := f.Truncate(max(int64(len(f.data)), offset+int64(len(b))))
	return copy(f.data[offset:], b), err
}

func (f *memoryFile) Truncate(size int64) error {
	f.data = append(f.data, make([]byte, max(int(size)-len(f.data), 0))...)[:size]
	return nil
}

func (f *memoryFile) Size() (int64, error)           { return int64(len(f.data)), nil }
func (f *memoryFile) Map(length int) ([]byte, error) { return f.data[:length], nil }
func (*memoryFile) Sync() error                      { return nil }
func (*memoryFile) Evict(_, _ int64)                 {}
func (*memoryFile) Close() error                     { return nil }
