package cell

import (
	"encoding/binary"
	"sync"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// bottomCache remembers peers' answers, which never go out of date since an entry's tree is fixed.
// A lookup proves a label's existing versions in a distinguished entry, which is the same for
// days, and its missing ones in the whole frontier, of which only the last few entries change.
// So a search that is not known in full is usually known up to some entry.
type bottomCache [16]bottomRing

// bottomRing writes each record over the oldest, and holds no pointers for the collector to follow.
type bottomRing struct {
	mu      sync.Mutex
	size    uint64
	bytes   []byte   // made on first use, which a whole copy never has
	slots   []uint64 // where a record starts, counted like end
	end     uint64   // counts every byte that was written or skipped
	scratch []byte
}

const longestRecord = 8 * usualBottom

func newBottomCache(budget int64) *bottomCache {
	b := new(bottomCache)
	for i := range b {
		b[i].size = uint64(max(budget/int64(len(b)), longestRecord))
	}
	return b
}

// lock needs no hash, as a key is random. Its leading bits, which choose its holder, are left out.
func (b *bottomCache) lock(s *search) (r *bottomRing, slot *uint64) {
	r = &b[int(s.key[7])%len(b)]
	r.mu.Lock()
	if r.bytes == nil {
		r.bytes, r.slots = make([]byte, r.size), make([]uint64, 4*r.size/usualBottom)
		r.end = 2 * r.size // so that an unused slot names bytes that are long gone
	}
	return r, &r.slots[(binary.BigEndian.Uint64(s.key[8:])+uint64(s.entries[0]))%uint64(len(r.slots))]
}

// recall finishes as many of a search's first paths as it can, and sets s.known to their number.
func (b *bottomCache) recall(s *search, depth int) error {
	r, slot := b.lock(s)
	defer r.mu.Unlock()
	s.known = 0
	if r.end-*slot > r.size {
		return nil
	}
	return wire.ParseStart(r.bytes[*slot%r.size:], &record{s, depth})
}

func (b *bottomCache) keep(s *search, depth int) {
	r, slot := b.lock(s)
	defer r.mu.Unlock()
	r.scratch = wire.Append(r.scratch[:0], &record{s, depth})
	if len(r.scratch) > longestRecord {
		return
	}
	if room := r.size - r.end%r.size; room < uint64(len(r.scratch)) {
		r.end += room
	}
	*slot = r.end
	r.end += uint64(copy(r.bytes[r.end%r.size:], r.scratch))
}

// record is a finished search. Reading one takes from it only what the given search shares.
type record struct {
	*search
	depth int
}

func (r *record) Code(c *wire.Codec) {
	key, count, shared := r.key, len(r.entries), 0
	c.Fixed(key[:])
	wire.Uint(c, &count)
	for i := range count {
		var entry kt.Position
		if !c.Reading() {
			entry = r.entries[i]
		}
		wire.Uint(c, &entry)
		if key == r.key && shared == i && i < len(r.entries) && entry == r.entries[i] {
			shared++
		}
	}
	if c.Reading() {
		r.known = shared
	}
	(&bottom{paths: r.paths[:shared], depth: r.depth}).Code(c)
}
