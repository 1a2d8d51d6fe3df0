package phone

import (
	"encoding/binary"
	"sync/atomic"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/model/epoch"
)

// earlyBits sizes the record of labels that moved ahead of the sweep. At 16 MiB, a million of them
// are confused with under 1% of the others.
const earlyBits = 1 << 27

// Moves guesses which labels have left the first log, so that a phone asks the next one at the same
// time for those and no others. It spares no server any search: the first log is always asked.
type Moves struct {
	// Swept returns how far the sweep has got. Set it before any lookup.
	Swept func() epoch.Rank

	router *Router
	// early has a bit for each label that an update moved before its turn. Those are the popular ones.
	early []atomic.Uint64
}

// NewMoves returns the guesses of an edge that has seen no label move.
func NewMoves(router *Router) *Moves {
	return &Moves{Swept: func() epoch.Rank { return 0 }, router: router, early: make([]atomic.Uint64, earlyBits/64)}
}

// Likely is a client.Options.Moved.
func (m *Moves) Likely(log client.Log, label []byte) bool {
	if log.Index > 0 {
		return false
	}
	swept, word, bit := m.find(label)
	return swept || word.Load()&bit != 0
}

// Note records that a lookup has followed a label out of the first log.
func (m *Moves) Note(label []byte) {
	if swept, word, bit := m.find(label); !swept {
		word.Or(bit)
	}
}

func (m *Moves) find(label []byte) (swept bool, word *atomic.Uint64, bit uint64) {
	hash := m.router.Keys[0].Hash(label)
	n := binary.BigEndian.Uint64(hash[8:]) % earlyBits
	return m.router.Layout().Logs[0].PartitionBits.Rank(hash) < m.Swept(), &m.early[n/64], 1 << (n % 64)
}
