package host

import (
	"errors"
	"io"
	"io/fs"
	"sync"
)

// pack is one temporary file that holds many finished ones, so that together they take one descriptor and one mapping.
type pack struct {
	mu   sync.Mutex
	file File
	end  int64
	view []byte
}

// packAlignment suits whatever is read in place through a view.
const packAlignment = 64

// Absorb copies every file of another disk here. The copies cannot be changed.
func (s *Scratch) Absorb(from Disk) error {
	names, err := from.List()
	for i := 0; i < len(names) && err == nil; i++ {
		err = s.absorb(from, names[i])
	}
	return err
}

func (s *Scratch) absorb(from Disk, name string) error {
	source, err := from.Open(name)
	if err != nil {
		return err
	}
	defer source.Close()
	p := &s.pack
	p.mu.Lock()
	defer p.mu.Unlock()
	size, err := source.Size()
	if err == nil && p.file == nil {
		var file *scratchFile
		if file, err = s.createUnnamed(); err == nil {
			p.file = file
		}
	}
	if err == nil {
		_, err = io.CopyN(io.NewOffsetWriter(p.file, p.end), io.NewSectionReader(source, 0, size), size)
	}
	if err != nil {
		return err
	}
	s.name(name, packedFile{io.NewSectionReader(p.file, p.end, size), p})
	p.end += (size + packAlignment - 1) / packAlignment * packAlignment
	return nil
}

type packedFile struct {
	*io.SectionReader
	pack *pack
}

func (f packedFile) Size() (int64, error)             { return f.SectionReader.Size(), nil }
func (packedFile) WriteAt([]byte, int64) (int, error) { return 0, fs.ErrPermission }
func (packedFile) Truncate(int64) error               { return fs.ErrPermission }
func (packedFile) Sync() error                        { return nil }
func (packedFile) Close() error                       { return nil }
func (packedFile) Evict(_, _ int64)                   {}

func (f packedFile) Map(length int) (_ []byte, err error) {
	p := f.pack
	p.mu.Lock()
	defer p.mu.Unlock()
	_, offset, size := f.Outer()
	if int64(length) > size {
		return nil, errors.New("a view past the end of a file that cannot grow")
	}
	if int64(len(p.view)) < offset+size {
		if p.view, err = p.file.Map(int(p.end)); err != nil {
			return nil, err
		}
		ExpectAll(p.view) // or that advice for each part would split the mapping
	}
	return p.view[offset:][:length:length], nil
}
