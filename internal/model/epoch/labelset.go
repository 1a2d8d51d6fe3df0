package epoch

import (
	"slices"
	"sync"
	"sync/atomic"
)

// LabelSet is a set of labels' hashes that takes little more memory than they do.
// Its zero value is empty, and its methods are safe for concurrent use.
type LabelSet struct {
	used atomic.Bool // so that readers of an empty set take no lock

	mu     sync.RWMutex
	sorted map[Partition][]LabelHash // by their partitions at MaxBits
}

// Add is safe to repeat.
func (s *LabelSet) Add(hash LabelHash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.used.Swap(true) {
		s.sorted = map[Partition][]LabelHash{}
	}
	p := MaxBits.OfLabel(hash)
	if i, found := slices.BinarySearchFunc(s.sorted[p], hash, LabelHash.Compare); !found {
		s.sorted[p] = slices.Insert(s.sorted[p], i, hash)
	}
}

// Has reports whether a hash has been added.
func (s *LabelSet) Has(hash LabelHash) bool {
	if !s.used.Load() {
		return false
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, found := slices.BinarySearchFunc(s.sorted[MaxBits.OfLabel(hash)], hash, LabelHash.Compare)
	return found
}

// In returns the hashes in one partition of a log, in order.
func (s *LabelSet) In(bits Bits, p Partition) (hashes []LabelHash) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for part := p << (MaxBits - bits); part < (p+1)<<(MaxBits-bits); part++ {
		hashes = append(hashes, s.sorted[part]...)
	}
	return hashes
}
