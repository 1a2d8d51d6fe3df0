// Package trail caches trails. A trail is one search key's path through the prefix tree below the top, at the entries
// that searches read. A server that has the top and the trails of a label's ladder proves that label without its peers.
//
// No answer depends on the cache being up to date. A state of a trail is used at an entry only if it has been hashed up to
// the very node that the top has there. So a missed epoch, a fetch that races an epoch or a wrong hash from a peer
// costs a miss, and nothing else. A trail holds search keys and commitments, and no label, value or opening.
package trail

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// Cache holds trails within a budget. It is safe for concurrent use.
type Cache struct {
	shards []shard // by the first bits of a key
	bits   int
	most   int64        // the first budget
	limit  atomic.Int64 // of each shard's bytes

	bytes, trails              atomic.Int64
	hits, misses               atomic.Uint64
	patched, outdated, evicted atomic.Uint64
}

// usualShard is the least size of a full shard, and half of the greatest. It is small enough to be packed under its lock in about 30 µs.
const usualShard = 128 << 10

// New returns an empty cache, whose budget is the most that it will be given. It takes memory only as it fills.
func New(budget int64) *Cache {
	c := &Cache{most: budget, bits: bits.Len64(uint64(budget / (2 * usualShard)))}
	c.shards = make([]shard, 1<<c.bits)
	c.limit.Store(budget >> c.bits)
	return c
}

// SetBudget changes the bytes that the cache may take, and evicts whatever no longer fits.
func (c *Cache) SetBudget(budget int64) {
	limit := min(max(budget, 0), c.most) >> c.bits
	if c.limit.Swap(limit) <= limit {
		return
	}
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		if s.bytes() > int(limit) {
			c.pack(s, 0)
		}
		s.mu.Unlock()
	}
}

// Stats describes a cache. The counts are since it was made.
type Stats struct {
	Budget, Bytes, Trails int64
	// Hits and Misses count the keys that were read.
	Hits, Misses uint64
	// Patched and Outdated count the trails under a changed node that the feed could bring up to date, and could not.
	Patched, Outdated, Evicted uint64
}

// Stats returns the cache's figures.
func (c *Cache) Stats() Stats {
	return Stats{
		c.limit.Load() << c.bits, c.bytes.Load(), c.trails.Load(),
		c.hits.Load(), c.misses.Load(), c.patched.Load(), c.outdated.Load(), c.evicted.Load(),
	}
}

// shard has the trails of a range of keys, in two arrays that hold no pointers.
type shard struct {
	mu      sync.Mutex
	slots   []slot // in order of start
	records []byte // a record that moves leaves its bytes behind, until the shard is packed
	hand    uint64 // the clock evicts from this start on
}

type slot struct {
	start uint64
	at    uint16 // in grains
	size  uint16
	spare uint8 // grains after the record, into which it may grow
	usage
}

type usage struct {
	flags uint8
	idle  uint8 // patches since the last read
}

// The flags of a slot.
const (
	// uses rises with each read, and falls each time that the clock passes.
	uses = 3
	// wanted marks a trail that has been asked for since it was last fetched ahead.
	wanted = 4
	// outdated marks a trail whose last state no longer holds, so that patches are of no use.
	outdated = 8
)

const (
	slotSize = int(unsafe.Sizeof(slot{}))
	grain    = 8
	// patchRoom is left after a record, so that it does not move at each patch.
	patchRoom = 2 * (headerSize + hashSize)
	// mostRecord is several times the longest trail of honest use.
	mostRecord = 16 << 10
)

func (s *shard) bytes() int { return cap(s.records) + cap(s.slots)*slotSize }

func (s *shard) record(t *slot) []byte { return s.records[int(t.at)*grain:][:t.size] }

func (t *slot) room() int { return int(t.size) + int(t.spare)*grain }

func (u *usage) read() { u.flags, u.idle = u.flags&^uses|min(u.flags&uses+1, uses)|wanted, 0 }

func (c *Cache) shardOf(start uint64) *shard { return &c.shards[start>>(64-c.bits)] }

// guess returns about where a key belongs among some slots. Keys are random, so it is seldom ten slots off.
func (c *Cache) guess(start uint64, slots int) int {
	i, _ := bits.Mul64(start<<c.bits, uint64(slots))
	return int(i)
}

