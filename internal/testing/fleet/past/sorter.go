package past

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
)

// An item is a leaf, or a label with its whole history. It starts with its key or its hash, which is random.
// Items travel and wait in frames, each of which is a length and then the item.
const (
	frameHeader = 4
	prefixSize  = 8 // of an item, that is compared as one number
)

func appendFrame(out []byte, item wire.Message) []byte {
	start := len(out) + frameHeader
	out = wire.Append(append(out, make([]byte, frameHeader)...), item)
	binary.BigEndian.PutUint32(out[start-frameHeader:], uint32(len(out)-start))
	return out
}

// eachFrame shows visit each of some frames, and the prefix of its item.
func eachFrame(frames []byte, visit func(prefix uint64, frame []byte) error) error {
	for len(frames) > 0 {
		if len(frames) < frameHeader {
			return wire.ErrMalformed
		}
		end := frameHeader + int(binary.BigEndian.Uint32(frames))
		if end < frameHeader+prefixSize || end > len(frames) {
			return wire.ErrMalformed
		}
		if err := visit(binary.BigEndian.Uint64(frames[frameHeader:]), frames[:end]); err != nil {
			return err
		}
		frames = frames[end:]
	}
	return nil
}

// sorter puts one partition's items in order. It deals them into files by their leading bits, and then sorts one file at a
// time. So it has only that file in memory, and the disk is written and read in long runs.
type sorter struct {
	items, bytes int // that were added

	partitionBits epoch.Bits
	fileBits      int
	files         []scratchFile // those that are yet to be read
	content       []byte        // of the last one that was read
	sorted        []sortedItem  // what is left of that
}

type sortedItem struct {
	prefix uint64
	item   []byte
}

// newSorter returns one with at least so many files.
func newSorter(dir host.Dir, name string, partitionBits epoch.Bits, files int) *sorter {
	s := &sorter{partitionBits: partitionBits, fileBits: bits.Len(uint(max(files, 1) - 1))}
	for i := range 1 << s.fileBits {
		s.files = append(s.files, scratchFile{dir: dir, name: fmt.Sprint(name, "-", i)})
	}
	return s
}

func (s *sorter) add(frames []byte) error {
	return eachFrame(frames, func(prefix uint64, frame []byte) error {
		s.items, s.bytes = s.items+1, s.bytes+len(frame)
		return s.files[prefix<<s.partitionBits>>(64-s.fileBits)].add(frame)
	})
}

// next parses the next item, which holds until the following call, and reports whether there was one. No add may follow it.
func (s *sorter) next(item wire.Message) (bool, error) {
	for len(s.sorted) == 0 {
		if len(s.files) == 0 {
			s.close()
			return false, nil
		}
		if err := s.sortNextFile(); err != nil {
			return false, err
		}
	}
	first := s.sorted[0]
	s.sorted = s.sorted[1:]
	return true, wire.Parse(first.item, item)
}

// sortNextFile frees the file's disk too, so that the disk never holds much of a partition twice.
func (s *sorter) sortNextFile() (err error) {
	if s.content, err = s.files[0].readWhole(s.content); err != nil {
		return err
	}
	s.files[0].close()
	s.files, s.sorted = s.files[1:], make([]sortedItem, 0, s.items>>s.fileBits*9/8)
	err = eachFrame(s.content, func(prefix uint64, frame []byte) error {
		s.sorted = append(s.sorted, sortedItem{prefix, frame[frameHeader:]})
		return nil
	})
	slices.SortFunc(s.sorted, func(a, b sortedItem) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return bytes.Compare(a.item, b.item)
	})
	return err
}

func (s *sorter) close() {
	for i := range s.files {
		s.files[i].close()
	}
	s.files, s.content, s.sorted = nil, nil, nil
}
