package cell

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Scatter is a job in pieces, each of which needs a holder of one partition.
type Scatter struct {
	Pieces    []int
	Partition func(piece int) epoch.Partition
	Patience  rpc.Patience
	// Do has one replica, which may be the caller, do some of the pieces.
	// It is called concurrently, and again for pieces that failed.
	Do func(g Group, limit time.Duration) error

	class *rpc.Class
	// These are set for a job whose pieces are searches.
	stripe epoch.Stripe
	key    func(piece int) *kt.SearchKey
}

// Group is the pieces that one replica holds.
type Group struct {
	Holder  string
	Range   epoch.Range // the smallest that has all of their partitions
	Members []int
}

// Scatter runs a job on all of its holders at once, those of the replica's own cell first.
func (c *Cell) Scatter(ctx context.Context, s Scatter) error {
	failed := func(n *layout.Node) bool { return n.Name != c.env.Self.Name && c.peers.Avoid(n.Name, rpc.AnyWait) }
	return c.peers.Scatter(ctx, rpc.Job{
		Pieces: s.Pieces, Patience: s.Patience,
		Split: func(pieces []int, tried []string) []rpc.Share { return c.share(&s, pieces, tried, failed) },
		Call: func(_ context.Context, share *rpc.Share, limit time.Duration) error {
			return s.Do(Group{share.Node, s.span(share.Pieces), share.Pieces}, limit)
		},
	})
}

// AskHolder is Scatter for one call about one partition.
func AskHolder[Q, A any](ctx context.Context, c *Cell, m rpc.Method[Q, A], serve func(context.Context, *Q) (*A, error),
	p epoch.Partition, q *Q,
) (a *A, err error) {
	err = c.Scatter(ctx, Scatter{
		Pieces: []int{0}, Partition: func(int) epoch.Partition { return p }, Patience: RecordPatience,
		Do: func(g Group, limit time.Duration) (err error) {
			a, err = Ask(ctx, c, m, serve, g.Holder, q, limit)
			return err
		},
	})
	return a, err
}

// RecordPatience holds the time limits of a call that only reads labels' records.
var RecordPatience = rpc.Patience{80 * time.Millisecond, 400 * time.Millisecond, time.Second}

// share gives each piece to its holder in the first cell. The pieces of a holder that was tried, or is to be
// avoided, go together to the next cell that has no such holder of them. If there is none, the cells take turns.
func (s *Scatter) share(cells []*layout.Cell, pieces []int, tried []string, avoid func(*layout.Node) bool) []rpc.Share {
	unfit := func(n *layout.Node) bool { return slices.Contains(tried, n.Name) || avoid(n) }
	shares := s.split(cells[0], pieces)
	for i := range shares { // only those of the first cell, though more are appended
		span := s.span(shares[i].Pieces)
		chosen := slices.IndexFunc(cells, func(c *layout.Cell) bool { return !slices.ContainsFunc(c.Holders(span), unfit) })
		if chosen < 0 {
			chosen = len(tried) % len(cells)
		}
		if chosen > 0 { // another cell may be cut differently
			parts := s.split(cells[chosen], shares[i].Pieces)
			shares = append(shares, parts[1:]...)
			shares[i] = parts[0]
		}
	}
	return shares
}

// split sorts pieces by the replica of one cell that holds each.
func (s *Scatter) split(cell *layout.Cell, pieces []int) []rpc.Share {
	shares := make([]rpc.Share, 0, min(len(pieces), len(cell.Replicas)))
	for _, piece := range pieces {
		holder := cell.Holder(s.Partition(piece)).Name
		i := slices.IndexFunc(shares, func(share rpc.Share) bool { return share.Node == holder })
		if i < 0 {
			i, shares = len(shares), append(shares, rpc.Share{Node: holder, Class: s.class})
		}
		shares[i].Pieces = append(shares[i].Pieces, piece)
	}
	return shares
}

// span returns the smallest range that has the partitions of some pieces.
func (s *Scatter) span(pieces []int) epoch.Range {
	r := s.Partition(pieces[0]).Range()
	for _, piece := range pieces[1:] {
		p := s.Partition(piece)
		r = epoch.Range{First: min(r.First, p), End: max(r.End, p+1)}
	}
	return r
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
		return api.Errorf(api.Unavailable, "%s gave %d answers, not %d", g.Holder, len(answers), len(g.Members))
	}
	for i, member := range g.Members {
		all[member] = answers[i]
	}
	return nil
}
