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

// untilPhase returns how long after an epoch's timestamp the next should end, in the log with that
// place in the chain.
//
// A moved label and a new account each need a head of one log and then an epoch of the next. So a
// log's epochs end three quarters of a period after its predecessor's, when that head is just out.
// A log that is off its phase shortens an epoch or two, since a longer one would age its heads.
func untilPhase(ended kt.Timestamp, place int, period time.Duration) time.Duration {
	phase := time.Duration(place%4) * period * 3 / 4
	early := period / 8 // so near its phase, an epoch counts as on it
	past := (time.Duration(ended)*time.Millisecond + 3*period - phase + early) % period
	return max(period+early-past, period/2)
}
