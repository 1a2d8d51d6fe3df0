package status

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// reachLimit lets a replica try each cell of the previous log.
const reachLimit = 15 * time.Second

const cutOff = "its replicas cannot reach those of the log before it, so an account that has moved can save no update: open the network between them"

// checkReach finds the logs whose replicas cannot ask the previous log whether a label has left it.
func (r *Report) checkReach(ctx context.Context, net rpc.Network) {
	for i := 1; i < len(r.Logs); i++ {
		before, l, of := r.Logs[i-1], r.Logs[i], r.cluster.Logs[i]
		if before.Outage != "" || before.Sealed || before.TreeSize == 0 || l.Outage != "" || len(of.Cells) == 0 {
			continue
		}
		replicas, nodes := layout.Names(of.Replicas()), r.byName()
		cut := make([]bool, len(replicas))
		_ = host.Each(host.OS{}, len(replicas), callers, func(i int) error { // one that cannot say is not held against the log
			if nodes[replicas[i]].Replica != nil {
				reaches, err := protocol.ReachesPredecessor.Call(ctx, net, replicas[i], &rpc.None{}, reachLimit)
				cut[i] = err == nil && !*reaches
			}
			return nil
		})
		able := func(name string) bool { return nodes[name].Replica != nil && !cut[slices.Index(replicas, name)] }
		l.cutOff = slices.Contains(cut, true) && operator.Fewest(of, of.Cells, able) == 0
		if l.cutOff && before.Move != nil && before.Move.Declared {
			l.Outage = cutOff
		}
	}
}
