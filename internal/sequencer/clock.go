package sequencer

import (
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/kt"
)

var errFewClocks = errors.New("a majority of the sequencers' clocks have yet to be heard")

// agreedTime returns the median of the sequencers' clocks, so that one wrong clock cannot move it.
// Between two clocks that disagree it stays nearest to expected, the time that follows from the
// last timestamp. That is never ahead, and a timestamp that is behind can be made up for.
func agreedTime(clocks []time.Time, sequencers int, expected time.Time) (kt.Timestamp, error) {
	if 2*len(clocks) <= sequencers {
		return 0, errFewClocks
	}
	if len(clocks)%2 == 0 {
		clocks = append(clocks, expected)
	}
	slices.SortFunc(clocks, time.Time.Compare)
	return kt.Timestamp(max(clocks[len(clocks)/2].UnixMilli(), 0)), nil
}
