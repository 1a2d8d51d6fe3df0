package past

import (
	"cmp"
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// tileView is one tile at one entry. Its nodes are numbered as an epoch.Top's are.
type tileView struct {
	height     int
	lone       []kt.Leaf            // by slot, if any has one leaf
	population [2 * mostSlots]uint8 // 2 stands for more too
	hashes     [2 * mostSlots]kt.Hash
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

// viewCache has the views that are in demand. After a move, those are the upper tiles of all its entries,
// and every tile of the distinguished entries that came after the table was built.
type viewCache struct {
	views *lru.Cache[viewName, *tileView]
	// missed has marks of those that were lately wanted in vain. Only one that is wanted again meanwhile is kept.
	missed []atomic.Uint32
	room   atomic.Int64 // for views
}

type viewName struct {
	root  int
	value kt.Hash
}

const (
	// A cache has room for as many views as there are shards. While the tree has memory to spare, it
	// takes up to one part in spareParts of that, and mostViews for each shard.
	mostViews, spareParts = 32, 16
	viewBytes             = int64(unsafe.Sizeof(tileView{}))
)

func newViewCache(shards int) *viewCache {
	c := &viewCache{missed: make([]atomic.Uint32, shards*mostViews)}
	c.views, _ = lru.New[viewName, *tileView](shards) // only a size of zero fails
	c.room.Store(int64(shards))
	return c
}

// fit gives the cache its part of the spare memory, and returns what it may take beside that.
func (c *viewCache) fit(spare int64) (bytes int64) {
	shards := int64(len(c.missed) / mostViews)
	c.room.Store(min(shards+max(spare, 0)/spareParts/viewBytes, shards*mostViews))
	c.views.Resize(int(c.room.Load()))
	return sliceBytes(c.missed) + min(int64(c.views.Len()), shards)*viewBytes
}

func (c *viewCache) offer(name viewName, view *tileView) {
	index, mark := (le.Uint64(name.value[:])+uint64(name.root))%uint64(c.room.Load()), le.Uint32(name.value[8:])
	if c.missed[index].Swap(mark) == mark {
		kept := *view
		kept.lone = append([]kt.Leaf(nil), kept.lone...)
		c.views.Add(name, &kept)
	}
}

// tileReader reads one tier's tiles, one at a time. It keeps the last, since a key's next entry is often
// in the same block, with most of the same nodes.
type tileReader struct {
	batch kt.PrefixBatch
	block blockReader
	slots lastRecords
	view  tileView
}

// find returns a tile at an entry, where its root must have a value. The view holds until the next call.
func (r *tileReader) find(t *tiles, name viewName, height int, entry uint32) (*tileView, error) {
	if view, found := t.cache.views.Peek(name); found { // to be read again costs one in demand less than to be moved up at each use
		return view, nil
	}
	block, err := r.block.read(t, name.root, entry)
	if err != nil {
		return nil, err
	}
	r.slots.replay(block, entry)
	r.update(block, height)
	if r.view.hashes[1] != name.value {
		return nil, checked.Damaged("a tile does not add up to entry %d", entry)
	}
	t.cache.offer(name, &r.view)
	return &r.view, nil
}

// update gives the view the slots that have been replayed, and hashes the nodes above those that differ.
func (r *tileReader) update(block []byte, height int) {
	v, slots := &r.view, 1<<height
	if v.height != height {
		*v = tileView{height: height}
	}
	var changed [2 * mostSlots]bool
	lone := v.lone[:0]
	for slot := range slots {
		hash, population, node := kt.Hash{}, uint8(0), slots+slot
		switch last := r.slots.of(block, slot); {
		case last == nil:
		case last.lone():
			lone = slices.Grow(lone[:0], mostSlots)[:mostSlots]
			lone[slot] = last.leaf()
			hash, population = lone[slot].Value(), 1
		default:
			hash, population = last.hash(), 2
		}
		changed[node] = v.hashes[node] != hash || v.population[node] != population
		v.hashes[node], v.population[node] = hash, population
	}
	v.lone = lone
	for node := slots - 1; node > 0; node-- {
		if changed[node] = changed[2*node] || changed[2*node+1]; !changed[node] {
			continue
		}
		left, right := &v.hashes[2*node], &v.hashes[2*node+1]
		if v.population[node] = min(v.population[2*node]+v.population[2*node+1], 2); v.population[node] == 2 {
			r.batch.Parent(height+1-bits.Len(uint(node)), &v.hashes[node], left, right)
		} else {
			v.hashes[node] = cmp.Or(*left, *right)
		}
	}
	r.batch.Run()
}
