package lease

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Each request for a lease names the servers that will hold it, and acknowledges the horizon that each has adopted.

// newProcess returns a random number that is not zero.
func newProcess() uint64 {
	var number [8]byte
	rand.Read(number[:])
	return binary.BigEndian.Uint64(number[:]) | 1
}

// Lessee returns what this server tells the leader of itself. Every later lookup is decided accordingly.
func (k *Keeper) Lessee() protocol.Lessee {
	s := k.state.Load()
	lessee := protocol.Lessee{Name: k.env.Self.Name, Horizon: s.lease.horizon, Voters: s.voters.Serial, Resigned: s.resigned, Incarnation: k.server.Incarnation()}
	if !s.enrolled {
		lessee.Process = k.process
	}
	return lessee
}

// renewal returns a request for this server first, and then for every call of Relay that is under way.
func (k *Keeper) renewal() *protocol.Renewal {
	lessees := []protocol.Lessee{k.Lessee()}
	for _, relayed := range k.state.Load().relayed {
		lessees = append(lessees, relayed.Lessees...)
	}
	return &protocol.Renewal{Lessees: lessees}
}

// Relay implements protocol.Renew on a replica. The callers that arrive together share one request to the leader.
func (k *Keeper) Relay(ctx context.Context, caller layout.Identity, q *protocol.Renewal) (*protocol.Promise, error) {
	q.Lessees = q.From(caller)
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
