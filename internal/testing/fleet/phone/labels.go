package phone

import (
	"hash/maphash"
	"sync"
)

// digest stands for a label or a value.
type digest uint64

var seed = maphash.MakeSeed()

func digestOf(b []byte) digest { return digest(maphash.Bytes(seed, b)) }

// labelMap gives some labels a number. It is safe for concurrent use, and has no pointer for the collector
// to follow. Its zero value is empty.
type labelMap struct {
	mu      sync.Mutex
	numbers map[digest]uint64
}

// get returns zero for a label that has none.
func (m *labelMap) get(label []byte) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.numbers[digestOf(label)]
}

// raise gives a label a number, unless it has a greater one.
func (m *labelMap) raise(label []byte, n uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.numbers == nil {
		m.numbers = map[digest]uint64{}
	}
	if key := digestOf(label); n > m.numbers[key] {
		m.numbers[key] = n
	}
}
