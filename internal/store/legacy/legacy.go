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
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// firstBaseFormat marks a base file of release 0.1.0, whose label records have another layout.
const firstBaseFormat checked.Format = "KFPARTN\x01"

// The last format of each kind differs from the one before only in that its labels may have publications.
var (
	baseFormats  = []checked.Format{firstBaseFormat, "KFPARTN\x02", "KFPARTN\x03"}
	deltaFormats = []checked.Format{"KFDELTA\x01", "KFDELTA\x02"}
)

const (
	// MostLayers is the most files that a partition has.
	MostLayers  = 8
	namePrefix  = "partition-"
	trailerSize = 4 + checked.Overhead
)

var le = binary.LittleEndian

// File returns the name of a partition's layer that has so many below it.
func File(p epoch.Partition, depth int) string {
	if depth == 0 {
		return fmt.Sprintf("%s%04d", namePrefix, p)
	}
	return fmt.Sprintf("%s.%d", File(p, 0), depth)
}

// PartitionOf returns the partition whose layer has a name, if any has.
func PartitionOf(name string) (p epoch.Partition, ok bool) {
	if !strings.HasPrefix(name, namePrefix) {
		return 0, false
	}
	_, err := fmt.Sscanf(name, namePrefix+"%04d", &p)
	for depth := range MostLayers {
		ok = ok || name == File(p, depth)
	}
	return p, ok && err == nil
}

// Files picks a partition's layers, from the base up, from a list that is in order.
func Files(p epoch.Partition, names []string) (files []string) {
	base := File(p, 0)
	for i, _ := slices.BinarySearch(names, base); i < len(names) && strings.HasPrefix(names[i], base); i++ {
		if of, ok := PartitionOf(names[i]); ok && of == p {
			files = append(files, names[i])
		}
	}
	return files
}

// Partition is one partition's open files. With no files, it is empty and its size is zero.
type Partition struct {
	Size  kt.Size     // that the files are as of
	State epoch.State // that the replica had then, and voted for

	LeafCount  int
	LabelBytes int64 // of the labels' records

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
	checked.Require(l.id.size > 0, "it is as of no entry")
	p.Size, p.State, p.LeafCount = l.id.size, l.state, p.root().count()
	p.LabelBytes += int64(l.labels.index - cmp.Or(l.labels.pasts, l.labels.fronts))
	return nil
}

// Scrub verifies every byte of the files. Reading the leaves and the labels verifies only theirs.
func (p *Partition) Scrub() error {
	for _, l := range p.layers {
		err := guard(func() error {
			checked.Require(crc32.Checksum(l.mapped[:len(l.mapped)-checked.Overhead], durable.Castagnoli) == l.id.sum, "wrong checksum")
			return nil
		})
		if err != nil {
			return fmt.Errorf("%s: %w", l.name, err)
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

// LayerID tells one of a partition's layers from all others.
type LayerID struct {
	size   kt.Size
	Length int64
	sum    uint32 // of the whole file
}

// Code implements wire.Message.
func (id *LayerID) Code(c *wire.Codec) {
	wire.Uint(c, &id.size)
	wire.Uint(c, &id.Length)
	wire.Uint(c, &id.sum)
}

// layer is one open file.
type layer struct {
	name   string
	depth  int // how many layers are below
	file   host.File
	mapped []byte
	format checked.Format
	id     LayerID

	// The rest is the footer. Each section of the file ends where the next starts.
	bits      epoch.Bits
	partition epoch.Partition
	state     epoch.State
	tree      struct{ histories, directory, lower, upper, end int }
	root      []byte // an edge, and hashes
	labels    struct{ pasts, fronts, index, end int }
	below     LayerID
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
		l.below.Code(c)
	}
}

// open maps the file and reads its footer. It must run under checked.Catch.
func (l *layer) open(disk host.Disk) error {
	file, err := disk.Open(l.name)
	if err != nil {
		return err
	}
	l.file = file
	if l.id.Length, err = file.Size(); err != nil {
		return err
	}
	checked.Require(l.id.Length > trailerSize, "it is cut short")
	if l.mapped, err = file.Map(int(l.id.Length)); err != nil {
		return err
	}
	host.ExpectAll(l.mapped)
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
