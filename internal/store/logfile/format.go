// Package logfile stores the log tree as one flat file that is only appended to.
//
// The file has each entry, and after it the heads of the subtrees of 16 or more entries that it
// completes. So every item's offset is arithmetic, and a smaller subtree takes one read.
package logfile

import (
	"encoding/binary"
	"math/bits"

	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// Name is the file's name.
const Name = "log-tree"

const (
	format      checked.Format = "KFLOGTR\x01"
	headerSize                 = len(format) + checked.Overhead
	entrySize                  = 8 + len(kt.Hash{}) + checked.Overhead
	headSize                   = len(kt.Hash{}) + checked.Overhead
	lowestLevel                = 4 // of a stored head
)

// length returns the length of a file with that many entries, which is the offset of the next.
func length(size kt.Size) int64 {
	blocks := uint64(size) >> lowestLevel
	heads := 2*int64(blocks) - int64(bits.OnesCount64(blocks))
	return int64(headerSize) + int64(size)*int64(entrySize) + heads*int64(headSize)
}

// headOffset returns the offset of the head of a subtree that is at least at the lowest level.
func headOffset(level int, index uint64) int64 {
	last := kt.Size((index+1)<<level) - 1
	return length(last) + int64(entrySize+(level-lowestLevel)*headSize)
}

func header() []byte { return checked.Seal([]byte(format), 0, 0) }

// open verifies the item that was read from an offset.
func open(item []byte, offset int64) ([]byte, error) {
	body, ok := checked.Verify(item, checked.Tag(offset))
	if !ok {
		return nil, checked.Damaged("%s has a wrong checksum at byte %d", Name, offset)
	}
	return body, nil
}

// encoder is the right edge of a log tree, from which it makes what each entry adds to the file.
type encoder struct {
	size  kt.Size
	heads [64]kt.Hash // by level, for each bit of size
}

func (e *encoder) append(out []byte, entry kt.LogEntry) []byte {
	shift := length(e.size) - int64(len(out)) // from out to the file
	seal := func(out []byte, size int) []byte {
		start := len(out) + checked.Overhead - size
		return checked.Seal(out, start, checked.Tag(shift+int64(start)))
	}
	out = seal(append(binary.LittleEndian.AppendUint64(out, uint64(entry.Timestamp)), entry.PrefixRoot[:]...), entrySize)
	head, level := entry.Value(), 0
	for e.size>>level&1 == 1 {
		head = kt.LogParent(level, &e.heads[level], &head)
		level++
		if level >= lowestLevel {
			out = seal(append(out, head[:]...), headSize)
		}
	}
	e.heads[level] = head
	e.size++
	return out
}

func (e *encoder) frontier() kt.LogFrontier {
	f := kt.LogFrontier{Size: e.size}
	for level := bits.Len64(uint64(e.size)) - 1; level >= 0; level-- {
		if e.size>>level&1 == 1 {
			f.Heads = append(f.Heads, e.heads[level])
		}
	}
	return f
}

// Builder writes a whole file.
type Builder struct {
	encoder encoder
	out     *checked.Writer
	scratch []byte
}

// NewBuilder starts the log in an empty file.
func NewBuilder(out *checked.Writer) *Builder {
	out.Add(header())
	return &Builder{out: out}
}

// Append adds an entry.
func (b *Builder) Append(entry kt.LogEntry) error {
	b.scratch = b.encoder.append(b.scratch[:0], entry)
	b.out.Add(b.scratch)
	return b.out.Err()
}

// Size returns the number of entries so far.
func (b *Builder) Size() kt.Size { return b.encoder.size }

// Root returns the root of the entries so far.
func (b *Builder) Root() kt.Hash { return b.encoder.frontier().Root() }

// Abort removes what was written.
func (b *Builder) Abort() error { return b.out.Abort() }

// Finish makes the file durable, and returns the log's frontier.
func (b *Builder) Finish() (kt.LogFrontier, error) { return b.encoder.frontier(), b.out.Commit() }

// Length returns the length of a file with that many entries.
func Length(size kt.Size) int64 { return length(size) }
