package journal

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/store/checked"
)

// Scrub verifies every segment, in steps of at most [checked.ScrubStep]. Unlike the rest of the upkeep, it may run in any task.
func (j *Journal) Scrub(pace checked.Pace) error {
	in := bufio.NewReaderSize(nil, checked.ScrubStep)
	for _, s := range j.list() {
		file := &pacedReader{segment: &s, pace: pace}
		in.Reset(file)
		err := s.verify(in)
		if file.stopped != nil {
			return file.stopped
		}
		if err != nil && j.holds(&s) {
			return err
		}
	}
	return nil
}

// holds reports whether a segment's file was neither dropped nor replaced.
func (j *Journal) holds(s *segment) bool {
	for _, held := range j.list() {
		if held.file == s.file {
			return true
		}
	}
	return false
}

// verify checks the header's checksum and every record's, in a segment that is known to be whole up to its end.
func (s *segment) verify(in *bufio.Reader) error {
	for at, size := int64(0), int64(headerSize); at < s.end; at += size {
		length, err := in.Peek(4)
		if err == nil && at > 0 {
			size = 4 + int64(binary.LittleEndian.Uint32(length)) + checked.Overhead
		}
		if err == nil {
			err = skipSealed(in, size)
		}
		if errors.Is(err, errChecksum) || errors.Is(err, io.EOF) {
			return checked.Damaged("%s has a bad record at byte %d", s.name(), at)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var errChecksum = errors.New("wrong checksum")

// skipSealed is [checked.Verify] for the next bytes of a stream, which need not fit its buffer.
func skipSealed(in *bufio.Reader, size int64) error {
	var sum, stored uint32
	for left := size - checked.Overhead; left > 0; {
		part, err := in.Peek(int(min(left, checked.ScrubStep)))
		if err != nil {
			return err
		}
		sum, left = crc32.Update(sum, durable.Castagnoli, part), left-int64(len(part))
		_, _ = in.Discard(len(part)) // those bytes are buffered
	}
	if err := binary.Read(in, binary.LittleEndian, &stored); err != nil {
		return err
	}
	if stored != sum {
		return errChecksum
	}
	return nil
}

// pacedReader reads a segment up to its end, and tells a Pace of each read.
type pacedReader struct {
	*segment
	pace    checked.Pace
	at      int64
	stopped error // by the Pace
}

func (r *pacedReader) Read(buf []byte) (int, error) {
	if r.at == r.end {
		return 0, io.EOF
	}
	buf = buf[:min(int64(len(buf)), r.end-r.at)]
	if err := checked.Read(r.file, r.name(), buf, r.at); err != nil {
		return 0, err
	}
	r.at += int64(len(buf))
	r.stopped = r.pace(len(buf))
	return len(buf), r.stopped
}
