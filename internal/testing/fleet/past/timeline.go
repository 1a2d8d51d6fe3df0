package past

import (
	"math/bits"
	"slices"
	"sort"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
)

// FullHeads is one head a second for 18 months.
const FullHeads kt.Size = population.PastSeconds

// span is the time from the start of a generated past to its last entry, in milliseconds.
const span = 1000 * (population.PastSeconds - 1)

// Timeline gives the entries of a past their timestamps, which never fall.
type Timeline interface {
	Size() kt.Size
	Timestamp(kt.Position) kt.Timestamp
}

// EntryAt returns the entry that takes in what was written at a given time: the first one at or
// after it. For a time after the last entry, the result is outside the timeline.
func EntryAt(t Timeline, at kt.Timestamp) kt.Position {
	return kt.Position(sort.Search(int(t.Size()), func(p int) bool { return t.Timestamp(kt.Position(p)) >= at }))
}

// Even returns entries evenly spread over the 18 months up to end. There are as many as heads
// allows, from 1 to FullHeads, at a size whose frontier has the average length.
func Even(heads kt.Size, end time.Time) Timeline {
	size := min(max(heads, 1), FullHeads)
	for !ordinary(size) {
		size--
	}
	return even{size, timestamp(end), span}
}

// ordinary reports whether a log's frontier, which has an entry for each set bit of its size, has
// the average length over the next minute and over the next quarter of an hour.
func ordinary(size kt.Size) bool {
	for _, lasting := range []uint64{uint64(size) >> 6, uint64(size) >> 10} {
		// The leading bit is always set, and half of the others are.
		if excess := 2*bits.OnesCount64(lasting) - (bits.Len64(lasting) + 1); excess < -1 || excess > 1 {
			return false
		}
	}
	return true
}

// EverySecond returns so many entries, a second apart, up to end.
func EverySecond(size kt.Size, end time.Time) Timeline {
	return even{size, timestamp(end), 1000 * uint64(size.Last())}
}

type even struct {
	size kt.Size
	end  kt.Timestamp
	span uint64 // from the first entry to the last
}

func (e even) Size() kt.Size { return e.size }

func (e even) Timestamp(p kt.Position) kt.Timestamp {
	return e.end - kt.Timestamp(e.span*uint64(e.size.Last()-p)/max(uint64(e.size.Last()), 1))
}

// Moments returns one entry for each distinct millisecond among the times.
func Moments(times []time.Time) Timeline {
	stamps := make(moments, len(times))
	for i, t := range times {
		stamps[i] = timestamp(t)
	}
	slices.Sort(stamps)
	return slices.Compact(stamps)
}

type moments []kt.Timestamp

func (m moments) Size() kt.Size                        { return kt.Size(len(m)) }
func (m moments) Timestamp(p kt.Position) kt.Timestamp { return m[p] }

// timestamp maps a time before 1970 to zero, which Plan.check refuses.
func timestamp(t time.Time) kt.Timestamp { return kt.Timestamp(max(t.UnixMilli(), 0)) }

// timestamps is a log of which only the entries' times are known. Those decide which entries are distinguished.
type timestamps struct{ Timeline }

func (t timestamps) Entry(p kt.Position) kt.LogEntry { return kt.LogEntry{Timestamp: t.Timestamp(p)} }
func (timestamps) Subtree(int, uint64) kt.Hash       { panic("a timeline has no hashes") }
