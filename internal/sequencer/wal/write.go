package wal

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
)

// Writer changes the log on a disk. A change is durable when its call returns, and after an error
// the Writer must only be closed. Replace must come before Append and Trim: a Writer never adds to
// files that an earlier process left, since it cannot know which of their bytes reached the disk.
type Writer struct {
	disk host.Disk

	trimming sync.Mutex // guards base. It is taken before mu, and lets Append run beside Trim.
	base     ID

	mu         sync.Mutex
	generation generation
	segments   []segment
	file       host.File // of the last segment
	size       int64
	buf        []byte
}

type segment struct {
	number  uint64
	highest uint64 // the greatest index in it
}

// NewWriter returns a Writer that has not yet touched the disk.
func NewWriter(disk host.Disk) *Writer { return &Writer{disk: disk} }

// SetTerm records the node's term. It must precede the entries of that term.
func (w *Writer) SetTerm(term uint64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return termFile.Save(w.disk, (*storedTerm)(&term))
}

// Replace puts log in place of the one on disk. A crash leaves one or the other.
func (w *Writer) Replace(log *Log) error {
	w.trimming.Lock()
	defer w.trimming.Unlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.draft(log); err != nil {
		return errors.Join(err, w.discard())
	}
	return w.publish(&manifest{log.Snapshot, w.generation, 0})
}

// Rehearse finds out whether the disk can take a log, and leaves the one on it as it is.
// It may only come before the first Replace.
func (w *Writer) Rehearse(log *Log) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.draft(log), w.discard())
}

// discard removes the segments of a generation that no manifest names.
func (w *Writer) discard() error {
	return errors.Join(w.closeSegment(), remove(w.disk, func(name string) bool { return strings.HasPrefix(name, w.generation.prefix()) }))
}

// tidy removes what an earlier process wrote and never published, or had yet to remove.
// With a manifest that cannot be read, it cannot tell what that is.
func (w *Writer) tidy() error {
	var m manifest
	if snapshotFile.Load(w.disk, &m) != nil {
		return nil
	}
	if err := w.disk.Sync(); err != nil { // or a power cut could bring back the manifest before it
		return err
	}
	return remove(w.disk, m.spurns)
}

// draft writes a log as a new generation.
func (w *Writer) draft(log *Log) error {
	var random [4]byte
	rand.Read(random[:])
	w.generation, w.segments = generation(binary.BigEndian.Uint32(random[:])), nil
	if err := w.tidy(); err != nil {
		return err
	}
	if err := w.startSegment(0); err != nil {
		return err
	}
	if err := w.append(log.Entries); err != nil {
		return err
	}
	// An empty segment follows, so that damage to the one big frame cannot pass for a torn tail.
	return w.startSegment(1)
}

// Append adds entries, each in place of any with the same or a higher index.
func (w *Writer) Append(entries []Entry) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.append(entries)
}

func (w *Writer) append(entries []Entry) error {
	if len(entries) == 0 {
		return nil
	}
	last := &w.segments[len(w.segments)-1]
	for _, e := range entries {
		last.highest = max(last.highest, e.Index)
	}
	w.buf = w.generation.frame(w.buf, entries)
	offset := w.size
	w.size += int64(len(w.buf))
	return durable.WriteAt(w.file, w.buf, offset)
}

func (w *Writer) startSegment(number uint64) error {
	file, err := w.disk.Create(w.generation.segmentName(number))
	if err != nil {
		return err
	}
	err = w.closeSegment()
	w.file, w.size, w.buf, w.segments = file, 0, nil, append(w.segments, segment{number: number})
	return errors.Join(err, w.disk.Sync())
}

// Trim records a snapshot of committed entries, and removes the segments that hold no later one.
// Entries that share a segment with later ones go at a later Trim.
func (w *Writer) Trim(snapshot Entry) error {
	w.trimming.Lock()
	defer w.trimming.Unlock()
	if snapshot.Index <= w.base.Index {
		return nil // Replace has overtaken it
	}
	m, err := w.dropSegments(snapshot)
	if err != nil {
		return err
	}
	return w.publish(m)
}

func (w *Writer) dropSegments(snapshot Entry) (*manifest, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.startSegment(w.segments[len(w.segments)-1].number + 1); err != nil {
		return nil, err
	}
	for len(w.segments) > 1 && w.segments[0].highest <= snapshot.Index {
		w.segments = w.segments[1:]
	}
	return &manifest{snapshot, w.generation, w.segments[0].number}, nil
}

// publish saves the manifest and then removes the segments that it does not need.
// After a crash between the two, Read ignores them and the next publish removes them.
func (w *Writer) publish(m *manifest) error {
	if err := snapshotFile.Save(w.disk, m); err != nil {
		return err
	}
	w.base = m.snapshot.ID
	return remove(w.disk, m.spurns)
}

// Close releases the open segment.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.closeSegment()
}

func (w *Writer) closeSegment() error {
	file := w.file
	if w.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// Exists reports whether the folder holds a log, sound or not.
func Exists(disk host.Disk) (bool, error) {
	names, err := disk.List()
	return slices.Contains(names, snapshotFile.Name), err
}

// Wipe removes the log.
func Wipe(disk host.Disk) error {
	return remove(disk, func(name string) bool {
		return name == snapshotFile.Name || name == termFile.Name || strings.HasPrefix(name, segmentPrefix)
	})
}

func remove(disk host.Disk, unwanted func(name string) bool) error {
	names, err := disk.List()
	for _, name := range names {
		if err == nil && unwanted(name) {
			err = disk.Remove(name)
		}
	}
	if err != nil {
		return err
	}
	return disk.Sync()
}
