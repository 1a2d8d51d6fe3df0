package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/labels"
	"keyferry.example/keyferry/internal/store/prefix"
	"keyferry.example/keyferry/kt"
)

// A partition's files are a stack of layers, each of which never changes. The lowest, the base, is
// the whole partition as of one size. Each above it is a delta: what changed up to a later size.
//
//	format, prefix tree, label records, format, footer, the footer's checksum,
//	the length of those last three (4 bytes), a checksum of the whole file
const (
	baseFormat  checked.Format = "KFPARTN\x02"
	deltaFormat checked.Format = "KFDELTA\x01"
	trailerSize                = 4 + checked.Overhead

	// A partition takes these formats with its first publication, so release 0.5.0 can read it until then.
	publishedBaseFormat  checked.Format = "KFPARTN\x03"
	publishedDeltaFormat checked.Format = "KFDELTA\x02"
)

// layerID tells one of a partition's layers from all others.
type layerID struct {
	size   kt.Size
	length int64
	sum    uint32 // of the whole file
}

func (id *layerID) Code(c *wire.Codec) {
	wire.Uint(c, &id.size)
	wire.Uint(c, &id.length)
	wire.Uint(c, &id.sum)
}

type footer struct {
	depth     int // how many layers are below. The file's name has it.
	bits      epoch.Bits
	partition epoch.Partition
	size      kt.Size
	state     epoch.State
	tree      prefix.Layout
	labels    labels.Layout
	below     layerID // a delta refers to records by their places in the files below
}

func (f *footer) Code(c *wire.Codec) {
	wire.Uint(c, &f.bits)
	wire.Uint(c, &f.partition)
	wire.Uint(c, &f.size)
	f.state.Code(c)
	f.tree.Code(c)
	f.labels.Code(c)
	if f.depth > 0 {
		f.below.Code(c)
	}
}

func (f *footer) format() checked.Format {
	switch {
	case f.labels.Published && f.depth > 0:
		return publishedDeltaFormat
	case f.labels.Published:
		return publishedBaseFormat
	case f.depth > 0:
		return deltaFormat
	case f.labels.Outdated:
		return outdatedFormat
	}
	return baseFormat
}

// layer is an open layer. A partition's contents share those that a merge leaves alone.
type layer struct {
	footer
	id     layerID
	name   string
	file   host.File
	mapped []byte
	parts  [allParts]stretch
	guide  labels.Guide

	users    users       // the last one closes the file
	replaced atomic.Bool // by a merge
}

// openLayer opens a file that should be a layer at the given depth.
func openLayer(disk host.Disk, name string, depth int) (*layer, error) {
	file, err := disk.Open(name)
	if err != nil {
		return nil, err
	}
	l := &layer{footer: footer{depth: depth}, name: name, file: file}
	if err := l.mapFile(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	l.users.Store(1)
	return l, nil
}

func (l *layer) mapFile() (err error) {
	defer checked.Catch(checked.Watch(), &err)
	length, err := l.file.Size()
	if err != nil {
		return err
	}
	checked.Require(length > trailerSize, "its file is cut short")
	l.mapped, err = l.file.Map(int(length))
	if err != nil {
		return err
	}
	// Reading ahead of a random read would push useful pages out of the cache. This is only advice.
	_ = unix.Madvise(l.mapped, unix.MADV_RANDOM)
	end := len(l.mapped) - trailerSize
	// The copy is verified once and then kept, which would not be safe with mapped bytes.
	piece := bytes.Clone(checked.Cut(l.mapped, end-int(binary.LittleEndian.Uint32(l.mapped[end:])), end))
	l.labels.Outdated = bytes.HasPrefix(piece, []byte(outdatedFormat))
	l.labels.Published = bytes.HasPrefix(piece, []byte(publishedBaseFormat)) || bytes.HasPrefix(piece, []byte(publishedDeltaFormat))
	if err := parsePiece(l.name, l.format(), piece, &l.footer); err != nil {
		return err
	}
	l.id, l.parts = layerID{l.size, length, binary.LittleEndian.Uint32(l.mapped[end+4:])}, l.findParts()
	return nil
}

func (l *layer) release() {
	if l.users.leave() {
		l.file.Close() // it was only read
	}
}

// scrub verifies every byte of the file.
func (l *layer) scrub(pace checked.Pace) error {
	return checked.Scrub(l.file, l.name, l.id.length, pace)
}

func totalBytes(layers []*layer) (total int64) {
	for _, l := range layers {
		total += l.id.length
	}
	return total
}

// users counts those who hold something.
type users struct{ atomic.Int64 }

// join adds a user, unless the last one has gone.
func (u *users) join() bool {
	for {
		count := u.Load()
		if count == 0 || u.CompareAndSwap(count, count+1) {
			return count > 0
		}
	}
}

// leave removes a user, and reports whether it was the last.
func (u *users) leave() bool { return u.Add(-1) == 0 }
