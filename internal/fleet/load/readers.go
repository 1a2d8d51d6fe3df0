package load

import (
	"math"
	"sort"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/client"
)

// A phone that makes a lookup was last online between these two times ago.
const (
	shortestAbsence = 2 * time.Second
	LongestAbsence  = 24 * time.Hour
)

// absence returns how long a phone has been offline, given a uniform quantile in [0, 1).
// Every order of magnitude is as likely as any other, so the median is seven minutes.
func absence(quantile float64) time.Duration {
	return time.Duration(float64(shortestAbsence) * math.Pow(float64(LongestAbsence/shortestAbsence), quantile))
}

// Readers holds the states that phones took offline at moments of the last day. Each lookup is made
// by a clone of one of them, so no phone learns anything from another's lookup.
type Readers struct {
	// These give their options to the phones. A forgetful one has never seen the label that it asks
	// for, and a mindful one knows its tombstone if an earlier lookup has met that.
	Forgetful, Mindful *client.Client

	states atomic.Pointer[[]readerState] // oldest first
}

type readerState struct {
	online             time.Time
	forgetful, mindful *client.Client
}

// Add takes the exported state of a phone that went offline after all those added so far.
// Only one goroutine may call it at a time.
func (r *Readers) Add(online time.Time, state []byte) (err error) {
	s := readerState{online: online}
	if s.forgetful, err = r.Forgetful.Restore(state); err != nil {
		return err
	}
	if s.mindful, err = r.Mindful.Restore(state); err != nil {
		return err
	}
	var states []readerState
	if known := r.states.Load(); known != nil {
		states = *known
	}
	r.states.Store(new(append(states, s)))
	return nil
}

// at returns the last state from no later than t, or else the first.
func (r *Readers) at(t time.Time) *readerState {
	states := *r.states.Load()
	after := sort.Search(len(states), func(i int) bool { return states[i].online.After(t) })
	return &states[max(after-1, 0)]
}
