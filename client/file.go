package client

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

const (
	fileMagic   = "keyferry client state 1\n"
	frameHeader = 12       // the body's length, its checksum, and a checksum of those two
	fileSlack   = 64 << 10 // bytes of replaced records tolerated beyond the live ones
)

// ErrLocked reports a state file that is open elsewhere.
var ErrLocked = errors.New("the state file is in use")

// File is a Storage in one file. A save appends one checksummed frame, and the file is rewritten
// once it has doubled. The file holds labels and values, and only its owner can read it.
type File struct {
	path    string
	lock    *flock.Flock
	records recordSet
	// size is the length of the file, and limit the length at which it is next rewritten.
	// A zero limit marks a file whose end cannot be appended to.
	size, limit int
}

// OpenFile opens the state at path, which need not exist yet, and locks it until Close.
func OpenFile(path string) (*File, error) {
	f := &File{path: path, lock: flock.New(path + ".lock"), records: recordSet{}}
	locked, err := f.lock.TryLock()
	if err != nil {
		return nil, err
	}
	if !locked {
		return nil, fmt.Errorf("%s: %w", path, ErrLocked)
	}
	if err := f.read(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), f.Close())
	}
	return f, nil
}

// Close releases the lock.
func (f *File) Close() error { return f.lock.Close() }

// Load implements Storage.
func (f *File) Load() ([]Record, error) { return f.records.sorted(), nil }

// Save implements Storage.
func (f *File) Save(changes []Record) error {
	f.records.apply(changes)
	frame := appendFrame(nil, changes)
	if f.size+len(frame) > f.limit {
		return f.rewrite()
	}
	// A crash here leaves a torn last frame, which the next read drops whole.
	if err := writeSynced(f.path, os.O_APPEND, frame); err != nil {
		f.limit = 0
		return err
	}
	f.size += len(frame)
	return nil
}

func (f *File) read() error {
	content, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	torn, err := replay(content, f.records)
	if !torn {
		f.size, f.limit = len(content), 2*len(appendRecords(nil, f.records.sorted()))+fileSlack
	}
	return err
}

func (f *File) rewrite() error {
	f.limit = 0
	content := appendFrame([]byte(fileMagic), f.records.sorted())
	if err := writeSynced(f.path+".new", os.O_CREATE|os.O_TRUNC, content); err != nil {
		return err
	}
	// A crash leaves the old file or the new one, each of them whole.
	if err := os.Rename(f.path+".new", f.path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(f.path))
	if err != nil {
		return err
	}
	if err := errors.Join(dir.Sync(), dir.Close()); err != nil {
		return err
	}
	f.size, f.limit = len(content), 2*len(content)+fileSlack
	return nil
}

func writeSynced(path string, flag int, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|flag, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

func appendFrame(out []byte, records []Record) []byte {
	body := appendRecords(nil, records)
	header := binary.BigEndian.AppendUint32(nil, uint32(len(body)))
	header = binary.BigEndian.AppendUint32(header, crc32.ChecksumIEEE(body))
	header = binary.BigEndian.AppendUint32(header, crc32.ChecksumIEEE(header))
	return append(append(out, header...), body...)
}

// replay applies a file's frames. Only an appended last frame may be torn: damage anywhere else
// is an error, since forgetting a head would let a log fork this device unnoticed.
func replay(content []byte, into recordSet) (torn bool, err error) {
	rest, ok := bytes.CutPrefix(content, []byte(fileMagic))
	if !ok {
		return false, fmt.Errorf("%w: not a state file of this version", ErrState)
	}
	for first := true; first || len(rest) > 0; first = false {
		body, after, ok := cutFrame(rest)
		if !ok && (first || holdsFrame(rest[1:])) {
			return false, fmt.Errorf("%w: the file is damaged at byte %d", ErrState, len(content)-len(rest))
		}
		if !ok {
			return true, nil
		}
		changes, err := parseRecords(body)
		if err != nil {
			return false, err
		}
		into.apply(changes)
		rest = after
	}
	return false, nil
}

func cutFrame(in []byte) (body, rest []byte, ok bool) {
	if len(in) < frameHeader || crc32.ChecksumIEEE(in[:8]) != binary.BigEndian.Uint32(in[8:]) {
		return nil, nil, false
	}
	length, sum, rest := binary.BigEndian.Uint32(in), binary.BigEndian.Uint32(in[4:]), in[frameHeader:]
	if uint64(length) > uint64(len(rest)) || crc32.ChecksumIEEE(rest[:length]) != sum {
		return nil, nil, false
	}
	return rest[:length], rest[length:], true
}

// holdsFrame reports whether a whole frame starts anywhere in rest.
func holdsFrame(rest []byte) bool {
	for i := range rest {
		if _, _, ok := cutFrame(rest[i:]); ok {
			return true
		}
	}
	return false
}
