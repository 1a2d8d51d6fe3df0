package past

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"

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

// replay finds each slot's last whole record up to an entry, and returns how many bytes it has passed.
func replay(block []byte, entry uint32, last *[mostSlots]record) (passed int) {
	clear(last[:])
	for len(block)-passed > recordHeader {
		r, size := record(block[passed:]), recordHeader+hashSize
		if r.lone() {
			size += hashSize
		}
		if size > len(r) || r.entry() > entry {
			break
		}
		last[r.slot()], passed = r[:size], passed+size
	}
	return passed
}

// tiles is the history of every tile over some entries.
type tiles struct {
	file    host.File
	written atomic.Uint32 // blocks
	all     []tile        // by the number of its root
	views   viewCache
}

type tile struct {
	mu     sync.RWMutex
	blocks []block
	open   []byte // the block that is being filled, which may have grown too long
}

type block struct{ first, number uint32 }

func (p *Past) newTiles() (*tiles, error) {
	file, err := p.create()
	return &tiles{file: file, all: make([]tile, 2<<p.depths[tiers-1]), views: p.views}, err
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

// read returns the block of a tile that has an entry, in the memory of room.
func (t *tiles) read(room []byte, root int, entry uint32) ([]byte, error) {
	tile := &t.all[root]
	tile.mu.RLock()
	blocks, room := tile.blocks, room[:0]
	if len(tile.open) > 0 && record(tile.open).entry() <= entry {
		room, blocks = append(room, tile.open...), nil
	}
	tile.mu.RUnlock()
	after := sort.Search(len(blocks), func(i int) bool { return blocks[i].first > entry })
	if after == 0 {
		return room, nil
	}
	room = slices.Grow(room, blockSize)[:blockSize]
	return room, checked.Read(t.file, "a file of tiles", room, int64(blocks[after-1].number)*blockSize)
}

// tileWriter writes full blocks. One at a time may work on a tile.
type tileWriter struct {
	block [blockSize]byte
	next  []byte
	last  [mostSlots]record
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
		cut := replay(w.block[:], ^uint32(0), &w.last)
		written := block{record(open).entry(), t.written.Add(1) - 1}
		if _, err := t.file.WriteAt(w.block[:], int64(written.number)*blockSize); err != nil {
			return err
		}
		w.next = w.next[:0]
		for _, r := range w.last {
			if r != nil {
				w.next = append(le.AppendUint32(w.next, record(open[cut:]).entry()), r[4:]...)
			}
		}
		tile.mu.Lock()
		w.next = append(w.next, tile.open[cut:]...)
		tile.blocks, tile.open = append(tile.blocks, written), append(tile.open[:0], w.next...)
		tile.mu.Unlock()
	}
}

// tileView is one tile at one entry. Its nodes are numbered as an epoch.Top's are.
type tileView struct {
	root, height int
	hashes       [2 * mostSlots]kt.Hash
	population   [2 * mostSlots]uint8 // 2 stands for more too
	lone         []kt.Leaf            // by slot, if any has one leaf
}

// viewCache has views that are in demand, by the value of their root. Many searches pass through each of the
// upper tiles, above all at the distinguished entries that came after the table was built.
type viewCache []struct {
	view   atomic.Pointer[tileView]
	missed atomic.Uint64 // part of the value that was last wanted here in vain
}

func (c viewCache) bytes() (total int64) {
	for i := range c {
		if v := c[i].view.Load(); v != nil {
			total += int64(unsafe.Sizeof(*v)) + sliceBytes(v.lone)
		}
	}
	return total
}

// tileReader reads one tile at a time.
type tileReader struct {
	batch kt.PrefixBatch
	block []byte
	slots [mostSlots]record
	view  tileView
}

// find returns a tile at an entry, where its root must have a value. The view holds until the next call.
func (r *tileReader) find(t *tiles, root, height int, entry uint32, value kt.Hash) (*tileView, error) {
	name := le.Uint64(value[:])
	cached := &t.views[name%uint64(len(t.views))]
	if v := cached.view.Load(); v != nil && v.root == root && v.hashes[1] == value {
		return v, nil
	}
	if err := r.load(t, root, height, entry); err != nil {
		return nil, err
	}
	if r.view.hashes[1] != value {
		return nil, checked.Damaged("a tile does not add up to entry %d", entry)
	}
	if root < len(t.all)/2 && cached.missed.Swap(name) == name {
		kept := r.view
		kept.lone = append([]kt.Leaf(nil), kept.lone...)
		cached.view.Store(&kept)
	}
	return &r.view, nil
}

func (r *tileReader) load(t *tiles, root, height int, entry uint32) (err error) {
	if r.block, err = t.read(r.block, root, entry); err != nil {
		return err
	}
	replay(r.block, entry, &r.slots)
	v := &r.view
	v.root, v.height, v.lone = root, height, v.lone[:0]
	for slot, last := range r.slots[:1<<height] {
		switch node := 1<<height + slot; {
		case last == nil:
			v.hashes[node], v.population[node] = kt.Hash{}, 0
		case last.lone():
			v.lone = slices.Grow(v.lone[:0], mostSlots)[:mostSlots]
			v.lone[slot] = last.leaf()
			v.hashes[node], v.population[node] = v.lone[slot].Value(), 1
		default:
			v.hashes[node], v.population[node] = last.hash(), 2
		}
	}
	for node := 1<<height - 1; node > 0; node-- {
		left, right := &v.hashes[2*node], &v.hashes[2*node+1]
		if v.population[node] = min(v.population[2*node]+v.population[2*node+1], 2); v.population[node] == 2 {
			r.batch.Parent(height+1-bits.Len(uint(node)), &v.hashes[node], left, right)
		} else {
			v.hashes[node] = cmp.Or(*left, *right)
		}
	}
	r.batch.Run()
	return nil
}

// descend takes the search for a key through the tile. Unless it ends there, descend returns the value of its slot.
func (v *tileView) descend(key *kt.SearchKey, path *kt.Path) (slot kt.Hash, ended bool) {
	node, slots := 1, 1<<v.height
	for v.population[node] == 2 && node < slots {
		node += node + key.Bit(len(path.Siblings))
		path.Siblings = append(path.Siblings, v.hashes[node^1])
	}
	if v.population[node] == 1 {
		for node < slots {
			node = 2*node + int(v.population[2*node+1])
		}
		path.Leaf, path.HasLeaf = v.lone[node-slots], true
	}
	return v.hashes[node], v.population[node] < 2
}
