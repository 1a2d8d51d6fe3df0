package logfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"sync"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// Log has one writer and any number of readers. Its latest entries are in memory until Flush.
type Log struct {
	disk    host.Disk
	encoder encoder

	mu      sync.RWMutex
	file    host.File // nil until there is something to flush
	flushed int64
	tail    []byte // what belongs in the file from there on

	view view
}

// Open opens a log that was last flushed at the given size. It ignores whatever the file has
// beyond that, since a crash may have torn it.
func Open(disk host.Disk, size kt.Size) (*Log, error) {
	if size == 0 {
		return &Log{disk: disk, tail: header()}, nil
	}
	file, err := disk.Open(Name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, checked.Damaged("%s is missing", Name)
	} else if err != nil {
		return nil, err
	}
	l := &Log{disk: disk, encoder: encoder{size: size}, file: file, flushed: length(size)}
	err = l.checkHeader()
	for level := 0; err == nil && size>>level > 0; level++ {
		if size>>level&1 == 1 {
			l.encoder.heads[level], err = l.Subtree(level, uint64(size)>>level-1)
		}
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return l, nil
}

func (l *Log) checkHeader() error {
	body, err := l.readItem(0, headerSize, false)
	if err != nil {
		return err
	}
	return format.Check(Name, body)
}

// Close closes the file. Reads of it then fail.
func (l *Log) Close() error {
	if l.file == nil {
		return nil
	}
	l.view.close()
	return l.file.Close()
}

// Size returns the number of entries. Only the writer may call it.
func (l *Log) Size() kt.Size { return l.encoder.size }

// Root returns the root of the log tree. Only the writer may call it.
func (l *Log) Root() kt.Hash { return l.encoder.frontier().Root() }

// DiskBytes returns the length of the file.
func (l *Log) DiskBytes() int64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.flushed
}

// Extend adds an entry if that gives the log the expected root, and reports whether it did.
func (l *Log) Extend(entry kt.LogEntry, root kt.Hash) bool {
	next := l.encoder
	added := next.append(nil, entry)
	if next.frontier().Root() != root {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.encoder, l.tail = next, append(l.tail, added...)
	return true
}

// Append adds an entry, for a caller that compares Root with a head's before it relies on the log.
func (l *Log) Append(entry kt.LogEntry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tail = l.encoder.append(l.tail, entry)
}

// Flush makes every entry durable.
func (l *Log) Flush() (err error) {
	file := l.file
	if file == nil {
		file, err = l.disk.Create(Name)
		if err != nil {
			return err
		}
	}
	if _, err = file.WriteAt(l.tail, l.flushed); err == nil {
		err = file.Sync()
	}
	if err == nil && l.flushed == 0 {
		err = l.disk.Sync()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.file = file
	if err == nil {
		l.flushed, l.tail = l.flushed+int64(len(l.tail)), nil
	}
	return err
}

// read fills buf from an offset. Only short reads should be mapped, since a miss fetches a stretch of fixed length.
func (l *Log) read(buf []byte, offset int64, mapped bool) error {
	l.mu.RLock()
	file, flushed, tail := l.file, l.flushed, l.tail
	l.mu.RUnlock()
	if offset+int64(len(buf)) > flushed+int64(len(tail)) {
		return errors.New("a read beyond the end of the log")
	}
	inFile := min(max(flushed-offset, 0), int64(len(buf)))
	copy(buf[inFile:], tail[max(offset-flushed, 0):])
	if inFile == 0 || mapped && l.view.read(file, buf[:inFile], int(offset)) {
		return nil
	}
	return checked.Read(file, Name, buf[:inFile], offset)
}

func (l *Log) readItem(offset int64, size int, mapped bool) ([]byte, error) {
	item := make([]byte, size)
	if err := l.read(item, offset, mapped); err != nil {
		return nil, err
	}
	return open(item, offset)
}

// Entries returns the entries from one position up to a size.
func (l *Log) Entries(from kt.Position, to kt.Size) ([]kt.LogEntry, error) {
	entries, _, err := l.entries(kt.Size(from), to, false)
	return entries, err
}

// entries also returns the stretch of the file that they are in.
func (l *Log) entries(from, to kt.Size, mapped bool) ([]kt.LogEntry, []byte, error) {
	raw := make([]byte, length(to)-length(from))
	if err := l.read(raw, length(from), mapped); err != nil {
		return nil, nil, err
	}
	entries, err := parseEntries(raw, from, to)
	return entries, raw, err
}

// parseEntries reads a stretch of the file. With an error it returns the entries before the fault.
func parseEntries(raw []byte, from, to kt.Size) ([]kt.LogEntry, error) {
	entries, start := make([]kt.LogEntry, 0, to-from), length(from)
	for at := from; at < to; at++ {
		offset := length(at)
		if int(offset-start)+entrySize > len(raw) {
			return entries, checked.Damaged("%s is cut short", Name)
		}
		body, err := open(raw[offset-start:][:entrySize], offset)
		if err != nil {
			return entries, err
		}
		entries = append(entries, kt.LogEntry{Timestamp: kt.Timestamp(binary.LittleEndian.Uint64(body)), PrefixRoot: kt.Hash(body[8:])})
	}
	return entries, nil
}

// Subtree returns the head of the 2^level entries that start at index<<level.
func (l *Log) Subtree(level int, index uint64) (kt.Hash, error) {
	return l.subtree(level, index, false)
}

func (l *Log) subtree(level int, index uint64, mapped bool) (head kt.Hash, err error) {
	if level >= lowestLevel {
		body, err := l.readItem(headOffset(level, index), headSize, mapped)
		copy(head[:], body)
		return head, err
	}
	entries, _, err := l.entries(kt.Size(index<<level), kt.Size((index+1)<<level), mapped)
	if err != nil {
		return head, err
	}
	return headOf(entries, level), nil
}

func headOf(entries []kt.LogEntry, level int) kt.Hash {
	if level == 0 {
		return entries[0].Value()
	}
	left, right := headOf(entries, level-1), headOf(entries[1<<(level-1):], level-1)
	return kt.LogParent(level-1, &left, &right)
}

// Verify recomputes the file, up to a size, from its entries, and returns the root there.
func (l *Log) Verify(size kt.Size, pace checked.Pace) (kt.Hash, error) {
	var e encoder
	var expected []byte
	err := l.checkHeader()
	for err == nil && e.size < size {
		entries, raw, readErr := l.entries(e.size, min(e.size+kt.Size(checked.ScrubStep/entrySize), size), false)
		if readErr != nil {
			return kt.Hash{}, readErr
		}
		expected = expected[:0]
		for _, entry := range entries {
			expected = e.append(expected, entry)
		}
		if !bytes.Equal(raw, expected) {
			return kt.Hash{}, checked.Damaged("%s has a wrong subtree head before entry %d", Name, e.size)
		}
		err = pace(len(raw))
	}
	return e.frontier().Root(), err
}
