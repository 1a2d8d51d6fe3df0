package tree

import (
	"cmp"
	"errors"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
)

// coldWriter appends to a cold file, or to a file of versions. The bytes count only once a manifest lists the file's new length.
type coldWriter struct {
	file    host.File
	written int64
	pending []byte
	pace    checked.Pace
	err     error
}

// newColdWriter goes on from the length that a manifest lists, or starts the file if that is zero.
func newColdWriter(disk host.Disk, name string, header []byte, length int64, pace checked.Pace) (w *coldWriter, err error) {
	w = &coldWriter{written: length, pace: pace}
	if length > 0 {
		w.file, err = disk.Open(name)
		return w, err
	}
	w.file, err = disk.Create(name)
	w.pending = header
	return w, err
}

// add is a blockSink. Its errors wait for close.
func (w *coldWriter) add(_, _ int, block []byte) (offset int) {
	offset = int(w.written) + len(w.pending)
	if w.pending = append(w.pending, block...); len(w.pending) >= 4*checked.Stretch {
		w.flush()
	}
	return offset
}

func (w *coldWriter) flush() {
	if w.err == nil && len(w.pending) > 0 {
		w.err = cmp.Or(appendSynced(w.file, w.pending, w.written), w.pace(len(w.pending)))
	}
	w.written, w.pending = w.written+int64(len(w.pending)), w.pending[:0]
}

// close makes the blocks durable, and returns the file's length.
func (w *coldWriter) close() (int64, error) {
	w.flush()
	return w.written, errors.Join(w.err, w.file.Close())
}
