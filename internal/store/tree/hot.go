package tree

// A hot file is one shard as of one size. Numbers are little-endian, and every part starts at a multiple of four.
//
//	header   format, checksum
//	pages    each: head, checksum, and eight buckets that each have leaves and a checksum
//	nodes    each: values, checksum. These are the pages and all nodes above them, by ordinal
//	tiles    only in a shard with history: see tiles.go
//	offsets  a uint32 for the start of each of those pieces, and one for the end of the last
//
//	head     8 uint32: the page's leaves up to the end of each bucket; 8 uint16: its values likewise; the values
//	leaf     key, commitment, uint32 entry that added it
//	value    hash, uint32 entry from which it holds, uint32 that is 1 if the node has several leaves and else 0
//
// Each checksum is seeded with the file's identity and the piece's number. So the offsets need none: a wrong
// one leads to a piece whose checksum fails.

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"unsafe"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

const (
	hotFormat  checked.Format = "KFTRHOT\x01"
	headerSize                = len(hotFormat) + checked.Overhead

	bucketLevels = 3 // from a page down to its buckets
	pageBuckets  = 1 << bucketLevels
	countsSize   = (4 + 2) * pageBuckets
	leafSize     = 68
	valueSize    = 40

	// A group is 16 pages' nodes and the 15 above them. Those lie together, so a path reads the disk once for them.
	groupLevels = 4
	groupNodes  = 2<<groupLevels - 1

	// deepestPage keeps every node's number within an int, however the keys cluster.
	deepestPage = 48
)

var le = binary.LittleEndian

// Leaves and values are read in place, so their types must have the file's layout. TestFormat pins the rest of it.
var (
	_ [leafSize]byte  = [unsafe.Sizeof(stamped.Leaf{})]byte{}
	_ [valueSize]byte = [unsafe.Sizeof(stamped.Change{})]byte{}
)

// inPlace returns the leaves or values that some bytes encode, on a little-endian processor.
func inPlace[T stamped.Leaf | stamped.Change](b []byte) []T {
	count := len(b) / int(unsafe.Sizeof(*new(T)))
	if count == 0 {
		return nil
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&b[0])), count)
}

func appendLeaf(out []byte, l *stamped.Leaf) []byte {
	return le.AppendUint32(append(append(out, l.Key[:]...), l.Commitment[:]...), l.Added)
}

func appendValues(out []byte, values series) []byte {
	for i := range values {
		out = le.AppendUint32(append(out, values[i].Hash[:]...), values[i].Entry)
		out = append(out, byteOf(values[i].Many), 0, 0, 0)
	}
	return out
}

