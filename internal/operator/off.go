package operator

import (
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// DeclareOff lets a log's move pass some servers, on the operator's word that their machines are off. It refuses
// a server that answers, and a name that is neither listed, nor remembered, nor a leaseholder. A shared lookup server goes by its own name too.
func (o Operator) DeclareOff(ctx context.Context, name string, servers []string) error {
	log, err := findLog(o.Layout(), name)
	if err != nil {
		return err
	}
	leader, err := insist(ctx, o, func() (*protocol.SequencerState, error) { return o.Leader(ctx, log) })
	if err != nil {
		return err
	}
	if leader.Clearing == nil || len(leader.Clearing.Unconfirmed) > 0 {
		return api.Errorf(api.Unfinished, "every sequencer of log %q must first run this release", name)
	}
	listed, off := slices.Concat(log.Replicas(), log.Lookups), slices.Clone(servers)
	unlisted := slices.Concat(leader.Clearing.Removed, leader.Clearing.Released, leader.Clearing.Silent) // the leader's layout may be older than the operator's
	for i, server := range servers {
		at := slices.IndexFunc(listed, func(n *layout.Node) bool { return n.Name == server || n.Server == server })
		if at < 0 {
			if instance := layout.InstanceName(server, log.Name); slices.Contains(unlisted, instance) {
				off[i] = instance
			} else if !slices.Contains(unlisted, server) {
				return api.Errorf(api.Invalid, "log %q lists no server %q, and no move will wait for one of that name", name, server)
			}
			continue
		}
		off[i] = listed[at].Name
		if _, err := protocol.ReplicaStatus.Call(ctx, o.Net, off[i], &rpc.None{}, ReadLimit); err == nil {
			return api.Errorf(api.Invalid, "%s is running: stop it first, or let it reach the sequencers", server)
		}
	}
	_, err = insist(ctx, o, func() (*rpc.None, error) {
		return ToAny(ctx, o.Net, protocol.DeclareOff, layout.Names(log.Sequencers), &off, ReadLimit)
	})
	return err
}
