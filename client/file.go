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
	"sync"

	"github.com/gofrs/flock"
)

const (
	fileMagic = "keyferry client state 2\n"
	// fileHeader is the magic, the length of the file after its last finished save, and a checksum of that.
	fileHeader = len(fileMagic) + 12
	// unsizedMagic starts the files of releases up to 0.2.0, which have no length.
	unsizedMagic = "keyferry client state 1\n"
	frameHeader  = 12       // the body's length, its checksum, and a checksum of those two
	fileSlack    = 64 << 10 // bytes of replaced records tolerated beyond the live ones
)

// ErrLocked reports a state file that is open elsewhere.
var ErrLocked = errors.New("the state file is in use")

// File is a Storage in one file. A save appends one checksummed frame and then records the new
// length, so a file that has lost saves is not taken for an older one. It is rewritten once it has
// doubled. The file holds labels and values, and only its owner can read it.
type File struct {
	path string

	mu      sync.Mutex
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

// Close releases the lock, once any save under way has ended. Later saves fail, since another client may have the file by then.
func (f *File) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.lock.Close()
}

// Load implements Storage.
func (f *File) Load() ([]Record, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.records.sorted(), nil
}

// Save implements Storage.
func (f *File) Save(changes []Record) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.lock.Locked() {
		return fmt.Errorf("%w: %s is closed", ErrState, f.path)
	}
	f.records.apply(changes)
	frame := appendFrame(nil, changes)
	if f.size+len(frame) > f.limit {
		return f.rewrite()
	}
	// A crash between the two leaves bytes past the recorded length, which the next read drops.
	err := writeSynced(f.path, 0, frame, f.size)
	if err == nil {
		err = writeSynced(f.path, 0, header(f.size+len(frame)), 0)
	}
	if err != nil {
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
	if frames, ok := bytes.CutPrefix(content, []byte(unsizedMagic)); ok {
		return replay(frames, f.records, true)
	}
	size, err := recordedSize(content)
	if err != nil {
		return err
	}
	if err := replay(content[fileHeader:size], f.records, false); err != nil {
		return err
	}
	f.size, f.limit = size, 2*f.records.size()+fileSlack
	return nil
}

// header is shorter than a disk's sector, so a crash does not tear it.
func header(size int) []byte {
	out := binary.BigEndian.AppendUint64([]byte(fileMagic), uint64(size))
	return binary.BigEndian.AppendUint32(out, crc32.ChecksumIEEE(out))
}

func recordedSize(content []byte) (int, error) {
	if len(content) < fileHeader || !bytes.HasPrefix(content, []byte(fileMagic)) {
		return 0, fmt.Errorf("%w: it is cut short, or not a state file of this version", ErrState)
	}
	switch size := int(binary.BigEndian.Uint64(content[len(fileMagic):])); {
	case size < fileHeader || !bytes.HasPrefix(content, header(size)):
		return 0, fmt.Errorf("%w: the file's header is damaged", ErrState)
	case size > len(content):
		return 0, fmt.Errorf("%w: the file is truncated to %d of its %d bytes; restore it, or delete it to start as a new device", ErrState, len(content), size)
	default:
		return size, nil
	}
}

func (f *File) rewrite() error {
	f.limit = 0
	frame := appendFrame(nil, f.records.sorted())
	content := append(header(fileHeader+len(frame)), frame...)
	if err := writeSynced(f.path+".new", os.O_CREATE|os.O_TRUNC, content, 0); err != nil {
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

func writeSynced(path string, flag int, content []byte, offset int) error {
	file, err := os.OpenFile(path, os.O_WRONLY|flag, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, int64(offset))
	return errors.Join(err, file.Sync(), file.Close())
}

func appendFrame(out []byte, records []Record) []byte {
	body := appendRecords(nil, records)
	header := binary.BigEndian.AppendUint32(nil, uint32(len(body)))
	header = binary.BigEndian.AppendUint32(header, crc32.ChecksumIEEE(body))
	header = binary.BigEndian.AppendUint32(header, crc32.ChecksumIEEE(header))
	return append(append(out, header...), body...)
}

// replay applies a file's frames. Damage is an error, since forgetting a head would let a log fork
// this device unnoticed. Only in a file with no length may an appended last frame be torn.
func replay(rest []byte, into recordSet, unsized bool) error {
	for first := true; first || len(rest) > 0; first = false {
		body, after, ok := cutFrame(rest)
		if !ok && unsized && !first && !holdsFrame(rest[1:]) {
			return nil
		}
		if !ok {
			return fmt.Errorf("%w: the file is damaged %d bytes before its end", ErrState, len(rest))
		}
		changes, err := parseRecords(body)
		if err != nil {
			return err
		}
		into.apply(changes)
		rest = after
	}
	return nil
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