func byteOf(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// identity is what is known of a hot file before it is written.
type identity struct {
	number  uint64  // in its name, and never used twice in a partition's manifests
	node    int     // the shard's root, in the whole tree
	levels  int     // from there down to the pages
	entries horizon // that it has values for. It has the leaves of the last

	history    bool
	coldNumber uint64 // that of the hot file which started the cold file
}

// Code implements wire.Message.
func (id *identity) Code(c *wire.Codec) {
	wire.Uint(c, &id.number)
	wire.Uint(c, &id.node)
	wire.Uint(c, &id.levels)
	id.entries.code(c)
	c.Bool(&id.history)
	wire.Uint(c, &id.coldNumber)
	c.Require(id.node > 0 && id.levels <= usualShape.shardLevels && id.pageDepth() <= deepestPage)
}

// salt seeds the checksums of the hot file and of its tail.
func (id *identity) salt() checked.Tag {
	return checked.Tag(crc32.Checksum(wire.Append(nil, id), durable.Castagnoli))
}

func (id *identity) header(format checked.Format) []byte {
	return checked.Seal([]byte(format), 0, id.salt())
}

func (id *identity) depth() int     { return depthOf(id.node) }
func (id *identity) pageDepth() int { return id.depth() + id.levels }
func (id *identity) pages() int     { return 1 << id.levels }

// place returns the indexes of a key's page, and of its bucket there.
func (id *identity) place(key *kt.SearchKey) (page, bucket int) {
	node := nodeOf(key, id.pageDepth()+bucketLevels)
	return node >> bucketLevels & (id.pages() - 1), node % pageBuckets
}

// groupDepth returns the depth, in the shard, of the groups' roots.
func (id *identity) groupDepth() int { return max(id.levels-groupLevels, 0) }

// ordinal returns the place of one of the shard's nodes: first those above the groups, and then group by group.
func (id *identity) ordinal(node int) int {
	groups, below := 1<<id.groupDepth(), depthOf(node)-id.groupDepth()
	if below < 0 {
		return node - 1
	}
	return groups - 1 + (node>>below-groups)*groupNodes + within(node, below) - 1
}

// nodesInOrder returns the shard's nodes by ordinal.
func (id *identity) nodesInOrder() []int {
	inOrder := make([]int, 2*id.pages()-1)
	for i := range inOrder {
		inOrder[id.ordinal(i+1)] = i + 1
	}
	return inOrder
}

// pieceTag returns the tag of a page's head or a node's values. Those of a page's buckets follow it.
func pieceTag(salt checked.Tag, piece int) checked.Tag {
	return salt + checked.Tag(1+piece*(1+pageBuckets))
}

// hot is an open hot file. Its methods must run under checked.Catch.
type hot struct {
	identity
	mapped  []byte
	offsets []byte
	seed    checked.Tag // the salt
	leaves  int
	file    host.File
}

func (h *hot) open(disk host.Disk, name string, listed *listing) (err error) {
	if binary.NativeEndian.Uint16([]byte{1, 0}) != 1 {
		return errors.New("the tree's files need a little-endian processor")
	}
	h.identity, h.leaves, h.seed = listed.identity, listed.leaves, listed.salt()
	if h.file, h.mapped, err = mapListed(disk, name, listed.header(hotFormat), listed.length); err != nil {
		return err
	}
	h.offsets, err = readOffsets(h.file, name, listed.length, h.offsetsSize())
	return err
}

// readOffsets copies the end of a file to the heap, so that finding a piece never waits for the disk.
func readOffsets(file host.File, name string, length int64, size int) ([]byte, error) {
	if int64(size) > length {
		return nil, checked.Damaged("%s has no room for its offsets", name)
	}
	offsets := make([]byte, size)
	return offsets, checked.Read(file, name, offsets, length-int64(size))
}

func (id *identity) offsetsSize() int { return 4 * (3*id.pages() + 2*id.tiles()) }

// pieces returns some neighbouring pages or nodes, unverified. The nodes' numbers follow the pages'.
func (h *hot) pieces(first, count int) []byte { return cutPieces(h.mapped, h.offsets, first, count) }

// unfetched is pieces for a caller that does not read them.
func (h *hot) unfetched(first, count int) []byte {
	return locatePieces(h.mapped, h.offsets, first, count)
}

func cutPieces(file, offsets []byte, first, count int) []byte {
	return host.Resident(locatePieces(file, offsets, first, count))
}

// locatePieces is cutPieces for a caller that does not read the pieces.
func locatePieces(file, offsets []byte, first, count int) []byte {
	return checked.Cut(file, offsetOf(offsets, first), offsetOf(offsets, first+count))
}

func offsetOf(offsets []byte, piece int) int {
	return int(le.Uint32(offsets[4*piece:]))
}

// afterPages returns all the pieces that are not pages, unverified.
func (h *hot) afterPages() []byte {
	return h.unfetched(h.pages(), 2*h.pages()-1+2*h.tiles())
}

// verified returns such a piece without its checksum.
func (h *hot) verified(piece int) []byte {
	return checked.Open(h.pieces(piece, 1), pieceTag(h.seed, piece))
}

// stored returns the values that the file has for a page, or for a node above the pages.
func (h *hot) stored(ordinal int) series {
	return inPlace[stamped.Change](h.verified(h.pages() + ordinal))
}

// touched is stored for values that have just been touched. It saves making sure of them again.
func (h *hot) touched(ordinal int) series {
	piece := h.pages() + ordinal
	return inPlace[stamped.Change](checked.Open(h.unfetched(piece, 1), pieceTag(h.seed, piece)))
}

// storedPage is a page of a hot file.
type storedPage struct {
	head    []byte // verified
	buckets []byte
	tag     checked.Tag
}

func (h *hot) page(index int) storedPage {
	p := h.splitPage(index, h.pieces(index, 1))
	p.head = checked.Open(p.head, p.tag)
	return p
}

// splitPage verifies nothing of a page's piece, so the head still ends in its checksum. It reads only the counts.
func (h *hot) splitPage(index int, piece []byte) storedPage {
	values := int(le.Uint16(checked.Cut(piece, countsSize-2, countsSize)))
	head := checked.Cut(piece, 0, countsSize+values*valueSize+checked.Overhead)
	return storedPage{head, piece[len(head):], pieceTag(h.seed, index)}
}

func (p *storedPage) values(bucket int) series {
	ends, from := p.head[4*pageBuckets:], 0
	if bucket > 0 {
		from = int(le.Uint16(ends[2*bucket-2:]))
	}
	return inPlace[stamped.Change](checked.Cut(p.head[countsSize:], from*valueSize, int(le.Uint16(ends[2*bucket:]))*valueSize))
}

// bucket returns a bucket's bytes, unverified.
func (p *storedPage) bucket(bucket int) []byte {
	from, to := 0, int(le.Uint32(p.head[4*bucket:]))
	if bucket > 0 {
		from = int(le.Uint32(p.head[4*bucket-4:]))
	}
	return checked.Cut(p.buckets, from*leafSize+bucket*checked.Overhead, to*leafSize+(bucket+1)*checked.Overhead)
}

// verifiedBucket returns a bucket's bytes without their checksum.
func (p *storedPage) verifiedBucket(bucket int) []byte {
	return checked.Open(p.bucket(bucket), p.tag+1+checked.Tag(bucket))
}

func (p *storedPage) leaves(bucket int) []stamped.Leaf {
	return inPlace[stamped.Leaf](p.verifiedBucket(bucket))
}
