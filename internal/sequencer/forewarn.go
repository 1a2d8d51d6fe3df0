package sequencer

import (
	"context"
	"sync"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// A change of voters withdraws the clearance of the ranks past the latest head's fence, since the former voters may never hear
// of a later one. The epoch that awaits its head would freeze those ranks all the same. So before an epoch advances the fence,
// most voters of each partition are told where to, and so is every lease from then on. Any majority of any voters then names
// that fence, and the leader clears the ranks below it again at once.

// forewarn tells the voters of the fence that an epoch is to have, and records that in its end. If too few answer, the fence stays.
func (l *leader) forewarn(ctx context.Context, now *view, log *layout.Log, end *state.End) {
	fenced := now.Last().Marks.Fenced
	if end.Fenced = now.NextFence(end.Fenced); end.Fenced == fenced {
		return
	}
	// A lease that names EndRank says that the log takes no more writes, which is not yet certain.
	rank := min(end.Fenced, epoch.EndRank-1)
	l.forewarned.Store(max(l.forewarned.Load(), uint64(rank))) // first, so that any process that joins later has it with its lease
	switch told, allowed := l.tellVoters(ctx, &now.Clearing, log, rank); {
	case told:
		end.Leases.Forewarn(rank)
	case !allowed:
		end.Fenced = fenced
	}
}

// tellVoters reports whether most voters were told of a fence. They allow it also if some run release 0.7.0, and cannot be told.
func (l *leader) tellVoters(ctx context.Context, g *state.Clearing, log *layout.Log, rank epoch.Rank) (told, allowed bool) {
	replicas := votingReplicas(log)
	if g.Voters.Digest != protocol.VotersDigest(log) || len(g.Processes) != len(replicas) {
		return false, false
	}
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	var mu sync.Mutex
	knows, cannot := make([]bool, len(replicas)), make([]bool, len(replicas))
	_ = host.Each(l.env.Host, len(replicas), len(replicas), func(i int) error { // knows and cannot have the results
		name := replicas[i].Name
		id, err := protocol.Forewarn.Call(ctx, l.env.Net, name, &rank, peerLimit)
		mu.Lock()
		defer mu.Unlock()
		// No other process of this voter can have had a lease for the present voters.
		knows[i] = err == nil && *id != incarnation.ID{} && *id == g.Processes[i].Incarnation && !l.node.Roster().Stamp().Known.Supersedes(name, *id)
		cannot[i] = protocol.Forewarn.Unknown(err)
		if allowed = inMostCells(log, replicas, func(i int) bool { return knows[i] || cannot[i] }); allowed {
			finish()
		}
		return nil
	})
	var untold []string
	for i, replica := range replicas {
		if !allowed && !knows[i] && !cannot[i] {
			untold = append(untold, replica.Name)
		}
	}
	l.clearing.noteUntold(untold)
	return inMostCells(log, replicas, func(i int) bool { return knows[i] }), allowed
}

// untoldEpochs is for how many epochs in a row the fence stays, before the operator is told which voters it waits for.
const untoldEpochs = 3

func (c *clearing) noteUntold(voters []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.untold, c.untoldFor = voters, c.untoldFor+1; len(voters) == 0 {
		c.untoldFor = 0
	}
}

// fenceForLeases returns the furthest fence that a voter may have been told of.
func (l *leader) fenceForLeases(now *view) epoch.Rank {
	return max(now.Move().Marks.Fenced, now.Leases.Forewarned(), epoch.Rank(l.forewarned.Load()))
}
