package store

import (
	"bytes"
	"encoding/binary"
	"errors"

	"golang.org/x/sys/unix"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/labels"
	"keyferry.example/keyferry/internal/store/prefix"
	"keyferry.example/keyferry/internal/wire"
	"keyferry.example/keyferry/kt"
)

// A base is one partition as of one size, in a file that never changes:
//
//	format, prefix tree, label records, format, footer, the footer's checksum,
//	the length of those last three (4 bytes), a checksum of the whole file
const (
	baseFormat  checked.Format = "KFPARTN\x02"
	trailerSize                = 4 + checked.Overhead
)

type footer struct {
	bits      epoch.Bits
	partition epoch.Partition
	size      kt.Size
	state     epoch.State
	tree      prefix.Layout
	labels    labels.Layout
}

func (f *footer) Code(c *wire.Codec) {
	wire.Uint(c, &f.bits)
	wire.Uint(c, &f.partition)
	wire.Uint(c, &f.size)
	f.state.Code(c)
	f.tree.Code(c)
	f.labels.Code(c)
}

func (f *footer) read(name string, mapped []byte) error {
	end := len(mapped) - trailerSize
	// The copy is verified once and then kept, which would not be safe with mapped bytes.
	piece := bytes.Clone(checked.Cut(mapped, end-int(binary.LittleEndian.Uint32(mapped[end:])), end))
	if f.labels.Outdated = bytes.HasPrefix(piece, []byte(outdatedFormat)); f.labels.Outdated {
		return parsePiece(name, outdatedFormat, piece, f)
	}
	return parsePiece(name, baseFormat, piece, f)
}

// base is an open base. Its zero value stands for a partition that has none yet.
type base struct {
	file   host.File
	mapped []byte
	size   kt.Size
	parts  [allParts]stretch

	outdated bool
}

// openContent opens a partition's base.
func openContent(disk host.Disk, bits epoch.Bits, p epoch.Partition) (*content, error) {
	c := newContent(bits, p)
	return c, c.open(disk, c.name())
}

func (c *content) open(disk host.Disk, name string) error {
	file, err := disk.Open(name)
	if err != nil {
		return err
	}
	if err := c.mapBase(file); err != nil {
		return errors.Join(err, file.Close())
	}
	return nil
}

func (c *content) mapBase(file host.File) (err error) {
	defer c.blame(&err)
	defer checked.Catch(checked.Watch(), &err)
	length, err := file.Size()
	if err != nil {
		return err
	}
	checked.Require(length > trailerSize, "its file is cut short")
	mapped, err := file.Map(int(length))
	if err != nil {
		return err
	}
	// Reading ahead of a random read would push useful pages out of the cache. This is only advice.
	_ = unix.Madvise(mapped, unix.MADV_RANDOM)
	var f footer
	if err := f.read(c.name(), mapped); err != nil {
		return err
	}
	checked.Require(f.bits == c.bits && f.partition == c.partition, "its file holds another partition")
	c.root, c.tally = f.state.Root, labels.Tally{Digest: checked.Digest(f.state.Digest), Census: f.state.Census}
	c.tree, c.labels = prefix.Open(int(c.bits), mapped, &f.tree, f.size), labels.Open(c.bits, mapped, &f.labels)
	c.base = base{file, mapped, f.size, f.parts(c.tree), f.labels.Outdated}
	return nil
}

// scrub verifies every byte of the base.
func (c *content) scrub(pace checked.Pace) error {
	if c.base.file == nil {
		return nil
	}
	return checked.Scrub(c.base.file, c.name(), int64(len(c.base.mapped)), pace)
}

// draft is all that goes into a new base.
type draft struct {
	footer
	from       *content
	treeCopy   *prefix.Snapshot
	labelsCopy *labels.Table
}

// draft captures the content as it is, which must be as of the given size.
func (c *content) draft(size kt.Size) *draft {
	return &draft{
		footer: footer{bits: c.bits, partition: c.partition, size: size, state: c.state()},
		from:   c, treeCopy: c.tree.Snapshot(), labelsCopy: c.labels.Snapshot(),
	}
}

// write durably replaces the partition's base.
func (d *draft) write(disk host.Disk) error {
	// Damage must not be copied under a new checksum. This also reads the old base in order,
	// which is far quicker than the page faults that would otherwise fetch it.
	if err := d.from.scrub(checked.Unpaced); err != nil {
		return err
	}
	if d.from.base.outdated {
		return d.upgrade(disk)
	}
	return checked.Replace(disk, d.from.name(), d.fill)
}

func (d *draft) fill(w *checked.Writer) (err error) {
	defer d.from.blame(&err)
	defer checked.Catch(checked.Watch(), &err)
	w.Add([]byte(baseFormat))
	if d.tree, err = d.treeCopy.Write(w, d.size); err != nil {
		return err
	}
	d.labels = d.labelsCopy.Write(w)
	piece := checked.Seal(wire.Append([]byte(baseFormat), &d.footer), 0, 0)
	w.Add(binary.LittleEndian.AppendUint32(piece, uint32(len(piece))))
	w.Sum()
	return nil
}
