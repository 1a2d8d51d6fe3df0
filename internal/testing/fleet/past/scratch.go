package past

import (
	"slices"

	"keyferry.example/keyferry/internal/host"
)

// scratchFile is written from start to end, and then read. It has no name once
// it is open, so it ends with the process.
type scratchFile struct {
	dir     host.Dir
	name    string
	file    host.File // nil until something is written
	size    int
	pending []byte // that is yet to be written
	view    []byte
}

const scratchBuffer = 64 << 10

func (s *scratchFile) add(b []byte) error {
	if s.pending = append(s.pending, b...); len(s.pending) < scratchBuffer {
		return nil
	}
	return s.flush()
}

func (s *scratchFile) flush() error {
	if len(s.pending) == 0 {
		return nil
	}
	if s.file == nil {
		file, err := s.dir.Create(s.name)
		if err != nil {
			return err
		}
		s.file = file
		if err := s.dir.Remove(s.name); err != nil {
			return err
		}
	}
	n, err := s.file.WriteAt(s.pending, int64(s.size))
	s.size, s.pending = s.size+n, s.pending[:0]
	if cap(s.pending) > 4*scratchBuffer { // one long history must not keep megabytes for each file
		s.pending = nil
	}
	return err
}

// readWhole returns the content, in a buffer if that has room.
func (s *scratchFile) readWhole(buffer []byte) (_ []byte, err error) {
	if buffer = slices.Grow(buffer[:0], s.size+len(s.pending))[:s.size]; s.size > 0 {
		_, err = s.file.ReadAt(buffer, 0)
	}
	return append(buffer, s.pending...), err
}

// mapWhole sets view to the content.
func (s *scratchFile) mapWhole() (err error) {
	if err = s.flush(); err == nil && s.file != nil {
		s.view, err = s.file.Map(s.size)
		host.ExpectAll(s.view)
	}
	return err
}

func (s *scratchFile) close() {
	if s.file != nil {
		s.file.Close()
	}
	*s = scratchFile{}
}
