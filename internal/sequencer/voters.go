package sequencer

import (
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// Below the horizon a server takes the word of most voters. That is safe only if one of the processes that it hears has voted on
// each head. So the voters have a serial number, which rises before a head rests on another layout or on a new process.
// A word counts only under the asker's own serial number, and nothing more is cleared until every leaseholder has acknowledged the new one.
// A replaced process acknowledges nothing. If such processes could make a majority, the leader also waits out their leases.

// recordVoters commits which replicas vote in a layout, and the latest process of each, if they have changed.
func (l *leader) recordVoters(ctx context.Context, log *layout.Log) (err error) {
	change, known := &state.ChangeVoters{Digest: protocol.VotersDigest(log)}, l.node.Roster().Stamp().Known
	for _, replica := range votingReplicas(log) {
		change.Incarnations = append(change.Incarnations, known[replica.Name])
	}
	if g := &l.machine.view().Clearing; g.Started && change.Changes(g) {
		_, err = l.propose(ctx, change)
	}
	return err
}

// recorded reports whether the committed voters are those of a layout, and include some processes.
func recorded(g *state.Clearing, log *layout.Log, processes []incarnation.ID) bool {
	unknown := func(id incarnation.ID) bool {
		return !slices.ContainsFunc(g.Processes, func(v state.Voter) bool { return v.Incarnation == id })
	}
	return g.Voters.Digest == protocol.VotersDigest(log) && !slices.ContainsFunc(processes, unknown)
}

// admitLeaseholder refuses a lease to a voter that has been superseded, which would otherwise speak under its successor's serial number.
// It must be called after the state for the lease has been read. The caller is the first of its request's leaseholders.
func (l *leader) admitLeaseholder(leaseholders []protocol.Leaseholder) error {
	if len(leaseholders) == 0 || leaseholders[0].Incarnation == (incarnation.ID{}) || !l.node.Roster().Stamp().Known.Supersedes(leaseholders[0].Name, leaseholders[0].Incarnation) {
		return nil
	}
	return api.Errorf(api.Unavailable, "another process has since started as %s", leaseholders[0].Name)
}

// formerVotersMaySpeak reports whether most holders of some partition could still give their word under an earlier serial number.
func (c *clearing) formerVotersMaySpeak(g *state.Clearing, log *layout.Log) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	outlasted, replicas := reachedByMost(c.outlastedVoters, len(log.Sequencers)), votingReplicas(log)
	if outlasted >= g.Voters.Serial {
		return false
	}
	if g.Voters.Digest != protocol.VotersDigest(log) || len(g.Processes) != len(replicas) {
		return true
	}
	doubtful := make([]int, log.PartitionBits.All().Len())
	for i, voter := range g.Processes {
		if voter.Since > outlasted || c.voterAcks[voter.Incarnation] < g.Voters.Serial {
			for p := replicas[i].Partitions.First; p < replicas[i].Partitions.End; p++ {
				doubtful[p]++
			}
		}
	}
	return 2*slices.Max(doubtful) > len(log.VotingCells())
}
