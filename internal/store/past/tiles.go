package past

import (
	"encoding/binary"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// A tile is a subtree a few levels high, and its slots are the nodes of its lowest level. Each slot is the root of
// a tile in the next tier. A tile's history is the changes of its slots, in order of entry, cut into blocks that each
// start with every slot's value. So one read gives the slots at any entry, and the nodes above are hashed from
// them. That also checks them, up to the root in the log.
const (
	tiers = 3
	// shardTileHeight is that of the last tier, whose roots are the shards'. No tile is higher.
	shardTileHeight = 6
	mostSlots       = 1 << shardTileHeight
	blockSize       = 8 << 10
)

// A record is an entry, a slot, and the slot's hash. A slot with one leaf is marked, and has the leaf in place of the hash.
const (
	recordHeader = 5
	loneMark     = 0x80
	hashSize     = len(kt.Hash{})
)

var le = binary.LittleEndian

type record []byte

func (r record) entry() uint32 { return le.Uint32(r) }
func (r record) slot() int     { return int(r[4]) % mostSlots }
func (r record) lone() bool    { return r[4]&loneMark != 0 }
func (r record) hash() kt.Hash { return kt.Hash(r[recordHeader:]) }
func (r record) leaf() kt.Leaf {
	return kt.Leaf{Key: kt.SearchKey(r[recordHeader:]), Commitment: kt.Hash(r[recordHeader+hashSize:])}
}

func (r record) size() int {
	if r.lone() {
		return recordHeader + 2*hashSize
	}
	return recordHeader + hashSize
}

// lastRecords has one more than the offset in a block of each slot's last record, or zero.
type lastRecords [mostSlots]uint32

// replay finds each slot's last whole record up to an entry, and returns how many bytes it has passed.
func (l *lastRecords) replay(block []byte, entry uint32) (passed int) {
	clear(l[:])
	for len(block)-passed > recordHeader {
		r := record(block[passed:])
		if r.size() > len(r) || r.entry() > entry {
			break
		}
		l[r.slot()], passed = uint32(passed+1), passed+r.size()
	}
	return passed
}

func (l *lastRecords) of(block []byte, slot int) record {
	if l[slot] == 0 {
		return nil
	}
	return block[l[slot]-1:]
}

// tiles is the history of every tile over some entries.
type tiles struct {
	file    host.File
	mapped  []byte        // once they are complete, and only to prefetch
	written atomic.Uint32 // blocks
	all     []tile        // by the number of its root
	cache   *viewCache
}

type tile struct {
	mu     sync.RWMutex
	blocks []block
	open   []byte // the block that is being filled, which may have grown too long
}

type block struct{ first, number uint32 }

func (p *Past) newTiles() (*tiles, error) {
	file, err := p.create()
	return &tiles{file: file, all: make([]tile, 2<<p.depths[tiers-1]), cache: p.views}, err
}

func (t *tiles) bytes() int64 {
	total := sliceBytes(t.all)
	for i := range t.all {
		tile := &t.all[i]
		tile.mu.RLock()
		total += sliceBytes(tile.blocks) + sliceBytes(tile.open)
		tile.mu.RUnlock()
	}
	return total
}

// add records a change, which is of no earlier entry than the last, and reports whether a block is full.
func (t *tile) add(entry uint32, slot int, value *epoch.Root) (full bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open = le.AppendUint32(t.open, entry)
	if value.Population == 1 {
		t.open = append(append(append(t.open, byte(slot)|loneMark), value.Lone.Key[:]...), value.Lone.Commitment[:]...)
	} else {
		t.open = append(append(t.open, byte(slot)), value.Hash[:]...)
	}
	return len(t.open) > blockSize
}

// blockOf returns the block that has an entry, unless the open one does, or none.
func (t *tile) blockOf(entry uint32) (number uint32, written bool) {
	after := sort.Search(len(t.blocks), func(i int) bool { return t.blocks[i].first > entry })
	if after == 0 || len(t.open) > 0 && record(t.open).entry() <= entry {
		return 0, false
	}
	return t.blocks[after-1].number, true
}

// prefetch starts reading the block of a tile that has an entry. The tiles must be complete.
func (t *tiles) prefetch(root int, entry uint32) {
	if number, written := t.all[root].blockOf(entry); written {
		host.Prefetch(t.mapped[int(number)*blockSize:][:blockSize])
	}
}

// blockReader has the block that it last read.
type blockReader struct {
	bytes  []byte
	from   *tiles // nil unless the block is in their file
	number uint32
}

// read returns the block of a tile that has an entry. It holds until the next call.
func (r *blockReader) read(t *tiles, root int, entry uint32) ([]byte, error) {
	number, written := r.locate(&t.all[root], entry)
	if written && (r.from != t || r.number != number) {
		r.bytes, r.from = slices.Grow(r.bytes[:0], blockSize)[:blockSize], nil
		if err := checked.Read(t.file, "a file of tiles", r.bytes, int64(number)*blockSize); err != nil {
			return nil, err
		}
		r.from, r.number = t, number
	}
	return r.bytes, nil
}

// locate returns the number of the block that has an entry, or copies the block if it is not yet written.
func (r *blockReader) locate(tile *tile, entry uint32) (number uint32, written bool) {
	tile.mu.RLock()
	defer tile.mu.RUnlock()
	if number, written = tile.blockOf(entry); !written {
		r.bytes, r.from = append(r.bytes[:0], tile.open...), nil
	}
	return number, written
}

// tileWriter writes full blocks. One at a time may work on a tile.
type tileWriter struct {
	block [blockSize]byte
	next  []byte
	last  lastRecords
}

func (w *tileWriter) flushAll(t *tiles) (err error) {
	for root := 0; root < len(t.all) && err == nil; root++ {
		err = w.flush(t, &t.all[root])
	}
	return err
}

func (w *tileWriter) flush(t *tiles, tile *tile) error {
	for {
		tile.mu.RLock()
		open := tile.open // to which others only append
		tile.mu.RUnlock()
		if len(open) <= blockSize {
			return nil
		}
		// The record that is cut short is left out here, as it will be by readers.
		copy(w.block[:], open)
		cut := w.last.replay(w.block[:], ^uint32(0))
		written := block{record(open).entry(), t.written.Add(1) - 1}
		if _, err := t.file.WriteAt(w.block[:], int64(written.number)*blockSize); err != nil {
			return err
		}
		w.next = w.next[:0]
		for slot := range mostSlots {
			if r := w.last.of(w.block[:], slot); r != nil {
				w.next = append(le.AppendUint32(w.next, record(open[cut:]).entry()), r[4:r.size()]...)
			}
		}
		tile.mu.Lock()
		w.next = append(w.next, tile.open[cut:]...)
		tile.blocks, tile.open = append(tile.blocks, written), append(tile.open[:0], w.next...)
		tile.mu.Unlock()
	}
}
