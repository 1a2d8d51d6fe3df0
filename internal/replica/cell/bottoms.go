package cell

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"keyferry.example/keyferry/kt"
)

// bottomCache remembers mates' answers, which never go out of date since an entry's tree is fixed.
// A lookup proves a label's existing versions in a distinguished entry, which is the same for
// days, and its missing ones in the whole frontier, which is the same for a second.
type bottomCache []atomic.Pointer[knownBottom]

type knownBottom struct {
	key     kt.SearchKey
	entries []kt.Position
	encoded []byte
}

func newBottomCache(budget int64) bottomCache { return make(bottomCache, max(budget/usualBottom, 1)) }

// slot needs no hash, as a key is random. Its leading bits, which choose its holder, are left out.
func (b bottomCache) slot(s *search) *atomic.Pointer[knownBottom] {
	return &b[(binary.BigEndian.Uint64(s.key[8:])+uint64(s.entries[0]))%uint64(len(b))]
}

func (b bottomCache) find(s *search) []byte {
	if known := b.slot(s).Load(); known != nil && known.key == s.key && slices.Equal(known.entries, s.entries) {
		return known.encoded
	}
	return nil
}

func (b bottomCache) keep(s *search, encoded []byte) {
	if len(encoded) <= 4*usualBottom {
		b.slot(s).Store(&knownBottom{s.key, slices.Clone(s.entries), bytes.Clone(encoded)})
	}
}
