package erasures

import (
	"slices"
	"time"

	"keyferry.example/keyferry/internal/platform/durable"
)

// A keeper reads its whole file at one go, and then rests for scrubRest, or for long enough to keep to scrubRate.
const (
	scrubRest = 30 * time.Second
	scrubRate = 256 << 10 // bytes a second
)

func (s *Set) restAfterScrub() time.Duration {
	return max(scrubRest, time.Duration(s.size()/scrubRate)*time.Second)
}

// scrub makes the set agree with what a restart would find in its file, and returns how many records it has lost. Peers compare
// only the digests in their memory, so without it every copy of a record could rot unnoticed. It must not run beside blankSpoilt.
func (s *Set) scrub() (lost int, _ error) {
	s.mu.Lock()
	end := s.end
	s.mu.Unlock()
	s.file.Evict(0, end+durable.PageSize) // so that the disk is read, and not the system's cache
	var whole []int64
	var unlisted []place
	size, spoilt, err := scan(s.file, func(record []byte, at place) {
		if whole = append(whole, at.offset); len(s.lacking([]digest{digestOf(record)})) > 0 {
			unlisted = append(unlisted, at)
		}
	})
	if err != nil {
		return 0, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spoilt = nil
	for _, at := range append(spoilt, place{offset: size, length: end - size}) { // with any part that has been cut off
		if at.length = min(at.length, end-at.offset); at.length > 0 { // what is beyond may have been half written
			s.spoilt = append(s.spoilt, at)
		}
	}
	for d, at := range s.places {
		if _, found := slices.BinarySearch(whole, at.offset); !found && at.offset < end {
			s.forget(d)
			lost++
		}
	}
	for _, at := range unlisted { // a fault in reading has passed
		if record, found, _ := s.read(at); found && at.offset < end {
			s.index(digestOf(record), at)
		}
	}
	return lost, nil
}
