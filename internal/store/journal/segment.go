package journal

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// A segment is a header and then records, with marks between them.
//
//	header: format, salt, checksum
//	record: length (4 bytes), body, checksum
//
// The bodies are the head that the segment starts from, unless it starts the log, and then epochs
// and heads in turn. A mark is a record whose body is the salt. One follows each sync, so a bad
// record is a torn tail only if no mark comes after it. The salt is random, so that no user's
// value can pass for a mark.
const (
	format     checked.Format = "KFJOURN\x01"
	saltSize                  = 16
	headerSize                = len(format) + saltSize + checked.Overhead
	namePrefix                = "journal-"
)

type segment struct {
	start kt.Size // the number of epochs before it
	file  host.File
	salt  []byte
	// records are the epochs and heads, without the head that it starts from.
	records []extent
	end     int64
	marked  int64         // the end of the last mark, when it was parsed
	closed  time.Duration // the uptime when it got a successor, or was loaded
}

type extent struct {
	offset int64
	size   int
}

func (s *segment) name() string { return fmt.Sprintf("%s%010d", namePrefix, s.start) }

// IsSegment reports whether a file is part of a journal.
func IsSegment(name string) bool {
	_, ok := parseName(name)
	return ok
}

func parseName(name string) (start kt.Size, ok bool) {
	n, err := strconv.ParseUint(strings.TrimPrefix(name, namePrefix), 10, 32)
	s := segment{start: kt.Size(n)}
	return s.start, err == nil && name == s.name()
}

// place counts the epochs and heads of the whole log before some point. Even places are epochs.
type place uint64

func (p place) cursor() epoch.Cursor {
	return epoch.Cursor{Epochs: kt.Size(p+1) / 2, Heads: kt.Size(p) / 2}
}

func (s *segment) first() place { return place(2 * s.start) }
func (s *segment) next() place  { return s.first() + place(len(s.records)) }

func appendRecord(out []byte, appendBody func([]byte) []byte) []byte {
	start := len(out)
	out = appendBody(append(out, 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(out[start:], uint32(len(out)-start-4))
	return checked.Seal(out, start, 0)
}

func appendMessage(out []byte, m wire.Message) []byte {
	return appendRecord(out, func(out []byte) []byte { return wire.Append(out, m) })
}

func appendBody(out, body []byte) []byte {
	return appendRecord(out, func(out []byte) []byte { return append(out, body...) })
}

// parseRecord returns the body of the record that b starts with, and the record's length.
func parseRecord(b []byte) (body []byte, size int, ok bool) {
	if len(b) < 4 {
		return nil, 0, false
	}
	size = 4 + int(binary.LittleEndian.Uint32(b)) + checked.Overhead
	if size > len(b) {
		return nil, 0, false
	}
	body, ok = checked.Verify(b[:size], 0)
	return body[4:], size, ok
}

// createSegment durably writes a segment with the given bodies, in place of any with that start.
func createSegment(disk host.Disk, start kt.Size, bodies [][]byte) (*segment, error) {
	s := &segment{start: start}
	salt := make([]byte, saltSize)
	rand.Read(salt)
	data := checked.Seal(append([]byte(format), salt...), 0, 0)
	for _, body := range bodies {
		data = appendBody(data, body)
	}
	data = appendBody(data, salt)
	if _, err := s.parse(data); err != nil {
		return nil, err
	}
	err := checked.Replace(disk, s.name(), func(w *checked.Writer) error { w.Add(data); return nil })
	if err == nil {
		s.file, err = disk.Open(s.name())
	}
	return s, err
}

// parse indexes a segment's bytes up to any torn tail, and returns the bodies.
func (s *segment) parse(data []byte) (bodies [][]byte, err error) {
	header, ok := checked.Verify(data[:min(headerSize, len(data))], 0)
	if !ok || len(data) < headerSize {
		return nil, checked.Damaged("%s has a bad header", s.name())
	}
	if err := format.Check(s.name(), header); err != nil {
		return nil, err
	}
	s.salt, s.end = bytes.Clone(header[len(format):]), int64(headerSize)
	for body, size, ok := parseRecord(data[s.end:]); ok; body, size, ok = parseRecord(data[s.end:]) {
		if bytes.Equal(body, s.salt) {
			s.marked = s.end + int64(size)
		} else if bodies = append(bodies, body); s.start == 0 || len(bodies) > 1 {
			s.records = append(s.records, extent{s.end, size})
		}
		s.end += int64(size)
	}
	if bytes.Contains(data[s.end:], appendBody(nil, s.salt)) || s.start > 0 && len(bodies) == 0 {
		return nil, checked.Damaged("%s has a bad record at byte %d", s.name(), s.end)
	}
	return bodies, nil
}

// reread returns the bodies of a segment that is known to be whole up to its end.
func (s *segment) reread() ([][]byte, error) {
	data := make([]byte, s.end)
	if err := checked.Read(s.file, s.name(), data, 0); err != nil {
		return nil, err
	}
	again := segment{start: s.start}
	bodies, err := again.parse(data)
	if err == nil && again.end != s.end {
		err = checked.Damaged("%s has a bad record at byte %d", s.name(), again.end)
	}
	return bodies, err
}

func (s *segment) read(at place, m wire.Message) (size int, err error) {
	e := s.records[at-s.first()]
	return e.size, s.readAt(e, m)
}

func (s *segment) readAt(e extent, m wire.Message) error {
	record := make([]byte, e.size)
	if err := checked.Read(s.file, s.name(), record, e.offset); err != nil {
		return err
	}
	body, _, ok := parseRecord(record)
	if !ok {
		return checked.Damaged("%s has a bad record at byte %d", s.name(), e.offset)
	}
	return s.decode(body, m)
}

func (s *segment) decode(body []byte, m wire.Message) error {
	if wire.Parse(body, m) != nil {
		return checked.Damaged("%s has a malformed record", s.name())
	}
	return nil
}
