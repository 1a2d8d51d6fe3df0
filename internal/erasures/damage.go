package erasures

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
)

// Check fails if the set in a stopped keeper's folder has a damaged line. A last line with no end was cut short by a crash, and never counted.
func Check(disk host.Disk) error {
	file, err := disk.Open(FileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	size, spoilt, err := scan(file, func([]byte, place) {})
	if err != nil || len(spoilt) == 0 {
		return err
	}
	var last [1]byte
	if err := durable.ReadAt(file, FileName, last[:], size-1); err != nil || spoilt[0].offset+spoilt[0].length == size && last[0] != '\n' {
		return err
	}
	return fmt.Errorf("%s is %w at byte %d, and may lack the record of an erasure: start the node, which copies that from its peers", FileName, durable.ErrDamaged, spoilt[0].offset)
}

// blankSpoilt turns the lines that held no record into empty ones, so that Check passes again. The set must have been refilled.
// It leaves them while a record that the set once held is missing, since one of them may be its last copy.
func (s *Set) blankSpoilt() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; len(s.spoilt) > 0 && len(s.lost) == 0; s.spoilt = s.spoilt[1:] {
		if err := durable.WriteAt(s.file, bytes.Repeat([]byte{'\n'}, int(s.spoilt[0].length)), s.spoilt[0].offset); err != nil {
			return err
		}
	}
	return nil
}

// leaveUnreadablePage moves the end of the file past its last page, if that cannot be read. A line that was added to the page would be
// refused, or be unreadable too. The page is written whole, which needs no read, with the zeros that scan already takes it for.
func (s *Set) leaveUnreadablePage() error {
	used := s.end % durable.PageSize
	if used == 0 {
		return nil
	}
	page, start := make([]byte, durable.PageSize), s.end-used
	if err := durable.ReadAt(s.file, FileName, page[:used], start); errors.Is(err, io.EOF) {
		return nil // the file has been shortened, and a scrub takes the gap for a damaged line
	} else if !errors.Is(err, durable.ErrDamaged) {
		return err
	}
	for d, at := range s.places {
		if at.offset+at.length > start {
			s.forget(d)
		}
	}
	clear(page)
	page[len(page)-1] = '\n' // so that Check does not take it for a line that a crash cut short
	if err := durable.WriteAt(s.file, page, start); err != nil {
		return err
	}
	s.end, s.spoilt = start+durable.PageSize, append(s.spoilt, place{offset: start, length: durable.PageSize})
	return nil
}
