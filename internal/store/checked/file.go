package checked

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
)

// Format is the start of a file: seven bytes of magic and a version.
type Format string

// Check returns an error unless a file that starts so has this format.
// Call it after verifying a checksum over start, or a flipped bit could pass for a later version.
func (f Format) Check(name string, start []byte) error {
	magic := len(f) - 1
	switch {
	case len(start) < len(f) || !bytes.HasPrefix(start, []byte(f[:magic])):
		return Damaged("%s is another kind of file", name)
	case start[magic] != f[magic]:
		return fmt.Errorf("%s has format version %d, and this keyferry reads version %d: run the release that wrote it, "+
			"or empty the folder to have the replica copy its data again", name, start[magic], f[magic])
	}
	return nil
}

// Read fills buf from a file that should be long enough.
func Read(file io.ReaderAt, name string, buf []byte, offset int64) error {
	err := durable.ReadAt(file, name, buf, offset)
	switch {
	case errors.Is(err, durable.ErrDamaged):
		return Damaged("%v", err)
	case errors.Is(err, io.EOF):
		return Damaged("%s is cut short", name)
	}
	return err
}

// ReadAll returns the whole of a file.
func ReadAll(file host.File, name string) ([]byte, error) {
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	buf := make([]byte, size)
	return buf, Read(file, name, buf, 0)
}

// Pace is told of each stretch that a long read or write has covered. It may wait, or stop the work.
type Pace func(bytes int) error

// Unpaced is the Pace that never waits.
func Unpaced(int) error { return nil }

// Stretch is how much a long read or write handles at once. Linux can map what was written in
// aligned pieces of this size as huge pages, which makes a random read cheaper.
const Stretch = 2 << 20

// ScrubStep is how much a scrub verifies at once. A read cannot be interrupted, so a server
// of one slow core applies no epoch and answers no lookup until the step has ended.
const ScrubStep = 64 << 10

// Unfinished ends the name of a file that is being written. After a crash it is litter.
const Unfinished = ".tmp"

// syncEvery keeps the dirty pages few, since on some file systems the journal's sync waits for them.
const syncEvery = 8 * Stretch

// Writer writes a file that appears whole or not at all. Commit reports its first error.
type Writer struct {
	// Pace is told of each stretch that has been written.
	Pace Pace

	disk host.Disk
	name string
	file host.File
	err  error

	room    *Buffer // behind buf, until the file is closed
	buf     []byte
	flushed int64
}

// Replace has fill write a file, and then durably puts it in place of any with that name.
func Replace(disk host.Disk, name string, fill func(*Writer) error) error {
	w, err := Create(disk, name)
	if err != nil {
		return err
	}
	if err := fill(w); err != nil {
		return errors.Join(err, w.Abort())
	}
	return w.Commit()
}

// Create starts a file. The caller must end with Commit or Abort.
func Create(disk host.Disk, name string) (*Writer, error) {
	file, err := disk.Create(name + Unfinished)
	room := Borrow()
	return &Writer{Pace: Unpaced, disk: disk, name: name, file: file, room: room, buf: room[:0]}, err
}

// Offset returns the length of the file so far.
func (w *Writer) Offset() int64 { return w.flushed + int64(len(w.buf)) }

// Err returns the first error so far.
func (w *Writer) Err() error { return w.err }

// Add appends to the file.
func (w *Writer) Add(b []byte) {
	for len(w.buf)+len(b) >= Stretch {
		room := Stretch - len(w.buf)
		w.buf, b = append(w.buf, b[:room]...), b[room:]
		w.flush()
		if w.err == nil {
			w.err = w.Pace(Stretch)
		}
	}
	w.buf = append(w.buf, b...)
}

func (w *Writer) flush() {
	if w.err == nil {
		_, w.err = w.file.WriteAt(w.buf, w.flushed)
	}
	w.flushed, w.buf = w.Offset(), w.buf[:0]
	if w.err == nil && w.flushed%syncEvery == 0 {
		w.err = w.file.Sync()
	}
}

// Commit gives the file its name, durably.
func (w *Writer) Commit() error {
	w.flush()
	if w.err == nil {
		w.err = w.file.Sync()
	}
	if w.err == nil {
		w.err = w.disk.Rename(w.name+Unfinished, w.name)
	}
	if w.err != nil {
		return errors.Join(w.err, w.Abort())
	}
	return errors.Join(w.close(), w.disk.Sync())
}

// Abort removes what was written.
func (w *Writer) Abort() error { return errors.Join(w.close(), w.disk.Remove(w.name+Unfinished)) }

func (w *Writer) close() error {
	if w.room != nil {
		w.room.Return()
		w.room, w.buf = nil, nil
	}
	return w.file.Close()
}
