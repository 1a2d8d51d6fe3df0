// Package load is the open-loop traffic of a drill: lookups, updates, contact-list syncs and
// daily monitoring on a generated population.
package load

import (
	"errors"
	"fmt"

	"keyferry.example/keyferry/internal/testing/fleet/population"
)

// Mix is the traffic of all generators together.
type Mix struct {
	Lookups, Updates, Syncs, Monitors float64 // a second
	// Connections is further lookups a second, each by a phone that opens its own connections.
	Connections float64
	// Skew is the exponent of the Zipf law by which lookups and updates choose accounts.
	Skew float64
	// Aim sends the updates to the labels that the move is passing, or will pass first.
	Aim bool
	// SyncShards, unless it is zero, is how many of the last shards make all the syncs, and no lookups.
	SyncShards int
}

// Usual returns the traffic of a directory at a fraction of full size.
func Usual(scale float64) Mix {
	return Mix{Lookups: 200_000 * scale, Updates: 3000 * scale, Syncs: 20 * scale, Monitors: 1270 * scale, Skew: 0.9}
}

// The parts of the mix that do not vary.
const (
	absentShare     = 0.02 // of lookups, for labels that nobody has
	freshShare      = 0.02 // of lookups, for the label that was updated last
	firstSightShare = 0.5  // of lookups, by a phone that has never seen the label
	signUpShare     = 0.10 // of updates
	raceShare       = 0.02 // of updates, sent by two of the account's devices at once
	updatedShare    = 0.25 // of the devices that monitor, those that have just updated

	devicesPerAccount = 3
	syncLabels        = 500
	syncAbsentShare   = 0.9
)

// Check refuses a mix that cannot be generated.
func (m Mix) Check() error {
	const most = 1e8
	for _, rate := range []float64{m.Lookups, m.Updates, m.Syncs, m.Monitors, m.Connections} {
		if !(0 <= rate && rate <= most) {
			return fmt.Errorf("a rate must be between 0 and %.0f a second", most)
		}
	}
	if !(0 <= m.Skew && m.Skew < 1) {
		return errors.New("the skew must be at least 0 and below 1")
	}
	return nil
}

// Shard is one of several generators. Each updates only its own accounts,
// so they need not talk to each other.
type Shard struct{ Index, Count int }

// Owns reports whether this shard updates and audits an account.
func (s Shard) Owns(a population.Account) bool {
	return a%population.Account(s.Count) == population.Account(s.Index)
}

// nth returns the shard's n-th account.
func (s Shard) nth(n population.Account) population.Account {
	return n*population.Account(s.Count) + population.Account(s.Index)
}

// below returns how many of the shard's accounts are below a bound.
func (s Shard) below(bound population.Account) population.Account {
	return (bound + population.Account(s.Count-1-s.Index)) / population.Account(s.Count)
}
