package load

import (
	"math"
	"sort"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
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
	// Template gives its options to the phones.
	Template *client.Client
	// Tombstones are those that earlier lookups have met. A mindful phone knows them, and a forgetful one has
	// never seen the label that it asks for.
	Tombstones *phone.Tombstones

	states atomic.Pointer[[]readerState] // oldest first
}

type readerState struct {
	online  time.Time
	client  *client.Client
	mindful *phone.Mindful
}

// Add takes the exported state of a phone that went offline after all those added so far.
// Only one goroutine may call it at a time.
func (r *Readers) Add(online time.Time, state []byte) (err error) {
	s := readerState{online: online}
	s.client, err = r.Template.Restore(state)
	if err != nil {
		return err
	}
	s.mindful, err = r.Tombstones.For(s.client)
	if err != nil {
		return err
	}
	var states []readerState
	if known := r.states.Load(); known != nil {
		states = *known
	}
	r.states.Store(new(append(states, s)))
	return nil
}

// With returns readers that hold the same states so far, and have other options.
func (r *Readers) With(options client.Options) (*Readers, error) {
	template, err := client.New(options)
	if err != nil {
		return nil, err
	}
	others := &Readers{Template: template, Tombstones: phone.NewTombstones(options)}
	others.states.Store(new([]readerState))
	return others, others.CatchUp(r)
}

// CatchUp adds the states that the readers which these were made from have gained since.
func (r *Readers) CatchUp(source *Readers) error {
	for _, s := range (*source.states.Load())[len(*r.states.Load()):] {
		if err := r.Add(s.online, s.client.Export()); err != nil {
			return err
		}
	}
	return nil
}

// at returns the last state from no later than t, or else the first.
func (r *Readers) at(t time.Time) *readerState {
	states := *r.states.Load()
	after := sort.Search(len(states), func(i int) bool { return states[i].online.After(t) })
	return &states[max(after-1, 0)]
}
