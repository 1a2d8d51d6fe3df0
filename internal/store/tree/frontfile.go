package tree

// A label's front is what a search for its greatest version needs of it. This package does not look inside one.
// Fronts are sharded by their labels' hashes as leaves are by their keys, and each shard has two files beside that of versionfile.go:
//
//	hot file   a header, pages, and a uint32 offset for the start of each page and for the end of the last
//	page       items in order of hash, checksum
//	item       label's hash, and then its front and its versions, each after a varint with its length
//	tail       a header, and for each fresh front: item, uint32 entry, a byte that is 1 for an erasure, checksum
//
// An item's versions are the label's index in a page, and a write's supersession in a tail.

import (
	"bytes"
	"cmp"
	"errors"
	"hash/crc32"
	"math"
	"math/bits"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

const (
	frontsFormat    checked.Format = "KFFRHOT\x01"
	frontTailFormat checked.Format = "KFFRTAI\x01"

	labelHashSize = len(epoch.LabelHash{})
	itemHeader    = labelHashSize + 3 // usually
	freshTrailer  = 5 + checked.Overhead
	pageFronts    = 4 // the most that pages have on average
)

// frontListing is what a manifest says of one shard of fronts.
type frontListing struct {
	number uint64
	node   int // whose keys start as the labels' hashes do
	levels int // from there down to the pages

	labels             int // in the hot file
	length, tailLength int64

	versionsNumber uint64 // that of the hot file which started the file of versions
	versionsLength int64  // that counts. It is zero if there is no such file
	complete       bool   // no earlier version lacks its record
}

// Code implements wire.Message.
func (l *frontListing) Code(c *wire.Codec) {
	wire.Uint(c, &l.number)
	wire.Uint(c, &l.node)
	wire.Uint(c, &l.levels)
	wire.Uint(c, &l.labels)
	wire.Uint(c, &l.length)
	wire.Uint(c, &l.tailLength)
	wire.Uint(c, &l.versionsNumber)
	wire.Uint(c, &l.versionsLength)
	c.Bool(&l.complete)
	c.Require(l.node > 0 && l.levels <= deepestPage-depthOf(l.node))
}

func (l *frontListing) salt() checked.Tag {
	fixed := le.AppendUint64(le.AppendUint64([]byte{byte(l.levels)}, l.number), uint64(l.node))
	return checked.Tag(crc32.Checksum(fixed, durable.Castagnoli))
}

func (l *frontListing) header(format checked.Format) []byte {
	return checked.Seal([]byte(format), 0, l.salt())
}

// versionsListing is the part of the listing that stays for as long as the file of versions does.
func (l *frontListing) versionsListing() *frontListing {
	return &frontListing{number: l.versionsNumber, node: l.node}
}

func (l *frontListing) files(p epoch.Partition) []string {
	names := []string{hotName(p, l.number), tailName(p, l.number)}
	if l.versionsLength > 0 {
		names = append(names, versionsName(p, l.versionsNumber))
	}
	return names
}

// labelNode is nodeOf for a label's hash.
func labelNode(hash epoch.LabelHash, depth int) int {
	var key kt.SearchKey
	copy(key[:], hash[:])
	return nodeOf(&key, depth)
}

type item struct {
	hash            epoch.LabelHash
	front, versions []byte
}

func appendItem(out []byte, it *item) []byte {
	return appendCounted(appendCounted(append(out, it.hash[:]...), it.front), it.versions)
}

// cutItem takes the first item from some bytes. It must run under checked.Catch.
func cutItem(b []byte) (it item, rest []byte) {
	it.hash = epoch.LabelHash(checked.Cut(b, 0, labelHashSize))
	it.front, rest = cutCounted(b[labelHashSize:])
	it.versions, rest = cutCounted(rest)
	return it, rest
}

// FrontSource shows add, in order of hash, the fronts of the labels whose hashes start as a node's keys do.
// Build asks for the nodes of one depth from left to right. The source must stop at an error from add, and return it.
type FrontSource func(node int, add func(hash epoch.LabelHash, front []byte) error) error

// ErrBadFront reports a front that is empty, or that does not belong where it was given.
var ErrBadFront = errors.New("a label's front is empty or out of place")

// addFronts adds the fewest shards that cover a node with about so many labels and bytes.
// They have no earlier versions if versions is nil.
func (b *builder) addFronts(node, labels int, length int64, source FrontSource, versions *versionSweep) error {
	levels := min(bits.Len(uint(max(labels-1, 0)/pageFronts)), deepestPage-depthOf(node))
	split := min(bits.Len64(uint64(length/b.config.shape.frontBytes)), levels)
	for i := range 1 << split {
		l := frontListing{number: b.nextFile, node: node<<split | i, levels: levels - split, tailLength: int64(headerSize)}
		b.nextFile++
		if err := createTail(b.disk, tailName(b.partition, l.number), l.header(frontTailFormat)); err != nil {
			return err
		}
		err := checked.Replace(b.disk, hotName(b.partition, l.number), func(out *checked.Writer) (err error) {
			out.Pace = b.config.Pace
			if versions == nil {
				defer func() { l.complete = l.labels == 0 }()
				return guard(func() error { return l.write(out, source, func(epoch.LabelHash) ([]byte, error) { return nil, nil }) })
			}
			if err = versions.open(b, &l); err != nil {
				return err
			}
			filled := guard(func() error { return l.write(out, source, versions.add) })
			l.versionsLength, err = versions.out.close()
			return errors.Join(filled, err)
		})
		if err != nil {
			return err
		}
		b.fronts = append(b.fronts, l)
	}
	return nil
}

// write writes the hot file, and completes the listing.
func (l *frontListing) write(out *checked.Writer, source FrontSource, indexOf func(epoch.LabelHash) ([]byte, error)) error {
	var page, offsets []byte
	var last epoch.LabelHash
	salt := l.salt()
	endPagesBefore := func(index int) {
		for ; len(offsets)/4 < index; page = page[:0] {
			page = checked.Seal(page, 0, pieceTag(salt, len(offsets)/4))
			offsets = le.AppendUint32(offsets, uint32(out.Offset()))
			stepping{out}.Add(page)
		}
	}
	out.Add(l.header(frontsFormat))
	err := source(l.node, func(hash epoch.LabelHash, front []byte) error {
		node := labelNode(hash, depthOf(l.node)+l.levels)
		if len(front) == 0 || node>>l.levels != l.node || l.labels > 0 && bytes.Compare(last[:], hash[:]) >= 0 {
			return ErrBadFront
		}
		endPagesBefore(node - l.node<<l.levels)
		index, err := indexOf(hash)
		page, last, l.labels = appendItem(page, &item{hash, front, index}), hash, l.labels+1
		return cmp.Or(err, out.Err())
	})
	endPagesBefore(1 << l.levels)
	out.Add(le.AppendUint32(offsets, uint32(out.Offset())))
	if l.length = out.Offset(); l.length > math.MaxUint32 {
		return cmp.Or(err, errTooLarge)
	}
	return err
}
