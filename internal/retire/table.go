package retire

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sort"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/receipt"
	"keyferry.example/keyferry/kt/tile"
)

// table is a file in the format of a cohort's evidence, which never changes once written.
// Memory holds one key and one hash for every tile.Width rows, so that finding a device takes
// one read, and so does proving its row.
type table struct {
	file  host.File
	width int
	rows  uint32
	root  kt.Hash

	firsts []receipt.DeviceKey      // of each page of tile.Width rows
	upper  map[tile.Place][]kt.Hash // the tiles above the leaves
	filter filter                   // only in a roster
}

// writeTable writes and syncs the rows that fill passes to put.
func writeTable(disk host.Disk, name string, fill func(put func(row []byte) error) error) error {
	file, err := disk.Create(name)
	if err != nil {
		return err
	}
	defer file.Close()
	out := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), bufferSize)
	put := func(row []byte) error {
		_, err := out.Write(row)
		return err
	}
	return cmp.Or(put([]byte(receipt.CohortMagic)), fill(put), out.Flush(), file.Sync())
}

// openTable reads a whole table. Its caller should compare the root with one that it trusts.
func openTable(disk host.Disk, name string, width int) (*table, error) {
	file, count, err := openRecords(disk, name, receipt.CohortMagic, width)
	if err != nil {
		return nil, err
	}
	t := &table{file: file, width: width, rows: uint32(count), upper: make(map[tile.Place][]kt.Hash)}
	if count > receipt.MaxDevices {
		err = fmt.Errorf("a cohort has at most %d devices", uint32(receipt.MaxDevices))
	} else {
		err = t.index()
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return t, nil
}

// openRecords opens a file of records after a magic string, and counts the whole ones.
func openRecords(disk host.Disk, name, magic string, width int) (host.File, int64, error) {
	file, err := disk.Open(name)
	if err != nil {
		return nil, 0, err
	}
	file = checkedFile{file, name}
	found := make([]byte, len(magic))
	size, err := file.Size()
	if err == nil && size >= int64(len(magic)) {
		_, err = file.ReadAt(found, 0)
	}
	if err == nil && string(found) != magic {
		err = damaged(name)
	}
	if err != nil {
		file.Close()
		return nil, 0, err
	}
	return file, (size - int64(len(magic))) / int64(width), nil
}

func (t *table) index() error {
	tree := tile.Builder{Emit: func(p tile.Place, hashes []kt.Hash) {
		if p.Level > 0 {
			t.upper[p] = hashes
		}
	}}
	if t.width == receipt.KeyRow {
		t.filter = newFilter(t.rows)
	}
	seen := 0
	err := t.scan().each(func(row []byte) error {
		if seen%tile.Width == 0 {
			t.firsts = append(t.firsts, receipt.DeviceKey(row))
		}
		if t.filter != nil {
			t.filter.add((*receipt.DeviceKey)(row))
		}
		seen++
		tree.Append(receipt.Leaf(row))
		return nil
	})
	t.root = tree.Finish()
	return err
}

func (t *table) offset(row uint32) int64 {
	return int64(len(receipt.CohortMagic)) + int64(row)*int64(t.width)
}

func (t *table) scan() *records { return newRecords(t.file, t.offset(0), int64(t.rows), t.width) }

// read returns at most limit rows, starting with first.
func (t *table) read(first, limit uint32) ([]byte, error) {
	if first >= t.rows {
		return nil, nil
	}
	rows := make([]byte, int(min(limit, t.rows-first))*t.width)
	_, err := t.file.ReadAt(rows, t.offset(first))
	return rows, err
}

// find returns the index of a device's row.
func (t *table) find(key receipt.DeviceKey) (index uint32, found bool, err error) {
	if t.filter != nil && !t.filter.mayHave(&key) {
		return 0, false, nil
	}
	after := sort.Search(len(t.firsts), func(i int) bool { return bytes.Compare(t.firsts[i][:], key[:]) > 0 })
	first := uint32(max(after-1, 0)) * tile.Width
	page, err := t.read(first, tile.Width)
	i, found := sort.Find(len(page)/t.width, func(i int) int { return bytes.Compare(key[:], page[i*t.width:][:len(key)]) })
	return first + uint32(i), found && err == nil, err
}

// prove returns the proof that a row is under the table's root.
func (t *table) prove(index uint32) ([]byte, error) {
	tree := tile.NewReader(kt.Size(t.rows), t.tile)
	proof := kt.ProveLog(nil, tree, 0, kt.Size(t.rows), []kt.Position{kt.Position(index)})
	return proof, tree.Err()
}

func (t *table) tile(p tile.Place) (hashes []kt.Hash, err error) {
	if p.Level > 0 {
		return t.upper[p], nil
	}
	page, err := t.read(uint32(p.Index*tile.Width), tile.Width)
	for row := range slices.Chunk(page, t.width) {
		hashes = append(hashes, receipt.Leaf(row))
	}
	return hashes, err
}

// filter is a Bloom filter of a roster's keys. A statement names no cohort, so without it each
// would cost a read of every roster. A key's bits share one word, so a test is one access to memory.
//
// Keys are points of a curve, whose bytes serve as their own hash. A key that is made to collide
// costs only the read that the filter would have saved.
type filter []uint64

// keysPerWord gives each key 16 bits, with which about one absent key in 250 passes.
const keysPerWord = 4

func newFilter(keys uint32) filter { return make(filter, keys/keysPerWord+1) }

func (f filter) place(key *receipt.DeviceKey) (word, bits uint64) {
	for _, b := range key[16:22] {
		bits |= 1 << (b % 64)
	}
	// The key's first bytes choose the word, so a sorted roster fills the filter from front to back.
	return uint64(binary.BigEndian.Uint32(key[:])) * uint64(len(f)) >> 32, bits
}

func (f filter) add(key *receipt.DeviceKey) {
	word, bits := f.place(key)
	f[word] |= bits
}

func (f filter) mayHave(key *receipt.DeviceKey) bool {
	word, bits := f.place(key)
	return f[word]&bits == bits
}
