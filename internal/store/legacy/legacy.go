// Package legacy reads the partition files that replicas of releases up to 0.5.0 wrote, so that they can be converted.
// It gives a partition's leaves and labels in order. It skips the stored hashes, which follow from those, and writes nothing.
//
// A partition's files are a stack of layers. The lowest, the base, is the whole partition as of one size.
// Each above it is a delta, with what changed up to a later size. Every layer is:
//
//	format, prefix tree, label records, format, footer, the footer's checksum,
//	the length of those last three (4 bytes), a checksum of the whole file
package legacy

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// firstBaseFormat is that of release 0.1.0, whose label records have another layout.
const firstBaseFormat checked.Format = "KFPARTN\x01"

// The last format of each kind differs from the one before only in that its labels may have publications.
var (
	baseFormats  = []checked.Format{firstBaseFormat, "KFPARTN\x02", "KFPARTN\x03"}
	deltaFormats = []checked.Format{"KFDELTA\x01", "KFDELTA\x02"}
)

const (
	// MostLayers is the most files that a partition has.
	MostLayers  = 8
	trailerSize = 4 + checked.Overhead
)

var le = binary.LittleEndian

// File returns the name of a partition's layer that has so many below it.
func File(p epoch.Partition, depth int) string {
	if depth == 0 {
		return fmt.Sprintf("partition-%04d", p)
	}
	return fmt.Sprintf("%s.%d", File(p, 0), depth)
}

// PartitionOf returns the partition whose layer, finished or not, has a name, if any has.
func PartitionOf(name string) (p epoch.Partition, ok bool) {
	stem, _, _ := strings.Cut(name, ".")
	_, err := fmt.Sscanf(stem, "partition-%04d", &p)
	return p, err == nil && stem == File(p, 0)
}

// Files picks a partition's layers, from the base up, out of some names.
func Files(p epoch.Partition, names []string) (files []string) {
	for depth := range MostLayers {
		if slices.Contains(names, File(p, depth)) {
			files = append(files, File(p, depth))
		}
	}
	return files
}

// Partition is one partition's open files. With no files, it is empty and its size is zero.
type Partition struct {
	Size  kt.Size     // that the files are as of
	State epoch.State // that the replica had then, and voted for

	bits   epoch.Bits
	index  epoch.Partition
	layers []*layer // from the base up
}

// Open opens those of a partition's layers that are among some names. It reads only their footers.
func Open(disk host.Disk, bits epoch.Bits, index epoch.Partition, names []string) (*Partition, error) {
	p := &Partition{bits: bits, index: index}
	for depth := range MostLayers {
		if !slices.Contains(names, File(index, depth)) {
			continue
		}
		l := &layer{name: File(index, depth), depth: depth}
		p.layers = append(p.layers, l)
		if err := guard(func() error { return p.stack(disk, l) }); err != nil {
			p.Close()
			return nil, fmt.Errorf("%s: %w", l.name, err)
		}
	}
	return p, nil
}

// stack opens the last of the layers. It drops a delta that a merge had taken in, and that a crash left behind.
func (p *Partition) stack(disk host.Disk, l *layer) error {
	if err := l.open(disk); err != nil {
		return err
	}
	below := p.layers[:len(p.layers)-1]
	if l.depth > 0 && l.id.size <= p.Size {
		p.layers = below
		return l.file.Close()
	}
	checked.Require(l.bits == p.bits && l.partition == p.index, "it holds another partition")
	checked.Require(l.depth == len(below) && (l.depth == 0 || l.below == below[len(below)-1].id), "it does not fit the file below it")
	p.Size, p.State = l.id.size, l.state
	return nil
}

// Bytes returns the length of the files together.
func (p *Partition) Bytes() (total int64) {
	for _, l := range p.layers {
		total += l.id.length
	}
	return total
}

// Scrub verifies every byte of the files. It reads them in order, which also spares later reads their page faults.
func (p *Partition) Scrub(pace checked.Pace) error {
	for _, l := range p.layers {
		if err := checked.Scrub(l.file, l.name, l.id.length, pace); err != nil {
			return err
		}
	}
	return nil
}

// Close releases the files, and with them the bytes of every label that was read.
func (p *Partition) Close() {
	for _, l := range p.layers {
		if l.file != nil {
			_ = l.file.Close() // it was only read
		}
	}
	p.layers = nil
}

// guard runs something that reads mapped files, and returns any damage as an error.
func guard(run func() error) (err error) {
	defer checked.Catch(checked.Watch(), &err)
	return run()
}

// layerID tells one of a partition's layers from all others.
type layerID struct {
	size   kt.Size
	length int64
	sum    uint32 // of the whole file
}

// layer is one open file.
type layer struct {
	name   string
	depth  int // how many layers are below
	file   host.File
	mapped []byte
	format checked.Format
	id     layerID

	// The rest is the footer. Each section of the file ends where the next starts.
	bits      epoch.Bits
	partition epoch.Partition
	state     epoch.State
	tree      struct{ histories, directory, lower, upper, end int }
	root      []byte // an edge, and hashes
	labels    struct{ pasts, fronts, index, end int }
	below     layerID
}

// Code implements wire.Message, for the footer.
func (l *layer) Code(c *wire.Codec) {
	wire.Uint(c, &l.bits)
	wire.Uint(c, &l.partition)
	wire.Uint(c, &l.id.size)
	l.state.Code(c)
	for _, offset := range []*int{&l.tree.histories, &l.tree.directory, &l.tree.lower, &l.tree.upper, &l.tree.end} {
		wire.Uint(c, offset)
	}
	c.Bytes(&l.root)
	if l.format != firstBaseFormat {
		wire.Uint(c, &l.labels.pasts)
	}
	for _, offset := range []*int{&l.labels.fronts, &l.labels.index, &l.labels.end} {
		wire.Uint(c, offset)
	}
	if l.depth > 0 {
		wire.Uint(c, &l.below.size)
		wire.Uint(c, &l.below.length)
		wire.Uint(c, &l.below.sum)
	}
}

// open maps the file and reads its footer. It must run under checked.Catch.
func (l *layer) open(disk host.Disk) error {
	file, err := disk.Open(l.name)
	if err != nil {
		return err
	}
	l.file = file
	if l.id.length, err = file.Size(); err != nil {
		return err
	}
	checked.Require(l.id.length > trailerSize, "it is cut short")
	if l.mapped, err = file.Map(int(l.id.length)); err != nil {
		return err
	}
	end := len(l.mapped) - trailerSize
	l.id.sum = le.Uint32(l.mapped[end+4:])
	footer := checked.Open(bytes.Clone(checked.Cut(l.mapped, end-int(le.Uint32(l.mapped[end:])), end)), 0)
	formats := baseFormats
	if l.depth > 0 {
		formats = deltaFormats
	}
	if l.format = checked.Format(checked.Cut(footer, 0, len(firstBaseFormat))); !slices.Contains(formats, l.format) {
		return formats[len(formats)-1].Check(l.name, footer)
	}
	checked.Require(wire.Parse(footer[len(l.format):], l) == nil, "its footer is malformed")
	return nil
}
