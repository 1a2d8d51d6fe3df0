// Package measure turns the waits of a run into a report. Everything that it records can be
// added to the same record from another machine, so a merged report loses no precision.
package measure

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// precision is the number of leading bits of a duration, in microseconds, that its bucket keeps.
const precision = 7

// Histogram counts durations by the upper end of their bucket, in microseconds.
// It overstates a duration by under 2%, and never understates one. Its zero value is empty.
type Histogram map[uint64]uint64

// Add counts one duration. A negative one counts as zero.
func (h *Histogram) Add(d time.Duration) {
	micros := uint64(max(d+time.Microsecond-1, 0).Microseconds())
	dropped := max(bits.Len64(micros)-precision, 0)
	h.add(micros|(1<<dropped-1), 1)
}

func (h *Histogram) add(bucket, count uint64) {
	if *h == nil {
		*h = Histogram{}
	}
	(*h)[bucket] += count
}

// Merge adds all of other's counts.
func (h *Histogram) Merge(other Histogram) {
	for bucket, count := range other {
		h.add(bucket, count)
	}
}

// Count returns how many durations were added.
func (h Histogram) Count() (n uint64) {
	for _, count := range h {
		n += count
	}
	return n
}

// Above returns how many of the durations were longer than d.
func (h Histogram) Above(d time.Duration) (n uint64) {
	for bucket, count := range h {
		if bucket > uint64(d.Microseconds()) {
			n += count
		}
	}
	return n
}

// Millis returns a quantile in milliseconds, or zero if the histogram is empty.
func (h Histogram) Millis(quantile float64) float64 {
	rank := uint64(math.Ceil(quantile * float64(h.Count())))
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if h[bucket] >= rank {
			return float64(bucket) / 1000
		}
		rank -= h[bucket]
	}
	return 0
}
