package client

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
)

// Acknowledgeable is a [Report] or an [Answer].
type Acknowledgeable interface{ acknowledge(*state.State) error }

// Acknowledge stores that the app has dealt with the result of a call. No other call does, since a process can
// die between a call's return and the app's own record of it.
//
// Given a [Report], it says that the user has been told of that report's changes, so they are not reported again.
// It also lifts their alarms, which until then stop updates.
//
// Given the [Answer] of Replace, or the Winner of its conflict, it says that the app will not repeat that
// call. Until then, the first call with the same value after a restart counts as a repeat.
//
// Given the Answer of a [*RevertedError], it says that the user has checked that value with its owner. The label's
// flag then ends once its caveats are acknowledged too, unless the directory lists the value as replaced. No other answer ends it.
//
// A Report must be one that Monitor returned, or a copy of it. One that the app has rebuilt from its fields is refused.
func (c *Client) Acknowledge(ctx context.Context, result Acknowledgeable) error {
	if err := read(c.d, result.acknowledge); err != nil {
		return err
	}
	return c.d.flush(ctx)
}

// AcknowledgeAnswers is Acknowledge for every Answer that this Client has returned so far. It is for a program that has
// dealt with them all and is about to exit.
func (c *Client) AcknowledgeAnswers(ctx context.Context) error {
	c.d.edit(func(s *state.State) {
		for _, a := range s.Accounts {
			s.Amend(a.Label, func(a *state.Account) { a.Writes.AcknowledgeAll() })
		}
	})
	return c.d.flush(ctx)
}

var errRebuiltReport = api.Errorf(api.Invalid, "only a report that Monitor returned can be acknowledged; to acknowledge every answer, call AcknowledgeAnswers")

func (r Report) acknowledge(s *state.State) error {
	if !r.through.Set {
		return errRebuiltReport
	}
	s.Acknowledge(r.through.Value)
	return nil
}

func (a Answer) acknowledge(s *state.State) error {
	state.Check(s, a.Label, a.version().Digest, a.Outcome)
	s.Amend(a.Label, func(owned *state.Account) {
		owned.Writes.Acknowledge(placed(s, &owned.Writes, a).Place, a.Outcome)
	})
	return nil
}
