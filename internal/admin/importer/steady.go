package importer

import (
	"bytes"
	"errors"
	"hash/maphash"
	"io"
)

// steadyBlock is how many bytes are compared at a time.
const steadyBlock = 1 << 20

var errChanged = errors.New("the file has changed since it was checked")

// steady remembers a sum of each block that it has read, the empty one at the file's end included.
type steady struct {
	file  io.ReadSeeker
	seed  maphash.Seed
	sums  []uint64
	next  int // the index of the block that follows
	block bytes.Buffer
}

// Steady returns a reader that gives the same bytes at each reading of a file, or fails. So a file that is
// rewritten meanwhile can neither add unchecked lines nor drop any unseen. It can seek only to the start.
func Steady(file io.ReadSeeker) io.ReadSeeker { return &steady{file: file, seed: maphash.MakeSeed()} }

// Reread fails if a file from Steady has changed since it was read, as when its writer had not finished.
func Reread(file io.ReadSeeker) error {
	_, err := file.Seek(0, io.SeekStart)
	if err == nil {
		_, err = io.Copy(io.Discard, file)
	}
	return err
}

func (s *steady) Read(p []byte) (int, error) {
	if s.block.Len() == 0 {
		if err := s.fill(); err != nil {
			s.block.Reset()
			return 0, err
		}
	}
	return s.block.Read(p)
}

func (s *steady) fill() error {
	if _, err := s.block.ReadFrom(io.LimitReader(s.file, steadyBlock)); err != nil {
		return err
	}
	if sum := maphash.Bytes(s.seed, s.block.Bytes()); s.next == len(s.sums) {
		s.sums = append(s.sums, sum)
	} else if sum != s.sums[s.next] {
		return errChanged
	}
	s.next++
	return nil
}

func (s *steady) Seek(offset int64, whence int) (int64, error) {
	if offset != 0 || whence != io.SeekStart {
		return 0, errors.ErrUnsupported
	}
	s.next = 0
	s.block.Reset()
	return s.file.Seek(0, io.SeekStart)
}
