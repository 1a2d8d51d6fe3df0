package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// leaseLimit is how long each replica has to pass a lease on.
const leaseLimit = 1500 * time.Millisecond

// registrarKeys has the registrar honour a token only once a running log's lease has named the keys. One lease is enough,
// since only a start brings old files back.
type registrarKeys struct {
	env      *role.Env
	replicas rpc.Peers
	heard    atomic.Bool
}

func (k *registrarKeys) check(ctx context.Context, key tokenkey.Use) error {
	for _, log := range slices.Backward(k.env.Layout().Logs) {
		if k.heard.Load() || len(log.Cells) == 0 {
			continue
		}
		promise, err := protocol.SealedLease.CallBest(ctx, k.env.Net, &k.replicas, layout.Names(layout.ReplicasOf(log.VotingCells())), &rpc.None{}, leaseLimit)
		if err == nil {
			k.env.TokenKeys.Learn(promise.TokenKeys)
		}
		if err == nil && promise.Fenced < epoch.EndRank {
			k.heard.Store(true)
		}
	}
	switch {
	case !k.heard.Load():
		return api.Errorf(api.Unavailable, "the registrar has yet to hear from a running log which token keys are trusted")
	case k.env.TokenKeys.Drops(key):
		return tokenkey.ErrDropped
	}
	return nil
}
