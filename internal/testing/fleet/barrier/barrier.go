// Package barrier lets the machines of a run wait for each other. One machine runs a [Server], and each
// machine's [Client] tells it which steps that machine has reached.
//
// The server only counts arrivals and stores the generators' reports. Nothing that either side sends is ever run,
// or chooses what a machine does next. It has no authentication, so it is only for a test cluster's private network.
package barrier

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// lastStep is the one step whose wait no failure ends. The server's machine waits there until the others have heard how the run ended.
const lastStep = "leave"

// Arrival says that a machine has reached a step. Repeating an arrival changes nothing.
type Arrival struct {
	Machine int    `json:"machine"`
	Step    string `json:"step"`
	// Awaited lists the machines that must reach the step before any machine passes it.
	Awaited []int `json:"awaited"`
	// Settings is a digest of all that the machines must have in common.
	Settings string `json:"settings"`
	// Failed says that the machine has given up in this step, which ends every wait that is not yet over.
	Failed bool `json:"failed"`
}

// standing is the answer to an arrival. Exactly one of its fields is set.
type standing struct {
	Passed  time.Time `json:"passed,omitzero"` // when the last awaited machine arrived
	Failure string    `json:"failure,omitempty"`
	Missing []int     `json:"missing,omitempty"`
}

// state is what the server has been told.
type state struct {
	arrived map[string]map[int]bool // by step
	passed  map[string]time.Time    // by step; a time never changes once it is set
	first   *Arrival
	failure string // the earliest
}

func newState() *state {
	return &state{arrived: map[string]map[int]bool{}, passed: map[string]time.Time{}}
}

func (s *state) arrive(a *Arrival, now time.Time) standing {
	s.first = cmp.Or(s.first, a)
	switch {
	case a.Settings != s.first.Settings:
		s.failure = cmp.Or(s.failure, fmt.Sprintf("machines %d and %d were given different specs or flags", s.first.Machine, a.Machine))
	case a.Failed:
		s.failure = cmp.Or(s.failure, fmt.Sprintf("machine %d failed in step %q", a.Machine, a.Step))
	case !s.passed[a.Step].IsZero():
		return standing{Passed: s.passed[a.Step]}
	}
	if s.failure != "" && a.Step != lastStep {
		return standing{Failure: s.failure}
	}
	if s.arrived[a.Step] == nil {
		s.arrived[a.Step] = map[int]bool{}
	}
	arrived := s.arrived[a.Step]
	arrived[a.Machine] = true
	if missing := slices.DeleteFunc(slices.Clone(a.Awaited), func(machine int) bool { return arrived[machine] }); len(missing) > 0 {
		return standing{Missing: missing}
	}
	s.passed[a.Step] = now
	return standing{Passed: now}
}
