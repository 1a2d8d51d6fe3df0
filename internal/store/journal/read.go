package journal

import (
	"errors"
	"sort"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// ErrTrimmed reports that the journal no longer goes back so far.
var ErrTrimmed = errors.New("that part of the feed was trimmed")

// Read stops after the record that takes it past this many bytes.
const readLimit = 4 << 20

// Read returns the start of the durable feed after a cursor, for a range. An epoch that lacks some of that counts as trimmed.
func (j *Journal) Read(after epoch.Cursor, r epoch.Range) (feed epoch.Feed, err error) {
	j.mu.RLock()
	defer j.mu.RUnlock()
	for at, total := place(after.Epochs+after.Heads), 0; at < j.durable && total < readLimit; at++ {
		if at < j.segments[0].first() {
			return feed, ErrTrimmed
		}
		s := j.segments[sort.Search(len(j.segments), func(i int) bool { return at < j.segments[i].next() })]
		size, err := s.addTo(&feed, at, r)
		if err != nil {
			return epoch.Feed{}, err
		}
		total += size
	}
	return feed, nil
}

func (s *segment) addTo(feed *epoch.Feed, at place, r epoch.Range) (size int, err error) {
	if at%2 == 1 {
		feed.Heads = append(feed.Heads, epoch.Head{})
		return s.read(at, &feed.Heads[len(feed.Heads)-1])
	}
	var e epoch.Epoch
	size, err = s.read(at, &e)
	if err == nil && !e.Range.Covers(r) {
		err = ErrTrimmed
	} else if err == nil {
		feed.Epochs = append(feed.Epochs, e.Within(r))
	}
	return size, err
}

// Span returns the number of epochs before the journal's start, and where its durable part ends.
func (j *Journal) Span() (start kt.Size, end epoch.Cursor) {
	j.mu.RLock()
	defer j.mu.RUnlock()
	if len(j.segments) > 0 {
		start = j.segments[0].start
	}
	return start, j.durable.cursor()
}

// DiskBytes returns the length of all the segments.
func (j *Journal) DiskBytes() (total int64) {
	for _, s := range j.list() {
		total += s.end
	}
	return total
}

// Longest returns the most bytes of a record.
func (j *Journal) Longest() (longest int64) {
	for _, s := range j.list() {
		for _, record := range s.records {
			longest = max(longest, int64(record.size))
		}
	}
	return longest
}

// list returns copies of the segments, which the writer's appends do not change.
func (j *Journal) list() []segment {
	j.mu.RLock()
	defer j.mu.RUnlock()
	copies := make([]segment, len(j.segments))
	for i, s := range j.segments {
		copies[i] = *s
	}
	return copies
}
