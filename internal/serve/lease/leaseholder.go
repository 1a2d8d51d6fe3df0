package lease

import (
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Each request for a lease names the servers that will hold it, and acknowledges the horizon that each has adopted.

// Leaseholder returns what this server tells the leader of itself. Every later lookup is decided accordingly.
func (k *Keeper) Leaseholder() protocol.Leaseholder {
	s := k.state.Load()
	leaseholder := protocol.Leaseholder{Name: k.env.Self.Name, Sender: k.process, Horizon: s.lease.horizon, Voters: s.voters.Serial, Resigned: s.resigned, Incarnation: k.server.Incarnation()}
	if !s.enrolled {
		leaseholder.Process = k.process
	}
	return leaseholder
}

// renewal returns a request for this server first, and then for every call of Relay that is under way.
func (k *Keeper) renewal() *protocol.Renewal {
	leaseholders := []protocol.Leaseholder{k.Leaseholder()}
	for _, relayed := range k.state.Load().relayed {
		leaseholders = append(leaseholders, relayed.Leaseholders...)
	}
	return &protocol.Renewal{Leaseholders: leaseholders}
}

// Relay implements protocol.Renew on a replica. The callers that arrive together share one request to the leader.
func (k *Keeper) Relay(ctx context.Context, caller layout.Identity, q *protocol.Renewal) (*protocol.Promise, error) {
	q.Leaseholders = q.From(caller)
	k.update(func(s *state) { s.relayed = append(slices.Clip(s.relayed), q) })
	defer k.update(func(s *state) {
		s.relayed = slices.DeleteFunc(slices.Clone(s.relayed), func(other *protocol.Renewal) bool { return other == q })
	})
	return k.RelaySealed(ctx, nil)
}

// RelaySealed implements protocol.SealedLease on a replica. Its callers answer no lookup of this log, and are not enrolled.
func (k *Keeper) RelaySealed(ctx context.Context, _ *rpc.None) (*protocol.Promise, error) {
	promise, err := k.renewals.ask(ctx, AskLimit)
	if err != nil && !api.Is(err, api.Halted) {
		err = errCannotTell(err)
	}
	return &promise, err
}

// Resign makes this process answer alone for no label from now on, and returns what to tell the leader.
func (k *Keeper) Resign() *protocol.Resignation {
	k.update(func(s *state) { s.resigned = true })
	return &protocol.Resignation{Process: k.process, Size: max(k.server.State().Cursor.Heads, k.LogSize())}
}
