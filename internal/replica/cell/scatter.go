package cell

import (
	"cmp"
	"context"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Scatter is a job in pieces, each of which needs a holder of one partition.
type Scatter struct {
	Pieces    []int
	Partition func(piece int) epoch.Partition
	Patience  Patience
	// Slow, if set, is the measured wait past which a holder is passed over.
	Slow time.Duration
	// Do has one replica, which may be the caller, do some of the pieces.
	// It is called concurrently, and again for pieces that failed.
	Do func(g Group, limit time.Duration) error
}

// Scatter runs a job on all of its holders at once.
func (c *Cell) Scatter(ctx context.Context, s Scatter) error {
	groups := split(c.Place().Own(), s.Pieces, s.Partition)
	return host.Each(c.env.Host, len(groups), len(groups), func(i int) error {
		g := groups[i]
		return c.try(ctx, g.Range, s.Patience, cmp.Or(s.Slow, rpc.AnyWait), func(cell *layout.Cell, limit time.Duration) error {
			if cell.Holder(g.Range.First) == g.Holder {
				return s.Do(g, limit)
			}
			// Another cell may be cut differently.
			parts := split(cell, g.Members, s.Partition)
			return host.Each(c.env.Host, len(parts), len(parts), func(j int) error { return s.Do(parts[j], limit) })
		})
	})
}

// Count returns the numbers below n, for a Scatter of n pieces.
func Count(n int) []int {
	pieces := make([]int, n)
	for i := range pieces {
		pieces[i] = i
	}
	return pieces
}

// Pick returns a group's pieces.
func Pick[T any](g Group, all []T) []T {
	picked := make([]T, len(g.Members))
	for i, member := range g.Members {
		picked[i] = all[member]
	}
	return picked
}

// Spread puts the answers for a group's pieces in their places among all the answers.
func Spread[T any](g Group, answers, all []T) error {
	if len(answers) != len(g.Members) {
		return api.Errorf(api.Unavailable, "%s gave %d answers, not %d", g.Holder.Name, len(answers), len(g.Members))
	}
	for i, member := range g.Members {
		all[member] = answers[i]
	}
	return nil
}
