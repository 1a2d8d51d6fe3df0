package past

import "keyferry.example/keyferry/internal/host"

// scratchFile is written from start to end, and then read through a mapping. It has no name once
// it is open, so it ends with the process.
type scratchFile struct {
	dir  host.Dir
	name string
	file host.File // nil while it is empty
	size int
	view []byte
}

func (s *scratchFile) Write(b []byte) (n int, err error) {
	if len(b) == 0 {
		return 0, nil
	}
	if s.file == nil {
		s.file, err = s.dir.Create(s.name)
		if err != nil {
			return 0, err
		}
		if err := s.dir.Remove(s.name); err != nil {
			return 0, err
		}
	}
	n, err = s.file.WriteAt(b, int64(s.size))
	s.size += n
	return n, err
}

func (s *scratchFile) mapWhole() (err error) {
	if s.file != nil {
		s.view, err = s.file.Map(s.size)
	}
	return err
}

func (s *scratchFile) close() {
	if s.file != nil {
		s.file.Close()
	}
	s.file, s.size, s.view = nil, 0, nil
}