// find returns the index of a key's slot in its shard, or where that belongs.
func (c *Cache) find(s *shard, start uint64) (i int, found bool) {
	i = c.guess(start, len(s.slots))
	for i > 0 && s.slots[i-1].start >= start {
		i--
	}
	for i < len(s.slots) && s.slots[i].start < start {
		i++
	}
	return i, i < len(s.slots) && s.slots[i].start == start
}

// store replaces a key's record with one that is outside the shard. It may move or evict the shard's other trails.
// It keeps nothing if the record cannot fit.
func (c *Cache) store(s *shard, start uint64, record []byte, u usage) {
	i, found := c.find(s, start)
	if found && len(record) <= s.slots[i].room() {
		t := &s.slots[i]
		copy(s.records[int(t.at)*grain:], record)
		t.size, t.spare, t.usage = uint16(len(record)), uint8(min(t.room()-len(record), 255*grain)/grain), u
		return
	}
	if found {
		s.slots = slices.Delete(s.slots, i, i+1)
		c.trails.Add(-1)
	}
	room := len(record) + patchRoom
	fits := func() bool { return len(s.records)+room <= cap(s.records) && len(s.slots) < cap(s.slots) }
	if len(record) > mostRecord || int64(2*room) > c.limit.Load() {
		return
	}
	if !fits() {
		if c.pack(s, room); !fits() {
			return
		}
		i, _ = c.find(s, start)
	}
	s.slots = slices.Insert(s.slots, i, slot{start, uint16(len(s.records) / grain), uint16(len(record)), patchRoom / grain, u})
	s.records = append(s.records, record...)[:len(s.records)+room]
	c.trails.Add(1)
}

var packings = sync.Pool{New: func() any { return new([]byte) }}

// pack closes the gaps between a shard's records, and makes room for a further one of some size. A shard that is
// short of room grows if the budget allows, and otherwise evicts until an eighth of it is free.
func (c *Cache) pack(s *shard, room int) {
	limit, before := int(c.limit.Load()), s.bytes()
	live := room + slotSize
	for i := range s.slots {
		live += int(s.slots[i].size) + patchRoom + slotSize
	}
	defer func() { c.bytes.Add(int64(s.bytes() - before)) }()
	if live -= c.evict(s, live-limit*7/8); len(s.slots) == 0 && room == 0 {
		s.slots, s.records = nil, nil
		return
	}
	packed := packings.Get().(*[]byte)
	defer packings.Put(packed)
	*packed = slices.Grow((*packed)[:0], live)
	for i := range s.slots {
		t := &s.slots[i]
		at := len(*packed)
		*packed = append(*packed, s.record(t)...)[:at+int(t.size)+patchRoom]
		t.at, t.spare = uint16(at/grain), patchRoom/grain
	}
	// The slots get a quarter more than they would need if the shard filled with trails like these.
	size := min(max(before, live*3/2), limit)
	if slots := (len(s.slots) + 1) * size / live; slots > cap(s.slots) || 2*slots < cap(s.slots) {
		s.slots = append(make([]slot, 0, max(slots*5/4, len(s.slots))), s.slots...)
	}
	if size = max(size-cap(s.slots)*slotSize, len(*packed)); size < cap(s.records) || size > cap(s.records)+cap(s.records)/16 {
		s.records = make([]byte, 0, size)
	}
	s.records = append(s.records[:0], *packed...)
}

// evict turns the clock until it has freed some bytes or emptied the shard, and returns how many it freed.
func (c *Cache) evict(s *shard, bytes int) (freed int) {
	if bytes <= 0 {
		return 0
	}
	i, _ := c.find(s, s.hand)
	gone := 0
	for ; freed < bytes && gone < len(s.slots); i++ {
		i %= len(s.slots)
		switch t := &s.slots[i]; {
		case t.size == 0:
		case t.flags&uses > 0:
			t.flags--
		default:
			freed, gone, s.hand = freed+int(t.size)+patchRoom+slotSize, gone+1, t.start
			t.size = 0
		}
	}
	s.slots = slices.DeleteFunc(s.slots, func(t slot) bool { return t.size == 0 })
	c.trails.Add(int64(-gone))
	c.evicted.Add(uint64(gone))
	return freed
}
