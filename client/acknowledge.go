package client

import (
	"context"

	"keyferry.example/keyferry/client/internal/state"
)

// Acknowledgeable is a [Report] or an [Answer].
type Acknowledgeable interface{ acknowledge(*state.State) }

// Acknowledge stores that the app has dealt with the result of a call. No other call does, since a process can
// die between a call's return and the app's own record of it.
//
// Given a [Report], it says that the user has been told of that report's changes, so they are not reported again.
// It also lifts their alarms, which until then stop updates.
//
// Given the [Answer] of Update or Replace, or the Winner of their conflict, it says that the app will not repeat that
// call. Until then, the first call with the same value after a restart counts as a repeat. That answer, or one from
// Own, also becomes the base that Update follows after a restart.
//
// The zero Report, which Monitor never returns, stands for every Answer that this Client has returned so far.
// It is for a program that has dealt with them all and is about to exit.
func (c *Client) Acknowledge(ctx context.Context, result Acknowledgeable) error {
	c.d.edit(result.acknowledge)
	return c.d.flush(ctx)
}

func (r Report) acknowledge(s *state.State) {
	// A report that the app has rebuilt has lost its serial, so it acknowledges nothing.
	if r.through.Set || r.Logs != nil || r.Owned != nil || r.Changes != nil {
		s.Acknowledge(r.through.Value)
		return
	}
	for _, a := range s.Accounts {
		s.Amend(a.Label, func(a *state.Account) { a.Writes.AcknowledgeAll() })
	}
}

func (a Answer) acknowledge(s *state.State) {
	s.Amend(a.Label, func(owned *state.Account) { owned.Writes.Acknowledge(placed(s, &owned.Writes, a).Place, a.Outcome) })
}
