package kt

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"keyferry.example/keyferry/kt/vrf"
)

// Memo remembers the VRF proofs and head signatures that have passed, so that the same bytes are not
// checked twice, and what the most common parts of proofs hash to. It is safe for concurrent use, and several logs' verifiers may share one.
type Memo struct {
	buckets []memoBucket
	locks   [256]sync.Mutex
	caches  *hashCaches                          // may be nil
	gather  func(*Verifier, []vrf.Claim, []Hash) // if set, it stands in for Verifier.learn
}

// memoBucket holds its entries from the most recently used to the least.
type memoBucket [4]struct {
	digest Hash // of everything that was checked
	key    SearchKey
}

// NewMemo returns a Memo for about the given number of entries, of 64 bytes each. Its hashes take up to 11 MiB more for each processor.
func NewMemo(entries int) *Memo {
	m := newProofMemo(entries)
	m.caches = newHashCaches(entries)
	return m
}

// newProofMemo returns a Memo that keeps no hashes.
func newProofMemo(entries int) *Memo {
	m := &Memo{buckets: make([]memoBucket, 1+max(entries, 0)/len(memoBucket{}))}
	clear(m.buckets) // or each page would be faulted in by a lookup, with a lock held
	return m
}

func (m *Memo) hashCaches() *hashCaches {
	if m == nil {
		return nil
	}
	return m.caches
}

// do returns what check returned when it last passed for this subject, or else calls it.
// A nil Memo always calls it.
func (m *Memo) do(subject []byte, check func() (SearchKey, error)) (SearchKey, error) {
	if m == nil {
		return check()
	}
	digest := Hash(sha256.Sum256(subject))
	if key, ok := m.touch(digest, nil); ok {
		return key, nil
	}
	key, err := check()
	if err == nil {
		m.touch(digest, &key)
	}
	return key, err
}

// touch moves a digest to the front of its bucket. If it is not there and a key is given, it takes
// the place of the least recently used.
func (m *Memo) touch(digest Hash, key *SearchKey) (SearchKey, bool) {
	index := binary.BigEndian.Uint64(digest[:]) % uint64(len(m.buckets))
	bucket, lock := &m.buckets[index], &m.locks[index%uint64(len(m.locks))]
	lock.Lock()
	defer lock.Unlock()
	i := 0
	for i < len(bucket)-1 && bucket[i].digest != digest {
		i++
	}
	entry := bucket[i]
	if key != nil {
		entry.digest, entry.key = digest, *key
	} else if entry.digest != digest {
		return SearchKey{}, false
	}
	copy(bucket[1:], bucket[:i])
	bucket[0] = entry
	return entry.key, true
}
