package operator

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

const (
	// roundPatience is how long a server may take over one round of erasures, and still set the pace of the next.
	roundPatience = 30 * time.Second
	roundPoll     = 50 * time.Millisecond
)

// awaitApplied waits for some servers to apply a round of erasures, and returns those that did. A log commits erasures much faster
// than a lookup server can rewrite its files, and a server that lags refuses every phone which has seen a later head.
//
// A server that is stopped or stuck is left out, so it delays only once the erasure from the others. It must still confirm at the end.
func (o Operator) awaitApplied(ctx context.Context, servers []string, round []*protocol.PutResults) []string {
	var size kt.Size
	for _, r := range round {
		size = max(size, r.Size)
	}
	return o.AwaitSize(ctx, servers, size)
}

// AwaitSize waits for some servers to have a head of some size, for roundPatience at most, and returns those that have.
func (o Operator) AwaitSize(ctx context.Context, servers []string, size kt.Size) []string {
	applied, end := make([]string, len(servers)), o.Host.Uptime()+roundPatience
	_ = host.Each(o.Host, len(servers), confirmsAtOnce, func(i int) error { // the caller sees that ctx has ended
		for {
			state, err := protocol.ReplicaStatus.Call(ctx, o.Net, servers[i], &rpc.None{}, ReadLimit)
			if err == nil && state.Head.Size >= size {
				applied[i] = servers[i]
				return nil
			}
			if err := host.Sleep(ctx, o.Host, roundPoll); err != nil || o.Host.Uptime() > end {
				return err
			}
		}
	})
	return slices.DeleteFunc(applied, func(name string) bool { return name == "" })
}
